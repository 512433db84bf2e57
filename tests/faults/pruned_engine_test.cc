// An embedded engine whose window has passed some versions.

#include <gtest/gtest-spi.h>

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

// Known issue: An embedded engine lists a key's value at its floor as a change
TEST(PrunedEngine, ListsNoChangeThatNeverHappened) {
  CrashRig::Run({.retained_versions = 100}, [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(PassTheWindow(rig));
    const auto changes = (*rig.engine().ReadAt(rig.model().tip()))->Changes("quiet", 10);
    ASSERT_OK(changes);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(changes->empty()) << "at the floor", "at the floor");
  });
}

}  // namespace
}  // namespace tallyfold
