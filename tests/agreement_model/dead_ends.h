#pragma once

// A finite model of giving up a certificate whose blocks nobody holds (A4). It shares no code with
// the node, and tries every schedule of three validators and the one that holds those blocks.
//
// The holder may be away, or show no versions for any time. If it halts, its operator resyncs it.
// The ten seconds are one step. One that missed the halt needs a restart if no running process saw
// it.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class DeadEndClause : std::uint8_t {
  kHearsEveryone,  // Nobody gives it up while a member is silent.
  kSeesHalt,       // One that had it from its holder must have seen the halt,
  kUnlessTold,     // unless one that did has given it up.
  kHearsayNeedsNoHalt,
  kIgnoresHearsay,  // Once it is given up, only a holder brings it back.
  kResyncForgets,   // The holder forgets its commit point with its history.
};

enum class DeadEndHarm : std::uint8_t { kNone, kLastCopyIsGivenUp, kWaitsForEver };

DeadEndHarm SearchDeadEnds(std::optional<DeadEndClause> without = {});

}  // namespace tallyfold::agreement_model
