// A node whose genesis is not the network's serves nothing, and names the cause.

#include <gmock/gmock.h>

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

// Starts the follower with a changed genesis. Then `body` runs, and the genesis is put right.
void RunWith(const std::function<void(Genesis&)>& change,
             const std::function<void(Scenario&)>& body,
             const std::function<void(Scenario&)>& remedy) {
  bool changed = true;
  const auto adjust = [&](ReplicaOptions& options) {
    if (changed && options.self == kFollower) change(options.genesis);
  };
  Scenario::Run({.stubs = 2, .followers = 1, .adjust_replica = adjust}, [&](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.Start(kFollower);
    EXPECT_FALSE(s.WaitFor(seconds(10), [&] { return s.Serve({kFollower}); }));
    body(s);
    s.Stop(kFollower, Cluster::Ending::kClean);
    changed = false;
    s.Start(kFollower);
    remedy(s);
    s.AwaitServing({kFollower}, s.CommittedAt(kA));
  });
}

TEST(Genesis, AnotherOpeningStateIsNeverServed) {
  RunWith([](Genesis& genesis) { genesis.state = GenesisOf({{"m/ledger", "simulated"}}); },
          [](Scenario& s) {
            EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("another opening state"));
          },
          [](Scenario& s) {
            // Its disk still has the other version 0.
            EXPECT_FALSE(s.WaitFor(seconds(5), [&] { return s.Serve({kFollower}); }));
            EXPECT_OK(s.replica(kFollower)->Resync());
          });
}

TEST(Genesis, AnotherOpeningStateIsNamedWhenVersionOneHaltsIt) {
  RunWith([](Genesis& genesis) { genesis.state = GenesisOf({{"m/ledger", "simulated"}}); },
          [](Scenario& s) {
            s.Pay(kA);
            s.AwaitState(kFollower, ReplicaState::kHalted);
            EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("another opening state"));
          },
          [](Scenario& s) {
            s.AwaitState(kFollower, ReplicaState::kHalted);
            EXPECT_OK(s.replica(kFollower)->Resync());
          });
}

TEST(Genesis, AnotherLedgerIsNamedAndNothingOfItIsBuilt) {
  RunWith([](Genesis& genesis) { genesis.ledger_id = "other"; },
          [](Scenario& s) {
            s.Pay(kA);
            s.Sleep(seconds(2));
            EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("another ledger than \"other\""));
            EXPECT_FALSE(s.StatusOf(kFollower).committed);
            EXPECT_THAT(s.Log(), testing::Not(HasSubstr("could not prove")));
          },
          [](Scenario& /*s*/) {});
}

}  // namespace
}  // namespace tallyfold::sim
