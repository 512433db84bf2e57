#pragma once

// Steps for tests in which the validators change.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "sim/scenario.h"

namespace tallyfold::sim {

// Followers with keys, beside four founders and two stubs.
inline constexpr NodeId kE{6};
inline constexpr NodeId kF{7};
inline constexpr NodeId kG{8};
inline constexpr NodeId kH{9};

void RunWithNewcomers(std::size_t newcomers, const std::function<void(Scenario&)>& body,
                      std::uint64_t seed = 1);

// Submits a change, and returns its version once it is acknowledged.
Version Change(Scenario& s, NodeId at, const std::vector<NodeId>& validators);
// Waits until each has healed in that epoch.
void AwaitHealed(Scenario& s, const std::vector<NodeId>& validators, Epoch epoch);
// Has a change certified, and lets only `closers` hear of that. No closing gets through, and the
// filter stays. Returns the change's header once they have closed.
Header CloseOnly(Scenario& s, const std::vector<NodeId>& closers,
                 const std::vector<NodeId>& validators);

}  // namespace tallyfold::sim
