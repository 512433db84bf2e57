// A node that gives up its ledger for a snapshot never comes back below it (P1).

#include "replica/given_up.h"

#include <gtest/gtest.h>

#include "engine/marker.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using Ending = Cluster::Ending;

constexpr Version kHeld{3};

// Leaves `node` stopped and empty, on its way from kHeld to a snapshot. The ledger is short enough
// for a new node to replay it. Returns its last version.
Version CutPowerWhileEmpty(Scenario& s, NodeId node) {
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

}  // namespace
}  // namespace tallyfold::sim
