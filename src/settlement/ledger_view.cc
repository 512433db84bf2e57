#include "settlement/ledger_view.h"

#include "base/check.h"
#include "base/text.h"
#include "settlement/rise_search.h"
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

Result<Rise> FindRiseIn(const Engine& engine, std::uint64_t wanted, const NumberAtVersion& newest,
                        const std::function<Result<std::uint64_t>(Version)>& number_at) {
  TF_ASSIGN(Rise rise, FindRise(wanted, newest, engine.held(), number_at));
  if (rise.doubt.code() != Code::kPruned) return rise;
  if (Status away = CheckNotAway(engine, Previous(rise.reached)); !away.ok())
    rise.doubt = std::move(away);
  return rise;
}

}  // namespace

Status CheckNotAway(const Engine& engine, Version version) {
  Status refusal = engine.HeaderAt(version).status();
  // The first version that is held may have come without its records, which go with the one before.
  if (refusal.ok() && version > Version{0}) refusal = engine.HeaderAt(Previous(version)).status();
  return refusal.code() == Code::kUnavailable ? refusal : Status();
}

Result<Receipt> DecodeReceipt(Version version, std::size_t index, std::string_view outcome) {
  TF_ASSIGN(const Verdict verdict, DecodeVerdict(outcome));
  return Receipt{version, static_cast<std::uint32_t>(index), verdict.outcome, verdict.step,
                 verdict.first};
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
  const auto time_at = std::bind_front(TimeAtVersion, std::cref(engine));
  TF_ASSIGN(const std::uint64_t latest, time_at(newest));
  if (latest <= time) return newest;
  const auto peek = [&](Version version) -> Result<std::uint64_t> {
    TF_ASSIGN(const auto snapshot, engine.ReadAt(version));
    return NumberBy(&Snapshot::Peek, *snapshot, kTimeKey);
  };
  TF_ASSIGN(const Rise rise, FindRiseIn(engine, time + 1, {Number(newest), latest}, peek));
  // The search only peeked, so the roots on either side must prove it right.
  const auto check = [&](Version version) -> Status {
    TF_ASSIGN(const std::uint64_t checked, time_at(version));
    if ((checked > time) == (version == rise.reached)) return {};
    return Error(Code::kCorrupt, "version {} gives two different times", Number(version));
  };
  if (rise.doubt.ok()) TF_TRY(check(rise.reached));
  if (rise.doubt.ok() && rise.reached > Version{0}) TF_TRY(check(Previous(rise.reached)));
  TF_TRY(rise.doubt.During(
      fmt::format("the time {} is before version {}", time, Number(rise.reached))));
  if (rise.reached > Version{0}) return Previous(rise.reached);
  return Error(Code::kNotFound, "the ledger opened after the time {}", time);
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
  TF_ASSIGN(const std::uint64_t last, LastSequenceAt(engine_, newest_, sender.client));
  if (last < sender.sequence || sender.sequence == 0) return std::nullopt;
  const auto peek = [&](Version version) -> Result<std::uint64_t> {
    TF_ASSIGN(const auto snapshot, engine_.ReadAt(version));
    return NumberBy(&Snapshot::Peek, *snapshot, ClientKey(sender.client));
  };
  TF_ASSIGN(const Rise rise, FindRiseIn(engine_, sender.sequence, {Number(newest_), last}, peek));
  TF_ASSIGN(const std::optional<Receipt> receipt, Scan(rise.reached, sender, visit));
  if (receipt) return receipt;
  // The search only peeked. A receipt proves it right, and otherwise the root must.
  TF_ASSIGN(const std::uint64_t used, LastSequenceAt(engine_, rise.reached, sender.client));
  const std::string use =
      fmt::format("sequence {} of client {}", sender.sequence, Quote(sender.client));
  if (used >= sender.sequence) {
    const std::string early =
        fmt::format("{} was used before version {}", use, Number(rise.reached));
    TF_TRY(rise.doubt.During(early));
    if (rise.reached == Version{0}) return Error(Code::kPruned, "{}, by the genesis", early);
  }
  return Error(Code::kCorrupt, "version {} used {}, but does not hold it", Number(rise.reached),
               use);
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
