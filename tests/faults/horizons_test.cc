// Sealed files replace old logs, and every version stays what it was.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "engine/marker.h"
#include "faults/scenarios.h"
#include "upgrade/archives.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;

const HistoryOptions kSmallHistory{
    .key_count = 12, .genesis_keys = 6, .max_transactions = 4, .large_value_bytes = 600};

Version HorizonOf(CrashRig& rig) { return rig.engine().statistics().sealed.horizon; }

std::uint64_t BytesTaken(CrashRig& rig, std::string_view part = {}) {
  std::uint64_t bytes = 0;
  for (const std::string& path : PathsWith(rig, part)) {
    bytes += *(*rig.files().Open(path, OpenMode::kRead))->OwnedBytes();
  }
  return bytes;
}

void RemoveEach(CrashRig& rig, const std::vector<std::string>& paths) {
  ASSERT_FALSE(paths.empty());
  for (const std::string& path : paths) ASSERT_OK(RemoveFile(rig.files(), path));
}

Result<Verification> Verify(CrashRig& rig) {
  return VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime());
}

// Of every leaf, at the newest version. One that is refused as pruned is empty.
std::vector<std::vector<Hash>> InclusionProofs(CrashRig& rig) {
  const auto snapshot = *rig.engine().ReadAt(rig.model().tip());
  std::vector<std::vector<Hash>> proofs;
  for (std::uint64_t leaf = 0; leaf < snapshot->header().accumulator_size; ++leaf) {
    const Result<std::vector<Hash>> proof = snapshot->ProveInclusion(leaf);
    EXPECT_TRUE(proof.ok() || HasCode(proof, Code::kPruned)) << proof.status().ToString();
    proofs.push_back(proof.ok() ? *proof : std::vector<Hash>());
  }
  return proofs;
}

Status Restore(CrashRig& rig, bool with_records) {
  CrashRig peer(rig.runtime(), rig.options());
  TF_TRY(peer.Boot(3));
  const auto source = *peer.engine().ReadAt(peer.model().tip());
  TF_TRY(rig.Open());
  TF_TRY(rig.engine().BeginRestore({*peer.engine().committed(), *source->Frontier()}));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Prefix prefix = Prefix::Nth(shard, kShardBits);
    TF_TRY(rig.engine().WriteChunk(prefix, (*source->Export(prefix, 1 << 20))->entries));
  }
  rig.Expect(peer.model(), peer.model().tip(), true);
  return rig.engine().FinishRestore(with_records ? std::optional(*source->ExportRecords())
                                                 : std::nullopt);
}

TEST(Horizons, EveryVersionOutlastsItsLogsAndNewFramesAreThoseOfANodeThatNeverSealed) {
  for (const std::size_t sector_bytes : {512, 4096}) {
    CrashRig::Run({.sector_bytes = sector_bytes, .cuts_logs = true}, [](CrashRig& rig) {
      ASSERT_OK(rig.Boot());
      for (std::size_t round = 1; round <= 4; ++round) {
        ASSERT_OK(rig.CommitBlocks(round));
        const auto proofs = InclusionProofs(rig);
        ASSERT_OK(rig.engine().Compact());
        EXPECT_EQ(HorizonOf(rig), rig.model().tip());
        ASSERT_OK(rig.Recover());
        EXPECT_EQ(InclusionProofs(rig), proofs);
        rig.CutPower();
        rig.RecoverAndCheck();
      }
    });
  }
}

TEST(Horizons, AQuietVersionLastsAsUnderAThousandBytesWithTheDefaultSizes) {
  // Files merge sixteen at a time, so each round ends with as many of them.
  using Load = std::pair<std::uint64_t, Duration>;
  for (const Load& load : {Load{500, 0s}, Load{75, 0s}, Load{75, 61s}}) {
    const auto [versions, pause] = load;
    CrashRig::Run({.sector_bytes = 4096, .history = kSmallHistory}, [&](CrashRig& rig) {
      rig.engine_options().tuning = {};
      ASSERT_OK(rig.Boot());
      const auto bytes_after_more = [&] {
        for (std::uint64_t number = 0; number < versions; ++number) {
          TestBlock block{.hash = ModelSha256(std::to_string(Number(rig.model().tip())))};
          block.AddTransaction({{"payer", std::to_string(number)}});
          EXPECT_OK(rig.Commit(block));
          rig.runtime().Sleep(pause);
        }
        rig.runtime().Sleep(3min);
        return BytesTaken(rig, ".log") + BytesTaken(rig, ".sealed");
      };
      const std::uint64_t before = bytes_after_more();
      EXPECT_LT(bytes_after_more(), before + 1000 * versions);
      EXPECT_EQ(HorizonOf(rig), Version{2 * versions - Tuning().logged_versions});
      EXPECT_LE(*ArchiveBytes(rig.files(), CrashRig::kDirectory), BytesTaken(rig));
    });
  }
}

TEST(Horizons, ABacklogShrinksAndAStartThenReadsNoMoreThanItDidForAShortHistory) {
  CrashRig::Run({.history = kSmallHistory, .cuts_logs = true}, [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    const auto bytes_to_start = [&](std::size_t more_versions) {
      EXPECT_OK(Commits(more_versions)(rig));
      const std::uint64_t transactions = Verify(rig)->transactions;
      EXPECT_OK(rig.engine().Compact());
      rig.Stop();
      EXPECT_EQ(Verify(rig)->transactions, transactions);
      const std::uint64_t before = rig.files().counters().read_bytes;
      EXPECT_OK(rig.Open());
      return rig.files().counters().read_bytes - before;
    };
    ASSERT_OK(rig.Boot());
    const std::uint64_t short_start = bytes_to_start(10);
    EXPECT_LT(bytes_to_start(200), short_start * 5 / 4);
    EXPECT_LE(BytesTaken(rig, ".log"), kStoreCount * 4 * kPageBytes);
  });
}

TEST(Horizons, ALedgerThatWasOncePrunedShrinksThoughItsBasesLieBelowTheFloor) {
  CrashRig::Run({.retained_versions = 4, .cuts_logs = true}, [](CrashRig& rig) {
    Tuning& tuning = rig.engine_options().tuning;
    tuning.segment_bytes = 1 << 20;
    const std::uint32_t interval_ms = std::exchange(tuning.seal_interval_ms, UINT32_MAX);
    ASSERT_OK(Booted(8)(rig));
    rig.Stop();
    rig.engine_options().retained_versions.reset();
    tuning.seal_interval_ms = interval_ms;
    ASSERT_OK(rig.Recover());
    const auto proofs = InclusionProofs(rig);
    rig.Stop();
    ASSERT_OK(rig.Recover());
    EXPECT_EQ(rig.engine().floor(), Version{5});
    EXPECT_EQ(HorizonOf(rig), rig.model().tip());
    EXPECT_EQ(InclusionProofs(rig), proofs);
    rig.RecoverAndCheck();
  });
}

TEST(Horizons, ARestoredFloorOutlastsItsLogs) {
  for (const bool with_records : {true, false}) {
    CrashRig::Run({.cuts_logs = true}, [&](CrashRig& rig) {
      ASSERT_OK(Restore(rig, with_records));
      const auto records = [&] { return (*rig.engine().ReadAt(Version{3}))->ExportRecords(); };
      ASSERT_OK(rig.CommitBlocks(3));
      const auto proofs = InclusionProofs(rig);
      const Result<VersionRecords> before = records();
      rig.Stop();
      ASSERT_OK(rig.Recover());
      ASSERT_EQ(HorizonOf(rig), Version{6});
      EXPECT_EQ(InclusionProofs(rig), proofs);
      EXPECT_TRUE(with_records ? *records() == *before
                               : records().status().code() == Code::kPruned);
      rig.RecoverAndCheck();
    });
  }
}

TEST(Horizons, APeerThatWasRestoredAtTheSameVersionSuppliesTheFirstRecords) {
  CrashRig::Run({.damages_files = true, .cuts_logs = true}, [](CrashRig& rig) {
    CrashRig twin(rig.runtime(), rig.options());
    for (CrashRig* one : {&rig, &twin}) {
      ASSERT_OK(Restore(*one, /*with_records=*/false));
      ASSERT_OK(one->Commit(WideBlock("the same")));
      ASSERT_OK(one->engine().Compact());
    }
    rig.Stop();
    RemoveEach(rig, PathsWith(rig, ".sealed", PathOf("transactions")));
    ASSERT_OK(rig.Open());
    rig.Settle();
    HealthyPeer peer(twin);
    ASSERT_OK(rig.engine().FetchLostHistory(peer));
    ASSERT_OK(rig.engine().Compact());
    rig.RecoverAndCheck();
  });
}

TEST(Horizons, NoLogGoesUntilBothCopiesOfTheMarkerAndEveryCheckpointAreDurable) {
  for (const char* const path : {"marker.1", "tree_15_"}) {
    CrashRig::Run({.cuts_logs = true}, [&](CrashRig& rig) {
      rig.engine_options().tuning.replay_bytes = 1 << 30;
      rig.engine_options().tuning.logged_versions = UINT64_MAX;
      ASSERT_OK(Booted(20)(rig));
      rig.Stop();
      rig.engine_options().tuning.logged_versions = 0;
      ASSERT_OK(rig.Recover());
      const std::uint64_t log_bytes = BytesTaken(rig, ".log");
      rig.disk().Inject({.kind = Kind::kHold, .operations = Operations::kSync, .path = path});
      rig.Settle();
      ASSERT_EQ(rig.disk().tally().held, 1) << path;
      EXPECT_EQ(BytesTaken(rig, ".log"), log_bytes);
      rig.disk().Release();
      rig.Settle();
      EXPECT_LT(BytesTaken(rig, ".log"), log_bytes / 2);
    });
  }
}

TEST(Horizons, TheLogsStayWhileAFileFromAnEarlierRunDoesNotReadBack) {
  CrashRig::Run({.damages_files = true, .cuts_logs = true}, [](CrashRig& rig) {
    rig.engine_options().tuning.logged_versions = UINT64_MAX;
    ASSERT_OK(rig.Boot());
    std::string noise(40'000, 0);
    std::ranges::generate(noise, std::mt19937(1));
    ASSERT_OK(rig.Commit(WideBlock(noise, 1)));
    ASSERT_OK(rig.CommitBlocks(3));
    rig.Stop();
    // The file still opens, since its end is whole.
    const std::string path = PathsWith(rig, ".sealed", PathOf("transactions")).at(0);
    std::string bytes = *ReadRawFile(rig.files(), path);
    std::fill_n(bytes.begin(), 4 * kPageBytes, 0);
    ASSERT_OK(WriteRawFile(rig.files(), path, bytes));

    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Recover());
    Inject(rig, "fail op=write path=.sealed times=forever");
    rig.runtime().Sleep(20s);
    EXPECT_EQ(HorizonOf(rig), Version{0});
    rig.CutPower();
    rig.RecoverAndCheck();
    EXPECT_EQ(HorizonOf(rig), rig.model().tip());
  });
}

void HoldAMerge(CrashRig& rig) {
  ASSERT_OK(Booted(2)(rig));
  // The shard's next table is sealed, and then merged with the first.
  rig.observe = [&rig, drafts = 0](Operations operation, const std::string& path) mutable {
    if (operation == Operations::kCreate && path.starts_with(PathOf("state_03")) &&
        path.ends_with(".sealed.new") && ++drafts == 2) {
      rig.disk().Inject({.kind = Kind::kHold, .operations = Operations::kSync, .path = path});
    }
  };
  for (int round = 0; round < 3; ++round) ASSERT_OK(Commits(2)(rig));
  ASSERT_EQ(rig.disk().tally().held, 1);
}

TEST(Horizons, TheyRiseAgainAfterAFailureBesideALongMerge) {
  CrashRig::Run({.cuts_logs = true}, [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(HoldAMerge(rig));
    rig.disk().Inject({.kind = Kind::kFail, .operations = Operations::kWrite, .path = ".sealed"});
    for (int round = 0; round < 3; ++round) ASSERT_OK(Commits(2)(rig));
    EXPECT_EQ(HorizonOf(rig), rig.model().tip());
    rig.disk().Release();
  });
}

TEST(Horizons, TheyRiseWhileAMergeTakesLong) {
  CrashRig::Run({.cuts_logs = true}, [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(HoldAMerge(rig));
    EXPECT_EQ(HorizonOf(rig), rig.model().tip());
    const std::vector<std::string> drafts = PathsWith(rig, ".sealed.new");
    EXPECT_EQ(drafts.size(), 4);
    rig.disk().Release();
    rig.Settle();
    EXPECT_THAT(PathsWith(rig, ".sealed.new"), testing::IsEmpty());
    rig.RecoverAndCheck();
  });
}

// Cuts the power before a merge of records has deleted its inputs, and passes on the merged file
// and one of those.
void AfterCrashInMerge(
    const std::function<void(CrashRig&, const std::string&, const std::string&)>& go_on) {
  CrashRig::Run(
      {.history = kSmallHistory, .damages_files = true, .cuts_logs = true}, [&](CrashRig& rig) {
        const auto records = [&] { return PathsWith(rig, ".sealed", PathOf("transactions")); };
        ASSERT_OK(rig.Boot());
        while (records().size() < 15) ASSERT_OK(Commits(1)(rig));
        const std::string input = records().front();
        std::string merged;
        rig.observe = [&](Operations operation, const std::string& path) {
          if (operation == Operations::kRename && path.starts_with(PathOf("transactions")))
            merged = path;
        };
        rig.disk().Inject({.kind = Kind::kHold,
                           .operations = Operations::kRemove,
                           .path = ".sealed",
                           .times = Fault::kForever});
        ASSERT_OK(Commits(1)(rig));
        rig.CutPower();
        rig.observe = nullptr;
        ASSERT_EQ(records().size(), 17);
        go_on(rig, merged, input);
      });
}

TEST(Horizons, AMergedFileThatIsLostBeforeItsInputsGoGivesWayToThem) {
  AfterCrashInMerge([](CrashRig& rig, const std::string& merged, const std::string& /*input*/) {
    RemoveEach(rig, {merged});
    ASSERT_OK(rig.Recover());
    rig.Settle();
    rig.RecoverAndCheck();
  });
}

TEST(Horizons, TheInputsThatAreLeftOfALostMergedFileStay) {
  for (const bool is_missing : {true, false}) {
    AfterCrashInMerge([&](CrashRig& rig, const std::string& merged, const std::string& input) {
      const auto records = [&] { return PathsWith(rig, ".sealed", PathOf("transactions")); };
      RemoveEach(rig, {input});
      ASSERT_OK(is_missing ? RemoveFile(rig.files(), merged)
                           : WriteRawFile(rig.files(), merged, std::string(kPageBytes, 'x')));
      const std::vector<std::string> left = records();
      ASSERT_OK(rig.Open());
      rig.Settle();
      ASSERT_EQ(records(), left);
      const LostHistory lost = rig.engine().statistics().lost_history.at(0);
      EXPECT_EQ(lost.first == lost.last, is_missing);

      CrashRig other(rig.runtime(), rig.options());
      ASSERT_OK(Follow(other, rig.model(), rig.model().tip()));
      HealthyPeer peer(other);
      ASSERT_OK(rig.engine().FetchLostHistory(peer));
      ASSERT_OK(rig.engine().Compact());
      EXPECT_EQ(records().size(), 1);
      rig.RecoverAndCheck();
    });
  }
}

TEST(Horizons, ALostCatalogIsMadeAgainFromTheFilesOfThisHistory) {
  CrashRig::Run({.cuts_logs = true}, [](CrashRig& rig) {
    rig.engine_options().tuning.stack_bytes = 13'000;
    CrashRig fork(rig.runtime(), rig.options());
    ASSERT_OK(fork.Boot());
    ASSERT_OK(fork.Commit(WideBlock("another history")));
    ASSERT_OK(Commits(8)(fork));
    ASSERT_OK(Booted(3)(rig));
    DiskImage strays = rig.Image();
    for (int round = 0; round < 2; ++round) ASSERT_OK(Commits(3)(rig));
    const std::uint64_t files = rig.engine().statistics().sealed.files;
    rig.Stop();
    strays.merge(fork.Image());
    for (const auto& [path, bytes] : strays) {
      if (!path.ends_with(".sealed")) continue;
      ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
    }
    RemoveEach(rig, PathsWith(rig, "catalog-"));
    EXPECT_EQ(Verify(rig)->damaged_sealed_files, 1);

    ASSERT_OK(rig.Recover());
    EXPECT_EQ(rig.engine().statistics().sealed.files, files);
    rig.RecoverAndCheck();
    EXPECT_EQ(Verify(rig)->damaged_sealed_files, 0);
  });
}

TEST(Horizons, ACatalogIsNotMadeAgainWithoutTheFilesThatItNeeds) {
  CrashRig::Run({.damages_files = true, .cuts_logs = true}, [](CrashRig& rig) {
    ASSERT_OK(Booted(3)(rig));
    rig.Stop();
    const std::string path = PathsWith(rig, ".sealed", PathOf("transactions")).at(0);
    const std::string bytes = *ReadRawFile(rig.files(), path);
    RemoveEach(rig, {path});
    EXPECT_THAT(Verify(rig).status().message(), testing::HasSubstr("holds versions 1 to 3"));
    RemoveEach(rig, PathsWith(rig, "catalog-"));
    EXPECT_THAT(rig.Open().message(), testing::HasSubstr("lack version 1"));
    ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
    rig.RecoverAndCheck();
  });
}

TEST(Horizons, SealedFilesWithNoMarkerAreLeftUntouched) {
  CrashRig::Run({.cuts_logs = true}, [](CrashRig& rig) {
    ASSERT_OK(Booted(3)(rig));
    DiskImage image = rig.Image();
    std::erase_if(image, [](const auto& file) { return !file.first.ends_with(".sealed"); });
    RestoreImage(rig, image);
    ExpectHalt(rig, Code::kCorrupt, "holds data");
  });
}

TEST(Horizons, AnImageFromBeforeTheLogsWentDeletesNoSealedFileOnItsVolumeAndHeals) {
  CrashRig::Run({.damages_files = true, .cuts_logs = true}, [](CrashRig& rig) {
    rig.engine_options().store_directories = {{"transactions", "/a"}, {"state_07", "/a"}};
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().await_repair = true;
    ASSERT_OK(rig.files().CreateDirectory("/a"));
    ASSERT_OK(Booted(20)(rig));
    const DiskImage old = rig.Image();
    ASSERT_OK(rig.engine().Compact());
    const std::vector<std::string> newer = PathsWith(rig, ".sealed", "/a");
    RestoreImage(rig, old);
    ExpectHalt(rig, Code::kLocked, "tallyfold adopt /a/");
    ASSERT_OK(AdoptFolders(CrashRig::kDirectory, {"/a/transactions", "/a/state_07"}, rig.files(),
                           [](const std::string&) { return Status(); }));

    CrashRig other(rig.runtime(), rig.options());
    ASSERT_OK(Follow(other, rig.model(), rig.model().tip()));
    HealthyPeer peer(other);
    ASSERT_OK(rig.Open());
    EXPECT_EQ(rig.engine().phase(), Phase::kDamaged);
    ASSERT_OK(rig.engine().Repair(&peer));
    rig.RecoverAndCheck();
    EXPECT_THAT(PathsWith(rig, ".sealed", "/a"), testing::IsSupersetOf(newer));
  });
}

TEST(Horizons, AMarkerFromBeforeTheLogsWentNeedsNoPeer) {
  CrashRig::Run({.damages_files = true, .cuts_logs = true}, [](CrashRig& rig) {
    rig.engine_options().await_repair = true;
    ASSERT_OK(Booted(3)(rig));
    ASSERT_OK(rig.CommitBlocks(17));
    const std::string stale = *ReadRawFile(rig.files(), PathOf("marker.0"));
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    ASSERT_OK(WriteRawFile(rig.files(), PathOf("marker.0"), stale));
    RemoveEach(rig, {PathOf("marker.1")});
    ASSERT_OK(rig.Open());
    rig.Settle();
    ASSERT_OK(rig.engine().Repair(nullptr));
    rig.Settle();
    ExpectEngineMatches(rig.engine(), rig.model());
    EXPECT_OK(Verify(rig));
  });
}

struct HorizonSweep : SweepTest {
  // The horizons have risen once. Two more versions are then sealed, and their logs deleted.
  static Status AfterACut(CrashRig& rig) {
    TF_TRY(Booted(2)(rig));
    return rig.CommitBlocks(2);
  }

  static void Run(Fault fault, Step before = AfterACut) {
    RunSweep({.rig = {.sector_bytes = 4096, .history = kSmallHistory, .cuts_logs = true},
              .fault = std::move(fault),
              // SealingSweep has the steps before this one.
              .before = [&](CrashRig& rig) -> Status {
                TF_TRY(before(rig));
                while (rig.engine().statistics().sealed.point != rig.model().tip()) {
                  rig.runtime().Sleep(1s);
                }
                return {};
              },
              .during = Commits(0),
              .after =
                  [](CrashRig& rig) {
                    rig.RecoverAndCheck();
                    EXPECT_EQ(HorizonOf(rig), rig.model().tip());
                    EXPECT_EQ(BytesTaken(rig, ".log"), kStoreCount * 2 * kPageBytes);
                  }});
  }
};
INSTANTIATE_TEST_SUITE_P(Sweep, HorizonSweep, AllSlices());
TEST_P(HorizonSweep, PowerCut) { Run({.kind = Kind::kPowerCut}); }
TEST_P(HorizonSweep, Kill) { Run({.kind = Kind::kKill}); }
TEST_P(HorizonSweep, Failure) { Run({.kind = Kind::kFail}); }
TEST_P(HorizonSweep, PowerCutWhileARestoredFloorIsSealed) {
  Run({.kind = Kind::kPowerCut, .path = "transactions"}, [](CrashRig& rig) -> Status {
    TF_TRY(Restore(rig, /*with_records=*/true));
    return rig.CommitBlocks(2);
  });
}

}  // namespace
}  // namespace tallyfold
