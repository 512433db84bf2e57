// Gaps 13 to 17 of tests/faults/README.md: stores that lag, and stores that do not belong.

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

std::vector<std::string> SegmentsOf(CrashRig& rig, const std::string& store) {
  std::vector<std::string> paths = *ListFiles(rig.files(), PathOf(store));
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".log"); });
  return paths;
}

class EachStore : public testing::TestWithParam<std::string> {
 protected:
  using Harm = std::function<void(CrashRig& rig, CrashRig& older)>;

  // Alone, the node repairs the store or halts with its name. With a peer it always repairs.
  static void ExpectRepair(const Harm& harm) {
    CrashRig::Run({.seed = 13 + ExtraSeed(), .damages_files = true}, [&](CrashRig& rig) {
      ASSERT_OK(rig.Boot(40));
      rig.Stop();
      CrashRig peer(rig.runtime(), rig.options());
      ASSERT_OK(Follow(peer, rig.model(), Version{25}));
      ASSERT_OK(RunAhead(peer, 1));
      peer.Stop();
      harm(rig, peer);
      ASSERT_OK(Follow(peer, rig.model(), Version{40}));

      if (const Status opened = rig.Open(); !opened.ok()) {
        EXPECT_TRUE(HasCode(opened, Code::kCorrupt));
        EXPECT_NE(opened.message().find(GetParam()), std::string::npos) << opened.message();
        rig.engine_options().await_repair = true;
        ASSERT_OK(rig.Open());
        EXPECT_FALSE(rig.engine().ReadAt(Version{40}).ok());
        HealthyPeer source(peer);
        ASSERT_OK(rig.engine().Repair(&source));
      }
      ExpectEngineMatches(rig.engine(), rig.model());
      rig.CutPower();
      rig.RecoverAndCheck();
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Gaps, EachStore, testing::ValuesIn(StoreNames()),
                         [](const auto& named) { return named.param; });

// The copy was taken while the store held a version that was later abandoned.
TEST_P(EachStore, Gap13_AnOlderCopyIsRepaired) {
  ExpectRepair([](CrashRig& rig, CrashRig& older) {
    Transplant(older.files(), PathOf(GetParam()), rig, PathOf(GetParam()));
  });
}

TEST_P(EachStore, Gap13_AnEmptiedStoreIsRepaired) {
  ExpectRepair(
      [](CrashRig& rig, CrashRig&) { ASSERT_OK(RemoveAll(rig.files(), PathOf(GetParam()))); });
}

TEST_P(EachStore, Gap13_AMissingMiddleSegmentIsRepaired) {
  ExpectRepair([](CrashRig& rig, CrashRig&) {
    const std::vector<std::string> segments = SegmentsOf(rig, GetParam());
    ASSERT_GE(segments.size(), 3);
    ASSERT_OK(rig.files().Remove(segments[segments.size() / 2]));
  });
}

struct CheckpointSweep : SweepTest {};
INSTANTIATE_TEST_SUITE_P(Gaps, CheckpointSweep, AllSlices());

// Commits on another thread until they are done or stuck, and then cuts the power.
void CommitUntilStuck(CrashRig& rig, const Step& commits) {
  {
    const auto committer = rig.runtime().Spawn("committer", [&] {
      const Status status = commits(rig);
      EXPECT_TRUE(status.ok() || rig.disk().down()) << status.ToString();
    });
    rig.Settle();
    rig.disk().CutPower();
  }
  rig.Kill();
}

bool IsCheckpointing(Operations operation, const std::string& path) {
  const bool in_state = path.starts_with(PathOf("state_")) || path.starts_with(PathOf("merkle"));
  return in_state && !path.ends_with(".log") && operation != Operations::kRead &&
         operation != Operations::kSyncDirectory;
}

// Holds the Nth operation of the checkpoints, and with it whatever must follow that one.
// Returns whether there was an Nth.
bool HoldCheckpointAt(std::uint64_t stage) {
  SCOPED_TRACE(stage);
  std::uint64_t seen = 0;
  CrashRig::Run({.seed = 14 + ExtraSeed()}, [&](CrashRig& rig) {
    ASSERT_OK(Booted(4)(rig));
    rig.observe = [&](Operations operation, const std::string& path) {
      if (IsCheckpointing(operation, path) && seen++ == stage) {
        rig.disk().Inject({.kind = Fault::Kind::kHold, .operations = operation, .path = path});
      }
    };
    CommitUntilStuck(rig, Commits(8));
    rig.observe = nullptr;
    rig.RecoverAndCheck();
  });
  return seen > stage;
}

TEST_P(CheckpointSweep, Gap14_ACheckpointHeldAtAnyStageIsHarmless) {
  std::uint64_t stage = GetParam();
  while (!HasFailure() && HoldCheckpointAt(stage)) stage += kSweepSlices;
  fmt::print("crash points: {}\n", stage / kSweepSlices);
  EXPECT_GT(stage, kSweepSlices);
}

// Checkpoints fall due while much has been synced and the marker that would commit it is held.
TEST(StoreGaps, Gap14_NoCheckpointRunsAheadOfTheMarker) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    CrashRig::Run({.seed = seed + ExtraSeed()}, [](CrashRig& rig) {
      ASSERT_OK(rig.Boot(3));
      CommitUntilStuck(rig, [](CrashRig& held) -> Status {
        TF_TRY(RunAhead(held, 12));
        TF_TRY(held.Commit(Version{8}));
        Inject(held, "hold path=marker");
        return held.Commit(held.model().tip());
      });
      ASSERT_EQ(rig.acknowledged(), Version{8});
      rig.RecoverAndCheck();
    });
  }
}

TEST(StoreGaps, Gap15_ReplayGivesWhatALiveCommitGives) {
  CrashRig::Run({.seed = 15 + ExtraSeed()}, [](CrashRig& steady) {
    ASSERT_OK(steady.Boot());
    ASSERT_OK(PipelinedCommits(40)(steady));
    steady.CheckContents();

    CrashRig restarted(steady.runtime(), steady.options());
    for (std::uint64_t version = 1; version <= 40; ++version) {
      restarted.engine_options().threads = 1 + version % 5;
      restarted.engine_options().tuning.replay_bytes = version % 7 * (16 << 10) + 4096;
      ASSERT_OK(Follow(restarted, steady.model(), Version{version}));
      version % 2 == 0 ? restarted.CutPower() : restarted.Kill();
    }
    restarted.RecoverAndCheck();
  });
}

TEST(StoreGaps, Gap16_CommitsWaitForAStalledCheckpoint) {
  constexpr std::size_t kOffered = 400;
  CrashRig::Run({.seed = 16 + ExtraSeed()}, [](CrashRig& rig) {
    ASSERT_OK(Booted(1)(rig));
    rig.observe = [&](Operations operation, const std::string& path) {
      if (IsCheckpointing(operation, path))
        rig.disk().Inject({.kind = Fault::Kind::kHold, .path = path});
    };
    CommitUntilStuck(rig, [](CrashRig& peak) -> Status {
      for (std::size_t i = 0; i < kOffered; ++i)
        TF_TRY(peak.Commit(WideBlock(fmt::format("{:50}", i))));
      return {};
    });
    rig.observe = nullptr;

    // Each of those blocks logs more than 10 KB.
    const std::uint64_t bound = 4 * rig.engine_options().tuning.replay_bytes / 10'000;
    ASSERT_OK(rig.Recover());
    for (const StoreRecovery& store : rig.engine().recovery_report().stores) {
      EXPECT_LE(store.replayed_versions, bound) << store.name;
    }
    rig.RecoverAndCheck();
  });
}

TEST(StoreGaps, Gap16_RecoveryDoesNotGrowWithHistory) {
  CrashRig::Run({.seed = 16 + ExtraSeed()}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot());
    const auto bytes_read_after = [&](std::size_t versions) {
      EXPECT_OK(rig.CommitBlocks(versions));
      rig.CutPower();
      const std::uint64_t before = rig.files().counters().read_bytes;
      EXPECT_OK(rig.Recover());
      return rig.files().counters().read_bytes - before;
    };
    const std::uint64_t early = bytes_read_after(100);
    EXPECT_LT(bytes_read_after(900), 2 * early);
  });
}

TEST(StoreGaps, Gap17_SwappedStoresHalt) {
  for (const auto& [one, other] :
       {std::pair{"state_03", "state_09"}, std::pair{"events", "metadata"},
        std::pair{"merkle", "state_00"}}) {
    CrashRig::Run({}, [&, one = one, other = other](CrashRig& rig) {
      ASSERT_OK(Crashed(5)(rig));
      ASSERT_OK(rig.files().Rename(PathOf(one), "/aside"));
      ASSERT_OK(rig.files().Rename(PathOf(other), PathOf(one)));
      ASSERT_OK(rig.files().Rename("/aside", PathOf(other)));
      ExpectHalt(rig, Code::kMismatch, one);
    });
  }
}

TEST_P(EachStore, Gap17_AStoreOfAnotherLedgerHalts) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(Crashed(3)(rig));
    CrashRig stranger(rig.runtime(), {.history = {.ledger_id = "another"}});
    ASSERT_OK(stranger.Boot(3));
    stranger.Stop();
    Transplant(stranger.files(), PathOf(GetParam()), rig, PathOf(GetParam()));
    ExpectHalt(rig, Code::kMismatch, GetParam());
  });
}

// Its checksums are good and it has the ledger's name, so it passes for a damaged store.
TEST_P(EachStore, Gap17_AStoreOfAnotherHistoryIsNeverServed) {
  ExpectRepair([](CrashRig& rig, CrashRig&) {
    CrashRig fork(rig.runtime(), rig.options());
    ASSERT_OK(Follow(fork, rig.model(), Version{10}));
    ASSERT_OK(fork.Commit(WideBlock("the fork")));
    ASSERT_OK(fork.CommitBlocks(32));
    fork.Stop();
    Transplant(fork.files(), PathOf(GetParam()), rig, PathOf(GetParam()));
  });
}

TEST(StoreGaps, Gap17_ASecondEngineOnOneDirectoryIsRefused) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(Booted(2)(rig));
    ASSERT_OK(RunAhead(rig, 1));
    rig.Settle();  // The first engine's checkpoints would change the image too.
    const DiskImage before = rig.Image();
    EXPECT_TRUE(
        HasCode(Engine::Open(rig.engine_options(), rig.disk(), rig.runtime()), Code::kLocked));
    EXPECT_TRUE(rig.Image() == before);
    ASSERT_OK(rig.Commit(Version{3}));
    rig.RecoverAndCheck();
  });
}

}  // namespace
}  // namespace tallyfold
