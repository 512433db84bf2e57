// What a validator does with a permit (A9, A10).

#include <gmock/gmock.h>

#include "protocol/window.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;

TEST(Permits, ARunningValidatorStopsVotingUntilItHoldsThePermittedVersion) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA);
    GivePermits(s, {kC, kD}, {Next(version)});
    s.Sleep(seconds(3));
    EXPECT_THAT(s.StatusOf(kC).reason, HasSubstr("its permit needs version 2"));
    EXPECT_TRUE(HasCode(s.replica(kA)->Submit(s.NextPayment(), seconds(5)), Code::kUnavailable));
    EXPECT_EQ(s.oracle().certified(), version);
  });
}

TEST(Permits, ALaterVersionThatWasOnceHeardOfOutlastsARestart) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    const Version version = s.Pay(kA, 3);
    s.AwaitServing({kA}, version);
    s.StopAll(Ending::kClean);
    // Its answers get through, and its blocks do not.
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      return Is<wire::Ask>(message) || Is<wire::Answer>(message) || Is<wire::Inventory>(message);
    });
    for (const NodeId validator : {kB, kC, kD}) s.Wipe(validator);
    for (const NodeId validator : {kA, kB, kC, kD}) s.Start(validator);
    s.Sleep(seconds(2));
    GivePermits(s, {kB, kC, kD}, {Version{0}, kSecondEra});
    s.Sleep(seconds(2));
    s.StopAll(Ending::kPowerCut);
    s.Heal();

    for (const NodeId member : {kB, kC, kD, kStub}) s.Start(member);
    s.Sleep(seconds(5));
    EXPECT_THAT(s.StatusOf(kB).reason, HasSubstr("its permit needs version 3"));
    s.Bring({kA, kB, kC, kD});
    EXPECT_EQ(s.Pay(kB), Next(version));
    EXPECT_EQ(EraOf(s.StatusOf(kB).term), 1);
  });
}

TEST(Permits, AVoteOfTheEraBeforeNeverOutranksALaterOne) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    s.Stop(kA, Ending::kClean);
    s.Order(Term{40}, s.BlockAfter(nullptr, "abandoned"), {kD});
    s.StopAll(Ending::kPowerCut);
    Empty(s, {kB, kC});
    GivePermits(s, {kB, kC}, {Version{0}, kSecondEra});
    s.Bring({kA, kB, kC});
    const Term term = Next(s.StatusOf(kB).term);
    EXPECT_GT(term, Term{40});
    const BlockPointer block = s.BlockAfter(nullptr, "certified");
    s.Order(term, block, {kA, kB, kC});
    EXPECT_EQ(s.VotesFor(block, term).votes.size(), 3);
    s.StopAll(Ending::kPowerCut);

    s.Bring({kB, kC, kD, kStub});
    s.AwaitServing({kB}, Version{1});
    EXPECT_EQ(s.StatusOf(kB).committed->block, block->hash);
  });
}

// Leaves A at version 3 and the other validators at version 1, and stopped.
void PutBackAllButA(Scenario& s) { PutBack(s, {kB, kC, kD}, Version{1}, Version{3}); }

TEST(Permits, NoTermIsGrantedBelowThePermittedVersion) {
  Scenario::Run([](Scenario& s) {
    PutBackAllButA(s);
    GivePermits(s, {kB, kC, kD}, {Version{3}});
    for (const NodeId member : {kB, kC, kD, kStub}) s.Start(member);
    s.Sleep(seconds(5));
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 0);
    s.Bring({kA, kB, kC, kD});
    EXPECT_EQ(s.Pay(kB), Version{4});
  });
}

TEST(Permits, LaterVersionsThatReturnBeforeTheNextCommitAreKept) {
  Scenario::Run([](Scenario& s) {
    PutBackAllButA(s);
    RemoveVoteLogs(s, {kB, kC, kD});
    GivePermits(s, {kB, kC, kD}, {Version{1}});
    s.Bring({kB, kC, kD, kStub});
    // So no stub inherits from it.
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
      return from != kA || !Is<wire::Grant>(message);
    });
    s.Start(kA);
    s.AwaitServing({kA, kB, kC, kD}, Version{3});
    EXPECT_EQ(s.Pay(kB), Version{4});
  });
}

// Everyone commits version 3, and all but `kept` are stopped.
void CommitAndStopAllBut(Scenario& s, std::optional<NodeId> kept = {}) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA, 3));
  for (const NodeId member : {kA, kB, kC, kD, kStub, kStandby, kFollower}) {
    if (member != kept) s.Stop(member, Ending::kClean);
  }
}

void WipeAndPermit(Scenario& s, const std::vector<NodeId>& validators) {
  Empty(s, validators);
  GivePermits(s, validators, {Version{0}, kSecondEra});
}

TEST(Permits, NodesThatWereLeftOutDoNotServeBeforeTheyHearAStub) {
  Scenario::Run([](Scenario& s) {
    CommitAndStopAllBut(s);
    WipeAndPermit(s, {kA, kB, kC});
    s.Bring({kA, kB, kC});
    // Or the others would fetch its versions, with no stub.
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
      return from != kD || Is<wire::Ask>(message) || Is<wire::Inventory>(message);
    });
    for (const NodeId member : {kFollower, kD}) {
      s.Start(member);
      s.Sleep(seconds(3));
      EXPECT_TRUE(HasCode(s.replica(member)->ReadFresh(kPatience), Code::kNotReady));
      EXPECT_THAT(s.StatusOf(member).reason, HasSubstr("it holds later versions"));
    }
    s.Heal();
    s.Start(kStub);
    s.AwaitServing(s.replicas(), Version{3});
    EXPECT_EQ(s.Pay(kB), Version{4});
  });
}

TEST(Permits, AFollowerThatWasCutOffAnswersNoFreshReadBeforeItHearsAStub) {
  Scenario::Run([](Scenario& s) {
    CommitAndStopAllBut(s, kFollower);
    s.Isolate({kFollower});
    WipeAndPermit(s, {kA, kB, kC, kD});
    s.Bring({kA, kB, kC, kD});
    s.Heal();
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(kPatience), Code::kNotReady));

    s.oracle().GiveUpAbove(Version{0}, {});
    s.Start(kStub);
    s.Await([&] { return s.StatusOf(kFollower).stub == kStub; });
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(kPatience), Code::kNotReady));
    EXPECT_EQ(Write(s, kA), Version{1});
    AwaitContradiction(s, kFollower);
    s.AwaitServing({kA, kB, kC, kD}, Version{1});
  });
}

TEST(Permits, NoneIsUsedBelowAVersionThatAnotherValidatorsBackupsReached) {
  Scenario::Run([](Scenario& s) {
    Empty(s, {kA, kB, kC, kD});
    ASSERT_OK(replica::NoteReached(s.disk(kA), kData, Version{5}));
    s.StartAll();
    s.Sleep(seconds(1));
    GivePermits(s, {kB, kC, kD}, {Version{0}, kSecondEra});
    s.Sleep(seconds(5));
    EXPECT_THAT(s.StatusOf(kB).reason, HasSubstr("backups that reached version 5"));
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 0);
  });
}

TEST(Permits, OneThatCannotBeReadIsNamed) {
  Scenario::Run([](Scenario& s) {
    for (const NodeId validator : {kB, kC, kD}) s.Wipe(validator);
    for (const NodeId validator : {kB, kC, kD}) s.Start(validator);
    s.Sleep(seconds(2));
    ASSERT_OK(replica::WritePermit(s.disk(kB), kData, {Version{1}}));
    s.disk(kB).Inject(
        {.operations = Operations::kRead, .path = "/permit", .times = Fault::kForever});
    s.Sleep(seconds(1));
    EXPECT_THAT(s.StatusOf(kB).reason, HasSubstr("looking for a permit"));
    EXPECT_THAT(s.Log(), HasSubstr("looking for a permit"));
  });
}

// A's vote log has the first era's certificate of a version, and its stores get the second's.
TEST(Permits, AValidatorReportsAVersionThatTwoErasCertified) {
  Scenario::Run([](Scenario& s) {
    const std::vector others = {kB, kC, kD};
    s.Bring({kA, kB, kC, kD, kStub});
    const Version before = s.Pay(kA, kWindowVersions);
    s.AwaitServing(others, before);
    s.network().SetFilter([&](NodeId, NodeId to, const wire::Message* message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(message);
      return to == kA || bulletin == nullptr || bulletin->certified <= before;
    });
    s.PayLater(kA);
    s.AwaitServing({kA}, Next(before));
    s.StopAll(Ending::kClean);
    s.Heal();
    for (const NodeId validator : {kB, kC}) s.oracle().NoteLoss(validator);
    RemoveVoteLogs(s, {kB, kC});
    GivePermits(s, {kB, kC}, {before, kSecondEra});
    s.Bring({kB, kC, kD, kStub});
    s.AwaitServing(others, Next(before));

    s.Bring({kA});
    ASSERT_OK(s.replica(kA)->Resync({.last_copy = true}));
    s.Await([&] { return s.StatusOf(kA).counters.snapshot_syncs == 1 && s.Serve({kA}); });
    for (const NodeId member : {kD, kStub}) s.Stop(member, Ending::kKill);
    s.Start(kStub);
    s.Pay(kB);
  });
}

}  // namespace
}  // namespace tallyfold::sim
