#pragma once

// A model of who may win one term (A3), among four validators. The model in model.h gives each term
// one stub. That needs showing, because operators' lists of stubs may differ: two stubs may then
// claim the same term, and validators may not list a stub at all.
//
// Any number of disks are emptied in turn, and each validator heals before the next is lost.

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class RivalClause : std::uint8_t {
  kListedAnswers,  // A validator answers only a stub that it lists, which claims after a quorum
                   // has.
  kListedGrants,   // It grants only such a stub, too.
  kHigherTerm,     // It grants only a strictly higher term.
  kSecondGrants,   // A stub asks twice,
  kBootIds,        // and needs the same boot ids.
  kHealerCloses,   // A healer closes the highest term that it hears of.
  kOwnEpoch,       // M4: a validator grants only the terms of the epoch that it is in.
};

enum class RivalHarm : std::uint8_t {
  kNone,
  kTwoWinners,
  kUnlistedWins,      // A stub wins, and no quorum can check its bulletins.
  kUnlistedDisturbs,  // A stub that no quorum ever listed raises a validator's term.
};

struct RivalFinding {
  RivalHarm harm = RivalHarm::kNone;
  std::size_t states = 0;
};

// These searches are complete.
RivalFinding SearchRivalClaims(std::optional<RivalClause> without = {});
RivalFinding SearchStubLists(std::optional<RivalClause> without = {});
// Each validator begins in an earlier epoch, and enters the stubs' at any time.
RivalFinding SearchRivalsInNewEpoch(std::optional<RivalClause> without = {});

}  // namespace tallyfold::agreement_model
