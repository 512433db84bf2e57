#include "settlement/transaction.h"

#include <simdjson.h>

#include <array>

#include "base/check.h"
#include "base/coding.h"
#include "base/text.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

constexpr std::uint8_t kHasSender = 0x80;

std::uint8_t KindOf(std::string_view bytes) { return Reader(bytes).ReadByte() & ~kHasSender; }

void AppendField(std::string& out, std::string_view name) { PutBytes(out, name); }
void AppendField(std::string& out, std::uint64_t number) { PutVarint(out, number); }
void AppendField(std::string& out, OptionalName field) { PutBytes(out, field.name); }
void AppendField(std::string& out, Blocked block) {
  PutByte(out, static_cast<std::uint8_t>(block));
}
template <typename Raw>
void AppendField(std::string& out, const std::vector<Raw>& list) {
  PutRawList(out, list);
}

void AppendOperation(std::string& out, const auto& operation) {
  ForEachField(operation, [&](std::string_view, const auto& value) { AppendField(out, value); });
}

void AppendOperation(std::string& out, const ChangeMembers& members) {
  PutChange(out, *members.change);
}

void AppendSteps(std::string& out, std::span<const Transaction> steps) {
  PutVarint(out, steps.size());
  for (const Transaction& step : steps) AppendTransaction(out, step);
}

void AppendOperation(std::string& out, const StepGroup& group) {
  PutBytes(out, group.reference);
  AppendSteps(out, group.steps);
}

void AppendOperation(std::string& out, const Payment& payment) {
  PutBytes(out, payment.id);
  PutVarint(out, payment.keep_until);
  AppendSteps(out, payment.steps);
}

void AppendOperation(std::string& out, const WriteRecords& write) {
  PutVarint(out, write.puts.size());
  for (const auto& [key, value] : write.puts) {
    PutBytes(out, key);
    PutBytes(out, value);
  }
  PutVarint(out, write.deletes.size());
  for (const std::string_view key : write.deletes) PutBytes(out, key);
}

std::optional<Sender> ReadSender(Reader& reader, std::uint8_t first_byte) {
  if ((first_byte & kHasSender) == 0) return std::nullopt;
  return Sender{.client = reader.ReadBytes(), .sequence = reader.ReadVarint()};
}

void ReadField(Reader& reader, std::string_view& name) { name = reader.ReadBytes(); }
void ReadField(Reader& reader, std::uint64_t& number) { number = reader.ReadVarint(); }
void ReadField(Reader& reader, OptionalName& field) { field.name = reader.ReadBytes(); }
void ReadField(Reader& reader, Blocked& block) {
  block = static_cast<Blocked>(reader.ReadByte());
  if (block > Blocked::kBoth) reader.Fail();
}
template <typename Raw>
void ReadField(Reader& reader, std::vector<Raw>& list) {
  ReadRawList(reader, list);
}

void ReadOperation(Reader& reader, auto& operation) {
  ForEachField(operation, [&](std::string_view, auto& value) { ReadField(reader, value); });
}

void ReadOperation(Reader& reader, WriteRecords& write) {
  write.puts.resize(reader.ReadCount(3));
  for (auto& put : write.puts) put = {.key = reader.ReadBytes(), .value = reader.ReadBytes()};
  write.deletes.resize(reader.ReadCount(2));
  for (auto& key : write.deletes) key = reader.ReadBytes();
}

void ReadOperation(Reader& reader, ChangeMembers& members) {
  members.change = std::make_shared<const SignedChange>(ReadChange(reader));
}

[[gnu::noinline]] void ReadSteps(Reader& reader, std::vector<Transaction>& steps) {
  const std::size_t count = reader.ReadCount();
  if (count > kMaxGroupSteps) return reader.Fail();
  steps.resize(count);
  for (Transaction& step : steps) {
    const std::uint8_t kind = reader.ReadByte();
    const bool known = FindKind([&]<typename Kind>(std::type_identity<Kind>) {
      if constexpr (StepKind<Kind>) {
        if (kind == Kind::kKind) ReadOperation(reader, step.operation.emplace<Kind>());
      }
      return StepKind<Kind> && kind == Kind::kKind;
    });
    if (!known) return reader.Fail();
  }
}

void ReadOperation(Reader& reader, StepGroup& group) {
  group.reference = reader.ReadBytes();
  ReadSteps(reader, group.steps);
}

void ReadOperation(Reader& reader, Payment& payment) {
  payment.id = reader.ReadBytes();
  payment.keep_until = reader.ReadVarint();
  ReadSteps(reader, payment.steps);
}

Result<std::size_t> CheckFields(const auto& operation) {
  std::size_t bytes = 0;
  Status status;
  ForEachField(operation, [&]<typename T>(std::string_view what, const T& value) {
    if constexpr (OneOf<T, std::string_view>) {
      if (Status fit = CheckName(what, value); !fit.ok() && status.ok()) status = std::move(fit);
      bytes += value.size();
    } else if constexpr (OneOf<T, OptionalName>) {
      if (!value.name.empty() && status.ok()) status = CheckName(what, value.name);
      bytes += value.name.size();
    } else if constexpr (!OneOf<T, std::uint64_t, Blocked>) {
      bytes += std::span(value).size_bytes();
    }
  });
  if (!status.ok()) return status;
  return bytes;
}

Result<std::size_t> CheckOperation(const auto& operation) { return CheckFields(operation); }

Result<std::size_t> CheckOperation(const Cover& cover) {
  TF_TRY(CheckOwnerKeys(cover.keys));
  if (cover.signatures.size() != cover.keys.size()) {
    return Error(Code::kInvalid, "the cover has {} keys and {} signatures", cover.keys.size(),
                 cover.signatures.size());
  }
  return CheckFields(cover);
}

Result<std::size_t> CheckOperation(const ChangeMembers& members) {
  TF_TRY(CheckChangeSize(*members.change));
  return EncodeChange(*members.change).size();
}

Result<std::size_t> CheckOperation(const SetOwner& set) {
  TF_TRY(CheckPrefix(set.prefix));
  TF_TRY(CheckPrefixOwner(set.owner));
  return CheckFields(set);
}

Result<std::size_t> CheckOperation(const DeclareAsset& declare) {
  TF_TRY(CheckScale(declare.scale));
  return CheckFields(declare);
}

Result<std::size_t> CheckStep(const Transaction& step) {
  if (step.sender) return Error(Code::kInvalid, "a step takes no client or sequence");
  if (!std::visit([]<typename Kind>(const Kind&) { return StepKind<Kind>; }, step.operation)) {
    return Error(Code::kInvalid,
                 "a step cannot be a group, a payment, a change, a tick or a cover");
  }
  return CheckTransaction(step);
}

// Adds the steps' bytes to `bytes`.
Result<std::size_t> CheckSteps(std::span<const Transaction> steps, std::size_t bytes) {
  TF_TRY(CheckStepCount(steps.size()));
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const Result<std::size_t> more = CheckStep(steps[index]);
    if (!more.ok()) return more.status().During(fmt::format("step {}", index));
    bytes += *more;
  }
  return bytes;
}

Result<std::size_t> CheckOperation(const Payment& payment) {
  TF_TRY(CheckName("id", payment.id));
  return CheckSteps(payment.steps, payment.id.size());
}

Result<std::size_t> CheckOperation(const StepGroup& group) {
  const std::size_t bytes = group.reference.size();
  if (bytes > kMaxReferenceBytes) {
    return Error(Code::kInvalid, "\"reference\" has {} bytes, over the limit of {}", bytes,
                 kMaxReferenceBytes);
  }
  if (bytes > 0) TF_TRY(CheckName("reference", group.reference));
  return CheckSteps(group.steps, bytes);
}

Result<std::size_t> CheckOperation(const WriteRecords& write) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : write.puts) {
    TF_TRY(CheckName("key", key));
    if (value.size() > kMaxValueBytes) {
      return Error(Code::kInvalid, "the value of {} has {} bytes, over the limit of 4 MiB",
                   Quote(key), value.size());
    }
    bytes += key.size() + value.size();
  }
  for (const std::string_view key : write.deletes) {
    TF_TRY(CheckName("key", key));
    bytes += key.size();
  }
  return bytes;
}

}  // namespace

void AppendTransaction(std::string& out, const Transaction& transaction) {
  const std::uint8_t kind =
      std::visit([]<typename Kind>(const Kind&) { return Kind::kKind; }, transaction.operation);
  PutByte(out, transaction.sender ? kind | kHasSender : kind);
  if (transaction.sender) {
    PutBytes(out, transaction.sender->client);
    PutVarint(out, transaction.sender->sequence);
  }
  std::visit([&](const auto& operation) { AppendOperation(out, operation); },
             transaction.operation);
}

std::string EncodeTransaction(const Transaction& transaction) {
  std::string out;
  AppendTransaction(out, transaction);
  return out;
}

Hash ContentOf(const Payment& payment) {
  std::string bytes;
  bytes.reserve(256);
  AppendSteps(bytes, payment.steps);
  return Sha256(bytes);
}

[[gnu::flatten]] Result<Transaction> DecodeTransaction(std::string_view bytes) {
  Reader reader(bytes);
  const std::uint8_t first_byte = reader.ReadByte();
  // It is built in place, since moving an operation costs nearly as much as reading one.
  Result<Transaction> decoded = Transaction{};
  Transaction& transaction = *decoded;
  transaction.sender = ReadSender(reader, first_byte);
  const bool known = FindKind([&]<typename Kind>(std::type_identity<Kind>) {
    if ((first_byte & ~kHasSender) != Kind::kKind) return false;
    ReadOperation(reader, transaction.operation.emplace<Kind>());
    return !OneOf<Kind, ChangeMembers, Tick, Cover> || !transaction.sender;
  });
  if (!known) reader.Fail();
  if (!reader.ok() || !reader.done()) decoded = reader.Finish("a transaction");
  return decoded;
}

std::optional<Sender> SenderOf(std::string_view bytes) {
  Reader reader(bytes);
  const std::optional<Sender> sender = ReadSender(reader, reader.ReadByte());
  return reader.ok() ? sender : std::nullopt;
}

bool IsTick(std::string_view bytes) { return KindOf(bytes) == Tick::kKind; }
bool IsCover(std::string_view bytes) { return KindOf(bytes) == Cover::kKind; }
bool NeedsRules(std::string_view bytes) { return KindOf(bytes) > ChangeMembers::kKind; }

std::uint64_t RulesNeededBy(const Transaction& transaction) {
  const auto is_of_rules_2 = [](const Transaction& one) {
    return one.operation.index() + 1 >= Payment::kKind;
  };
  if (!NeedsRules(transaction)) return 0;
  return is_of_rules_2(transaction) || std::ranges::any_of(StepsOf(transaction), is_of_rules_2) ? 2
                                                                                                : 1;
}

std::uint64_t RulesNeededBy(std::string_view bytes) {
  if (!NeedsRules(bytes)) return 0;
  if (KindOf(bytes) != StepGroup::kKind) return KindOf(bytes) >= Payment::kKind ? 2 : 1;
  const Result<Transaction> group = DecodeTransaction(bytes);
  return group.ok() ? RulesNeededBy(*group) : 1;
}

bool SetsOwner(std::string_view bytes) {
  const std::uint8_t kind = KindOf(bytes);
  if (kind != StepGroup::kKind && kind != Payment::kKind) return kind == SetOwner::kKind;
  const Result<Transaction> whole = DecodeTransaction(bytes);
  return whole.ok() && std::ranges::any_of(StepsOf(*whole), [](const Transaction& step) {
           return std::holds_alternative<SetOwner>(step.operation);
         });
}

Status CheckPrefix(std::string_view prefix) {
  TF_TRY(CheckName("prefix", prefix));
  if (!PrefixOfName(prefix)) return {};
  return Error(Code::kInvalid, "\"prefix\" is what precedes a name's first slash, so it has none");
}

Status CheckStepCount(std::size_t count) {
  if (count >= 1 && count <= kMaxGroupSteps) return {};
  return Error(Code::kInvalid, "a group must have 1 to {} steps, not {}", kMaxGroupSteps, count);
}

Status CheckScale(std::uint64_t scale) {
  if (scale <= kMaxScale) return {};
  return Error(Code::kInvalid, "\"scale\" must be from 0 to {} digits, not {}", kMaxScale, scale);
}

Status CheckName(std::string_view what, std::string_view name) {
  if (name.empty()) return Error(Code::kInvalid, "\"{}\" is empty", what);
  if (name.size() > kMaxNameBytes) {
    return Error(Code::kInvalid, "\"{}\" has {} bytes, over the limit of 4 KiB", what, name.size());
  }
  if (!simdjson::validate_utf8(name)) return Error(Code::kInvalid, "\"{}\" is not UTF-8", what);
  return {};
}

Result<std::size_t> CheckTransaction(const Transaction& transaction) {
  TF_ASSIGN(std::size_t bytes,
            std::visit([](const auto& operation) { return CheckOperation(operation); },
                       transaction.operation));
  if (transaction.sender) {
    if (std::holds_alternative<Tick>(transaction.operation) ||
        std::holds_alternative<Cover>(transaction.operation)) {
      return Error(Code::kInvalid, "a tick or a cover takes no client or sequence");
    }
    if (std::holds_alternative<ChangeMembers>(transaction.operation)) {
      return Error(Code::kInvalid, "a change takes no client or sequence");
    }
    TF_TRY(CheckName("client", transaction.sender->client));
    bytes += transaction.sender->client.size();
  }
  if (bytes > kMaxTransactionBytes) {
    return Error(Code::kInvalid, "the transaction has {} bytes, over the limit of 16 MiB", bytes);
  }
  return bytes;
}

Result<std::size_t> CheckTransaction(std::string_view bytes) {
  const Result<Transaction> transaction = DecodeTransaction(bytes);
  if (!transaction.ok()) return Status(Code::kInvalid, transaction.status().message());
  return CheckTransaction(*transaction);
}

std::string_view OutcomeName(Outcome outcome) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"ok", "exists", "invalid", "missing", "short", "overflow", "duplicate", "out_of_order",
       "unsigned", "unauthorized", "wrong_asset", "expired", "repeated", "id_conflict", "blocked",
       "not_empty"});
  return kNames.at(static_cast<std::size_t>(outcome));
}

void AppendVerdict(std::string& out, const Verdict& verdict) {
  PutByte(out, static_cast<std::uint8_t>(verdict.outcome));
  if (verdict.first) PutByte(out, static_cast<std::uint8_t>(*verdict.first));
  if (verdict.step) PutVarint(out, *verdict.step);
}

Result<Verdict> DecodeVerdict(std::string_view bytes) {
  Reader reader(bytes);
  Verdict verdict{static_cast<Outcome>(reader.ReadByte())};
  if (verdict.outcome == Outcome::kRepeated)
    verdict.first = static_cast<Outcome>(reader.ReadByte());
  const Outcome ran = verdict.first.value_or(verdict.outcome);
  if (ran > Outcome::kNotEmpty || ran == Outcome::kRepeated) reader.Fail();
  if (!reader.done() && ran != Outcome::kOk && UsesSequence(ran)) {
    const std::uint64_t index = reader.ReadVarint();
    if (index >= kMaxGroupSteps) reader.Fail();
    verdict.step = static_cast<std::uint8_t>(index);
  }
  TF_TRY(reader.Finish("an outcome"));
  return verdict;
}

Result<Outcome> DecodeOutcome(std::string_view bytes) {
  TF_ASSIGN(const Verdict verdict, DecodeVerdict(bytes));
  return verdict.outcome;
}

std::string_view EventName(Event::Kind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"opened", "debited", "credited", "put", "deleted", "held", "released", "owned", "changed",
       "minted", "burned", "terms_set", "closed", "declared", "forgotten"});
  return kNames.at(static_cast<std::size_t>(kind) - 1);
}

void AppendEvent(std::string& out, const Event& event) {
  PutByte(out, static_cast<std::uint8_t>(event.kind));
  PutBytes(out, event.name);
  if (event.has_amount()) PutVarint(out, event.amount);
}

Result<std::vector<Event>> DecodeEvents(std::string_view bytes) {
  std::vector<Event> events;
  Reader reader(bytes);
  while (!reader.done()) {
    Event event{.kind = static_cast<Event::Kind>(reader.ReadByte()), .name = reader.ReadBytes()};
    if (event.kind < Event::Kind::kOpened || event.kind > Event::Kind::kForgotten) reader.Fail();
    if (event.has_amount()) event.amount = reader.ReadVarint();
    events.push_back(event);
  }
  TF_TRY(reader.Finish("a list of events"));
  return events;
}

}  // namespace tallyfold
