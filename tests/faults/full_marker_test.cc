// A copy-on-write file system, such as btrfs, needs space even to overwrite the overall marker.

#include "disk/files.h"
#include "engine/marker.h"
#include "faults/scenarios.h"
#include "support/marker_formats.h"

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

// An earlier release would take whatever is written under such a marker for its own.
TEST(FullDisk, AMarkerOfAnEarlierFormatIsRewrittenBeforeTheEngineRuns) {
  using Names = std::vector<std::string>;
  for (const Names& names : {Names{"marker.0", "marker.1"}, Names{"marker.0"}, Names{"marker.1"}}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      ASSERT_OK(Booted(2)(rig));
      rig.Stop();
      for (const std::string& name : names) {
        const std::string copy = *ReadRawFile(rig.files(), PathOf(name));
        ASSERT_OK(WriteRawFile(rig.files(), PathOf(name), InFormat(copy, 3)));
      }
      Inject(rig, "fail op=write path=marker error=full effect=none times=forever");
      EXPECT_TRUE(HasCode(rig.Open(), Code::kDiskFull));

      Inject(rig, "clear");
      rig.RecoverAndCheck();
    });
  }
}

// Leaves version 5 in one copy, and in the other either version 4 or noise.
void StopBetweenTheCopies(CrashRig& rig, bool is_torn) {
  ASSERT_OK(Booted(4)(rig));
  const std::string older = *ReadRawFile(rig.files(), PathOf("marker.1"));
  ASSERT_OK(rig.CommitBlocks(1));
  rig.Stop();
  ASSERT_OK(WriteRawFile(rig.files(), PathOf("marker.1"), is_torn ? "noise" : older));
}

// The first write to space that was allocated beforehand needs no more.
TEST(FullDisk, NorDoesOneWhoseCopiesDifferStopReads) {
  for (const bool is_torn : {false, true}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      StopBetweenTheCopies(rig, is_torn);
      for (int start = 0; start < 2; ++start) {
        rig.Stop();
        Inject(rig, "fail op=write path=marker error=full effect=none times=forever");
        Inject(rig, "fail op=write path=spare-copy after=1 error=full effect=none times=forever");
        ASSERT_OK(rig.Open());
        EXPECT_OK(rig.engine().ReadAt(Version{5}));
      }
      EXPECT_TRUE(HasCode(rig.CommitBlocks(1), Code::kDiskFull));
      rig.Stop();
      ASSERT_OK(rig.files().Remove(PathOf("marker.0")));
      Inject(rig, "clear");
      rig.RecoverAndCheck();
    });
  }
}

TEST(FullDisk, ACopyThatMayBeOnlyInACacheIsNotServed) {
  for (const bool is_torn : {false, true}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      StopBetweenTheCopies(rig, is_torn);
      Inject(rig, "fail op=write path=marker error=full effect=none times=forever");
      Inject(rig, "fail op=write path=spare-copy error=full effect=none times=forever");
      EXPECT_TRUE(HasCode(rig.Open(), Code::kDiskFull));
      Inject(rig, "clear");
      rig.RecoverAndCheck();
    });
  }
}

}  // namespace
}  // namespace tallyfold
