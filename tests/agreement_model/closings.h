#pragma once

// A finite model of a change of validators that meets permits and going back (M2, M3 and M7 of
// journal/decisions/changing-members.md). It tries every schedule of the four old validators.
//
// - Disks are left out, since any number may be emptied, restored or put back. So a validator may
//   hold any block that was ever certified, and knows no fence. Only its pin binds it.
// - Operators may begin an era from any such block, and leave out any validator.
// - A closing that was sent may arrive at any later time.
// - The new epoch needs none of the old validators, which covers every new list.
// - Only the newest era certifies, in one step. The other models show that.

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class ClosingClause : std::uint8_t {
  kEraBeginsPlainly,  // M2: an era certifies a change only once it has acknowledged another block.
  kPinBarsClosing,    // M3: nobody closes on a certificate of an earlier era than its pin's.
  kPinBeforeReport,   //     The pin has that era before the validator reports a commit of it.
  kOneClosing,        //     A key closes an epoch once.
  kHandoverVoids,     // M4: a handover voids the old epoch's later versions,
  kEpochBeforeEra,    //     of whatever era,
  kHandoverNamesHeader,   //  and any other block at its own version.
  kCloserRefuses,         // M7: no permit or going back undoes a closing,
  kNothingBelowHandover,  //    or goes below a handover.
  kPermitFinishes,        //    Once too many have closed, a permit lets the others follow.
};

enum class ClosingHarm : std::uint8_t {
  kNone,
  kRivalHandovers,
  kFork,  // A handover and an acknowledged version that no operator gave up are on two branches.
  kDeadlock,  // The epoch can neither go on nor end, whatever operators do.
};

struct ClosingBounds {
  int blocks = 4;
  int eras = 2;
  bool loses_pin =
      false;  // One does. With a given-up closer that is two lost keys, so it may deadlock.
};

struct ClosingFinding {
  ClosingHarm harm = ClosingHarm::kNone;
  std::size_t states = 0;
};

ClosingFinding SearchClosings(ClosingBounds bounds, std::optional<ClosingClause> without = {});

}  // namespace tallyfold::agreement_model
