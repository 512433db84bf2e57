// Validators that start at about the same time, while the rest commit, end only one term.

#include "protocol/window.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kOnlyStub{10};

// Three of ten validators are down, which leaves a bare quorum.
void RunWithThreeAway(const std::function<void(Scenario&)>& start_them) {
  Scenario::Run({.validators = 10}, [&](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kD));
    for (const NodeId away : {kA, kB, kC}) s.Stop(away, Cluster::Ending::kKill);
    s.Sleep(1s);
    const std::uint64_t terms = s.StubStatusOf(kOnlyStub).terms_taken;
    start_them(s);
    s.AwaitServing(s.replicas());
    s.Heal();
    s.Pay(kD);
    EXPECT_EQ(s.StubStatusOf(kOnlyStub).terms_taken, terms + 1);
  });
}

void PayFor(Scenario& s, Duration length) {
  for (const Time end = s.runtime().Now() + length; s.runtime().Now() < end; s.Sleep(100ms))
    s.Pay(kD);
}

TEST(SharedTerm, ThoughTheFirstToStartMissesOneOfTheQuorum) {
  RunWithThreeAway([](Scenario& s) {
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      return from != kD || to != kA || !Is<wire::Answer>(message);
    });
    s.Start(kA);
    PayFor(s, 1s);
    s.Bring({kB, kC});
  });
}

TEST(SharedTerm, ThoughTheLastAnswersLongBeforeItIsAnswered) {
  RunWithThreeAway([](Scenario& s) {
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return to != kC || !Is<wire::Answer>(message);
    });
    for (const NodeId away : {kA, kB, kC}) s.Start(away);
    PayFor(s, 1s);
    s.Heal();
  });
}

TEST(SharedTerm, ThoughTheLastStartsWhileTheFirstIsStillCatchingUp) {
  RunWithThreeAway([](Scenario& s) {
    s.Pay(kD, kWindowVersions + 1);
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      return message != nullptr && !Is<wire::Supply>(message);
    });
    s.Start(kA);
    PayFor(s, 4s);
    for (const NodeId away : {kB, kC}) s.Start(away);
    PayFor(s, 500ms);
    s.Heal();
  });
}

TEST(SharedTerm, ThoughTheyStartFiveSecondsApart) {
  Scenario::Run({.validators = 10}, [](Scenario& s) {
    s.BringAll();
    for (const NodeId away : {kA, kB, kC}) s.Stop(away, Cluster::Ending::kKill);
    PayFor(s, 1s);
    const std::uint64_t before = s.StubStatusOf(kOnlyStub).terms_taken;
    for (const NodeId away : {kA, kB, kC}) {
      s.Start(away);
      PayFor(s, 5s);
    }
    s.AwaitServing(s.replicas());
    EXPECT_EQ(s.StubStatusOf(kOnlyStub).terms_taken, before);
  });
}

}  // namespace
}  // namespace tallyfold::sim
