// A data directory whose path comes to lead elsewhere while its engine waits for space.

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

// The reserve is the first thing that the next block writes, and no recovery comes before it.
TEST(ReplacedDirectory, IsGivenNoReserve) {
  CrashRig::Run({.seed = 5, .damages_files = true}, [](CrashRig& rig) {
    ASSERT_OK(Booted(2)(rig));
    rig.Stop();
    ASSERT_OK(rig.files().Remove(PathOf("reserve")));
    Inject(rig, "fail op=create path=reserve error=full effect=none times=forever");
    ASSERT_OK(rig.Open());
    ASSERT_TRUE(HasCode(rig.engine().statistics().error, Code::kDiskFull));
    rig.Settle();

    ASSERT_OK(rig.files().Rename(CrashRig::kDirectory, "/away"));
    ASSERT_OK(rig.files().CreateDirectory(CrashRig::kDirectory));
    Inject(rig, "clear");
    EXPECT_FALSE(rig.CommitBlocks(1).ok());
    EXPECT_TRUE(rig.files().List(CrashRig::kDirectory)->empty());
  });
}

}  // namespace
}  // namespace tallyfold
