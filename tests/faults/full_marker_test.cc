// A copy-on-write file system, such as btrfs, needs space even to overwrite the overall marker.

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

TEST(FullDisk, AMarkerThatCannotBeOverwrittenStopsCommitsButNotReads) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(Booted(5)(rig));
    rig.Stop();
    Inject(rig, "fail op=write path=marker error=full effect=none times=forever");
    ASSERT_OK(rig.Open());
    EXPECT_OK(rig.engine().ReadAt(Version{5}));

    EXPECT_TRUE(HasCode(rig.CommitBlocks(1), Code::kDiskFull));
    ASSERT_OK(rig.engine().Abort());
    EXPECT_EQ(rig.engine().committed()->header.version, Version{5});
    EXPECT_OK(rig.engine().ReadAt(Version{5}));

    Inject(rig, "clear");
    rig.RecoverAndCheck();
  });
}

}  // namespace
}  // namespace tallyfold
