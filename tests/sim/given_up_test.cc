// A node that gives up its ledger for a snapshot never comes back below it (P1).

#include "replica/lifecycle/given_up.h"

#include <gtest/gtest.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "engine/marker.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using Ending = Cluster::Ending;

constexpr Version kHeld{3};

// Leaves `node` stopped at kHeld, and in need of a snapshot. The ledger is short enough for a new
// node to replay it. Returns its last version.
Version LeaveBehind(Scenario& s, NodeId node) {
  s.Stop(node, Ending::kKill);
  const Version last = s.Pay(kA, 40);
  for (const NodeId peer : s.replicas()) {
    if (peer == node || !s.IsRunning(peer)) continue;
    s.Await([&] { return s.replica(peer)->engine()->floor() > Next(kHeld); });
  }
  // The blocks that its peers still hold in memory would spare it the snapshot.
  s.network().SetFilter([node](NodeId, NodeId to, const wire::Message* message) {
    return to != node || !Is<wire::Supply>(message);
  });
  return last;
}

// Leaves `node` stopped and empty, on its way to that snapshot. Returns the last version.
Version CutPowerWhileEmpty(Scenario& s, NodeId node) {
  const Version last = LeaveBehind(s, node);
  s.disk(node).Inject({.kind = Fault::Kind::kSlow,
                       .times = Fault::kForever,
                       .delay = std::chrono::milliseconds(5)});
  s.Start(node);
  // Await would look too seldom.
  for (int step = 0; step < 30'000; ++step) {
    const Engine* const engine = s.replica(node)->engine();
    if (engine != nullptr && engine->phase() == Phase::kEmpty) break;
    s.Sleep(std::chrono::milliseconds(1));
  }
  s.Stop(node, Ending::kPowerCut);
  const Result<MarkerFiles> marker = MarkerFiles::Read(s.disk(node), std::string(kDataDirectory));
  EXPECT_TRUE(marker.ok() && marker->found() && marker->found()->phase == Phase::kEmpty);
  s.Heal();
  return last;
}

void RunPruning(const std::function<void(Scenario&)>& body) {
  const auto prune = [](ReplicaOptions& options) { options.engine.retained_versions = 10; };
  Scenario::Run({.stubs = 2, .followers = 1, .adjust_replica = prune}, [&](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, Number(kHeld)));
    body(s);
  });
}

TEST(GivenUp, APowerCutWhileItIsEmptyDoesNotLeadBackToVersionZero) {
  for (const NodeId node : {kFollower, kD}) {
    RunPruning([&](Scenario& s) {
      const Version last = CutPowerWhileEmpty(s, node);
      s.Start(node);
      Version lowest = last;
      s.Await([&] {
        const Engine* const engine = s.replica(node)->engine();
        const std::optional<Committed> held = engine ? engine->committed() : std::nullopt;
        if (held) lowest = std::min(lowest, held->header.version);
        return s.Serve({node}, last);
      });
      EXPECT_GE(lowest, kHeld);
    });
  }
}

TEST(GivenUp, AFollowerTakesNoLowerSnapshotUntilItIsResynced) {
  RunPruning([](Scenario& s) {
    const std::string directory(kDataDirectory);
    const Version last = CutPowerWhileEmpty(s, kFollower);
    EXPECT_EQ(*replica::ReadGivenUp(s.disk(kFollower), directory), kHeld);
    // As if every source lagged behind what it had held.
    ASSERT_OK(replica::WriteGivenUp(s.disk(kFollower), directory, Next(last)));
    s.Start(kFollower);
    s.Sleep(std::chrono::seconds(10));
    EXPECT_EQ(s.replica(kFollower)->engine()->phase(), Phase::kEmpty);
    ASSERT_OK(s.replica(kFollower)->Resync());
    s.AwaitServing({kFollower}, last);
    EXPECT_EQ(*replica::ReadGivenUp(s.disk(kFollower), directory), Version{0});
  });
}

Version Noted(Scenario& s, NodeId node) {
  return *replica::ReadGivenUp(s.disk(node), std::string(kDataDirectory));
}

// Whether the node's disk still has the ledger at kHeld.
bool HoldsItsLedger(Scenario& s, NodeId node) {
  const Result<MarkerFiles> marker = MarkerFiles::Read(s.disk(node), std::string(kDataDirectory));
  return marker.ok() && marker->found() && marker->found()->commit_point() == kHeld;
}

Fault RefuseTheNote(Code error) {
  return {.path = "/given-up.",
          .times = Fault::kForever,
          .effect = Fault::Effect::kNone,
          .error = error};
}

void ExpectToWaitForSpace(Scenario& s, NodeId node) {
  s.AwaitState(node, ReplicaState::kDiskFull);
  s.Sleep(std::chrono::seconds(1));
  const std::size_t logged_bytes = s.Log().size();
  s.Sleep(std::chrono::seconds(20));
  EXPECT_EQ(s.StatusOf(node).state, ReplicaState::kDiskFull);
  EXPECT_EQ(s.Log().size(), logged_bytes) << "it does more than wait";
  EXPECT_TRUE(HoldsItsLedger(s, node));
}

TEST(GivenUp, WithNoSpaceForTheNoteItKeepsItsLedgerAndResumesByItself) {
  for (const NodeId node : {kFollower, kD}) {
    // A note that is there already is renamed.
    for (const Version earlier : {Version{0}, Version{1}}) {
      RunPruning([&](Scenario& s) {
        const Version last = LeaveBehind(s, node);
        if (earlier != Version{0}) {
          ASSERT_OK(replica::WriteGivenUp(s.disk(node), std::string(kDataDirectory), earlier));
        }
        s.disk(node).Inject(RefuseTheNote(Code::kDiskFull));
        s.Start(node);
        ExpectToWaitForSpace(s, node);
        EXPECT_EQ(Noted(s, node), earlier);
        s.disk(node).ClearFaults();
        s.AwaitServing({node}, last);
        EXPECT_EQ(Noted(s, node), kHeld);
      });
    }
  }
}

TEST(GivenUp, WithNoInodesItKeepsItsLedgerAndResumesByItself) {
  for (const NodeId node : {kFollower, kD}) {
    RunPruning([&](Scenario& s) {
      const Version last = LeaveBehind(s, node);
      ASSERT_OK(s.disk(node).SetQuota({.inodes = 0}));
      s.Start(node);
      ExpectToWaitForSpace(s, node);
      ASSERT_OK(s.disk(node).SetQuota({}));
      s.AwaitServing({node}, last);
      EXPECT_EQ(Noted(s, node), kHeld);
    });
  }
}

// The peers have pruned what would mend the first store, and the second will not take its repair.
TEST(GivenUp, ALedgerBeyondRepairWaitsForSpaceForTheNoteToo) {
  for (const std::string store : {"transactions", "accumulator"}) {
    RunPruning([&](Scenario& s) {
      const Version last = LeaveBehind(s, kD);
      ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(kDataDirectory, store)));
      s.disk(kD).Inject({.kind = Fault::Kind::kLoseWrite, .path = store, .times = Fault::kForever});
      s.disk(kD).Inject(RefuseTheNote(Code::kDiskFull));
      s.Start(kD);
      ExpectToWaitForSpace(s, kD);
      s.disk(kD).ClearFaults();
      s.AwaitServing({kD}, last);
    });
  }
}

TEST(GivenUp, ANoteThatKeepsFailingHaltsItWithItsLedgerWhole) {
  RunPruning([&](Scenario& s) {
    const Version last = LeaveBehind(s, kD);
    s.disk(kD).Inject(RefuseTheNote(Code::kIo));
    s.Start(kD);
    s.AwaitState(kD, ReplicaState::kHalted);
    EXPECT_TRUE(HoldsItsLedger(s, kD));
    s.disk(kD).ClearFaults();
    ASSERT_OK(s.replica(kD)->ClearHalt());
    s.AwaitServing({kD}, last);
  });
}

// The name reads back from the moment that it is made, though only a sync makes it last.
TEST(GivenUp, ItKeepsItsLedgerUntilTheNoteHasSynced) {
  RunPruning([](Scenario& s) {
    const Version last = LeaveBehind(s, kFollower);
    FaultDisk& disk = s.disk(kFollower);
    disk.Inject({.kind = Fault::Kind::kHold, .path = "/given-up."});
    s.Start(kFollower);
    s.Await([&] { return disk.tally().held > 0; });
    disk.Inject({.operations = Operations::kSyncDirectory,
                 .times = Fault::kForever,
                 .effect = Fault::Effect::kNone,
                 .error = Code::kDiskFull});
    const Fault cut_at_the_marker{
        .kind = Fault::Kind::kPowerCut, .path = "/marker.", .effect = Fault::Effect::kFull};
    disk.Inject(cut_at_the_marker);
    disk.Release();
    s.Sleep(std::chrono::seconds(10));
    ASSERT_FALSE(disk.down()) << "it wrote a marker though no sync of the note has succeeded";
    EXPECT_EQ(Noted(s, kFollower), kHeld);
    EXPECT_TRUE(HoldsItsLedger(s, kFollower));

    // Whether or not the marker's write outlasts the cut, the note must.
    disk.ClearFaults();
    disk.Inject(cut_at_the_marker);
    s.Await([&] { return disk.down(); });
    s.Stop(kFollower, Ending::kPowerCut);
    EXPECT_EQ(Noted(s, kFollower), kHeld);
    s.Start(kFollower);
    s.AwaitServing({kFollower}, last);
    EXPECT_EQ(Noted(s, kFollower), kHeld);
  });
}

TEST(GivenUp, ANoteThatReportsSuccessOutlastsAPowerCutWhicheverStepFailedBefore) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::string directory(kDataDirectory);
  for (const Version earlier : {Version{0}, Version{1}}) {
    for (const Fault::Effect effect : {Fault::Effect::kNone, Fault::Effect::kFull}) {
      for (const std::uint64_t step : {0, 1}) {
        const std::unique_ptr<Disk> base = NewMemoryDisk();
        ASSERT_OK(CreateDirectories(*base, directory));
        if (earlier != Version{0}) {
          ASSERT_OK(replica::WriteGivenUp(*base, directory, earlier));
        }
        const auto disk = NewFaultDisk(*base, *runtime, {.survival = Survival::kNothing});
        disk->Inject({.after = step, .effect = effect});
        EXPECT_TRUE(HasCode(replica::WriteGivenUp(*disk, directory, kHeld), Code::kIo));
        EXPECT_OK(replica::WriteGivenUp(*disk, directory, kHeld));
        disk->CutPower();
        EXPECT_EQ(*base->List(directory), std::vector<std::string>{"given-up.3"});
      }
    }
  }
}

}  // namespace
}  // namespace tallyfold::sim
