#pragma once

// Crash points are counted, not picked: a sweep runs one seeded scenario again and again, strikes
// its Nth disk operation for every N, and ends when a run finishes unstruck.

#include <gtest/gtest.h>

#include <cstdint>
#include <functional>

#include "support/crash_rig.h"

namespace tallyfold {

struct Sweep {
  RigOptions rig;
  // Its `after` is the point. By default that counts every operation that changes the disk.
  Fault fault;
  // Runs with no fault.
  std::function<Status(CrashRig&)> before;
  // Runs with the fault set. It must succeed when the fault does not strike.
  std::function<Status(CrashRig&)> during;
  std::function<void(CrashRig&)> after = &CrashRig::RecoverAndCheck;
};

// Splits a sweep into this many test cases, which run in parallel.
inline constexpr std::uint64_t kSweepSlices = 4;

// Instantiate it with AllSlices().
class SweepTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Runs this test's slice of the points, and prints how many that was. It stops at the first point
  // that fails. In the environment, TALLYFOLD_SWEEP_SEED is added to the seed, and
  // TALLYFOLD_SWEEP_POINT picks one point.
  static void RunSweep(Sweep sweep);
};

inline auto AllSlices() { return testing::Range<std::uint64_t>(0, kSweepSlices); }

// TALLYFOLD_SWEEP_SEED, or 0.
std::uint64_t ExtraSeed();

}  // namespace tallyfold
