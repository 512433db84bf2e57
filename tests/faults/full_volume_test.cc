// A volume that holds only some of the stores, and so no reserve, fills up.

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

// A node tries its block again as soon as it has recovered, and pruning stops at the first error.
TEST(FullVolume, RetriedCommitsDoNotKeepPruningFromFreeingIt) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(Booted(40)(rig));
    rig.Stop();
    const auto files = [&] { return rig.files().List(PathOf("events"))->size(); };
    const std::size_t before = files();
    Inject(rig, "fail op=write path=/events/ error=full effect=none times=forever");
    Inject(rig, "slow op=read path=/accumulator/ delay=20ms");
    rig.engine_options().retained_versions = 4;
    ASSERT_OK(rig.Open());
    for (int attempt = 0; attempt < 5; ++attempt) {
      ASSERT_TRUE(HasCode(rig.CommitBlocks(1), Code::kDiskFull));
      ASSERT_OK(rig.Recover());
    }
    EXPECT_EQ(rig.engine().floor(), Version{37});
    EXPECT_LT(files(), before);

    Inject(rig, "clear");
    rig.RecoverAndCheck();
  });
}

}  // namespace
}  // namespace tallyfold
