// Gaps 18 to 23 of tests/faults/README.md: what real disks and file systems do.

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;

constexpr Operations kNames =
    Operations::kCreate | Operations::kRemove | Operations::kRename | Operations::kSyncDirectory;

Status BootAndCommit(CrashRig& rig) { return Booted(6)(rig); }

// Goes on as if nothing had happened, long enough to come to rely on whatever was left in cache.
void CarryOnThenCutPower(CrashRig& rig) {
  if (!rig.disk().down()) rig.disk().ClearFaults();
  ASSERT_OK(rig.Recover());
  if (!rig.acknowledged()) {
    ASSERT_OK(rig.Initialize());
  }
  ASSERT_OK(Commits(4)(rig));
  rig.CutPower();
  rig.RecoverAndCheck();
}

struct DiskSweep : SweepTest {};
INSTANTIATE_TEST_SUITE_P(Gaps, DiskSweep, AllSlices());

TEST_P(DiskSweep, Gap18_FailedSyncIsNotRetried) {
  RunSweep({.rig = {.seed = 18, .survival = Survival::kNothing},
            .fault = {.operations = Operations::kSync, .effect = Fault::Effect::kNone},
            .during = BootAndCommit,
            .after = CarryOnThenCutPower});
}

// Recovery writes and syncs both copies. If a commit changed only one, it first creates, writes,
// syncs and renames a replacement for the other.
int RecoverySteps(int in_commit) { return in_commit == 1 || in_commit == 2 ? 8 : 4; }

// Stops the marker's Nth operation in a commit, and then its Mth in the recovery that follows.
void LeaveMarkerInCache(std::string_view how, int in_commit, int in_recovery, Survival survival) {
  SCOPED_TRACE(fmt::format("{} at {} and then at {}", how, in_commit, in_recovery));
  CrashRig::Run({.seed = 19 + ExtraSeed(), .survival = survival}, [&](CrashRig& rig) {
    ASSERT_OK(Booted(1)(rig));
    Inject(rig, fmt::format("{} path=marker after={} effect=none", how, in_commit));
    ASSERT_FALSE(rig.CommitBlocks(1).ok());
    rig.Kill();
    Inject(rig, fmt::format("power-cut path=marker after={}", in_recovery));
    // Whatever commit point this shows is the least that any later recovery may find.
    ASSERT_EQ(rig.Recover().ok(), in_recovery >= RecoverySteps(in_commit));
    rig.CutPower();
    rig.RecoverAndCheck();
  });
}

TEST(DiskGaps, Gap19_AMarkerThatIsOnlyInCacheIsMadeDurable) {
  for (const char* how : {"kill", "fail"}) {
    for (int in_commit = 0; in_commit < 4; ++in_commit) {
      for (int in_recovery = 0; in_recovery <= RecoverySteps(in_commit); ++in_recovery) {
        LeaveMarkerInCache(how, in_commit, in_recovery, Survival::kNothing);
        LeaveMarkerInCache(how, in_commit, in_recovery, Survival::kSeeded);
      }
    }
  }
}

TEST_P(DiskSweep, Gap20_AnySubsetOfUnsyncedNamesMayGo) {
  RunSweep({.rig = {.seed = 20},
            .fault = {.kind = Kind::kPowerCut, .operations = kNames},
            .during = BootAndCommit});
}

// The next run finds the name, and cannot tell that it was never synced.
TEST_P(DiskSweep, Gap20_ANameLeftByAKilledRunIsSynced) {
  RunSweep({.rig = {.seed = 20, .survival = Survival::kNothing},
            .fault = {.kind = Kind::kKill,
                      .operations = Operations::kSyncDirectory,
                      .effect = Fault::Effect::kNone},
            .during = BootAndCommit,
            .after = CarryOnThenCutPower});
}

struct EachSectorSize : testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Gaps, EachSectorSize, testing::Values(512, 1024, 4096));

// The same places in the same files are written again and again by attempts that look alike.
TEST_P(EachSectorSize, Gap21_StaleAndTornSectorsNeverParse) {
  CrashRig::Run({.seed = 21 + ExtraSeed(), .sector_bytes = GetParam()}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot(2));
    for (int attempt = 0; attempt < 150; ++attempt) {
      Inject(rig, fmt::format("power-cut after={}", rig.runtime().Random() % 90));
      static_cast<void>(rig.Commit(WideBlock(fmt::format("{:60}", attempt))));
      rig.CutPower();
      ASSERT_OK(rig.Recover());
      ExpectSnapshotMatches(**rig.engine().ReadAt(*rig.acknowledged()), rig.model());
    }
    rig.RecoverAndCheck();
  });
}

// A damaged node gives right answers or errors, never loses its commit point, and is whole again
// after a repair from a peer.
void ExpectDamageIsContained(CrashRig& rig, CrashRig& peer) {
  rig.engine_options().await_repair = true;
  rig.engine_options().scrub_bytes_per_second = 64 << 20;
  ASSERT_OK(rig.Open());
  ASSERT_EQ(rig.engine().committed()->header.version, rig.acknowledged());
  ExpectEngineMatches(rig.engine(), rig.model(), Refusals::kAllowed);

  HealthyPeer source(peer);
  for (int repairs = 0;; ++repairs) {
    rig.runtime().Sleep(2s);
    const EngineStatistics statistics = rig.engine().statistics();
    if (statistics.phase == Phase::kLive && statistics.damage.empty()) break;
    ASSERT_LT(repairs, 4) << statistics.damage.front().cause;
    ASSERT_OK(rig.engine().Repair(&source));
  }
  rig.engine_options().await_repair = false;
  rig.engine_options().scrub_bytes_per_second = 0;
  rig.CutPower();
  ASSERT_OK(rig.Recover());
  rig.CheckContents();
  rig.CutPower();
}

TEST_P(DiskSweep, Gap22_AFlippedBitInAnyFileIsNeverServedOrCut) {
  CrashRig::Run({.seed = 22 + ExtraSeed(), .damages_files = true}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot(10));
    rig.Stop();
    CrashRig peer(rig.runtime(), rig.options());
    ASSERT_OK(Follow(peer, rig.model(), rig.model().tip()));
    const DiskImage whole = rig.Image();
    std::mt19937_64 random(ExtraSeed());
    std::uint64_t flips = 0;
    for (const auto& [path, bytes] : whole) {
      // Padding is most of a small file, so one flip in each is aimed at bytes that are in use.
      for (const bool aimed : {true, false, true}) {
        if (bytes.empty()) continue;
        std::size_t offset = random() % bytes.size();
        for (int tries = 0; aimed && bytes[offset] == 0 && tries < 1000; ++tries) {
          offset = random() % bytes.size();
        }
        if (flips++ % kSweepSlices != GetParam()) continue;
        SCOPED_TRACE(fmt::format("byte {} of {}", offset, path));
        DiskImage damaged = whole;
        damaged[path][offset] ^= static_cast<char>(1 << offset % 8);
        RestoreImage(rig, damaged);
        ExpectDamageIsContained(rig, peer);
        if (HasFailure()) return;
      }
    }
    fmt::print("crash points: {}\n", flips / kSweepSlices);
  });
}

// One write in a run goes wrong with no error.
void SweepSilently(Kind kind, const std::function<void(Sweep)>& run) {
  run({.rig = {.seed = 22, .damages_files = true},
       .fault = {.kind = kind},
       .before = Booted(4),
       .during = Commits(3),
       .after = [](CrashRig& rig) {
         ExpectEngineMatches(rig.engine(), rig.model(), Refusals::kAllowed);
         rig.Stop();
         CrashRig peer(rig.runtime(), rig.options());
         ASSERT_OK(Follow(peer, rig.model(), *rig.acknowledged()));
         ExpectDamageIsContained(rig, peer);
       }});
}

TEST_P(DiskSweep, Gap22_ALostWriteIsFoundAndRepaired) { SweepSilently(Kind::kLoseWrite, RunSweep); }
TEST_P(DiskSweep, Gap22_AMisdirectedWriteIsFoundAndRepaired) {
  SweepSilently(Kind::kMisdirectWrite, RunSweep);
}

TEST_P(DiskSweep, Gap22_ABitFlippedOnItsWayInIsNeverServed) {
  RunSweep({.rig = {.seed = 22, .damages_files = true},
            .fault = {.kind = Kind::kFlipBit, .operations = Operations::kRead},
            .before = Crashed(3),
            .during = [](CrashRig& rig) -> Status {
              TF_TRY(rig.Recover());
              ExpectEngineMatches(rig.engine(), rig.model(), Refusals::kAllowed);
              return {};
            }});
}

// The disk fills just before the Nth operation, and stays full through a restart. Returns whether
// there was an Nth.
bool RunOutOfSpaceAt(std::uint64_t point) {
  SCOPED_TRACE(point);
  std::uint64_t seen = 0;
  CrashRig::Run({.seed = 23 + ExtraSeed()}, [&](CrashRig& rig) {
    rig.observe = [&](Operations operation, const std::string&) {
      const auto needs_space = Operations::kWrite | Operations::kCreate | Operations::kSync;
      if (Overlap(operation, needs_space) && seen++ == point) Inject(rig, "full");
    };
    const Status outcome = Booted(6)(rig);
    rig.observe = nullptr;
    if (!outcome.ok()) {
      EXPECT_TRUE(HasCode(outcome, Code::kDiskFull));
    }

    // A node with a commit point must come back and serve it while the disk is still full.
    for (int restarts = 0; restarts < 3 && rig.acknowledged(); ++restarts) {
      if (restarts > 0) rig.CutPower();
      if (restarts == 2) Inject(rig, "full");
      ASSERT_OK(rig.Recover());
      ExpectEngineMatches(rig.engine(), rig.model());
    }
    Inject(rig, "clear");
    if (rig.acknowledged()) {
      // It resumes with at most the rollback that any error asks for.
      rig.Settle();
      if (!rig.CommitBlocks(1).ok()) {
        ASSERT_OK(rig.Recover());
      }
      ASSERT_OK(rig.CommitBlocks(1));
    }
    rig.RecoverAndCheck();
  });
  return seen > point;
}

TEST_P(DiskSweep, Gap23_AFullDiskNeverBlocksRecovery) {
  std::uint64_t point = GetParam();
  while (!HasFailure() && RunOutOfSpaceAt(point)) point += kSweepSlices;
  fmt::print("crash points: {}\n", point / kSweepSlices);
  EXPECT_GT(point, kSweepSlices);
}

// Some file systems run out of space only when they come to write, or to overwrite.
TEST_P(DiskSweep, Gap23_AnyOperationMayReportAFullDisk) {
  RunSweep({.rig = {.seed = 23},
            .fault = {.error = Code::kDiskFull},
            .before = Crashed(2),
            .during = [](CrashRig& rig) -> Status {
              TF_TRY(rig.Recover());
              return Commits(3)(rig);
            }});
}

}  // namespace
}  // namespace tallyfold
