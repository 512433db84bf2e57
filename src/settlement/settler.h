#pragma once

// The settlement rules. This is the only part of a block's execution that runs on one thread.
//
// - A released number of rules never changes its meaning, nor the order of its failures.
// - A transaction that fails writes nothing but its client's number.
// - Only opening an account changes an asset's total, which counts what is held.
// - Without a registrar nothing is owned, so opens, transfers and writes run as under rules 0.

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "settlement/block_state.h"

namespace tallyfold {

// What running one part of a plan decided: all that its events and write sets need.
struct PartEffects {
  struct Effect {
    Outcome outcome = Outcome::kOk;
    FailedStep step;
    std::uint32_t written = 0;  // How many of `written` are this transaction's.
    Tail asset = Tail::kEmpty;  // A transfer's.
    // A transfer's new balances. For a write, the first is the number of its first put.
    std::uint64_t first = 0;
    std::uint64_t second = 0;
  };
  std::vector<Effect> effects;  // For each transaction.
  // These two are of the successful operations that need rules, in turn.
  std::vector<SlotCell> written;
  std::vector<std::uint64_t> released;  // The amount of each hold that was ended.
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

  Effect Apply(const OpenAccount& open, Slots slots);
  Effect Apply(const OpenAsset& open, Slots slots);
  Effect Apply(const Transfer& transfer, Slots slots);
  Effect Apply(const WriteRecords& write, Slots slots);
  Effect Apply(const ChangeMembers& members, Slots slots);
  Effect Apply(const Tick& tick, Slots slots);
  Effect Apply(const Cover& cover, Slots slots);
  Effect Apply(const StepGroup& group, Slots slots);
  Effect Apply(const PlaceHold& hold, Slots slots);
  Effect Apply(const PostHold& post, Slots slots);
  Effect Apply(const VoidHold& hold, Slots slots);
  Effect Apply(const SetOwner& set, Slots slots);

  // The failures that a transfer and a hold begin with.
  Outcome CheckPayment(std::string_view from, std::uint64_t amount, Slots slots);
  bool IsHeld(Slots slots) const;
  Outcome Release(std::uint64_t paid, Slots slots);
  bool HasExpired(std::uint64_t expires) const { return state_[time_].number >= expires; }
  bool HasExpired(const Cell& hold) const;

  // Whether the present cover's keys meet the owner of a name, or the owner in a slot.
  Consent ConsentFor(std::string_view name);
  Consent ConsentIn(Slot slot);
  Consent RegistrarConsent() const;
  bool IsWithheld(std::string_view name) {
    return rules_.registrar && ConsentFor(name) == Consent::kWithheld;
  }

  const BlockPlan& plan_;
  BlockState& state_;
  const Rules rules_;
  Slot time_ = 0;                                    // Only if some transaction needs rules.
  std::map<std::string_view, Slot> owners_;          // By prefix.
  std::span<const BlockPlan::CheckedCover> covers_;  // Those still to come.

  // The good cover of the transaction in hand, if it has one.
  std::span<const OwnerKey> signers_;
  std::uint64_t covered_ = 0;             // How many of its batch are still to come.
  Tail consenting_owner_ = Tail::kEmpty;  // The last that the signers were found to meet.

  PartEffects part_;
  std::vector<Slot> sorted_slots_;
};

}  // namespace tallyfold
