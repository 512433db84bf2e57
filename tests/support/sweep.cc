#include "support/sweep.h"

#include <cstdlib>
#include <optional>

#include "base/check.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

std::optional<std::uint64_t> NumberFromEnvironment(const char* name) {
  const char* const text = std::getenv(name);
  if (text == nullptr) return std::nullopt;
  return std::strtoull(text, nullptr, 10);
}

// Returns whether the fault struck.
bool RunPoint(const Sweep& sweep) {
  SCOPED_TRACE(fmt::format("TALLYFOLD_SWEEP_SEED={} TALLYFOLD_SWEEP_POINT={}", ExtraSeed(),
                           sweep.fault.after));
  bool struck = false;
  CrashRig::Run(sweep.rig, [&](CrashRig& rig) {
    if (sweep.before) {
      ASSERT_OK(sweep.before(rig));
    }
    const std::uint64_t struck_before = rig.disk().tally().struck;
    rig.disk().Inject(sweep.fault);
    const Status outcome = sweep.during(rig);
    struck = rig.disk().tally().struck > struck_before;
    if (!struck) {
      ASSERT_OK(outcome);
    }
    sweep.after(rig);
  });
  return struck;
}

}  // namespace

std::uint64_t ExtraSeed() { return NumberFromEnvironment("TALLYFOLD_SWEEP_SEED").value_or(0); }

void SweepTest::RunSweep(Sweep sweep) {
  sweep.rig.seed += ExtraSeed();
  if (const auto only = NumberFromEnvironment("TALLYFOLD_SWEEP_POINT")) {
    sweep.fault.after = *only;
    if (*only % kSweepSlices == GetParam()) RunPoint(sweep);
    return;
  }
  std::uint64_t points = 0;
  for (sweep.fault.after = GetParam(); !HasFailure() && RunPoint(sweep); ++points) {
    sweep.fault.after += kSweepSlices;
  }
  fmt::print("crash points: {}\n", points);
  EXPECT_TRUE(points > 0 || HasFailure()) << "the sweep struck nothing";
}

}  // namespace tallyfold
