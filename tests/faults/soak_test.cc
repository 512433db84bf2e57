// Long lives with faults drawn at random, so that each meets what the others left behind.

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

void InjectSomething(CrashRig& rig, std::mt19937_64& random) {
  constexpr std::array kCommands = {"power-cut",
                                    "kill",
                                    "fail",
                                    "fail error=full",
                                    "fail op=sync",
                                    "fail op=read",
                                    "fail times=20 chance=0.2",
                                    "slow delay=3ms times=40"};
  const std::uint64_t reach = std::uint64_t{8} << random() % 7;
  Inject(rig, fmt::format("{} after={}", kCommands[random() % kCommands.size()], random() % reach));
}

Status Work(CrashRig& rig, std::mt19937_64& random) {
  TF_TRY(rig.Recover());
  if (!rig.acknowledged()) TF_TRY(rig.Initialize());
  const std::size_t versions = 1 + random() % 4;
  return random() % 2 == 0 ? rig.CommitBlocks(versions) : PipelinedCommits(versions)(rig);
}

struct Soak : testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Soak, testing::Range<std::uint64_t>(0, 12));

TEST_P(Soak, EveryPromiseHoldsThroughMixedFaults) {
  RigOptions options{.seed = 100 * ExtraSeed() + GetParam(),
                     .sector_bytes = GetParam() % 4 == 0 ? 4096U : 512U};
  if (GetParam() % 3 == 0) options.retained_versions = 1 + GetParam();
  CrashRig::Run(options, [&](CrashRig& rig) {
    std::mt19937_64 random(options.seed);
    for (int life = 1; life <= 120 && !HasFailure(); ++life) {
      SCOPED_TRACE(life);
      for (std::uint64_t faults = 1 + random() % 2; faults > 0; --faults)
        InjectSomething(rig, random);
      const Status worked = Work(rig, random);
      EXPECT_TRUE(worked.ok() || worked.code() == Code::kIo || worked.code() == Code::kDiskFull)
          << worked.ToString();
      if (rig.disk().down() || random() % 4 == 0) random() % 2 == 0 ? rig.Kill() : rig.CutPower();
      if (life % 30 == 0) rig.RecoverAndCheck();
    }
    fmt::print("faults: {}\n", rig.disk().tally().struck);
  });
}

}  // namespace
}  // namespace tallyfold
