// Disks and links that take seconds lengthen a campaign, and start no duel.

#include <gmock/gmock.h>

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

void SlowSyncs(Scenario& s, const std::vector<NodeId>& validators, Duration delay) {
  for (const NodeId validator : validators) {
    s.disk(validator).Inject({.kind = Fault::Kind::kSlow,
                              .operations = Operations::kSync,
                              .times = Fault::kForever,
                              .delay = delay});
  }
}

std::uint64_t TermsGranted(Scenario& s) { return s.StatusOf(kA).counters.terms_granted; }

TEST(SlowDisks, ANewTermBeginsThoughEachGrantTakesSecondsToSync) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const std::uint64_t before = TermsGranted(s);
    SlowSyncs(s, {kA, kB, kC, kD}, 3s);
    s.Stop(kStub, Cluster::Ending::kKill);
    s.Start(kStub);
    s.PayLater(kA);
    s.Sleep(2s);
    EXPECT_THAT(s.StubStatusOf(kStub).obstacle, testing::HasSubstr("slow to sync its term"));
    EXPECT_TRUE(s.WaitFor(58s, [&] { return s.CommittedAt(kA) == Version{2}; }));
    EXPECT_EQ(TermsGranted(s), before + 1);
  });
}

TEST(SlowDisks, EachClaimWaitsLongerUntilOneOutlastsTheSyncs) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const std::uint64_t before = TermsGranted(s);
    SlowSyncs(s, {kA, kB, kC, kD}, 20s);
    s.Stop(kStub, Cluster::Ending::kKill);
    s.Start(kStub);
    EXPECT_TRUE(s.WaitFor(
        120s, [&] { return s.StubStatusOf(kStub).ordering || s.StubStatusOf(kStandby).ordering; }));
    EXPECT_LE(TermsGranted(s), before + 3);
  });
}

TEST(SlowDisks, AStubThatNeedsAHungDiskLeavesTheTermToOneThatDoesNot) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    SlowSyncs(s, {kD}, 100s);
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* /*message*/) {
      return std::set{from, to} != std::set{kStub, kC};
    });
    s.Stop(kStub, Cluster::Ending::kKill);
    s.Start(kStub);
    s.Pay(kA);
    EXPECT_TRUE(s.StubStatusOf(kStandby).ordering);
  });
}

TEST(SlowLinks, ATermBeginsThoughEachAnswerTakesLongerThanTheTakeoverTime) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const std::uint64_t before = TermsGranted(s);
    const Network::Uplink far{.delay = 1500ms};
    s.network().SetWeather({.uplinks = {{kStub, far}, {kStandby, far}}});
    s.Stop(kStub, Cluster::Ending::kKill);
    s.Pay(kA, 3);
    EXPECT_EQ(TermsGranted(s), before + 1);
  });
}

}  // namespace
}  // namespace tallyfold::sim
