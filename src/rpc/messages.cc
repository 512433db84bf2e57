#include "rpc/messages.h"

#include <algorithm>

#include "base/check.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

template <typename Fixed>
Status ReadFixed(std::string_view what, std::string_view bytes, Fixed& out) {
  if (bytes.size() != out.bytes.size()) {
    return Error(Code::kCorrupt, "{} has {} bytes, not {}", what, bytes.size(), out.bytes.size());
  }
  std::ranges::copy(bytes, out.bytes.begin());
  return {};
}

void SetOwnerEntry(const PrefixOwner& owner, v1::Entry::Owner& out) {
  out.set_threshold(owner.threshold);
  for (const OwnerKey& key : owner.keys) out.add_keys()->assign(ViewOf(key));
}

void SetStanding(const Standing& standing, v1::Entry::Standing& out) {
  out.set_credit(standing.credit);
  out.set_drawn(standing.drawn);
  out.set_block(static_cast<v1::Block>(standing.block));
  out.set_held(standing.held);
  out.set_holds(standing.holds);
  out.set_declared(standing.is_declared);
  out.set_closed(standing.is_closed);
}

void SetVerdict(const Verdict& verdict, auto& out) {
  out.set_outcome(ToMessage(verdict.outcome));
  if (verdict.step) out.set_step(*verdict.step);
  if constexpr (requires { out.first(); }) {
    if (verdict.first) out.set_first(ToMessage(*verdict.first));
  }
}

void SetPaid(const PaymentValue& payment, v1::Entry::Paid& out) {
  SetVerdict(payment.verdict, out);
  out.set_version(Number(payment.version));
  out.set_index(payment.index);
  out.set_time(payment.time);
  out.set_keep_until(payment.keep_until);
  out.mutable_content()->assign(payment.content.view());
}

}  // namespace

void ToMessage(std::span<const Hash> hashes, HashList& out) {
  for (const Hash& hash : hashes) out.Add()->assign(hash.view());
}

Result<std::vector<Hash>> FromMessage(const HashList& hashes) {
  std::vector<Hash> path;
  for (const std::string& bytes : hashes) TF_TRY(ReadFixed("a hash", bytes, path.emplace_back()));
  return path;
}

void ToMessage(const Header& header, v1::Header& out) {
  out.mutable_ledger()->assign(header.ledger.view());
  out.mutable_validators()->assign(header.validators.view());
  out.set_version(Number(header.version));
  out.mutable_parent()->assign(header.parent.view());
  out.mutable_block()->assign(header.block.view());
  out.mutable_state_root()->assign(header.state_root.view());
  out.mutable_accumulator_root()->assign(header.accumulator_root.view());
  out.set_accumulator_size(header.accumulator_size);
}

Result<Header> FromMessage(const v1::Header& header) {
  Header out{.version = Version{header.version()}, .accumulator_size = header.accumulator_size()};
  TF_TRY(ReadFixed("the ledger's hash", header.ledger(), out.ledger));
  TF_TRY(ReadFixed("the validators' hash", header.validators(), out.validators));
  TF_TRY(ReadFixed("the parent's hash", header.parent(), out.parent));
  TF_TRY(ReadFixed("the block's hash", header.block(), out.block));
  TF_TRY(ReadFixed("the state root", header.state_root(), out.state_root));
  TF_TRY(ReadFixed("the accumulator root", header.accumulator_root(), out.accumulator_root));
  return out;
}

void ToMessage(const Certificate& certificate, v1::Certificate& out) {
  ToMessage(certificate.header, *out.mutable_header());
  out.set_term(Number(certificate.term));
  for (const Vote& vote : certificate.votes) {
    v1::Certificate::Vote& added = *out.add_votes();
    added.set_validator(Number(vote.validator));
    added.mutable_signature()->assign(vote.signature.view());
  }
}

Result<Certificate> FromMessage(const v1::Certificate& certificate) {
  Certificate out{.term = Term{certificate.term()}};
  TF_ASSIGN(out.header, FromMessage(certificate.header()));
  for (const v1::Certificate::Vote& vote : certificate.votes()) {
    const NodeId validator{vote.validator()};
    if (!out.votes.empty() && validator <= out.votes.back().validator) {
      return Error(Code::kCorrupt, "a certificate's votes repeat or are out of order");
    }
    out.votes.push_back({.validator = validator});
    TF_TRY(ReadFixed("a signature", vote.signature(), out.votes.back().signature));
  }
  return out;
}

// The API's numbers pass over its own OUTCOME_CONFLICT.
v1::Outcome ToMessage(Outcome outcome) {
  const int number = static_cast<int>(outcome) + v1::OUTCOME_OK;
  return static_cast<v1::Outcome>(number < v1::OUTCOME_CONFLICT ? number : number + 1);
}

Result<Outcome> FromMessage(v1::Outcome outcome) {
  if (outcome < v1::OUTCOME_OK || outcome == v1::OUTCOME_CONFLICT || outcome > v1::Outcome_MAX) {
    return Error(Code::kCorrupt, "{} is not an outcome", static_cast<int>(outcome));
  }
  return static_cast<Outcome>(outcome - v1::OUTCOME_OK - (outcome > v1::OUTCOME_CONFLICT ? 1 : 0));
}

void ToMessage(const Receipt& receipt, v1::Receipt& out) {
  out.set_version(Number(receipt.version));
  out.set_index(receipt.index);
  SetVerdict(receipt.verdict(), out);
}

Result<Receipt> FromMessage(const v1::Receipt& receipt) {
  Receipt out{Version{receipt.version()}, receipt.index()};
  TF_ASSIGN(out.outcome, FromMessage(receipt.outcome()));
  if (receipt.step() >= kMaxGroupSteps)
    return Error(Code::kCorrupt, "no group has step {}", receipt.step());
  if (receipt.has_step()) out.step = static_cast<std::uint8_t>(receipt.step());
  if (out.outcome == Outcome::kRepeated) {
    TF_ASSIGN(out.first, FromMessage(receipt.first()));
  }
  return out;
}

Status ToMessage(const TransactionRecords& records, v1::ExecutedTransaction& out) {
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(records.transaction));
  ToMessage(transaction, *out.mutable_transaction());
  TF_ASSIGN(const Verdict verdict, DecodeVerdict(records.outcome));
  SetVerdict(verdict, out);
  TF_ASSIGN(const std::vector<Event> events, DecodeEvents(records.events));
  for (const Event& event : events) {
    v1::Event& added = *out.add_events();
    added.set_kind(static_cast<v1::Event::Kind>(event.kind));
    added.mutable_name()->assign(event.name);
    added.set_amount(event.amount);
  }
  TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(records.write_set));
  for (const Write& write : writes) {
    v1::StateWrite& added = *out.add_write_set();
    added.mutable_key()->assign(write.key);
    if (write.value) added.mutable_value()->assign(*write.value);
  }
  return {};
}

void ToMessage(const AccountEntry& entry, Version version, std::uint32_t index,
               v1::AccountEntry& out) {
  out.set_version(Number(version));
  out.set_index(index);
  out.set_kind(static_cast<v1::Event::Kind>(entry.kind));
  out.set_amount(entry.amount);
  if (entry.counterparty) out.mutable_counterparty()->assign(*entry.counterparty);
  out.set_balance(static_cast<std::uint64_t>(std::max<NetAmount>(entry.balance, 0)));
  out.set_drawn(static_cast<std::uint64_t>(std::max<NetAmount>(-entry.balance, 0)));
  out.mutable_operation()->assign(entry.operation);
  if (!entry.id.empty()) out.mutable_id()->assign(entry.id);
  if (!entry.reference.empty()) out.mutable_reference()->assign(entry.reference);
}

Result<std::string> StateKeyOf(const v1::Key& key) {
  switch (key.name_case()) {
    case v1::Key::kAccount:
      TF_TRY(CheckName("account", key.account()));
      return AccountKey(key.account());
    case v1::Key::kRecord:
      TF_TRY(CheckName("key", key.record()));
      return RecordKey(key.record());
    case v1::Key::kClient:
      TF_TRY(CheckName("client", key.client()));
      return ClientKey(key.client());
    case v1::Key::kHold: {
      const HoldName name{key.hold().id(), key.hold().from(), key.hold().to()};
      TF_TRY(CheckTransaction({VoidHold{name}}).status());
      return HoldKey(name);
    }
    case v1::Key::kOwner:
      TF_TRY(CheckPrefix(key.owner()));
      return PrefixKey(key.owner());
    case v1::Key::kPayment:
      TF_TRY(CheckName("id", key.payment()));
      return PaymentKey(key.payment());
    case v1::Key::kSupply:
      TF_TRY(CheckName("asset", key.supply()));
      return SupplyKey(key.supply());
    case v1::Key::kTime:
      return std::string(kTimeKey);
    case v1::Key::kRules:
      return std::string(kRulesKey);
    case v1::Key::NAME_NOT_SET:
      break;
  }
  return Error(
      Code::kInvalid,
      "a key needs one of account, record, client, hold, owner, payment, supply, time and rules");
}

Status ToEntry(const v1::Key& key, const Value& stored, v1::Entry& out) {
  out.set_found(stored.has_value());
  if (!stored) return {};
  if (key.has_record()) {
    TF_ASSIGN(Value value, DecodeRecord(stored));
    out.set_value(*std::move(value));
  } else if (key.has_account()) {
    TF_ASSIGN(const AccountValue account, DecodeAccount(*stored));
    out.set_balance(account.balance);
    if (!account.asset.empty()) out.mutable_asset()->assign(account.asset);
    if (account.standing != Standing{}) SetStanding(account.standing, *out.mutable_standing());
  } else if (key.has_payment()) {
    TF_ASSIGN(const PaymentValue payment, DecodePayment(*stored));
    SetPaid(payment, *out.mutable_payment());
  } else if (key.has_supply()) {
    TF_ASSIGN(const SupplyValue supply, DecodeSupply(*stored));
    out.mutable_supply()->set_amount(supply.supply);
    out.mutable_supply()->set_scale(supply.scale);
  } else if (key.has_hold()) {
    TF_ASSIGN(const HoldValue hold, DecodeHold(*stored));
    out.mutable_hold()->set_amount(hold.amount);
    out.mutable_hold()->set_expires(hold.expires);
    out.mutable_hold()->set_counted(hold.is_counted);
  } else if (key.has_owner()) {
    TF_ASSIGN(const PrefixOwner owner, DecodeOwner(*stored));
    SetOwnerEntry(owner, *out.mutable_owner());
  } else if (key.has_rules()) {
    TF_ASSIGN(const Rules rules, DecodeRules(stored));
    out.mutable_rules()->set_number(rules.number);
    if (rules.registrar) SetOwnerEntry(*rules.registrar, *out.mutable_rules()->mutable_registrar());
  } else {
    TF_ASSIGN(const std::optional<std::uint64_t> number, DecodeNumber(stored));
    key.has_time() ? out.set_time(*number) : out.set_sequence(*number);
  }
  return {};
}

v1::GetBatchRequest TimeRequest(Version version, bool prove) {
  v1::GetBatchRequest request;
  request.add_keys()->set_time(true);
  request.set_version(Number(version));
  request.set_prove(prove);
  return request;
}

}  // namespace tallyfold
