// Old sealed files move to a second volume, whose troubles cost only the reads that need it.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "disk/files.h"
#include "engine/site.h"
#include "faults/cold_rig.h"

namespace tallyfold::cold_rig {
namespace {

using namespace std::chrono_literals;

void ExpectOnlyOldReadsToFail(CrashRig& rig) {
  ASSERT_OK(SealInRounds(rig, 1));
  EXPECT_EQ(SealedOf(rig).horizon, rig.model().tip());
  EXPECT_EQ(rig.engine().floor(), Version{0});
  EXPECT_TRUE(HasCode(rig.engine().ReadAt(Version{5}), Code::kUnavailable));
  const std::vector<std::string> names = rig.model().Keys();
  const std::vector<std::string_view> keys(names.begin(), names.end());
  const auto old = *rig.engine().ReadAt(Version{1});
  EXPECT_TRUE(HasCode(old->Get(keys), Code::kUnavailable));
  EXPECT_TRUE(HasCode(old->Changes(keys[0], 9), Code::kUnavailable));

  ASSERT_OK(rig.Commit(WideBlock("recent", 16)));
  const Version written = rig.model().tip();
  ASSERT_OK(SealInRounds(rig, 1));
  const auto recent = *rig.engine().ReadAt(written);
  const std::string key = RandomHistory::Key(0);
  EXPECT_OK(recent->Get(keys));
  EXPECT_EQ(recent->Changes(key, 1)->front().value, "recent");
  EXPECT_TRUE(HasCode(recent->Changes(key, 1000), Code::kUnavailable));
  EXPECT_THAT(rig.engine().statistics().damage, testing::IsEmpty());
}

void LoseCatalog(CrashRig& rig) {
  for (const std::string& copy : PathsWith(rig, "catalog-")) ASSERT_OK(rig.files().Remove(copy));
}

TEST(ColdTier, EveryVersionReadsTheSameWhereverTheSettingPoints) {
  RunWithColdFiles([](CrashRig& rig) {
    ExpectWholeAndTidy(rig);
    MoveAll(rig, kCold, "/other");
    for (const char* const directory : {"/other", ""}) {
      rig.engine_options().cold_directory = directory;
      ASSERT_OK(rig.Recover());
      ASSERT_OK(SealInRounds(rig, 1));
      ExpectWholeAndTidy(rig);
      rig.Stop();
    }
  });
}

TEST(ColdTier, AVolumeThatHangsOrFailsStopsNoStartCommitSealingOrRollback) {
  for (const std::string fault : {"hold", "fail times=forever"}) {
    RunWithColdFiles([&](CrashRig& rig) {
      const std::vector<std::string> before = PathsWith(rig, ".sealed", kCold);
      rig.Stop();
      rig.engine_options().scrub_bytes_per_second = 8 << 20;
      Inject(rig, fault + " op=all path=/cold");
      ASSERT_OK(rig.Recover());
      ExpectOnlyOldReadsToFail(rig);
      EXPECT_OK(rig.Recover());
      EXPECT_OK(rig.CommitBlocks(1));
      rig.disk().ClearFaults();
      rig.disk().Release();
      rig.Settle();
      ExpectWholeAndTidy(rig);
      EXPECT_THAT(PathsWith(rig, ".sealed", kCold), testing::IsSupersetOf(before));
    });
  }
}

// Opening a pipe hangs until it has a writer.
TEST(ColdTier, AnEngineClosesWhileTheVolumeHangs) {
  std::string root = testing::TempDir() + "cold-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  std::unique_ptr<Disk> disk = NewRealDisk();
  std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::string pipe = JoinPath(root, "pipe");
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  {
    // Destroying it is the last step of an engine's closing.
    const Site site({.directory = root}, *disk, *runtime);
    const auto hasty = site.cold->DiskUntil([](Duration waited) { return waited > 100ms; });
    EXPECT_TRUE(HasCode(hasty->Open(pipe, OpenMode::kRead), Code::kUnavailable));
  }
  disk.reset();
  runtime.reset();
  // That would hang in turn if no call were left.
  close(open(pipe.c_str(), O_WRONLY | O_CLOEXEC));
  const auto is_cold = [](const std::filesystem::directory_entry& task) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    return name.ends_with("cold");
  };
  while (std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"), is_cold))
    std::this_thread::sleep_for(10ms);
  std::filesystem::remove_all(root);
}

// The host may destroy such a disk as soon as the engine has closed.
TEST(ColdTier, ButNotWhileACallOfTheHostsOwnDiskHangs) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.Stop();
    Inject(rig, "hold op=all path=/cold");
    auto engine = *Engine::Open(rig.engine_options(), rig.disk(), rig.runtime());
    EXPECT_TRUE(HasCode(engine->ReadAt(Version{5}), Code::kUnavailable));
    bool has_closed = false;
    const auto closer = rig.runtime().Spawn("closer", [&] {
      engine.reset();
      has_closed = true;
    });
    rig.runtime().Sleep(1min);
    EXPECT_FALSE(has_closed);
    rig.disk().ClearFaults();
    rig.disk().Release();
  });
}

TEST(ColdTier, TroubleIsReportedThoughNobodyNeedsTheVolume) {
  RunWithColdFiles([](CrashRig& rig) {
    for (const std::string fault : {"hold", "fail times=forever"}) {
      Inject(rig, fault + " op=all path=/cold");
      rig.runtime().Sleep(70s);
      EXPECT_TRUE(HasCode(SealedOf(rig).cold_error, Code::kUnavailable));
      rig.disk().ClearFaults();
      rig.disk().Release();
      rig.Settle();
      EXPECT_OK(SealedOf(rig).cold_error);
    }
  });
}

TEST(ColdTier, NothingIsWrittenUnderABareMountPointOrFetchedAgain) {
  RunWithColdFiles([](CrashRig& rig) {
    const std::vector<std::string> before = PathsWith(rig, ".sealed", kCold);
    MoveAll(rig, kCold, "/away");
    ASSERT_OK(SetColdDirectory(rig));
    rig.engine_options().scrub_bytes_per_second = 8 << 20;
    ASSERT_OK(rig.Recover());
    ExpectOnlyOldReadsToFail(rig);
    EXPECT_THAT(*rig.files().List(kCold), testing::IsEmpty());
    EXPECT_TRUE(HasCode(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()),
                        Code::kUnavailable));
    MoveAll(rig, "/away", kCold);
    ASSERT_OK(rig.Recover());
    ExpectWholeAndTidy(rig);
    EXPECT_THAT(PathsWith(rig, ".sealed", kCold), testing::IsSupersetOf(before));
  });
}

TEST(ColdTier, MakingTheFolderAgainDeclaresItsFilesLostAndTheyComeBack) {
  RunWithColdFiles([](CrashRig& rig) {
    CrashRig peer(rig.runtime(), rig.options());
    ASSERT_OK(Follow(peer, rig.model(), rig.model().tip()));
    HealthyPeer source(peer);
    const std::string folder = ParentOf(PathsWith(rig, ".sealed", kCold).front());
    MoveAll(rig, kCold, "/away");
    ASSERT_OK(RemoveAll(rig.files(), "/away"));
    ASSERT_OK(CreateDirectories(rig.files(), folder));
    rig.engine_options().scrub_bytes_per_second = 8 << 20;
    ASSERT_OK(rig.Recover());
    rig.runtime().Sleep(1min);
    ASSERT_OK(rig.engine().FetchLostHistory(source));
    rig.runtime().Sleep(2min);
    ExpectWholeAndTidy(rig);
  });
}

TEST(ColdTier, AnOlderImageChangesNothingThere) {
  RunWithColdFiles([](CrashRig& rig) {
    const DiskImage old = rig.Image();
    const Model model = rig.model();
    ASSERT_OK(SealInRounds(rig, 2));
    const DiskImage newer = rig.Image(kCold);
    RestoreImage(rig, old);
    rig.Expect(model, model.tip(), /*acknowledged=*/true);
    rig.engine_options().retained_versions = 9;
    ASSERT_OK(rig.Recover());
    ASSERT_OK(SealInRounds(rig, 4));
    rig.CheckContents();
    EXPECT_TRUE(rig.Image(kCold) == newer);

    rig.Stop();
    LoseCatalog(rig);
    rig.engine_options().retained_versions = 1;
    ASSERT_OK(rig.Recover());
    ASSERT_OK(SealInRounds(rig, 1));
    EXPECT_TRUE(rig.Image(kCold) == newer);
  });
}

TEST(ColdTier, ACloneThatTheNodeHasLeftBehindDeletesNothingThoughNoFileHasMovedSince) {
  RunWithColdFiles([](CrashRig& rig) {
    const DiskImage clone = rig.Image();
    const Model model = rig.model();
    const std::vector<std::string> files = PathsWith(rig, ".sealed", kCold);
    rig.Stop();
    rig.engine_options().hot_versions = 1000;
    ASSERT_OK(rig.Recover());
    ASSERT_OK(rig.CommitBlocks(1));
    rig.runtime().Sleep(70s);

    RestoreImage(rig, clone);
    rig.Expect(model, model.tip(), /*acknowledged=*/true);
    rig.engine_options().retained_versions = 1;
    ASSERT_OK(rig.Recover());
    ASSERT_OK(SealInRounds(rig, 4));
    EXPECT_EQ(PathsWith(rig, ".sealed", kCold), files);
    EXPECT_TRUE(HasCode(SealedOf(rig).cold_error, Code::kMismatch));
  });
}

TEST(ColdTier, AnotherNodeWithACopyOfTheDataDeletesNothingThere) {
  for (const char* const directory : {kCold, ""}) {
    RunWithColdFiles([&](CrashRig& rig) {
      rig.Stop();
      const DiskImage before = rig.Image(kCold);
      rig.engine_options().cold_directory = directory;
      rig.engine_options().cold_owner = "other";
      rig.engine_options().retained_versions = 6;
      ASSERT_OK(rig.Recover());
      ASSERT_OK(SealInRounds(rig, 1));
      rig.CheckContents();
      EXPECT_TRUE(rig.Image(kCold) == before);
    });
  }
}

TEST(ColdTier, RetentionFreesIt) {
  RunWithColdFiles([](CrashRig& rig) {
    for (const std::uint64_t window : {6, 1}) {
      const std::uint64_t bytes = SealedOf(rig).cold_bytes;
      rig.Stop();
      rig.engine_options().retained_versions = window;
      ASSERT_OK(rig.Recover());
      rig.Settle();
      ExpectWholeAndTidy(rig);
      EXPECT_LT(SealedOf(rig).cold_bytes, bytes);
    }
    EXPECT_EQ(SealedOf(rig).cold_bytes, 0);
  });
}

TEST(ColdTier, ParityMendsItAndALostCatalogFindsIt) {
  RunWithColdFiles([](CrashRig& rig) {
    rig.Stop();
    const DiskImage whole = rig.Image(kCold);
    auto [path, bytes] = *whole.begin();
    bytes[0] ^= 1;
    ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
    LoseCatalog(rig);
    rig.engine_options().scrub_bytes_per_second = 8 << 20;
    ASSERT_OK(rig.Recover());
    rig.runtime().Sleep(1min);
    ExpectWholeAndTidy(rig);
    EXPECT_TRUE(rig.Image(kCold) == whole);

    rig.Stop();
    ASSERT_OK(WriteRawFile(rig.files(), JoinPath(ParentOf(path), "stamp"), bytes));
    ASSERT_OK(rig.Recover());
    rig.CheckContents();
  });
}

TEST(ColdTier, ALostCatalogWaitsForTheVolume) {
  RunWithColdFiles([](CrashRig& rig) {
    MoveAll(rig, kCold, "/away");
    ASSERT_OK(SetColdDirectory(rig));
    LoseCatalog(rig);
    EXPECT_TRUE(HasCode(rig.Recover(), Code::kUnavailable));
    MoveAll(rig, "/away", "/other");
    rig.engine_options().cold_directory = "/other";
    ASSERT_OK(rig.Recover());
    rig.Settle();
    ExpectWholeAndTidy(rig);
  });
}

class ColdSweep : public SweepTest {
 protected:
  // The folder is made, and two files of records move there.
  static void Run(Fault fault) {
    RunSweep({.rig = FewKeys(6),
              .fault = std::move(fault),
              .before = [](CrashRig& rig) -> Status {
                TF_TRY(rig.Boot());
                TF_TRY(SealInRounds(rig, 4));
                rig.Stop();
                return SetColdDirectory(rig);
              },
              .during = [](CrashRig& rig) -> Status {
                TF_TRY(rig.Open());
                rig.Settle();
                return {};
              },
              .after =
                  [](CrashRig& rig) {
                    rig.CutPower();
                    ASSERT_OK(rig.Recover());
                    ExpectWholeAndTidy(rig);
                    EXPECT_EQ(PathsWith(rig, ".sealed", kCold).size(), 2);
                  }});
  }
};

TEST_P(ColdSweep, PowerCuts) { Run({.kind = Fault::Kind::kPowerCut}); }
TEST_P(ColdSweep, Failures) { Run({.kind = Fault::Kind::kFail}); }
TEST_P(ColdSweep, FlippedBits) {
  Run({.kind = Fault::Kind::kFlipBit, .operations = Operations::kAll, .path = kCold});
}

INSTANTIATE_TEST_SUITE_P(, ColdSweep, AllSlices());

}  // namespace
}  // namespace tallyfold::cold_rig
