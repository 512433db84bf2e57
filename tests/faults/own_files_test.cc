// An engine deletes only what it wrote, and an old form only once the new one reads back (H6).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "engine/directory/folders.h"
#include "faults/scenarios.h"
#include "upgrade/removal.h"

namespace tallyfold {
namespace {

using Kind = Fault::Kind;

const std::vector<std::string>& OthersFiles() {
  static const std::vector<std::string> paths = {PathOf("notes"),
                                                 PathOf("archive/2025/payments.csv"),
                                                 PathOf("archive/events/list"),
                                                 PathOf("events/backups/last-year"),
                                                 PathOf("events/rotated.log"),
                                                 PathOf("state_00/pages_000000.bak"),
                                                 PathOf("state_00/base_7"),
                                                 PathOf("merkle/tree_00_000000.copy")};
  return paths;
}

Status PutOthersFiles(CrashRig& rig) {
  for (const std::string& path : OthersFiles()) {
    TF_TRY(CreateDirectories(rig.files(), ParentOf(path)));
    TF_TRY(WriteRawFile(rig.files(), path, "mine"));
  }
  return {};
}

void ExpectOthersFiles(CrashRig& rig) {
  for (const std::string& path : OthersFiles()) EXPECT_OK(ReadRawFile(rig.files(), path));
}

// Leaves a ledger of one version in the archive's directory, as a backfill would.
Status BeginArchive(CrashRig& rig, const Hash& ledger) {
  EngineOptions options = ArchiveOptions(rig.engine_options());
  options.ledger = ledger;
  TF_ASSIGN(const auto archive, Engine::Open(options, rig.files(), rig.runtime()));
  TF_TRY(NoteAsArchive(rig.files(), options.directory));
  return archive->Initialize(GenesisOf({{"key", "value"}})).status();
}

Status Discard(CrashRig& rig) {
  return DiscardDirectory(rig.engine_options(), rig.disk(), rig.runtime());
}

struct OwnFiles : SweepTest {
  static void SweepDiscard(Kind kind) {
    RunSweep({.rig = {.history = {.key_count = 6, .genesis_keys = 6}},
              .fault = {.kind = kind, .operations = Operations::kRemove},
              .before = [](CrashRig& rig) -> Status {
                TF_TRY(PutOthersFiles(rig));
                TF_TRY(rig.Boot(1));
                rig.Stop();
                return BeginArchive(rig, rig.engine_options().ledger);
              },
              .during = Discard,
              .after =
                  [](CrashRig& rig) {
                    rig.Kill();
                    // The empty marker is durable before the first removal, so a start finishes.
                    ASSERT_OK(rig.Open());
                    EXPECT_EQ(rig.engine().phase(), Phase::kEmpty);
                    rig.CutPower();
                    ExpectOthersFiles(rig);
                    const EngineOptions& options = rig.engine_options();
                    EXPECT_OK(VerifyDirectory(ArchiveOptions(options), rig.files(), rig.runtime()));
                    EXPECT_OK(rig.files().Stat(PathOf("archive/marker.0")));
                    ASSERT_OK(
                        RemoveArchive(options, rig.files(), {options.ledger, options.validators}));
                    for (const char* own : {"marker.0", "marker.1", "spare-copy", "reserve"}) {
                      ASSERT_OK(rig.files().Remove(PathOf(own)));
                    }
                    EXPECT_THAT(*ListFiles(rig.files(), CrashRig::kDirectory),
                                testing::UnorderedElementsAreArray(OthersFiles()));
                  }});
  }

  // The discard releases the stamps, and then lowers them.
  static void SweepDiscardOfPlacedStores(Kind kind) {
    RunSweep({.rig = {.history = {.key_count = 6, .genesis_keys = 6}},
              .fault = {.kind = kind, .operations = Operations::kChanges},
              .before = [](CrashRig& rig) -> Status {
                rig.engine_options().store_directories = {{"events", "/a"}, {"metadata", "/a"}};
                TF_TRY(rig.files().CreateDirectory("/a"));
                TF_TRY(rig.Boot(1));
                rig.Stop();
                return {};
              },
              .during = Discard,
              .after =
                  [](CrashRig& rig) {
                    rig.Kill();
                    EXPECT_OK(rig.Open());
                  }});
  }

  // The device stores something else, and says nothing.
  static void SweepNewBases(Kind kind) {
    const auto rewrite = [](CrashRig& rig) -> Status {
      for (const char fill : {'a', 'b', 'c'}) {
        TF_TRY(rig.Commit(WideBlock(std::string(3000, fill), 6)));
        rig.Settle();
      }
      return {};
    };
    RunSweep({.rig = {.history = {.key_count = 6, .genesis_keys = 6}, .retained_versions = 1},
              .fault = {.kind = kind, .operations = Operations::kWrite, .path = "/base_"},
              .before = Booted(0),
              .during = rewrite});
  }
};

INSTANTIATE_TEST_SUITE_P(Sweep, OwnFiles, AllSlices());
TEST_P(OwnFiles, PowerCutInADiscard) { SweepDiscard(Kind::kPowerCut); }
TEST_P(OwnFiles, APowerCutLocksNoOwnerOut) { SweepDiscardOfPlacedStores(Kind::kPowerCut); }
TEST_P(OwnFiles, AKillLocksNoOwnerOut) { SweepDiscardOfPlacedStores(Kind::kKill); }
TEST_P(OwnFiles, ALostWriteOfANewBaseCostsNothing) { SweepNewBases(Kind::kLoseWrite); }
TEST_P(OwnFiles, AMisdirectedWriteOfANewBaseCostsNothing) { SweepNewBases(Kind::kMisdirectWrite); }

TEST(OthersFiles, OutliveCheckpointsAndPruning) {
  CrashRig::Run({.retained_versions = 2}, [](CrashRig& rig) {
    ASSERT_OK(PutOthersFiles(rig));
    ASSERT_OK(Booted(30)(rig));
    EXPECT_GT(rig.engine().floor(), Version{20});
    rig.RecoverAndCheck();
    ExpectOthersFiles(rig);
  });
}

TEST(OthersFiles, ThatLookLikeTheEnginesStopAFirstStart) {
  const Step reserve = [](CrashRig& rig) {
    TF_TRY(rig.files().CreateDirectory(CrashRig::kDirectory));
    return WriteRawFile(rig.files(), PathOf("reserve"), "gold");
  };
  const Step copy = [](CrashRig& rig) { return BeginArchive(rig, rig.engine_options().ledger); };
  for (const Step& put : {reserve, copy}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      ASSERT_OK(put(rig));
      ExpectHalt(rig, Code::kInvalid, "in the way");
      EXPECT_TRUE(HasCode(Discard(rig), Code::kInvalid));
    });
  }
}

TEST(OthersFiles, AnotherLedgerInTheArchivesPlaceOutlivesADiscardAndADrop) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot(1));
    rig.Stop();
    ASSERT_OK(BeginArchive(rig, ModelSha256("another")));
    const DiskImage before = rig.Image(PathOf("archive"));
    ASSERT_OK(Discard(rig));
    const EngineOptions& options = rig.engine_options();
    ASSERT_OK(RemoveArchive(options, rig.disk(), {options.ledger, options.validators}));
    EXPECT_TRUE(rig.Image(PathOf("archive")) == before);
  });
}

TEST(ReplacedVolume, StopsEveryWriterUntilItsFolderIsMade) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    rig.engine_options().store_directories = {{"metadata", "/volume"}};
    ASSERT_OK(rig.files().CreateDirectory("/volume"));
    ASSERT_OK(rig.Boot(3));
    rig.Stop();
    ASSERT_OK(RemoveAll(rig.files(), "/volume/metadata"));
    ExpectHalt(rig, Code::kNotFound, "create that folder");
    EXPECT_TRUE(HasCode(Discard(rig), Code::kNotFound));
    EXPECT_TRUE(rig.files().List("/volume")->empty());

    ASSERT_OK(rig.files().CreateDirectory("/volume/metadata"));
    ASSERT_OK(rig.Recover());
    EXPECT_EQ(rig.engine().statistics().repairs, 1);
    rig.RecoverAndCheck();
  });
}

}  // namespace
}  // namespace tallyfold
