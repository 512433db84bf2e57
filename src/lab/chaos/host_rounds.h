#pragma once

// One host's share of the faults of a network that spans several.
//
// The hosts exchange nothing. Each strikes its own members for a round, and heals them. Rounds end
// at multiples of their length on the wall clock, and at that moment every host plays its part in
// the same fault of the whole network, such as a blackout.

#include <atomic>
#include <cstdint>
#include <vector>

#include "lab/chaos/faults.h"

namespace tallyfold::chaos {

// Every host must be given the same.
struct Rounds {
  std::vector<FaultKind> kinds;
  Duration duration{};  // Of them all, from the ledger's first commit.
  Duration round{};
  Duration gap{};
  Duration patience{};
  std::uint64_t seed = 0;
};

// Returns once every fault has been undone.
Status PlayRounds(Session& session, const Machines& machines, const Rounds& rounds,
                  const std::atomic<bool>& interrupted);

}  // namespace tallyfold::chaos
