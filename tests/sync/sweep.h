#pragma once

// Strikes every I/O of some work in turn. The points are counted, and are shared out among several
// test cases so that they run in parallel.

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "sync/fixture.h"

namespace tallyfold {

struct SweepCase {
  std::string name;
  Fault fault;  // Its `after` is the case's first point.
};

class FaultSweep : public testing::TestWithParam<SweepCase> {
 protected:
  // Calls `trial` with a fault at each of this case's points, until one lies past the end of the
  // work. The trial sets `struck` to whether its fault happened.
  void Sweep(const std::function<void(const Fault& fault, bool& struck)>& trial);
};

// Power cuts, kills, failed changes, a full disk and failed reads.
std::vector<SweepCase> SweepCases();
// Writes that succeed, and store nothing or a wrong bit.
std::vector<SweepCase> SilentSweepCases();

// Runs `work` with the fault injected, and then recovers the node, which must succeed. After a kill
// or an error, the power is cut at every other point too, to drop whatever was only in cache.
void RunStruck(TestNode& node, const Fault& fault, bool& struck,
               const std::function<Status()>& work);

}  // namespace tallyfold

#define INSTANTIATE_SWEEPS(suite)                                           \
  INSTANTIATE_TEST_SUITE_P(EveryIo, suite, testing::ValuesIn(SweepCases()), \
                           [](const auto& tested) { return tested.param.name; })
