#pragma once

// A finite model of going on from a version that only a later version's certificate confirms (A11).
// It shares no code with the node, and tries every schedule of four validators.
//
// A follower holds the kept version. Each validator starts with nothing or with
// the later one. Each may be told to go back at any moment, whatever the command would have said.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

// Each is a part of the rules that the model can leave out, to show that it is needed.
enum class SurvivorClause : std::uint8_t {
  kWordBindsOneNode,   // A permit's fence is passed on only once a quorum has nothing beyond it.
  kQuorumClosesTerms,  // That quorum moves to the fence's term.
  kFenceVoidsLater,    // Nobody copies a version that its fence voids.
  kEmptyBlock,         // A stub that inherits no certificate orders a block, since no client can.
};

enum class SurvivorHarm : std::uint8_t {
  kNone,
  kAcknowledgedIsGivenUp,
  kGivenUpIsCopied,
  kNeverGoesOn,
};

SurvivorHarm SearchSurvivors(std::optional<SurvivorClause> without = {});

}  // namespace tallyfold::agreement_model
