// A follower draws on any other that holds what it needs, though the two have never spoken.

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;

TEST(FollowerSources, OneWithALongWindowSavesAnotherFromBeingStranded) {
  const NodeId source = kFollower;
  const NodeId behind{Number(kFollower) + 1};
  const auto adjust = [&](ReplicaOptions& options) {
    if (options.self == behind) return;
    options.engine.retained_versions = options.self == source ? 1'000'000 : 10;
  };
  Scenario::Run({.stubs = 2, .followers = 2, .adjust_replica = adjust}, [&](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, 3));
    s.Stop(behind, Cluster::Ending::kKill);
    const Version last = s.Pay(kA, 200);
    for (const NodeId peer : {kA, kB, kC, kD}) {
      s.Await([&] { return s.replica(peer)->engine()->floor() > Version{100}; });
    }
    s.AwaitServing({source}, last);
    // A parent would be known without the census.
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
      return from != behind || to != source || !Is<wire::Subscribe>(message);
    });
    s.Sleep(seconds(3));
    s.Start(behind);
    s.AwaitServing({behind}, last);
    EXPECT_EQ(s.StatusOf(behind).counters.snapshot_syncs, 0);
  });
}

TEST(FollowerSources, ThoseThatHoldLessThanTheValidatorsAreNotWaitedFor) {
  const auto adjust = [](ReplicaOptions& options) {
    if (options.self == kFollower) return;
    options.engine.retained_versions = options.self > kFollower ? 10 : 150;
  };
  Scenario::Run({.stubs = 2, .followers = 4, .adjust_replica = adjust}, [](Scenario& s) {
    s.BringAll();
    s.Stop(kFollower, Cluster::Ending::kKill);
    s.Wipe(kFollower);
    const Version last = s.Pay(kA, 400);
    for (const NodeId peer : {kA, kB, kC, kD}) {
      s.Await([&] { return s.replica(peer)->engine()->floor() > Version{100}; });
    }
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* /*message*/) {
      return std::min(from, to) != kFollower;
    });
    s.Sleep(seconds(10));  // For every validator to hear of every follower.
    s.Start(kFollower);
    s.AwaitServing({kFollower}, last);
    s.Await([&] { return s.replica(kFollower)->engine()->floor() < Version{300}; });
  });
}

}  // namespace
}  // namespace tallyfold::sim
