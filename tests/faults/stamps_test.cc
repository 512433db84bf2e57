// A stamp never locks its owner out, and never admits a copy that would cut a committed version.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/coding.h"
#include "disk/files.h"
#include "engine/directory/placed_folders.h"
#include "engine/marker.h"
#include "faults/scenarios.h"
#include "log/log.h"
#include "support/marker_formats.h"

namespace tallyfold {
namespace {

using Kind = Fault::Kind;

const std::vector<std::string> kFolders = {"/a/events", "/a/state_07"};
const RigOptions kSmall{.history = {.key_count = 6, .genesis_keys = 6}};

Status BootOutside(CrashRig& rig, std::size_t versions) {
  rig.engine_options().store_directories = {{"events", "/a"}, {"state_07", "/a"}};
  TF_TRY(rig.files().CreateDirectory("/a"));
  return Booted(versions)(rig);
}

// Puts the copy in the directory's place for a while. The volume stays as it is.
void ExpectCopyIsRefused(CrashRig& rig, const DiskImage& copy) {
  rig.CutPower();
  const DiskImage own = rig.Image();
  const DiskImage volume = rig.Image("/a");
  RestoreImage(rig, copy);
  ExpectHalt(rig, Code::kLocked, "tallyfold adopt /a/");
  EXPECT_TRUE(
      HasCode(DiscardDirectory(rig.engine_options(), rig.disk(), rig.runtime()), Code::kLocked));
  EXPECT_TRUE(rig.Image("/a") == volume);
  RestoreImage(rig, own);
}

Status RemoveStamps(CrashRig& rig) {
  for (const std::string& folder : kFolders) {
    for (const char* name : {"stamp.0", "stamp.1", "owner"}) {
      TF_TRY(RemoveFile(rig.files(), JoinPath(folder, name)));
    }
  }
  return {};
}

// An upgrade cuts those only after `adopt`.
Status CutOutsideTails(CrashRig& rig) {
  TF_ASSIGN(const MarkerFiles markers, MarkerFiles::Read(rig.files(), CrashRig::kDirectory));
  TF_ASSIGN(const auto folders, ListStoreFolders(rig.engine_options(), rig.files()));
  for (const Folder& folder : folders) {
    if (!folder.placed) continue;
    Log log(rig.files(), {folder.path, rig.engine_options().ledger, folder.store});
    TF_TRY(log.Examine(folder.ProgressIn(&*markers.found())).status());
    TF_TRY(log.Cut(log.tip()));
  }
  return {};
}

// Leaves the marker of an earlier format, with the `owner` and `claim` of 0.3.2.
Status Downgrade(CrashRig& rig, std::uint32_t format) {
  Disk& files = rig.files();
  TF_ASSIGN(const MarkerFiles markers, MarkerFiles::Read(files, CrashRig::kDirectory));
  const OverallMarker& marker = *markers.found();
  for (const char* name : {"marker.0", "marker.1"}) {
    TF_ASSIGN(const std::string copy, ReadRawFile(files, PathOf(name)));
    TF_TRY(WriteRawFile(files, PathOf(name), InFormat(copy, format)));
  }
  TF_TRY(RemoveStamps(rig));
  for (const auto& [store, volume] : rig.engine_options().store_directories) {
    std::string owner;
    PutFixed32(owner, 1);
    PutBytes(owner, CrashRig::kDirectory);
    PutFixed64(owner, files.Stat(CrashRig::kDirectory)->id.inode);
    PutByte(owner, 0);
    TF_TRY(WriteCheckedFile(files, fmt::format("{}/{}/owner", volume, store), owner));

    const Progress& progress =
        marker.progress[std::ranges::find(StoreNames(), store) - StoreNames().begin()];
    std::string claim;
    PutFixed32(claim, 1);
    PutFixed64(claim, 0x0123456789abcdef);
    PutByte(claim, 1);
    for (const std::uint64_t field :
         {Number(progress.version), progress.end_position, progress.checksum, std::uint64_t{9}}) {
      PutFixed64(claim, field);
    }
    PutFixed64(claim, Checksum(claim));
    claim.resize(kPageBytes);
    TF_TRY(WriteRawFile(files, fmt::format("{}/{}/claim", volume, store), claim));
  }
  return {};
}

struct Stamps : SweepTest {
  // Whatever version the owner comes back with, a copy from before it is then refused.
  static void SweepCommits(Kind kind) {
    DiskImage copy;
    RunSweep({.rig = kSmall,
              .fault = {.kind = kind, .operations = Operations::kChanges},
              .before = [&](CrashRig& rig) -> Status {
                TF_TRY(BootOutside(rig, 1));
                copy = rig.Image();
                return {};
              },
              .during = PipelinedCommits(2),
              .after =
                  [&](CrashRig& rig) {
                    if (rig.acknowledged() > Version{1}) ExpectCopyIsRefused(rig, copy);
                    rig.RecoverAndCheck();
                    ExpectCopyIsRefused(rig, copy);
                  }});
  }

  static void SweepMigration(Kind kind, std::uint32_t format, bool outside) {
    RunSweep({.rig = kSmall,
              .fault = {.kind = kind, .operations = Operations::kChanges},
              .before = [=](CrashRig& rig) -> Status {
                TF_TRY(outside ? BootOutside(rig, 1) : Booted(1)(rig));
                TF_TRY(RunAhead(rig, 1));
                rig.CutPower();
                if (outside) TF_TRY(CutOutsideTails(rig));
                return Downgrade(rig, format);
              },
              .during = &CrashRig::Recover});
  }
};
INSTANTIATE_TEST_SUITE_P(Sweep, Stamps, AllSlices());

TEST_P(Stamps, PowerCutInACommit) { SweepCommits(Kind::kPowerCut); }
TEST_P(Stamps, KillInACommit) { SweepCommits(Kind::kKill); }
TEST_P(Stamps, FailureInACommit) { SweepCommits(Kind::kFail); }
TEST_P(Stamps, PowerCutInTheMigrationOfFormat1) { SweepMigration(Kind::kPowerCut, 1, false); }
TEST_P(Stamps, PowerCutInTheMigrationOfAClaim) { SweepMigration(Kind::kPowerCut, 3, true); }
TEST_P(Stamps, FailureInTheMigrationOfAClaim) { SweepMigration(Kind::kFail, 3, true); }

TEST(Stamp, EitherCopyAloneAdmitsTheOwnerAndNoOlderCopy) {
  for (const std::string name : {"stamp.0", "stamp.1"}) {
    CrashRig::Run(kSmall, [&](CrashRig& rig) {
      ASSERT_OK(BootOutside(rig, 1));
      const DiskImage copy = rig.Image();
      ASSERT_OK(Commits(1)(rig));
      ASSERT_OK(RunAhead(rig, 1));
      // What the cache holds has reached the disk.
      const DiskImage volume = rig.Image("/a");
      rig.CutPower();
      for (auto [path, bytes] : volume) {
        if (path.ends_with(name)) bytes[20] ^= 1;
        ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
      }
      ExpectCopyIsRefused(rig, copy);
      rig.RecoverAndCheck();
    });
  }
}

// On a copy-on-write file system even a stamp that is there cannot be raised.
TEST(Stamp, ACopyFromBeforeASealingIsRefusedThoughNothingWasCommittedSince) {
  CrashRig::Run(kSmall, [](CrashRig& rig) {
    ASSERT_OK(BootOutside(rig, 3));
    const DiskImage copy = rig.Image();
    ASSERT_OK(rig.engine().Compact());
    ExpectCopyIsRefused(rig, copy);
    rig.RecoverAndCheck();
  });
}

TEST_P(Stamps, PowerCutInASealingLocksNobodyOut) {
  RunSweep(
      {.rig = kSmall,
       .fault = {.kind = Kind::kPowerCut, .operations = Operations::kChanges, .path = "stamp."},
       .before = [](CrashRig& rig) { return BootOutside(rig, 2); },
       .during = [](CrashRig& rig) { return rig.engine().Compact(); }});
}

TEST(Stamp, ACopyThatIsWrittenOverADowngradedDirectoryIsRefused) {
  CrashRig::Run({.history = kSmall.history, .damages_files = true}, [](CrashRig& rig) {
    ASSERT_OK(BootOutside(rig, 2));
    rig.Stop();
    ASSERT_OK(Downgrade(rig, 3));
    DiskImage copy = rig.Image("/");
    std::erase_if(copy, [](const auto& file) {
      const std::string& path = file.first;
      return path.starts_with("/a/") && !path.ends_with("owner") && !path.ends_with("claim");
    });
    // Release 0.3.1 would commit these, and leave each claim as it was.
    ASSERT_OK(rig.Recover());
    ASSERT_OK(rig.CommitBlocks(2));
    rig.Stop();
    ASSERT_OK(RemoveStamps(rig));
    for (const auto& [path, bytes] : copy) ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
    const DiskImage volume = rig.Image("/a");
    ExpectHalt(rig, Code::kLocked, "tallyfold adopt /a/");
    EXPECT_TRUE(rig.Image("/a") == volume);
  });
}

TEST(Stamp, AFullVolumeServesReadsAndCommitsNothing) {
  for (const bool has_stamp : {false, true}) {
    CrashRig::Run(kSmall, [&](CrashRig& rig) {
      const std::string full = "fail op=write path=/stamp. error=full effect=none times=forever";
      ASSERT_OK(BootOutside(rig, 1));
      const DiskImage copy = rig.Image();
      if (has_stamp) {
        Inject(rig, full);
        ASSERT_TRUE(HasCode(rig.CommitBlocks(1), Code::kDiskFull));
      } else {
        ASSERT_OK(Commits(1)(rig));
        rig.Stop();
        ASSERT_OK(RemoveStamps(rig));
        Inject(rig, full);
      }
      for (int attempt = 0; attempt < 2; ++attempt) {
        ASSERT_OK(rig.Recover());
        ASSERT_EQ(rig.acknowledged(), Version{2});
        ExpectEngineMatches(rig.engine(), rig.model());
        ASSERT_TRUE(HasCode(rig.CommitBlocks(1), Code::kDiskFull));
      }
      ExpectCopyIsRefused(rig, copy);
      rig.RecoverAndCheck();
    });
  }
}

TEST(Stamp, ADiscardThatStopsOnAFullVolumeLocksNobodyOut) {
  CrashRig::Run(kSmall, [](CrashRig& rig) {
    ASSERT_OK(BootOutside(rig, 1));
    rig.Stop();
    Inject(rig, "fail op=write path=/stamp. error=full effect=none times=forever");
    // The first store's files go just after the marker has given its commit point up.
    Inject(rig, "fail op=remove path=/node/transactions/ effect=none times=forever");
    ASSERT_TRUE(
        HasCode(DiscardDirectory(rig.engine_options(), rig.disk(), rig.runtime()), Code::kIo));
    rig.CutPower();
    ASSERT_OK(rig.Open());
    EXPECT_EQ(rig.engine().phase(), Phase::kEmpty);
  });
}

TEST(Stamp, AnAdoptionAdmitsOnlyTheDirectoryThatAskedForIt) {
  CrashRig::Run(kSmall, [](CrashRig& rig) {
    ASSERT_OK(BootOutside(rig, 1));
    const DiskImage oldest = rig.Image();
    ASSERT_OK(Commits(1)(rig));
    const DiskImage older = rig.Image();
    ASSERT_OK(Commits(2)(rig));
    RestoreImage(rig, older);
    const auto adopt = [&](const Status& answer) {
      return AdoptFolders(CrashRig::kDirectory, kFolders, rig.disk(), [&](const std::string& risk) {
        EXPECT_THAT(risk, testing::HasSubstr("versions 3 to 4"));
        return answer;
      });
    };
    EXPECT_TRUE(HasCode(adopt(Error(Code::kCancelled, "no")), Code::kCancelled));
    ExpectHalt(rig, Code::kLocked, "tallyfold adopt /a/events /a/state_07 --data /node");
    EXPECT_EQ(*adopt({}), 2);
    EXPECT_EQ(*adopt({}), 0);
    ExpectCopyIsRefused(rig, oldest);
    rig.Expect(Model(rig.model()), Version{2}, /*acknowledged=*/true);
    rig.RecoverAndCheck();
  });
}

TEST(Stamp, ARunningEngineReplacesAStampThatIsDeleted) {
  CrashRig::Run(kSmall, [](CrashRig& rig) {
    ASSERT_OK(BootOutside(rig, 1));
    for (const char* name : {"/a/events/stamp.0", "/a/events/stamp.1"}) {
      ASSERT_OK(RemoveFile(rig.disk(), name));
    }
    ASSERT_OK(Commits(1)(rig));
    ASSERT_OK(RunAhead(rig, 1));
    rig.CutPower();
    rig.RecoverAndCheck();
  });
}

TEST(Stamp, ACommitSyncsOneCopyForEachPlacedFolderAndOtherwiseNone) {
  for (const bool outside : {false, true}) {
    CrashRig::Run(kSmall, [&](CrashRig& rig) {
      ASSERT_OK(outside ? BootOutside(rig, 1) : Booted(1)(rig));
      std::size_t syncs = 0;
      rig.observe = [&](Operations operation, const std::string& path) {
        if (path.find("/stamp.") == std::string::npos) return;
        EXPECT_TRUE(outside);
        syncs += operation == Operations::kSync;
      };
      ASSERT_OK(rig.CommitBlocks(3));
      rig.observe = nullptr;
      EXPECT_EQ(syncs, outside ? 3 * kFolders.size() : 0);
    });
  }
}

}  // namespace
}  // namespace tallyfold
