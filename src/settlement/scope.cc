#include "settlement/scope.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

bool IsPublic(const Transaction& transaction) {
  return std::holds_alternative<Tick>(transaction.operation) ||
         std::holds_alternative<ChangeMembers>(transaction.operation);
}

// Takes the events of the next step of a transaction that succeeded.
std::span<const Event> TakeEventsOf(const Transaction& step, std::span<const Event>& events) {
  const auto begins_step = [](const Event& event) {
    return event.kind != Event::Kind::kCredited && event.kind != Event::Kind::kHeld &&
           event.kind != Event::Kind::kBurned;
  };
  const auto* write = std::get_if<WriteRecords>(&step.operation);
  std::size_t count = write != nullptr ? write->puts.size() + write->deletes.size() : 1;
  count = std::min(count, events.size());
  while (count < events.size() && !begins_step(events[count])) ++count;
  return std::exchange(events, events.subspan(count)).first(count);
}

}  // namespace

bool Scope::Has(std::string_view name) const {
  const std::optional<std::string_view> prefix = PrefixOfName(name);
  return prefix && prefixes_.contains(*prefix);
}

bool Scope::MayRead(std::string_view state_key) const {
  if (state_key == kTimeKey || state_key == kRulesKey || state_key == kMembersKey ||
      state_key.starts_with(kSupplyPrefix)) {
    return true;
  }
  if (state_key.starts_with(kHoldPrefix)) {
    const Result<HoldName> hold = DecodeHoldKey(state_key);
    return hold.ok() && (Has(hold->from) || Has(hold->to));
  }
  const std::size_t name = state_key.find('/') + 1;
  return Owns({state_key.substr(0, name), state_key.substr(name)});
}

// A hold's step names both of its accounts too, and those decide.
bool Scope::Owns(const NamedKey& key) const {
  if (key.space == kOwnerPrefix) return prefixes_.contains(key.name);
  return key.space != kHoldPrefix && (Has(key.name) || Has(key.asset()));
}

bool Scope::IsPartyTo(const Transaction& step) const {
  bool is_party = false;
  ForEachKeyOf(step.operation, [&](const NamedKey& key) { is_party = is_party || Owns(key); });
  return is_party;
}

bool Scope::HasSent(const Transaction& transaction) const {
  const auto* payment = std::get_if<Payment>(&transaction.operation);
  return (transaction.sender && Has(transaction.sender->client)) ||
         (payment != nullptr && Has(payment->id));
}

// A receipt is proved by its leaf, which holds each account's new value. So where one is another's,
// the proof must come from the state, and only a payment is kept there.
Status Scope::CheckSubmitted(const Transaction& transaction) const {
  if (std::holds_alternative<Cover>(transaction.operation)) return {};
  // An expired hold is voided with no signature, so that a late copy cannot end a later hold.
  const auto* ending = std::get_if<VoidHold>(&transaction.operation);
  if (!transaction.sender && ending != nullptr && Has(ending->from)) return {};
  if (!transaction.sender || !Has(transaction.sender->client)) {
    return Error(Code::kDenied, "a scoped caller must number it under a client of its own prefix");
  }
  const bool is_payment = std::holds_alternative<Payment>(transaction.operation);
  Status status;
  ForEachKeyOf(transaction.operation, [&](const NamedKey& key) {
    if (!status.ok() || key.space == kHoldPrefix || key.space == kSupplyPrefix) return;
    if (key.space == kAccountPrefix ? Has(key.name) || is_payment : Owns(key)) return;
    status = Error(Code::kDenied, "{} is outside the caller's scope{}", Quote(key.name),
                   key.space == kAccountPrefix ? ", so only a payment with an id may name it" : "");
  });
  TF_TRY(status);
  const auto is_party = [this](const Transaction& step) { return IsPartyTo(step); };
  if (std::ranges::all_of(StepsOf(transaction), is_party)) return {};
  return Error(Code::kDenied, "each step must name something in the caller's scope");
}

Status Scope::KeepOwnSteps(Transaction& transaction, std::string& events) const {
  const std::string stored = std::exchange(events, {});
  TF_ASSIGN(const std::vector<Event> all, DecodeEvents(stored));
  std::span<const Event> rest = all;
  std::vector<Transaction> kept;
  for (const Transaction& step : StepsOf(transaction)) {
    const std::span<const Event> of_step = TakeEventsOf(step, rest);
    if (!IsPartyTo(step)) continue;
    auto* write = std::get_if<WriteRecords>(&kept.emplace_back(step.operation).operation);
    if (write != nullptr) {
      std::erase_if(write->puts, [this](const WriteRecords::Put& put) { return !Has(put.key); });
      std::erase_if(write->deletes, [this](std::string_view key) { return !Has(key); });
    }
    for (const Event& event : of_step) {
      if (write == nullptr || Has(event.name)) AppendEvent(events, event);
    }
  }
  if (auto* group = std::get_if<StepGroup>(&transaction.operation)) {
    group->steps = std::move(kept);
  } else if (auto* payment = std::get_if<Payment>(&transaction.operation)) {
    payment->steps = std::move(kept);
  } else {
    transaction.operation = std::move(kept.front().operation);
  }
  transaction.sender.reset();
  return {};
}

Result<std::optional<StoredTransaction>> Scope::Abridge(const TransactionRecords& records) const {
  TF_ASSIGN(Transaction transaction, DecodeTransaction(records.transaction));
  const bool is_whole = IsPublic(transaction) || HasSent(transaction);
  if (!is_whole) {
    if (!IsPartyTo(transaction)) return std::nullopt;
    // Why another's payment failed would tell of its balance.
    TF_ASSIGN(const Outcome outcome, DecodeOutcome(records.outcome));
    if (outcome != Outcome::kOk) return std::nullopt;
  }
  StoredTransaction shown{.outcome = std::string(records.outcome),
                          .events = std::string(records.events)};
  if (!is_whole) TF_TRY(KeepOwnSteps(transaction, shown.events));
  shown.transaction = EncodeTransaction(transaction);
  TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(records.write_set));
  for (const Write& write : writes) {
    // A supply would show what a hidden step minted.
    const bool is_hidden = !is_whole && write.key.starts_with(kSupplyPrefix);
    if (MayRead(write.key) && !is_hidden) AppendWrite(shown.write_set, write.key, write.value);
  }
  return shown;
}

}  // namespace tallyfold
