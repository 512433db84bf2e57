#include "settlement/settler.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "settlement/mentions.h"

namespace tallyfold {
namespace {

// Twenty years. A time in microseconds would otherwise lock money, or keep an id, for good.
constexpr std::uint64_t kFarthestExpiryMs = std::uint64_t{7305} * 24 * 60 * 60 * 1000;

}  // namespace

Settler::Settler(const BlockPlan& plan, BlockState& state, Rules rules)
    : plan_(plan), state_(state), rules_(std::move(rules)), covers_(plan.covers) {
  for (const BlockPlan::Part& part : plan.parts) {
    for (std::size_t i = part.first_shared_key; i < part.keys.size(); ++i) {
      const std::string_view key = part.keys[i];
      if (key == kTimeKey) time_ = part.slots[i];
      if (has_rules_2() && key.starts_with(kSupplyPrefix)) {
        supplies_.try_emplace(key.substr(kSupplyPrefix.size()), part.slots[i]);
      }
      if (rules_.registrar && key.starts_with(kOwnerPrefix)) {
        owners_.try_emplace(key.substr(kOwnerPrefix.size()), part.slots[i]);
      }
    }
  }
}

// A transfer runs inline, with no call.
[[gnu::flatten]] PartEffects Settler::Run(const BlockPlan::Part& part) {
  Slots slots = part.slots;
  contents_ = part.contents;
  part_.effects.reserve(part.transactions.size());
  for (const Transaction& transaction : part.transactions) {
    if (covered_ > 0) {
      --covered_;
    } else {
      signers_ = {};
    }
    part_.effects.push_back(Run(transaction, slots));
    slots = slots.subspan(KeyCount(transaction));
    if (std::holds_alternative<Payment>(transaction.operation)) contents_ = contents_.subspan(1);
  }
  earlier_transactions_ += part.transactions.size();
  return std::exchange(part_, {});
}

Settler::Effect Settler::Run(const Transaction& transaction, Slots slots) {
  if (const std::optional<Sender>& sender = transaction.sender) {
    const std::uint64_t last = state_[slots[0]].number;
    if (sender->sequence <= last) return Outcome::kDuplicate;
    if (signers_.empty() && IsWithheld(sender->client)) return Outcome::kUnsigned;
    if (sender->sequence != last + 1) return Outcome::kOutOfOrder;
    state_.SetNumber(slots[0], last + 1);
    slots = slots.subspan(1);
  }
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    return Apply(*transfer, slots);
  }
  if (std::holds_alternative<ChangeMembers>(transaction.operation))
    return RunWhole(transaction, slots);
  if (!NeedsRules(transaction)) return RunOperation(transaction, slots);
  // It is refused before ordering. If one is ordered even so, it must not stop the ledger.
  return rules_.number < RulesNeededBy(transaction) ? Outcome::kInvalid
                                                    : RunWhole(transaction, slots);
}

// Only steps can fail after a write, and RunSteps undoes those.
[[gnu::noinline]] Settler::Effect Settler::RunWhole(const Transaction& transaction, Slots slots) {
  const std::size_t written = part_.written.size();
  earlier_holds_ = part_.holds.size();
  client_ = transaction.sender ? transaction.sender->client : "";
  state_.Begin();
  Effect effect = RunOperation(transaction, slots);
  state_.Keep(part_.written);
  effect.written = static_cast<std::uint32_t>(part_.written.size() - written);
  return effect;
}

[[gnu::noinline]] Settler::Effect Settler::RunOperation(const Transaction& transaction,
                                                        Slots slots) {
  return std::visit([&](const auto& operation) { return Apply(operation, slots); },
                    transaction.operation);
}

Settler::Effect Settler::RunSteps(std::span<const Transaction> steps, Slots slots) {
  for (std::size_t index = 0; index < steps.size(); ++index) {
    Effect effect = RunOperation(steps[index], slots);
    if (effect.verdict.outcome != Outcome::kOk) {
      state_.Undo();
      part_.holds.resize(earlier_holds_);
      effect.verdict.step = static_cast<std::uint8_t>(index);
      return effect;
    }
    slots = slots.subspan(KeyCount(steps[index]));
  }
  return {};
}

// It is in this file so that Run can inline it. Most transfers are between two accounts of one
// asset that have no terms, and then only the balances matter.
Settler::Effect Settler::Apply(const Transfer& transfer, Slots slots) {
  if (IsMoneyWithheld(transfer.from)) return Outcome::kUnauthorized;
  if (slots[0] == slots[1] || transfer.amount == 0) return Outcome::kInvalid;
  const Cell& from = state_[slots[0]];
  const Cell& to = state_[slots[1]];
  if (from.present && to.present && from.tail == to.tail && !from.has_terms &&
      transfer.amount <= std::min(from.number, UINT64_MAX - to.number)) {
    state_.SetNumber(slots[0], from.number - transfer.amount);
    state_.SetNumber(slots[1], to.number + transfer.amount);
  } else if (const Outcome outcome = MoveByTerms(transfer.amount, slots); outcome != Outcome::kOk) {
    return outcome;
  }
  Effect effect;
  effect.first_tail = from.tail;
  effect.second_tail = to.tail;
  effect.first = from.number;
  effect.second = to.number;
  return effect;
}

Settler::Effect Settler::Apply(const WriteRecords& write, Slots slots) {
  const auto is_withheld = [this](std::string_view key) { return IsWithheld(key); };
  if (std::ranges::any_of(write.puts, is_withheld, &WriteRecords::Put::key) ||
      std::ranges::any_of(write.deletes, is_withheld)) {
    return Outcome::kUnauthorized;
  }
  slots = slots.first(write.puts.size() + write.deletes.size());
  sorted_slots_.assign(slots.begin(), slots.end());
  std::ranges::sort(sorted_slots_);
  if (std::ranges::adjacent_find(sorted_slots_) != sorted_slots_.end()) return Outcome::kInvalid;
  Effect effect;
  effect.first = state_.put_count();
  for (std::size_t i = 0; i < write.puts.size(); ++i) state_.Put(slots[i], write.puts[i].value);
  for (const Slot slot : slots.subspan(write.puts.size())) state_.Delete(slot);
  return effect;
}

Settler::Effect Settler::Apply(const ChangeMembers& members, Slots slots) {
  const Cell& stored = state_[slots[0]];
  const Hash& ledger = plan_.earlier.ledger;
  const ValidatorSet present = stored.present
                                   ? SetOf(ledger, *DecodeMemberRecord(state_.BytesOf(stored.tail)))
                                   : FoundingSet(ledger, members.change->previous, rules_);
  // Until the first change, every header names the founders.
  if (!stored.present && present.hash != plan_.earlier.validators) return Outcome::kInvalid;
  const std::optional<MemberRecord> next = ValidChangeIn(present, plan_.block->transactions);
  if (!next) return Outcome::kInvalid;
  state_.Set(slots[0], 0, EncodeMemberRecord(*next));
  if (next->rules != rules_) state_.Set(slots[1], 0, EncodeRules(next->rules));
  return {};
}

Settler::Effect Settler::Apply(const Tick& tick, Slots /*slots*/) {
  state_.SetNumber(time_, std::max(state_[time_].number, tick.time));
  return {};
}

Settler::Effect Settler::Apply(const Cover& cover, Slots /*slots*/) {
  const BlockPlan::CheckedCover& checked = covers_.front();
  covers_ = covers_.subspan(1);
  if (checked.outcome != Outcome::kOk) return checked.outcome;
  // They last beyond this transaction only if `covered_` is set.
  signers_ = cover.keys;
  signatures_ = cover.signatures;
  consenting_owner_ = Tail::kEmpty;
  if (ConsentFor(checked.start.client) != Consent::kGiven) return Outcome::kUnauthorized;
  const std::uint64_t last = state_[checked.client].number;
  if (checked.start.sequence <= last) return Outcome::kDuplicate;
  if (checked.start.sequence != last + 1) return Outcome::kOutOfOrder;
  if (HasExpired(cover.expires)) return Outcome::kExpired;
  covered_ = cover.count;
  return {};
}

Settler::Effect Settler::Apply(const StepGroup& group, Slots slots) {
  return RunSteps(group.steps, slots);
}

Settler::Effect Settler::Apply(const Payment& payment, Slots slots) {
  if (IsMoneyWithheld(payment.id)) return Outcome::kUnauthorized;
  if (const Outcome late = CheckExpiry(payment.keep_until); late != Outcome::kOk) return late;
  if (const Cell& kept = state_[slots[0]]; kept.present) {
    PaymentValue first;
    TF_CHECK(ReadPaymentTail(state_.BytesOf(kept.tail), first).ok());
    if (first.content != contents_.front()) return Outcome::kIdConflict;
    // The id must outlast every copy that has been seen, or this one could run once it is
    // forgotten.
    if (payment.keep_until > kept.number) state_.SetNumber(slots[0], payment.keep_until);
    Effect repeat;
    repeat.verdict = {Outcome::kRepeated, first.verdict.step, first.verdict.outcome};
    return repeat;
  }
  const Effect effect = RunSteps(payment.steps, slots.subspan(1));
  scratch_.clear();
  AppendPaymentTail(scratch_, {.content = contents_.front(),
                               .version = plan_.block->version,
                               .index = earlier_transactions_ + part_.effects.size(),
                               .time = state_[time_].number,
                               .verdict = effect.verdict});
  state_.SetUnshared(slots[0], payment.keep_until, scratch_);
  return effect;
}

Settler::Effect Settler::Apply(const ForgetPayment& /*forget*/, Slots slots) {
  if (!state_[slots[0]].present) return Outcome::kMissing;
  if (!HasExpired(state_[slots[0]].number)) return Outcome::kUnauthorized;
  state_.Delete(slots[0]);
  return {};
}

Outcome Settler::CheckExpiry(std::uint64_t expires) const {
  if (HasExpired(expires)) return Outcome::kExpired;
  const bool is_absurd = has_rules_2() && expires - state_[time_].number > kFarthestExpiryMs;
  return is_absurd ? Outcome::kInvalid : Outcome::kOk;
}

Settler::Effect Settler::Apply(const SetOwner& set, Slots slots) {
  if (ConsentIn(slots[0]) != Consent::kGiven && RegistrarConsent() != Consent::kGiven) {
    return Outcome::kUnauthorized;
  }
  state_.Set(slots[0], 0, EncodeOwner(set.owner));
  return {};
}

bool Settler::IsWithheldByPrefix(std::string_view name) {
  const Consent consent = ConsentFor(name);
  if (consent == Consent::kNoOwner) return has_rules_2() && PrefixOfName(name);
  return consent == Consent::kWithheld;
}

bool Settler::IsWithheldByIssuer(std::string_view asset) {
  const Consent owner = ConsentFor(asset);
  return (owner == Consent::kNoOwner ? RegistrarConsent() : owner) == Consent::kWithheld;
}

Settler::Consent Settler::ConsentFor(std::string_view name) {
  const std::optional<std::string_view> prefix = PrefixOfName(name);
  if (!prefix || !rules_.registrar) return Consent::kNoOwner;
  return prefix->empty() ? RegistrarConsent() : ConsentIn(owners_.at(*prefix));
}

Settler::Consent Settler::ConsentIn(Slot slot) {
  const Cell& owner = state_[slot];
  if (!owner.present) return Consent::kNoOwner;
  if (signers_.empty()) return Consent::kWithheld;
  if (owner.tail != consenting_owner_ &&
      !DecodeOwner(state_.BytesOf(owner.tail))->IsMetBy(signers_)) {
    return Consent::kWithheld;
  }
  consenting_owner_ = owner.tail;
  return Consent::kGiven;
}

Settler::Consent Settler::RegistrarConsent() const {
  if (!rules_.registrar) return Consent::kNoOwner;
  return rules_.registrar->IsMetBy(signers_) ? Consent::kGiven : Consent::kWithheld;
}

}  // namespace tallyfold
