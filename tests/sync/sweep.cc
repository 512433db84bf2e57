#include "sync/sweep.h"

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kSlices = 3;

std::vector<SweepCase> Sliced(const std::vector<SweepCase>& kinds) {
  std::vector<SweepCase> cases;
  for (const SweepCase& kind : kinds) {
    for (std::uint64_t slice = 0; slice < kSlices; ++slice) {
      cases.push_back({.name = fmt::format("{}{}", kind.name, slice), .fault = kind.fault});
      cases.back().fault.after = slice;
    }
  }
  return cases;
}

}  // namespace

std::vector<SweepCase> SweepCases() {
  const std::vector<SweepCase> kinds = {
      {"PowerCut", {.kind = Fault::Kind::kPowerCut}},
      {"Kill", {.kind = Fault::Kind::kKill}},
      {"Failure", {.kind = Fault::Kind::kFail}},
      {"FullDisk",
       {.operations = Operations::kWrite | Operations::kCreate | Operations::kSync,
        .times = Fault::kForever,
        .error = Code::kDiskFull}},
      {"ReadError", {.operations = Operations::kRead}},
  };
  return Sliced(kinds);
}

std::vector<SweepCase> SilentSweepCases() {
  return Sliced(
      {{"LostWrite", {.kind = Fault::Kind::kLoseWrite, .operations = Operations::kWrite}},
       {"FlippedBit", {.kind = Fault::Kind::kFlipBit, .operations = Operations::kWrite}}});
}

void FaultSweep::Sweep(const std::function<void(const Fault&, bool&)>& trial) {
  int points = 0;
  for (Fault fault = GetParam().fault;; fault.after += kSlices) {
    SCOPED_TRACE(fmt::format("with the fault after {} operations", fault.after));
    bool struck = false;
    trial(fault, struck);
    if (HasFailure()) return;
    if (!struck) break;
    ++points;
  }
  RecordProperty("points", points);
  // Work with very few points leaves the later slices none.
  EXPECT_TRUE(points > 0 || GetParam().fault.after > 0) << "the sweep struck nothing";
}

void RunStruck(TestNode& node, const Fault& fault, bool& struck,
               const std::function<Status()>& work) {
  const std::uint64_t before = node.disk().tally().struck;
  node.disk().Inject(fault);
  const Status status = work();
  struck = node.disk().tally().struck > before;
  node.disk().ClearFaults();
  if (!struck) {
    ASSERT_OK(status);
    return;
  }
  ASSERT_OK(node.Recover());
  if (fault.kind != Fault::Kind::kPowerCut && fault.after % 2 == 0) {
    ASSERT_OK(node.PowerCycle());
  }
}

}  // namespace tallyfold
