// An embedded engine whose window has passed some versions.

#include "support/crash_rig.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

// Only version 1 writes "quiet", and nothing is sealed.
void PassTheWindow(CrashRig& rig) {
  rig.engine_options().tuning = {};
  ASSERT_OK(rig.Boot());
  for (int version = 1; version <= 600; ++version) {
    TestBlock block{.hash = ModelSha256(std::to_string(version))};
    block.AddTransaction({{version == 1 ? "quiet" : "busy", std::to_string(version)}});
    ASSERT_OK(rig.Commit(block));
  }
  rig.runtime().Sleep(std::chrono::seconds(5));
  ASSERT_GT(rig.engine().floor(), Version{1});
  ASSERT_EQ(rig.engine().statistics().sealed.point, std::nullopt);
}

TEST(PrunedEngine, CompactsThoughItsFloorHasPassedItsBases) {
  CrashRig::Run({.retained_versions = 100}, [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(PassTheWindow(rig));
    ASSERT_OK(rig.engine().Compact());
    rig.CutPower();
    rig.RecoverAndCheck();
  });
}

TEST(PrunedEngine, ListsNoChangeThatNeverHappened) {
  CrashRig::Run({.retained_versions = 100}, [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(PassTheWindow(rig));
    for (const bool is_sealed : {false, true}) {
      if (is_sealed) ASSERT_OK(rig.engine().Compact());
      const auto newest = *rig.engine().ReadAt(rig.model().tip());
      const Version floor = *rig.engine().floor();
      EXPECT_TRUE(newest->Changes("quiet", 10)->empty());
      EXPECT_EQ(newest->Changes("busy", 1000)->back().version, floor);
      EXPECT_EQ(*newest->History("quiet", 10), (std::vector<Snapshot::Change>{{floor, "1"}}));
    }
  });
}

}  // namespace
}  // namespace tallyfold
