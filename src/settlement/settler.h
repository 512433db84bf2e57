#pragma once

// The settlement rules. This is the only part of a block's execution that runs on one thread.
// settler.cc has numbers, signatures, groups and payments, and settler_money.cc has the money.
//
// - A released number of rules never changes its meaning, nor the order of its failures.
// - A transaction that fails writes nothing but its client's number, and a payment's id.
// - Only an opening, a mint or a burn changes an asset's total: balances and holds, less drawn
// credit.
// - Money never passes between a declared account and another, so a supply is its accounts' total.
// - An account has room to take back its counted holds, so their voids cannot overflow.
// - An account is never deleted, and its asset never changes.
// - Without a registrar nothing is owned, so opens, transfers and writes run as under rules 0.

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "settlement/block_state.h"

namespace tallyfold {

// What running one part of a plan decided: all that its events and write sets need.
struct PartEffects {
  struct Effect {
    Effect() = default;
    Effect(Outcome outcome) : verdict{outcome} {}  // NOLINT(google-explicit-constructor)

    Verdict verdict;
    std::uint32_t written = 0;  // How many of `written` are this transaction's.
    // A transfer's accounts after it. For a write, `first` is the number of its first put.
    Tail first_tail = Tail::kEmpty;
    Tail second_tail = Tail::kEmpty;
    std::uint64_t first = 0;
    std::uint64_t second = 0;
  };
  std::vector<Effect> effects;  // For each transaction.
  // These two are of the operations that need rules, in turn.
  std::vector<SlotCell> written;
  std::vector<HoldValue> holds;  // Each that was placed or ended.
};

class Settler {
 public:
  Settler(const BlockPlan& plan, BlockState& state, Rules rules);

  // Takes each part of the plan in turn.
  PartEffects Run(const BlockPlan::Part& part);

 private:
  using Effect = PartEffects::Effect;
  // Begins with the slots of the keys that ForEachKey lists for the operation.
  using Slots = std::span<const Slot>;
  enum class Consent : std::uint8_t { kNoOwner, kGiven, kWithheld };

  Effect Run(const Transaction& transaction, Slots slots);
  Effect RunWhole(const Transaction& transaction, Slots slots);
  Effect RunOperation(const Transaction& transaction, Slots slots);
  Effect RunSteps(std::span<const Transaction> steps, Slots slots);

  Effect Apply(const WriteRecords& write, Slots slots);
  Effect Apply(const ChangeMembers& members, Slots slots);
  Effect Apply(const Tick& tick, Slots slots);
  Effect Apply(const Cover& cover, Slots slots);
  Effect Apply(const StepGroup& group, Slots slots);
  Effect Apply(const SetOwner& set, Slots slots);
  Effect Apply(const Payment& payment, Slots slots);
  Effect Apply(const ForgetPayment& forget, Slots slots);

  Effect Apply(const OpenAccount& open, Slots slots);
  Effect Apply(const OpenAsset& open, Slots slots);
  Effect Apply(const Transfer& transfer, Slots slots);
  Effect Apply(const PlaceHold& hold, Slots slots);
  Effect Apply(const PostHold& post, Slots slots);
  Effect Apply(const VoidHold& hold, Slots slots);
  Effect Apply(const SetTerms& terms, Slots slots);
  Effect Apply(const CloseAccount& close, Slots slots);
  Effect Apply(const DeclareAsset& declare, Slots slots);
  Effect Apply(const Mint& mint, Slots slots);
  Effect Apply(const Burn& burn, Slots slots);

  // An absent account is like a closed one.
  AccountValue AccountIn(Slot slot) const;
  Salt SaltFor(std::string_view account) const;
  Outcome MoveByTerms(std::uint64_t amount, Slots slots);
  // Nothing unless the hold is there, and is between two accounts of one asset.
  std::optional<HoldValue> HoldIn(Slots slots) const;
  Outcome Release(const HoldValue& hold, std::uint64_t paid, Slots slots);

  bool has_rules_2() const { return rules_.number >= 2; }
  bool HasExpired(std::uint64_t expires) const { return state_[time_].number >= expires; }
  // kExpired or kInvalid for one that is past, or is absurdly far off.
  Outcome CheckExpiry(std::uint64_t expires) const;

  // Whether the present cover's keys meet the owner of a name, or the owner in a slot.
  Consent ConsentFor(std::string_view name);
  Consent ConsentIn(Slot slot);
  Consent RegistrarConsent() const;
  // Whether the name of a client or a record may not be used. One with no prefix is anybody's.
  bool IsWithheld(std::string_view name) { return rules_.registrar && IsWithheldByPrefix(name); }
  bool IsWithheldByPrefix(std::string_view name);
  // The same for an account, an asset or a payment's id. From rules 2 such a name is the
  // registrar's.
  bool IsMoneyWithheld(std::string_view name) {
    return rules_.registrar &&
           IsWithheldByPrefix(has_rules_2() && !PrefixOfName(name) ? "/" : name);
  }
  bool IsWithheldByIssuer(std::string_view asset);

  const BlockPlan& plan_;
  BlockState& state_;
  const Rules rules_;
  Slot time_ = 0;                                    // Only if some transaction needs rules.
  std::map<std::string_view, Slot> owners_;          // By prefix.
  std::map<std::string_view, Slot> supplies_;        // Of the assets that accounts are opened in.
  std::span<const BlockPlan::CheckedCover> covers_;  // Those still to come.
  std::size_t earlier_transactions_ = 0;             // In the parts that have run.

  // The good cover of the transaction in hand, if it has one.
  std::span<const OwnerKey> signers_;
  std::span<const OwnerSignature> signatures_;  // Only while there are signers.
  std::uint64_t covered_ = 0;                   // How many of its batch are still to come.
  Tail consenting_owner_ = Tail::kEmpty;        // The last that the signers were found to meet.

  PartEffects part_;
  std::span<const Hash> contents_;  // Of the part's payments, from the one in hand.
  std::string_view client_;         // Of the transaction in hand, if that needs rules.
  std::size_t earlier_holds_ = 0;   // How many of the part's are from before it.
  std::vector<Slot> sorted_slots_;
  std::string scratch_;
};

}  // namespace tallyfold
