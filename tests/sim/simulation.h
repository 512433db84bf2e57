#pragma once

// One seed decides a cluster's shape, its clients, its faults and the order of every thread and
// I/O. The oracle checks the promises throughout. Then the faults stop, and every replica must come
// back, commit more, and hold exactly the model's ledger.

#include <cstdint>

#include "sim/nemesis.h"

namespace tallyfold::sim {

struct SimulationOptions {
  std::uint64_t seed = 1;
  Duration faulty_time = std::chrono::seconds(12);
  LogSink log;
};

// The seeds from 300 to 699 in each thousand add banks that sign, hold and swap. Those from
// 700 to 719 do so under rules 2.
constexpr bool HasSettlementRules(std::uint64_t seed) {
  return seed % 1000 >= 300 && seed % 1000 < 720;
}

// Those from 800 on put history at risk, change the validators, and take an inventory at each step.
constexpr bool AimsAtHistory(std::uint64_t seed) { return seed % 1000 >= 800; }

struct SimulationResult {
  Status verdict;
  std::uint64_t fingerprint = 0;  // Of the schedule. The same seed gives the same one.
  // Crashes, partitions, lost disks and the like, and each I/O that a fault struck. Lost and
  // repeated messages are far more, and are only in `tallies`.
  std::uint64_t faults = 0;
  Tallies tallies;
};

SimulationResult Simulate(const SimulationOptions& options);

}  // namespace tallyfold::sim
