#include "rpc/services/entries.h"

#include <algorithm>
#include <mutex>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "rpc/messages.h"
#include "rpc/services/answers.h"
#include "rpc/services/caller.h"
#include "rpc/services/scoped_calls.h"
#include "rpc/services/statement.h"
#include "settlement/ledger_view.h"
#include "settlement/period.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostThreads = 8;

Result<TimeMark> MarkAt(const Engine& engine, Version newest, std::uint64_t time) {
  TimeMark mark;
  TF_ASSIGN(mark.version, VersionAtTime(engine, newest, time));
  TF_ASSIGN(mark.time, TimeAtVersion(engine, mark.version));
  if (mark.version == newest) return mark;
  TF_ASSIGN(mark.next_time, TimeAtVersion(engine, Next(mark.version)));
  return mark;
}

std::size_t BytesOf(const Snapshot::WritesPage& page) {
  std::size_t bytes = page.between.size() * sizeof(Hash);
  for (const Snapshot::VersionWrites& version : page.versions) {
    bytes += sizeof(version);
    for (const Snapshot::KeyWrite& write : version.writes) {
      bytes += sizeof(write) + write.records.transaction.size() + write.records.events.size() +
               write.records.write_set.size();
    }
  }
  return bytes;
}

std::size_t BytesOf(const AccountEntries& derived) {
  std::size_t bytes = 0;
  for (const AccountEntry& entry : derived.entries) {
    bytes += sizeof(v1::AccountEntry) + 4 * sizeof(std::string) + entry.reference.size() +
             entry.id.size() + entry.counterparty.value_or("").size();
  }
  return bytes;
}

Status AddLeaves(const Snapshot::WritesPage& page, const Scope* scope, v1::GetEntriesReply& reply) {
  for (const Snapshot::VersionWrites& version : page.versions) {
    v1::GetEntriesReply::VersionLeaves& added = *reply.add_versions();
    added.set_header(EncodeHeader(version.header));
    added.set_parent(EncodeHeader(version.parent));
    for (const Snapshot::KeyWrite& write : version.writes) {
      added.add_indexes(write.index);
      TF_ASSIGN(const ShownTransaction shown,
                ShownTransaction::Of(RecordsIn(write.records), scope));
      added.add_leaves(shown.Leaf());
    }
  }
  for (const Hash& hash : page.between) PutHash(*reply.mutable_between(), hash);
  return {};
}

void SetNext(Version version, std::uint32_t index, v1::GetEntriesReply& reply) {
  reply.mutable_next()->set_version(Number(version));
  reply.mutable_next()->set_index(index);
}

// Answers one request.
class EntriesPage {
 public:
  EntriesPage(const Engine& engine, const Snapshot& snapshot, const v1::GetEntriesRequest& request,
              ReadRoom::Claim& claim)
      : engine_(engine), snapshot_(snapshot), request_(request), claim_(claim) {}

  Status Read() {
    if (request_.has_to_time()) period_.to_time = request_.to_time();
    TF_TRY(
        period_.Narrow([&](std::uint64_t time) { return MarkAt(engine_, period_.newest, time); }));
    before_ = {period_.newest, UINT32_MAX};
    if (request_.has_before()) {
      before_ =
          std::min(before_, {Version{request_.before().version()}, request_.before().index()});
    }
    TF_TRY(ReadDownTo(period_.since));
    if (!request_.prove() || period_.needs_times) TF_TRY(ReadTimes());
    TF_ASSIGN(const bool is_whole, ReachesOpening());
    if (is_whole) page_.first = period_.since;
    if (page_.versions.empty() && page_.first > period_.since &&
        before_ <= Snapshot::Place{*page_.first, 0}) {
      const Version lacking = Previous(*page_.first);
      TF_TRY(CheckNotAway(engine_, lacking));
      return Error(Code::kPruned, "this node does not hold the transactions of version {}",
                   Number(lacking));
    }
    return {};
  }

  Status Fill(v1::GetEntriesReply& reply) const {
    // With proofs it is held as it was read, as a message, and encoded.
    TF_TRY(claim_.Add((request_.prove() ? 3 : 1) * BytesOf(page_)));
    if (page_.first) {
      reply.set_first_version(page_.first > period_.since ? Number(*page_.first)
                                                          : request_.since());
    } else {
      const Snapshot::VersionWrites& oldest = page_.versions.back();
      SetNext(oldest.header.version, oldest.writes.back().index, reply);
    }
    if (!request_.prove()) return AddEntries(reply);
    PutHash(*reply.mutable_header_hash(), HeaderHash(snapshot_.header()));
    return AddLeaves(page_, claim_.call().caller().scope(), reply);
  }

 private:
  bool HasTakenLongEnough(Budget::Clock::time_point began_at) const {
    const Duration taken = Budget::Clock::now() - began_at;
    return taken >= allowed_ || (taken >= kFairTurn && claim_.OthersWaitToLook()) ||
           !CheckCaller(claim_.call()).ok();
  }

  Status ReadDownTo(Version since) {
    Snapshot::WritesQuery query{.before = before_,
                                .since = since,
                                .limit = request_.limit() == 0 ? kDefaultChanges : request_.limit(),
                                .limit_bytes = kPartBytes,
                                .threads = std::min(2 * claim_.widest_look(), kMostThreads)};
    std::mutex mutex;  // Guards the claim.
    query.should_end = [&, began_at = Budget::Clock::now()] {
      const std::lock_guard lock(mutex);
      return HasTakenLongEnough(began_at);
    };
    query.make_room = [&](std::uint64_t bytes) { return claim_.Work(kPartBytes + bytes); };
    // No version above a gap can vouch for a page below it. One there can, if no proof is wanted.
    SnapshotPointer older;
    const Version top = before_.index == 0 && before_.version > Version{0}
                            ? Previous(before_.version)
                            : before_.version;
    if (!request_.prove() && top >= since && top < engine_.FloorAt(snapshot_.header().version) &&
        engine_.FloorAt(top) <= top) {
      TF_ASSIGN(older, engine_.ReadAt(top));
    }
    page_ = {};
    Result<Snapshot::WritesPage> page = (older ? *older : snapshot_).Writes(key_, query);
    if (page.status().code() == Code::kPruned) TF_TRY(CheckNotAway(engine_, top));
    TF_ASSIGN(page_, std::move(page));
    return {};
  }

  // Ends the page above the first version that is outside the period, or that it cannot date.
  Status ReadTimes() {
    const Budget::Clock::time_point began_at = Budget::Clock::now();
    for (const Snapshot::VersionWrites& each : page_.versions) {
      const Version version = each.header.version;
      // Time never falls, so no earlier version has one if this has none.
      const bool has_none = !times_.empty() && times_.back() == 0;
      if (!times_.empty() && !has_none && HasTakenLongEnough(began_at)) return Cut(std::nullopt);
      const Result<std::uint64_t> time = has_none ? 0 : TimeAtVersion(engine_, version);
      if (time.status().code() == Code::kPruned) return Cut(Next(version));
      TF_TRY(time.status());
      const Result<bool> is_listed = period_.Lists(version, *time);
      if (!is_listed.ok()) return times_.empty() ? is_listed.status() : Cut(std::nullopt);
      if (!*is_listed) return Cut(period_.since);
      times_.push_back(*time);
    }
    return {};
  }

  // Keeps the versions that have been dated. A proof is of a whole page, so that is read again.
  Status Cut(std::optional<Version> first) {
    page_.versions.resize(times_.size());
    page_.between.clear();
    if (request_.prove() && !times_.empty()) {
      const Version oldest = page_.versions.back().header.version;
      TF_TRY(ReadDownTo(oldest));
      if (page_.first != oldest) return {};
    }
    page_.first = first;
    return {};
  }

  // Accounts are never deleted, so one has no history before it was opened.
  Result<bool> ReachesOpening() const {
    if (!page_.versions.empty()) {
      TF_ASSIGN(
          const AccountEntries oldest,
          EntriesOf(request_.account(), RecordsIn(page_.versions.back().writes.back().records)));
      return !oldest.balance_before;
    }
    if (page_.first <= period_.since) return false;
    const Result<SnapshotPointer> lowest = engine_.ReadAt(*page_.first);
    const std::string_view key = key_;
    TF_ASSIGN(const std::vector<Value> held, (lowest.ok() ? **lowest : snapshot_).Get({&key, 1}));
    return !held[0];
  }

  // A group's entries each repeat its reference, so they may be far larger than its records.
  Status AddEntries(v1::GetEntriesReply& reply) const {
    std::size_t bytes = 0;
    for (std::size_t i = 0; i < page_.versions.size(); ++i) {
      for (const Snapshot::KeyWrite& write : page_.versions[i].writes) {
        if (bytes >= kPartBytes) {
          SetNext(Version{reply.entries().rbegin()->version()}, reply.entries().rbegin()->index(),
                  reply);
          return {};
        }
        TF_ASSIGN(const AccountEntries derived,
                  EntriesOf(request_.account(), RecordsIn(write.records)));
        const std::size_t more_bytes = BytesOf(derived);
        TF_TRY(claim_.Add(2 * more_bytes));  // As messages, and encoded.
        bytes += more_bytes;
        for (const AccountEntry& entry : derived.entries) {
          v1::AccountEntry& added = *reply.add_entries();
          ToMessage(entry, page_.versions[i].header.version, write.index, added);
          if (times_[i] > 0) added.set_time(times_[i]);
        }
      }
    }
    return {};
  }

  const Engine& engine_;
  const Snapshot& snapshot_;
  const v1::GetEntriesRequest& request_;
  ReadRoom::Claim& claim_;
  const std::string key_ = AccountKey(request_.account());
  const Duration allowed_ = std::min(kLongPage, TimeLeft(claim_.call()) / 4);
  Period period_{.since = Version{request_.since()},
                 .newest = snapshot_.header().version,
                 .from_time = request_.from_time()};
  Snapshot::Place before_;
  Snapshot::WritesPage page_;
  std::vector<std::uint64_t> times_;  // Of the page's versions.
};

}  // namespace

Status AnswerEntries(const Engine& engine, const Snapshot& snapshot,
                     const v1::GetEntriesRequest& request, ReadRoom::Claim& claim,
                     v1::GetEntriesReply& reply) {
  TF_TRY(CheckName("account", request.account()));
  if (request.limit() > kMaxStatementLimit) {
    return Error(Code::kInvalid, "a page holds at most {} transactions", kMaxStatementLimit);
  }
  EntriesPage page(engine, snapshot, request, claim);
  TF_TRY(claim.Look(1, [&] { return page.Read(); }));
  return page.Fill(reply);
}

}  // namespace tallyfold
