#include "settlement/ledger_view.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

using Read = Result<std::vector<Value>> (Snapshot::*)(std::span<const std::string_view>) const;

Result<std::uint64_t> SequenceBy(Read read, const Snapshot& snapshot, std::string_view client) {
  const std::string key = ClientKey(client);
  const std::string_view view = key;
  TF_ASSIGN(const std::vector<Value> values, (snapshot.*read)({&view, 1}));
  TF_ASSIGN(const std::optional<std::uint64_t> sequence, DecodeNumber(values[0]));
  return sequence.value_or(0);
}

Result<std::uint64_t> LastSequenceAt(const Engine& engine, Version version,
                                     std::string_view client) {
  TF_ASSIGN(const auto snapshot, engine.ReadAt(version));
  return LastSequence(*snapshot, client);
}

}  // namespace

Result<std::uint64_t> LastSequence(const Snapshot& snapshot, std::string_view client) {
  return SequenceBy(&Snapshot::Get, snapshot, client);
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
  Version floor = engine_.floor().value_or(newest_);
  Result<Version> first_use = FirstUse(sender, newest, floor);
  // The search may stride back as far as the floor, which pruning may raise meanwhile.
  while (first_use.status().code() == Code::kPruned && engine_.floor() > floor) {
    floor = engine_.floor().value_or(newest_);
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
  TF_ASSIGN(const std::uint64_t sequence, SequenceBy(&Snapshot::Peek, *snapshot, client));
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
    TF_ASSIGN(const Outcome outcome, DecodeOutcome(records.outcomes[index]));
    if (!UsesSequence(outcome)) continue;
    const Receipt receipt{.version = version, .index = index, .outcome = outcome};
    if (user->client == sender.client && user->sequence == sender.sequence) found = receipt;
    if (visit) visit(*user, receipt, records.transactions[index]);
  }
  return found;
}

}  // namespace tallyfold
