// A repair is a recovery too, so it may be interrupted anywhere.

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

constexpr std::size_t kVersions = 12;

void Remove(CrashRig& rig, const std::string& path) { ASSERT_OK(RemoveAll(rig.files(), path)); }

std::string LastSegmentOf(CrashRig& rig, std::string_view store) {
  std::vector<std::string> paths = *ListFiles(rig.files(), PathOf(store));
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".log"); });
  return paths.back();
}

Status RepairFromPeer(CrashRig& rig) {
  if (rig.disk().down()) rig.Kill();
  rig.engine_options().await_repair = true;
  if (!rig.is_open()) TF_TRY(rig.Open());
  CrashRig peer(rig.runtime(), rig.options());
  TF_TRY(Follow(peer, rig.model(), Version{kVersions}));
  HealthyPeer source(peer);
  return rig.engine().Repair(&source);
}

struct RepairSweep : SweepTest {
  static void Run(Fault::Kind kind, const std::function<void(CrashRig&)>& harm) {
    RunSweep({.rig = {.seed = 5, .damages_files = true},
              .fault = {.kind = kind},
              .before = [&](CrashRig& rig) -> Status {
                TF_TRY(rig.Boot(kVersions));
                rig.Stop();
                harm(rig);
                return {};
              },
              .during = RepairFromPeer,
              .after =
                  [](CrashRig& rig) {
                    if (!rig.disk().down()) rig.disk().ClearFaults();
                    ASSERT_OK(RepairFromPeer(rig));
                    // A repair that has reported success is durable.
                    rig.CutPower();
                    rig.engine_options().await_repair = false;
                    rig.RecoverAndCheck();
                  }});
  }

  static void LoseLedgerData(CrashRig& rig) {
    Remove(rig, PathOf("metadata"));
    Remove(rig, LastSegmentOf(rig, "events"));
    Remove(rig, ListFiles(rig.files(), PathOf("write_sets"))->front());
  }

  static void LoseState(CrashRig& rig) {
    Remove(rig, PathOf("state_02"));
    Remove(rig, LastSegmentOf(rig, "state_07"));
    Remove(rig, LastSegmentOf(rig, "merkle"));
  }
};

INSTANTIATE_TEST_SUITE_P(Sweep, RepairSweep, AllSlices());
TEST_P(RepairSweep, PowerCutInLedgerRepair) { Run(Fault::Kind::kPowerCut, LoseLedgerData); }
TEST_P(RepairSweep, KillInLedgerRepair) { Run(Fault::Kind::kKill, LoseLedgerData); }
TEST_P(RepairSweep, FailureInLedgerRepair) { Run(Fault::Kind::kFail, LoseLedgerData); }
TEST_P(RepairSweep, PowerCutInStateRepair) { Run(Fault::Kind::kPowerCut, LoseState); }
TEST_P(RepairSweep, KillInStateRepair) { Run(Fault::Kind::kKill, LoseState); }
TEST_P(RepairSweep, FailureInStateRepair) { Run(Fault::Kind::kFail, LoseState); }

// The damage is in the segment that commits append to.
struct LiveRepairSweep : SweepTest {
  static Status Damage(CrashRig& rig) {
    rig.engine_options().tuning.segment_bytes = 1 << 20;
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    TF_TRY(rig.Boot(3 * kVersions));
    rig.Stop();
    const std::string path = LastSegmentOf(rig, "transactions");
    TF_ASSIGN(std::string bytes, ReadRawFile(rig.files(), path));
    bytes.replace(kPageBytes + 1536, 1536, 1536, 'x');
    TF_TRY(WriteRawFile(rig.files(), path, bytes));
    TF_TRY(rig.Open());
    for (int pass = 0; pass < 3; ++pass) {
      TF_TRY(rig.engine().ReadBack(0).status());
      rig.Settle();
    }
    EXPECT_FALSE(rig.engine().statistics().damage.empty());
    return {};
  }

  static Status MendBesideCommits(CrashRig& rig) {
    CrashRig peer(rig.runtime(), rig.options());
    TF_TRY(Follow(peer, rig.model(), Version{kVersions}));
    HealthyPeer source(peer);
    const std::uint64_t recoveries = rig.engine().statistics().recoveries;
    Status mended;
    auto mender =
        rig.runtime().Spawn("mend", [&] { mended = rig.engine().RepairBesideCommits(&source); });
    const Status committed = rig.CommitBlocks(1);
    mender.reset();
    TF_TRY(mended);
    TF_TRY(committed);
    EXPECT_TRUE(rig.engine().statistics().damage.empty());
    EXPECT_EQ(rig.engine().statistics().recoveries, recoveries);
    return {};
  }

  static void Run(Fault::Kind kind) {
    RunSweep({.rig = {.seed = 5, .damages_files = true},
              .fault = {.kind = kind},
              .before = Damage,
              .during = MendBesideCommits,
              .after = [](CrashRig& rig) {
                if (!rig.disk().down()) rig.disk().ClearFaults();
                ASSERT_OK(rig.Recover());
                // A crash forgets the damage that no repair has noted yet.
                ASSERT_OK(rig.engine().ReadBack(0));
                rig.Settle();
                ASSERT_OK(RepairFromPeer(rig));
                rig.CutPower();
                rig.engine_options().await_repair = false;
                rig.RecoverAndCheck();
              }});
  }
};

INSTANTIATE_TEST_SUITE_P(Sweep, LiveRepairSweep, AllSlices());
TEST_P(LiveRepairSweep, PowerCuts) { Run(Fault::Kind::kPowerCut); }
TEST_P(LiveRepairSweep, Kills) { Run(Fault::Kind::kKill); }
TEST_P(LiveRepairSweep, Failures) { Run(Fault::Kind::kFail); }

}  // namespace
}  // namespace tallyfold
