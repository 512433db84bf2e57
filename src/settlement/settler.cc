#include "settlement/settler.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "settlement/mentions.h"

namespace tallyfold {
namespace {

bool Overflows(const Cell& account, std::uint64_t credit) {
  return account.number > std::numeric_limits<std::uint64_t>::max() - credit;
}

}  // namespace

Settler::Settler(const BlockPlan& plan, BlockState& state, Rules rules)
    : plan_(plan), state_(state), rules_(std::move(rules)), covers_(plan.covers) {
  for (const BlockPlan::Part& part : plan.parts) {
    for (std::size_t i = part.first_shared_key; i < part.keys.size(); ++i) {
      const std::string_view key = part.keys[i];
      if (key == kTimeKey) time_ = part.slots[i];
      if (rules_.registrar && key.starts_with(kOwnerPrefix)) {
        owners_.try_emplace(key.substr(kOwnerPrefix.size()), part.slots[i]);
      }
    }
  }
}

// A transfer runs inline, with no call.
[[gnu::flatten]] PartEffects Settler::Run(const BlockPlan::Part& part) {
  Slots slots = part.slots;
  part_.effects.reserve(part.transactions.size());
  for (const Transaction& transaction : part.transactions) {
    if (covered_ > 0) {
      --covered_;
    } else {
      signers_ = {};
    }
    part_.effects.push_back(Run(transaction, slots));
    slots = slots.subspan(KeyCount(transaction));
  }
  return std::exchange(part_, {});
}

Settler::Effect Settler::Run(const Transaction& transaction, Slots slots) {
  if (const std::optional<Sender>& sender = transaction.sender) {
    const std::uint64_t last = state_[slots[0]].number;
    if (sender->sequence <= last) return {Outcome::kDuplicate};
    if (signers_.empty() && IsWithheld(sender->client)) return {Outcome::kUnsigned};
    if (sender->sequence != last + 1) return {Outcome::kOutOfOrder};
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
  return rules_.number == 0 ? Effect{Outcome::kInvalid} : RunWhole(transaction, slots);
}

[[gnu::noinline]] Settler::Effect Settler::RunWhole(const Transaction& transaction, Slots slots) {
  const std::size_t written = part_.written.size();
  const std::size_t released = part_.released.size();
  state_.Begin();
  Effect effect = RunOperation(transaction, slots);
  if (effect.outcome == Outcome::kOk) {
    state_.Keep(part_.written);
    effect.written = static_cast<std::uint32_t>(part_.written.size() - written);
  } else {
    state_.Undo();
    part_.released.resize(released);
  }
  return effect;
}

[[gnu::noinline]] Settler::Effect Settler::RunOperation(const Transaction& transaction,
                                                        Slots slots) {
  return std::visit([&](const auto& operation) { return Apply(operation, slots); },
                    transaction.operation);
}

Settler::Effect Settler::Apply(const OpenAccount& open, Slots slots) {
  return Apply(OpenAsset{.account = open.account, .balance = open.balance}, slots);
}

Settler::Effect Settler::Apply(const OpenAsset& open, Slots slots) {
  if (IsWithheld(open.account)) return {Outcome::kUnauthorized};
  if (open.balance > 0 && rules_.registrar) {
    Consent issuer = ConsentFor(open.asset);
    if (issuer == Consent::kNoOwner) issuer = RegistrarConsent();
    if (issuer == Consent::kWithheld) return {Outcome::kUnauthorized};
  }
  if (state_[slots[0]].present) return {Outcome::kExists};
  state_.Set(slots[0], open.balance, open.asset);
  return {};
}

inline Outcome Settler::CheckPayment(std::string_view from, std::uint64_t amount, Slots slots) {
  if (IsWithheld(from)) return Outcome::kUnauthorized;
  if (slots[0] == slots[1] || amount == 0) return Outcome::kInvalid;
  if (!state_[slots[0]].present || !state_[slots[1]].present) return Outcome::kMissing;
  return state_[slots[0]].tail == state_[slots[1]].tail ? Outcome::kOk : Outcome::kWrongAsset;
}

Settler::Effect Settler::Apply(const Transfer& transfer, Slots slots) {
  const Outcome outcome = CheckPayment(transfer.from, transfer.amount, slots);
  if (outcome != Outcome::kOk) return {outcome};
  const Cell& from = state_[slots[0]];
  const Cell& to = state_[slots[1]];
  if (from.number < transfer.amount) return {Outcome::kShort};
  if (Overflows(to, transfer.amount)) return {Outcome::kOverflow};
  state_.SetNumber(slots[0], from.number - transfer.amount);
  state_.SetNumber(slots[1], to.number + transfer.amount);
  return {.asset = from.tail, .first = from.number, .second = to.number};
}

Settler::Effect Settler::Apply(const WriteRecords& write, Slots slots) {
  const auto is_withheld = [this](std::string_view key) { return IsWithheld(key); };
  if (std::ranges::any_of(write.puts, is_withheld, &WriteRecords::Put::key) ||
      std::ranges::any_of(write.deletes, is_withheld)) {
    return {Outcome::kUnauthorized};
  }
  slots = slots.first(write.puts.size() + write.deletes.size());
  sorted_slots_.assign(slots.begin(), slots.end());
  std::ranges::sort(sorted_slots_);
  if (std::ranges::adjacent_find(sorted_slots_) != sorted_slots_.end()) return {Outcome::kInvalid};
  const Effect effect{.first = state_.put_count()};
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
  if (!stored.present && present.hash != plan_.earlier.validators) return {Outcome::kInvalid};
  const std::optional<MemberRecord> next = ValidChangeIn(present, plan_.block->transactions);
  if (!next) return {Outcome::kInvalid};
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
  if (checked.outcome != Outcome::kOk) return {checked.outcome};
  // They last beyond this transaction only if `covered_` is set.
  signers_ = cover.keys;
  consenting_owner_ = Tail::kEmpty;
  if (ConsentFor(checked.start.client) != Consent::kGiven) return {Outcome::kUnauthorized};
  const std::uint64_t last = state_[checked.client].number;
  if (checked.start.sequence <= last) return {Outcome::kDuplicate};
  if (checked.start.sequence != last + 1) return {Outcome::kOutOfOrder};
  if (HasExpired(cover.expires)) return {Outcome::kExpired};
  covered_ = cover.count;
  return {};
}

Settler::Effect Settler::Apply(const StepGroup& group, Slots slots) {
  for (std::size_t index = 0; index < group.steps.size(); ++index) {
    const Outcome outcome = RunOperation(group.steps[index], slots).outcome;
    if (outcome != Outcome::kOk) return {outcome, static_cast<std::uint8_t>(index)};
    slots = slots.subspan(KeyCount(group.steps[index]));
  }
  return {};
}

Settler::Effect Settler::Apply(const PlaceHold& hold, Slots slots) {
  const Outcome outcome = CheckPayment(hold.from, hold.amount, slots);
  if (outcome != Outcome::kOk) return {outcome};
  if (state_[slots[2]].present) return {Outcome::kExists};
  if (HasExpired(hold.expires)) return {Outcome::kExpired};
  if (state_[slots[0]].number < hold.amount) return {Outcome::kShort};
  state_.SetNumber(slots[0], state_[slots[0]].number - hold.amount);
  state_.Set(slots[2], hold.amount, EncodeNumber(hold.expires));
  return {};
}

Settler::Effect Settler::Apply(const PostHold& post, Slots slots) {
  const Cell& held = state_[slots[2]];
  if (!IsHeld(slots)) return {Outcome::kMissing};
  if (IsWithheld(post.to)) return {Outcome::kUnauthorized};
  if (HasExpired(held)) return {Outcome::kExpired};
  if (post.amount == 0 || post.amount > held.number) return {Outcome::kInvalid};
  return {Release(post.amount, slots)};
}

Settler::Effect Settler::Apply(const VoidHold& hold, Slots slots) {
  const Cell& held = state_[slots[2]];
  if (!IsHeld(slots)) return {Outcome::kMissing};
  if (!HasExpired(held) && IsWithheld(hold.to)) return {Outcome::kUnauthorized};
  return {Release(0, slots)};
}

// Only a genesis can list a hold without two accounts of one asset, and it must not make money.
bool Settler::IsHeld(Slots slots) const {
  const Cell& from = state_[slots[0]];
  const Cell& to = state_[slots[1]];
  return state_[slots[2]].present && from.present && to.present && from.tail == to.tail;
}

Outcome Settler::Release(std::uint64_t paid, Slots slots) {
  const Cell& from = state_[slots[0]];
  const Cell& to = state_[slots[1]];
  const std::uint64_t returned = state_[slots[2]].number - paid;
  if (Overflows(to, paid) || Overflows(from, returned)) return Outcome::kOverflow;
  if (paid > 0) state_.SetNumber(slots[1], to.number + paid);
  if (returned > 0) state_.SetNumber(slots[0], from.number + returned);
  part_.released.push_back(paid + returned);
  state_.Delete(slots[2]);
  return Outcome::kOk;
}

bool Settler::HasExpired(const Cell& hold) const {
  return HasExpired(Reader(state_.BytesOf(hold.tail)).ReadFixed64());
}

Settler::Effect Settler::Apply(const SetOwner& set, Slots slots) {
  if (ConsentIn(slots[0]) != Consent::kGiven && RegistrarConsent() != Consent::kGiven) {
    return {Outcome::kUnauthorized};
  }
  state_.Set(slots[0], 0, EncodeOwner(set.owner));
  return {};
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
