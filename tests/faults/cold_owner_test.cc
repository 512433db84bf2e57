// Only the data directory that owns a cold folder deletes its files, vouches for them or calls
// them whole. Its stamp survives damage and a full volume, and a move costs no read.

#include "faults/cold_rig.h"

namespace tallyfold::cold_rig {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

std::string FolderOf(CrashRig& rig) { return ParentOf(PathsWith(rig, ".sealed", kCold).front()); }

ReadBackProgress::Stage ReadBack(CrashRig& rig) {
  const std::uint64_t ticket = rig.engine().ReadBack(0)->ticket;
  rig.runtime().Sleep(2s);
  return rig.engine().ReadBack(ticket)->stage;
}

void RestartWithWindow(CrashRig& rig, std::uint64_t versions) {
  rig.engine_options().retained_versions = versions;
  ASSERT_OK(rig.Recover());
  rig.runtime().Sleep(30s);
}

TEST(ColdOwner, AnotherNodeDoesNotVouchForTheFilesThatItBorrows) {
  RunWithColdFiles([](CrashRig& rig) {
    EXPECT_EQ(ReadBack(rig), ReadBackProgress::Stage::kWhole);
    EXPECT_EQ(rig.engine().statistics().map().Whole(), rig.engine().held());
    rig.Stop();
    rig.engine_options().cold_directory = "";
    rig.engine_options().cold_owner = "other";
    ASSERT_OK(rig.Recover());
    EXPECT_GT(rig.engine().statistics().map().Whole().back().first, Version{5});
    EXPECT_EQ(ReadBack(rig), ReadBackProgress::Stage::kFailed);
    EXPECT_TRUE(HasCode(SealedOf(rig).cold_error, Code::kMismatch));
  });
}

TEST(ColdOwner, AFullDiskDeletesNothingInAnotherNodesFolder) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.Stop();
    const DiskImage before = rig.Image(kCold);
    rig.engine_options().cold_owner = "other";
    Inject(rig, "fail error=full times=forever path=catalog-");
    RestartWithWindow(rig, 1);
    EXPECT_GT(rig.engine().floor(), Version{10});
    EXPECT_TRUE(rig.Image(kCold) == before);
  });
}

TEST(ColdOwner, ACopyVerifiesOnlyWithItsOwnColdFiles) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.Stop();
    const std::string folder = FolderOf(rig);
    const auto verify = [&] {
      return VerifyDirectory({.directory = "/copy"}, rig.files(), rig.runtime());
    };
    ASSERT_OK(CopyAll(rig.files(), CrashRig::kDirectory, rig.files(), "/copy"));
    EXPECT_TRUE(HasCode(verify(), Code::kLocked));
    // So release 0.4.0 left the folder.
    ASSERT_OK(RemoveFile(rig.files(), folder + "/owner"));
    EXPECT_TRUE(HasCode(verify(), Code::kLocked));
    EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()));

    ASSERT_OK(
        CopyAll(rig.files(), folder, rig.files(), JoinPath("/copy", *PathBelow(kCold, folder))));
    ASSERT_OK(RemoveAll(rig.files(), kCold));
    EXPECT_OK(verify());
  });
}

TEST(ColdOwner, AStaleCopyOfItsFolderHidesNothingFromTheOwner) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.Stop();
    ASSERT_OK(rig.files().CreateDirectory(PathOf(*PathBelow(kCold, FolderOf(rig)))));
    EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()));
  });
}

TEST(ColdOwner, ACopyAtTheSamePathDeletesNothingUntilTheStampIsRemoved) {
  RunWithColdFiles([](CrashRig& rig) {
    MoveAll(rig, CrashRig::kDirectory, "/away");
    MoveAll(rig, "/away", CrashRig::kDirectory);
    const DiskImage before = rig.Image(kCold);
    RestartWithWindow(rig, 1);
    ASSERT_TRUE(rig.Image(kCold) == before);
    const std::string stamp = FolderOf(rig) + "/stamp";
    EXPECT_THAT(SealedOf(rig).cold_error.message(), HasSubstr("remove " + stamp));
    ASSERT_OK(RemoveFile(rig.disk(), stamp));
    rig.runtime().Sleep(30s);
    EXPECT_THAT(PathsWith(rig, ".sealed", kCold), IsEmpty());
  });
}

TEST(ColdOwner, AnImageFromBeforeADeletionIsShutOut) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.runtime().Sleep(2min);
    rig.Stop();
    const DiskImage image = rig.Image();
    RestartWithWindow(rig, 6);
    rig.Stop();
    const DiskImage pruned = rig.Image(kCold);
    RestoreImage(rig, image);
    RestartWithWindow(rig, 1);
    EXPECT_TRUE(rig.Image(kCold) == pruned);
    EXPECT_THAT(SealedOf(rig).cold_error.message(), HasSubstr("a later copy"));
  });
}

TEST(ColdOwner, EitherFileOfTheStampMendsTheOther) {
  RunWithColdFiles([](CrashRig& rig) {
    for (const char* const name : {"stamp", "owner"}) {
      rig.Stop();
      const std::string path = JoinPath(FolderOf(rig), name);
      ASSERT_OK(WriteRawFile(rig.files(), path, "damaged beyond reading"));
      ASSERT_OK(rig.Recover());
      rig.Settle();
      EXPECT_OK(SealedOf(rig).cold_error);
      EXPECT_OK(ReadCheckedFile(rig.files(), path));
    }
  });
}

TEST(ColdOwner, AVolumeThatTakesNoNewFileIsPruned) {
  for (const bool has_owner : {true, false}) {
    RunWithColdFiles([&](CrashRig& rig) {
      rig.Stop();
      if (!has_owner) {
        ASSERT_OK(RemoveFile(rig.files(), FolderOf(rig) + "/owner"));
      }
      Inject(rig, "fail error=full times=forever path=stamp.new");
      Inject(rig, "fail error=full times=forever path=owner.new");
      ASSERT_OK(rig.Recover());
      ASSERT_OK(rig.CommitBlocks(1));
      rig.runtime().Sleep(70s);
      rig.Kill();
      Inject(rig, "fail error=full times=forever path=stamp.new");
      Inject(rig, "fail error=full times=forever path=owner.new");
      RestartWithWindow(rig, 1);
      EXPECT_THAT(PathsWith(rig, ".sealed", kCold), IsEmpty());
    });
  }
}

TEST(ColdOwner, EveryVersionReadsDuringAndAfterASlowMove) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.Stop();
    const std::string from = FolderOf(rig);
    const std::string to = JoinPath("/new", *PathBelow(kCold, from));
    ASSERT_OK(CreateDirectories(rig.files(), to));
    rig.engine_options().cold_directory = "/new";
    ASSERT_OK(rig.Recover());
    const std::uint64_t files = SealedOf(rig).files;
    for (const std::string& path : PathsWith(rig, "", from)) {
      rig.runtime().Sleep(3s);
      ASSERT_OK(rig.engine().ReadAt(Version{5}));
      ASSERT_THAT(rig.engine().statistics().lost_history, IsEmpty());
      ASSERT_OK(CopyAll(rig.disk(), path, rig.disk(), JoinPath(to, *PathBelow(from, path))));
      ASSERT_OK(RemoveFile(rig.disk(), path));
    }
    ASSERT_OK(RemoveAll(rig.disk(), from));
    rig.runtime().Sleep(20s);
    EXPECT_OK(SealedOf(rig).cold_error);
    EXPECT_EQ(SealedOf(rig).files, files);
    ExpectWholeAndTidy(rig);
  });
}

TEST(ColdOwner, AVolumeThatTakesNoFolderIsNotCalledMissing) {
  CrashRig::Run(FewKeys(), [](CrashRig& rig) {
    ASSERT_OK(SetColdDirectory(rig));
    Inject(rig, "fail times=forever effect=none op=changes path=/cold/");
    ASSERT_OK(rig.Boot(1));
    rig.runtime().Sleep(10s);
    EXPECT_TRUE(HasCode(SealedOf(rig).cold_error, Code::kIo));
  });
}

}  // namespace
}  // namespace tallyfold::cold_rig
