#include "settlement/ledger_view.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

using Read = Result<std::vector<Value>> (Snapshot::*)(std::span<const std::string_view>) const;

Result<std::uint64_t> NumberBy(Read read, const Snapshot& snapshot, std::string_view key) {
  TF_ASSIGN(const std::vector<Value> values, (snapshot.*read)({&key, 1}));
  TF_ASSIGN(const std::optional<std::uint64_t> number, DecodeNumber(values[0]));
  return number.value_or(0);
}

Result<std::uint64_t> LastSequenceAt(const Engine& engine, Version version,
                                     std::string_view client) {
  TF_ASSIGN(const auto snapshot, engine.ReadAt(version));
  return LastSequence(*snapshot, client);
}

}  // namespace

Result<Receipt> DecodeReceipt(Version version, std::size_t index, std::string_view outcome) {
  TF_ASSIGN(const auto decoded, DecodeOutcomeAndStep(outcome));
  return Receipt{version, static_cast<std::uint32_t>(index), decoded.first, decoded.second};
}

Result<std::optional<MemberRecord>> MembersAt(const Snapshot& snapshot) {
  TF_ASSIGN(const std::vector<Value> values, snapshot.Get({&kMembersKey, 1}));
  if (!values[0]) return std::nullopt;
  TF_ASSIGN(MemberRecord record, DecodeMemberRecord(*values[0]));
  return std::optional(std::move(record));
}

Result<Rules> RulesAt(const Snapshot& snapshot) {
  TF_ASSIGN(const std::vector<Value> values, snapshot.Get({&kRulesKey, 1}));
  return DecodeRules(values[0]);
}

Result<std::uint64_t> TimeAtVersion(const Engine& engine, Version version) {
  TF_ASSIGN(const auto snapshot, engine.ReadAt(version));
  return NumberBy(&Snapshot::Get, *snapshot, kTimeKey);
}

Result<Version> VersionAtTime(const Engine& engine, Version newest, std::uint64_t time) {
  // Every version that is held below `low` is early enough, and none from `high` on is.
  std::uint64_t high = Number(newest) + 1;
  std::optional<Version> found;
  const auto floor = [&] { return Number(engine.FloorAt(newest).value_or(newest)); };
  for (std::uint64_t low = floor(); low < high; low = std::max(low, floor())) {
    const std::uint64_t middle = low + (high - low) / 2;
    const Result<std::uint64_t> then = TimeAtVersion(engine, Version{middle});
    if (then.status().code() == Code::kPruned && floor() > middle) continue;
    TF_TRY(then.status());
    if (*then <= time) {
      found = Version{middle};
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  if (found && Number(*found) + 1 == high) return *found;
  if (high == 0) return Error(Code::kNotFound, "the ledger opened after the time {}", time);
  return Error(Code::kPruned, "the time {} is before version {}, where this node's history starts",
               time, floor());
}

Result<std::uint64_t> LastSequence(const Snapshot& snapshot, std::string_view client) {
  return NumberBy(&Snapshot::Get, snapshot, ClientKey(client));
}

Result<std::unique_ptr<Pin>> BorrowToRead(const Engine& engine, const Snapshot& snapshot) {
  TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot.BytesToRead());
  return engine.Borrow({.bytes = reading.version});
}

Result<std::optional<Receipt>> ReceiptFinder::Find(const Sender& sender,
                                                   const Visitor& visit) const {
  Sample newest{.version = Number(newest_)};
  TF_ASSIGN(newest.sequence, LastSequenceAt(engine_, newest_, sender.client));
  if (newest.sequence < sender.sequence || sender.sequence == 0) return std::nullopt;
  Version floor = engine_.FloorAt(newest_).value_or(newest_);
  Result<Version> first_use = FirstUse(sender, newest, floor);
  // The search may stride back as far as the floor, which pruning may raise meanwhile.
  while (first_use.status().code() == Code::kPruned && engine_.FloorAt(newest_) > floor) {
    floor = engine_.FloorAt(newest_).value_or(newest_);
    first_use = FirstUse(sender, newest, floor);
  }
  TF_ASSIGN(const Version version, std::move(first_use));
  TF_ASSIGN(const std::optional<Receipt> receipt, Scan(version, sender, visit));
  if (receipt) return receipt;
  // The search only peeked. A receipt proves it right, and otherwise the root must.
  TF_ASSIGN(const std::uint64_t used, LastSequenceAt(engine_, version, sender.client));
  if (version <= floor && used >= sender.sequence) {
    return Error(Code::kPruned,
                 "sequence {} of client {} was used before version {}, where this node's history "
                 "starts",
                 sender.sequence, Quote(sender.client), Number(floor));
  }
  return Error(Code::kCorrupt, "version {} used sequence {} of client {}, but does not hold it",
               Number(version), sender.sequence, Quote(sender.client));
}

Result<ReceiptFinder::Sample> ReceiptFinder::SampleAt(std::uint64_t version,
                                                      std::string_view client) const {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(Version{version}));
  TF_ASSIGN(const std::uint64_t sequence, NumberBy(&Snapshot::Peek, *snapshot, ClientKey(client)));
  return Sample{version, sequence};
}

// A busy client uses its numbers at a steady rate, so the samples so far say where to look next.
// Strides at least double on the way back, and every third sample after that halves the range,
// which bounds the search whatever the client did.
Result<Version> ReceiptFinder::FirstUse(const Sender& sender, const Sample& newest,
                                        Version floor) const {
  // How many versions before `later` the number was used, at the rate between the two samples.
  const auto distance = [&](const Sample& earlier, const Sample& later) {
    if (earlier.sequence == later.sequence) return 0.0;
    return (static_cast<double>(later.sequence - sender.sequence) + 0.5) *
           static_cast<double>(later.version - earlier.version) /
           static_cast<double>(later.sequence - earlier.sequence);
  };

  // Most retries are recent, so the first stride is one version.
  Sample used = newest;
  Sample unused = newest;
  for (double stride = 1; unused.sequence >= sender.sequence;) {
    used = unused;
    if (used.version <= Number(floor)) return Version{used.version};
    const auto room = static_cast<double>(used.version - Number(floor));
    const auto step = static_cast<std::uint64_t>(std::min(stride, room));
    TF_ASSIGN(unused, SampleAt(used.version - step, sender.client));
    stride = std::max(2 * stride, distance(unused, newest) + 1 -
                                      static_cast<double>(newest.version - unused.version));
  }
  for (std::size_t samples = 1; unused.version + 1 < used.version; ++samples) {
    const std::uint64_t span = used.version - unused.version;
    const auto step =
        samples % 3 == 0 ? span / 2 : static_cast<std::uint64_t>(distance(unused, used));
    TF_ASSIGN(const Sample sample,
              SampleAt(used.version - std::clamp<std::uint64_t>(step, 1, span - 1), sender.client));
    (sample.sequence >= sender.sequence ? used : unused) = sample;
  }
  return Version{used.version};
}

Result<std::optional<Receipt>> ReceiptFinder::Scan(Version version, const Sender& sender,
                                                   const Visitor& visit) const {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(version));
  std::unique_ptr<Pin> loan;
  if (claim_) {
    TF_ASSIGN(const Snapshot::ReadingBytes reading, snapshot->BytesToRead());
    TF_TRY(claim_(reading.version));
  } else {
    TF_ASSIGN(loan, BorrowToRead(engine_, *snapshot));
  }
  TF_ASSIGN(const BlockRecords records, snapshot->Records());
  std::optional<Receipt> found;
  for (std::uint32_t index = 0; index < records.transactions.size(); ++index) {
    const std::optional<Sender> user = SenderOf(records.transactions[index]);
    if (!user) continue;
    TF_ASSIGN(const Receipt receipt, DecodeReceipt(version, index, records.outcomes[index]));
    if (!UsesSequence(receipt.outcome)) continue;
    if (visit && index > 0 && IsCover(records.transactions[index - 1])) {
      TF_ASSIGN(const Receipt cover,
                DecodeReceipt(version, index - 1, records.outcomes[index - 1]));
      if (cover.outcome == Outcome::kOk) visit(*user, cover, records.transactions[index - 1]);
    }
    if (user->client == sender.client && user->sequence == sender.sequence) found = receipt;
    if (visit) visit(*user, receipt, records.transactions[index]);
  }
  return found;
}

}  // namespace tallyfold
