// The state knows a key's changes above the history floor. At the floor it knows only what the key
// held, which any earlier version may have written. So whether the floor itself changed the key is
// read from that version's write sets.

#include "rpc/services/statement.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "rpc/messages.h"
#include "rpc/services/answers.h"
#include "rpc/services/caller.h"

namespace tallyfold {
namespace {

using Change = Snapshot::Change;

constexpr std::size_t kMostRecordChanges = 32;
// Each change costs as much as a proof, so they are read in lots, between which the work can stop.
// No later lot is larger than those before it together. So a page that ends after a quarter of its
// caller's time has left room for the lot under way, though older changes cost more.
constexpr std::size_t kFirstLotChanges = 8;
constexpr std::size_t kLotChanges = 128;

// The last write to the key in a version, if there is one.
Result<std::optional<Change>> LastWrite(const Snapshot& snapshot, std::string_view key) {
  TF_ASSIGN(const BlockRecords records, snapshot.Records());
  for (std::size_t index = records.write_sets.size(); index-- > 0;) {
    TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(records.write_sets[index]));
    const auto write = std::ranges::find(writes.rbegin(), writes.rend(), key, &Write::key);
    if (write != writes.rend()) return Change{snapshot.header().version, Value(write->value)};
  }
  return std::nullopt;
}

// Fills one page, from the newest version down.
class StatementPage {
 public:
  StatementPage(const Replica& replica, const v1::Key& key, std::string state_key,
                std::size_t limit, ReadRoom::Claim& claim, v1::GetStatementReply& reply)
      : replica_(replica),
        key_(key),
        state_key_(std::move(state_key)),
        limit_(limit),
        claim_(claim),
        reply_(reply) {}

  Status Fill(Version newest) {
    reading_ = newest;
    first_ = Next(newest);
    // Values that may be large are read a few at a time. One turn covers the whole page, so a busy
    // node refuses a page before it begins, and never drops one that is half read.
    const std::size_t width = key_.has_record() ? std::min(claim_.widest_look(), wanted()) : 1;
    const Status status = claim_.Look(width, [&] { return ReadDown(); });
    reply_.set_first_version(Number(first_));
    reply_.set_floor(Number(FloorAt(reading_)));
    // Where history ends, or retention overtakes the page, it ends with what it has covered.
    return status.code() == Code::kPruned && first_ <= newest ? Status() : status;
  }

 private:
  Version FloorAt(Version version) const {
    return replica_.engine()->FloorAt(version).value_or(Version{0});
  }

  // One change more than the page holds shows where the next page starts.
  std::size_t wanted() const {
    return bytes_ > kPartBytes || out_of_time_ ? 1 : limit_ - reply_.changes_size() + 1;
  }

  Status ReadDown() {
    const Budget::Clock::time_point turn_ends_at = Budget::Clock::now() + kFairTurn;
    const bool large = key_.has_record();
    while (first_ > Version{0} && !reply_.has_next_version()) {
      TF_TRY(CheckCaller(claim_.call()));
      const Version floor = FloorAt(Previous(first_));
      TF_ASSIGN(const SnapshotPointer source, replica_.ReadAt(Previous(first_)));
      reading_ = Previous(first_);
      if (floor > Version{0} && source->header().version <= floor) {
        TF_ASSIGN(const Snapshot::ReadingBytes reading, source->BytesToRead());
        TF_TRY(claim_.AddWhile(reading.version, [&] { return ReadFloor(*source); }));
        continue;
      }
      const std::size_t lot =
          std::clamp<std::size_t>(reply_.changes_size(), kFirstLotChanges, kLotChanges);
      const std::size_t count = std::min({wanted(), lot, large ? claim_.widest_look() : lot});
      TF_TRY(ReadLot(*source, count, floor));
      out_of_time_ = out_of_time_ || HasTakenLongEnough(turn_ends_at);
    }
    return {};
  }

  bool HasTakenLongEnough(Budget::Clock::time_point turn_ends_at) const {
    if (reply_.changes_size() == 0) return false;
    const Budget::Clock::time_point now = Budget::Clock::now();
    if (now >= turn_ends_at && claim_.OthersWaitToLook()) return true;
    const Duration taken = now - began_at_;
    if (std::cmp_greater_equal(reply_.changes_size(), kLotChanges) && taken >= kLongPage)
      return true;
    return taken >= allowed_;
  }

  Status ReadLot(const Snapshot& source, std::size_t count, Version floor) {
    TF_ASSIGN(std::vector<Change> changes, source.History(state_key_, count));
    // Retention may have raised the floor during the read, and filling in history lowered it.
    floor = std::max(floor, FloorAt(reading_));
    const Version lowest = floor == Version{0} ? floor : Next(floor);
    std::erase_if(changes, [&](const Change& change) { return change.version < lowest; });
    return Cover(changes.size() == count ? changes.back().version : std::min(lowest, first_),
                 changes);
  }

  Status ReadFloor(const Snapshot& floor) {
    const Version version = floor.header().version;
    if (!CanBeDeleted(key_)) {
      const std::string_view key = state_key_;
      TF_ASSIGN(const std::vector<Value> held, floor.Get({&key, 1}));
      if (!held[0]) return Cover(Version{0}, {});
    }
    TF_ASSIGN(const std::optional<Change> write, LastWrite(floor, state_key_));
    if (!write) return Cover(version, {});
    if (write->value) return Cover(version, {&*write, 1});
    return Error(Code::kPruned,
                 "version {} deleted the key, and only older history shows whether it was there",
                 Number(version));
  }

  // Takes all the changes from `first` up to what the page covers already, newest first.
  Status Cover(Version first, std::span<const Change> changes) {
    for (const Change& change : changes) {
      if (wanted() == 1) {
        reply_.set_next_version(Number(change.version));
        first_ = Next(change.version);
        return {};
      }
      v1::GetStatementReply::Change& added = *reply_.add_changes();
      added.set_version(Number(change.version));
      TF_TRY(ToEntry(key_, change.value, *added.mutable_entry()));
      bytes_ += added.entry().value().size();
      TF_TRY(claim_.Add(2 * added.entry().value().size()));
    }
    first_ = first;
    return {};
  }

  const Replica& replica_;
  const v1::Key& key_;
  const std::string state_key_;
  const std::size_t limit_;
  ReadRoom::Claim& claim_;
  v1::GetStatementReply& reply_;
  Version reading_{};  // Where the latest read began.
  Version first_{};    // The page holds every change from this version up.
  std::size_t bytes_ = 0;
  const Budget::Clock::time_point began_at_ = Budget::Clock::now();
  const Duration allowed_ = TimeLeft(claim_.call()) / 4;
  bool out_of_time_ = false;
};

}  // namespace

Status AnswerStatement(const Replica& replica, const Snapshot& snapshot,
                       const v1::GetStatementRequest& request, ReadRoom::Claim& claim,
                       v1::GetStatementReply& reply) {
  TF_ASSIGN(std::string state_key, StateKeyOf(request.key()));
  if (request.limit() > kMaxStatementLimit) {
    return Error(Code::kInvalid, "a page holds at most {} changes", kMaxStatementLimit);
  }
  std::size_t limit = request.limit() == 0 ? kDefaultChanges : request.limit();
  if (request.key().has_record()) limit = std::min(limit, kMostRecordChanges);
  TF_TRY(claim.Add(limit * kEntryOverheadBytes));
  return StatementPage(replica, request.key(), std::move(state_key), limit, claim, reply)
      .Fill(snapshot.header().version);
}

}  // namespace tallyfold
