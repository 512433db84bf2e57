// A node that serves says when the ledger cannot go on, though nobody submits anything.

#include <gmock/gmock.h>

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using Cause = Stall::Cause;
using Ending = Cluster::Ending;
using std::chrono::seconds;

void AwaitStall(Scenario& s, const std::vector<NodeId>& nodes, std::optional<Cause> cause) {
  s.Await([&] {
    return std::ranges::all_of(nodes, [&](NodeId node) {
      const std::optional<Stall> stall = s.StatusOf(node).stall;
      return (stall ? std::optional(stall->cause) : std::nullopt) == cause;
    });
  });
}

TEST(Stall, NeitherAnIdleLedgerNorATakeoverIsOne) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Sleep(seconds(30));
    s.Stop(kStub, Ending::kKill);
    s.Pay(kFollower);
    s.Sleep(seconds(10));
    EXPECT_THAT(s.Log(), testing::Not(testing::HasSubstr("stalled")));
  });
}

TEST(Stall, WithBothStubsDownEveryNodeSaysSoAndStillAnswersReads) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    for (const NodeId stub : s.stubs()) s.Stop(stub, Ending::kKill);
    AwaitStall(s, s.replicas(), Cause::kNoStub);
    EXPECT_OK(s.replica(kFollower)->ReadFresh(seconds(1)));
    s.Start(kStandby);
    AwaitStall(s, s.replicas(), std::nullopt);
  });
}

TEST(Stall, WithHalfTheValidatorsDownOrCutOffThereIsNoQuorum) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Isolate({kA, kFollower});
    AwaitStall(s, {kA, kFollower}, Cause::kNoQuorum);
    EXPECT_FALSE(s.StatusOf(kB).stall);
    s.Heal();
    AwaitStall(s, s.replicas(), std::nullopt);

    for (const NodeId node : {kC, kD}) s.Stop(node, Ending::kKill);
    AwaitStall(s, {kA, kB, kFollower}, Cause::kNoQuorum);
    EXPECT_THAT(s.StatusOf(kA).stall->message, testing::HasSubstr("2 of the 4 validators"));
  });
}

// The stub goes on sending bulletins, since the others answer it.
TEST(Stall, AnIdleLedgerWithTooFewValidatorsThatCanVoteIsOne) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.network().SetFilter([](NodeId from, NodeId /*to*/, const wire::Message* message) {
      return !((from == kC || from == kD) && Is<wire::Ballot>(message));
    });
    AwaitStall(s, s.replicas(), Cause::kNoCommits);
    EXPECT_THAT(s.StatusOf(kA).stall->message, testing::HasSubstr("too few validators"));
    EXPECT_GT(s.StubStatusOf(kStub).blocked_for, seconds(5));
    s.Heal();
    AwaitStall(s, s.replicas(), std::nullopt);
  });
}

TEST(Stall, SubmissionsThatNeverReachTheStubAreOne) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.network().SetFilter([](NodeId /*from*/, NodeId /*to*/, const wire::Message* message) {
      return !Is<wire::Offer>(message);
    });
    s.PayLater(kA);
    AwaitStall(s, {kA}, Cause::kNoCommits);
    EXPECT_THAT(s.StatusOf(kA).stall->message, testing::HasSubstr("this node's submissions"));
    s.Heal();
    AwaitStall(s, s.replicas(), std::nullopt);
  });
}

TEST(Stall, ABlockThatNeverCommitsIsOneThoughEveryoneAnswers) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    for (const NodeId node : {kC, kD}) {
      s.disk(node).Inject({.kind = Fault::Kind::kHold, .path = "/state_03"});
    }
    s.PayLater(kA);
    AwaitStall(s, {kA, kC}, Cause::kNoCommits);
    for (const NodeId node : {kC, kD}) s.disk(node).Release();
    AwaitStall(s, s.replicas(), std::nullopt);
  });
}

}  // namespace
}  // namespace tallyfold::sim
