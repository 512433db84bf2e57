// Validators that start from old copies of their disks, more of them than may be lost (A8, A13).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "replica/voting/pin.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using testing::Not;
using Ending = Cluster::Ending;
using enum Cluster::Image;

const std::vector<NodeId> kCopied = {kA, kB, kC};
constexpr Version kOld{3};
constexpr Version kNewest{5};

void StartEach(Scenario& s, const std::vector<NodeId>& members) {
  for (const NodeId member : members) s.Start(member);
}

replica::Pin PinOf(Scenario& s, NodeId validator) {
  return *replica::ReadPin(s.disk(validator), kPinPath, s.genesis(), s.genesis().KeyOf(validator));
}

// The follower, which must be stopped, gives every healer this evidence and nothing else.
void AnswerForFollower(Scenario& s, const Committed& evidence) {
  s.on_message = [&s, evidence](NodeId from, NodeId to, const wire::Message& message) {
    const auto* ask = std::get_if<wire::Ask>(&message);
    if (ask == nullptr || to != kFollower) return;
    s.network().Inject(kFollower, from,
                       wire::Encode(wire::Answer{.nonce = ask->nonce,
                                                 .committed = evidence.header.version,
                                                 .evidence = evidence,
                                                 .certified_in = NextEra(kSecondEra)}));
  };
}

class OldCopies : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, OldCopies, testing::Range<std::uint64_t>(1, 7));

// With odd seeds the follower is too far ahead for its blocks to be in memory.
TEST_P(OldCopies, TakeWhatAFollowerHolds) {
  const auto body = [](Scenario& s) {
    const Version newest = GetParam() % 2 == 1 ? Version{80} : kNewest;
    PutBack(s, kCopied, kOld, newest);
    StartEach(s, {kFollower, kStub, kA, kB, kC});
    s.AwaitServing(kCopied);
    EXPECT_EQ(s.Pay(kA), Next(newest));
  };
  Scenario::Run(body, GetParam());
}

TEST(OldCopies, WaitBrieflyForAFollowerThatIsLate) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest);
    StartEach(s, {kStub, kA, kB, kC});
    s.Sleep(seconds(1));
    s.Bring({kFollower, kA, kB, kC});
    EXPECT_EQ(s.Pay(kA), Next(kNewest));
  });
}

TEST(OldCopies, WaitBrieflyForAValidatorThatIsLate) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, Number(kOld)));
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kCopied) s.SaveImage(validator);
    s.Bring({kA, kB, kC, kD, kStub});
    s.AwaitServing({kA, kB, kC, kD}, s.Pay(kA, 2));
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kCopied) s.RestoreImage(validator);

    s.Isolate({kD});
    StartEach(s, {kFollower, kStub, kA, kB, kC, kD});
    s.Sleep(seconds(1));
    s.Heal();
    s.AwaitServing(kCopied);
    ASSERT_EQ(s.CommittedAt(kA), kNewest);
    EXPECT_EQ(s.Pay(kA), Next(kNewest));
  });
}

// The follower answers the first rounds, which outlast the wait. A dead process's seat ends them.
TEST_P(OldCopies, WaitForAFollowerAgainWhenTheRoundsBeginAgain) {
  const auto body = [](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest);
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      return !Is<wire::Ask>(message) || !std::get<wire::Ask>(*message).raise_to;
    });
    StartEach(s, {kFollower, kStub, kA, kB, kC});
    s.Sleep(std::chrono::milliseconds(3500));
    for (const NodeId validator : kCopied) {
      const wire::Seating seating{validator, {1000, wire::BootId{1}}};
      s.network().Inject(kStub, validator, wire::Encode(wire::Seated{seating}));
    }
    s.Heal();
    s.AwaitServing(kCopied);
    ASSERT_EQ(s.CommittedAt(kA), kNewest);
    EXPECT_EQ(s.Pay(kA), Next(kNewest));
  };
  Scenario::Run(body, GetParam());
}

TEST(OldCopies, AFollowerThatWithholdsWhatAQuorumVotedForHoldsUpNoStart) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
      return to == kA || to == kStub || (bulletin != nullptr && !bulletin->certificate);
    });
    s.PayLater(kA);
    s.Await([&] { return s.CommittedAt(kA) == Version{1}; });
    const Committed evidence = *s.replica(kA)->engine()->committed();
    s.StopAll(Ending::kPowerCut);
    s.Heal();
    AnswerForFollower(s, evidence);
    s.Bring({kB, kC, kD, kStub});
    EXPECT_EQ(s.Pay(kB), Version{2});
  });
}

TEST(OldCopies, NoStartWaitsForAFollowerWhileTheLedgerGoesOn) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.Pay(kA);
    s.Stop(kD, Ending::kClean);
    s.Start(kD);
    EXPECT_TRUE(s.WaitFor(seconds(1), [&] { return s.Serve({kD}); }));
  });
}

TEST(OldCopies, AForgedCertificateHoldsUpNoStart) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    Committed forged = *s.replica(kA)->engine()->committed();
    forged.header.version = Version{1000};
    s.StopAll(Ending::kClean);
    AnswerForFollower(s, forged);
    StartEach(s, {kStub, kA, kB, kC});
    EXPECT_TRUE(s.WaitFor(seconds(3), [&] { return s.Serve(kCopied); }));
    EXPECT_THAT(s.Log(), HasSubstr("could not prove"));
    EXPECT_EQ(s.Pay(kA), Version{2});
  });
}

TEST(OldCopies, AFollowerBringsBackNothingThatPermitsGaveUpBeforeTheFence) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest);
    s.oracle().GiveUpAbove(kOld, {kD});
    RemoveVoteLogs(s, kCopied);
    GivePermits(s, kCopied, {kOld, kSecondEra});
    s.Bring(kCopied);
    s.StopAll(Ending::kClean);
    StartEach(s, {kFollower, kStub});
    s.Bring(kCopied);
    EXPECT_EQ(Write(s, kA), Next(kOld));
    AwaitContradiction(s, kFollower);
  });
}

TEST(OldCopies, OfAHistoryThatWasGivenUpHaltAtAFollowerOfTheLaterEra) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, Number(kOld)));
    for (const NodeId member : {kD, kFollower}) s.Stop(member, Ending::kClean);
    s.AwaitServing(kCopied, s.Pay(kA, 2));
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kCopied) s.SaveImage(validator);
    Empty(s, kCopied);
    s.oracle().GiveUpAbove(kOld, {});
    GivePermits(s, kCopied, {kOld, kSecondEra});
    s.BringAll();
    s.AwaitServing(s.replicas(), Write(s, kA));
    s.StopAll(Ending::kClean);

    for (const NodeId validator : kCopied) s.RestoreImage(validator);
    s.oracle().GiveUpAbove(Next(kOld), {kA, kB, kC});
    StartEach(s, {kFollower, kA, kB, kC});
    AwaitContradiction(s, kA);
    EXPECT_EQ(EraOf(s.StatusOf(kA).fence.term), EraOf(kSecondEra));
    EXPECT_EQ(s.StatusOf(kA).fence.version, kOld);
  });
}

TEST(OldCopies, AFollowerThatHaltedOnAnotherHistoryHoldsUpNoStart) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, Version{80});
    s.oracle().GiveUpAbove(kOld, {kD});
    s.Bring({kA, kB, kC, kStub});
    const Version version = Write(s, kA);
    s.Start(kFollower);
    AwaitContradiction(s, kFollower);
    for (const NodeId validator : kCopied) s.Stop(validator, Ending::kClean);
    s.Bring(kCopied);
    EXPECT_EQ(Write(s, kA), Next(version));
  });
}

TEST(Pins, AQuorumOfOldDataDirectoriesWaitsForPermits) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest, kDataOnly);
    StartEach(s, {kStub, kA, kB, kC});
    s.Sleep(seconds(10));
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("have blank disks"));
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 0);

    s.Start(kD);
    GivePermits(s, kCopied, {kNewest, kSecondEra});
    s.AwaitServing(kCopied);
    EXPECT_EQ(s.Pay(kA), Next(kNewest));
  });
}

TEST(Pins, OneIsEnoughInAQuorumThatNeedsIt) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest, kDataOnly);
    for (const NodeId validator : {kB, kC}) s.RestoreImage(validator, kWholeMachine);
    StartEach(s, {kStub, kA, kB, kC});
    s.Sleep(seconds(10));
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("its pin shows that it had committed version 5"));
    s.Start(kD);
    s.AwaitServing({kA, kB, kC, kD}, kNewest);
    EXPECT_EQ(s.Pay(kA), Next(kNewest));
  });
}

TEST(Pins, VotesForAnotherBlockDoNotMeetOne) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, Next(kOld), kDataOnly);
    for (const NodeId validator : {kB, kC}) s.RestoreImage(validator, kWholeMachine);
    s.oracle().GiveUpAbove(kOld, {kD});
    StartEach(s, {kStub, kA, kB, kC});
    s.AwaitServing({kB, kC});
    EXPECT_FALSE(s.replica(kB)->Submit(NextWrite(s, kB), seconds(20)).ok());
    EXPECT_GT(s.StatusOf(kB).counters.votes_cast, 0);
    EXPECT_EQ(s.CommittedAt(kB), kOld);
  });
}

TEST(Pins, AVersionThatOthersOnlyVotedForKeepsNobodyWaiting) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
      return to == kA || to == kStub || (bulletin != nullptr && !bulletin->certificate);
    });
    s.PayLater(kA);
    s.Await([&] { return s.CommittedAt(kA) == Version{1}; });
    s.StopAll(Ending::kClean);
    s.Heal();
    ASSERT_EQ(PinOf(s, kA).version, Version{1});
    s.Wipe(kA);
    s.Bring(kCopied);
    EXPECT_EQ(s.CommittedAt(kA), Version{0});
  });
}

TEST(Pins, AreWrittenWithinASecondAndNeverRunAhead) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, 3));
    s.Sleep(std::chrono::milliseconds(1100));
    s.StopAll(Ending::kPowerCut);
    EXPECT_EQ(PinOf(s, kB).version, Version{3});
    for (int round = 0; round < 10; ++round) {
      s.BringAll();
      s.Pay(kA, 2);
      s.Sleep(std::chrono::milliseconds(s.runtime().Random() % 1000));
      s.StopAll(Ending::kPowerCut);
    }
    s.BringAll();
    EXPECT_THAT(s.Log(), Not(HasSubstr("older than its pin")));
  });
}

TEST(Pins, APermitLowersThemEvenIfTheyCannotBeWrittenAtFirst) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest, kDataOnly);
    s.oracle().GiveUpAbove(kOld, {kD});
    GivePermits(s, kCopied, {kOld, kSecondEra});
    for (const NodeId validator : kCopied) {
      s.disk(validator).Inject(
          {.operations = Operations::kWrite, .path = ".pin", .times = Fault::kForever});
    }
    s.Bring({kA, kB, kC, kStub});
    bool acknowledged = false;
    s.replica(kA)->Submit(NextWrite(s, kA), kPatience,
                          [&](const auto& answer) { acknowledged = answer.ok(); });
    s.AwaitServing(kCopied, Next(kOld));
    s.Await([&] { return s.StatusOf(kA).pin_failing; });
    s.StopAll(Ending::kClean);
    EXPECT_FALSE(acknowledged);
    EXPECT_THAT(s.Log(), HasSubstr("cannot write its pin"));
    for (const NodeId validator : kCopied) s.disk(validator).ClearFaults();
    EXPECT_EQ(PinOf(s, kA).version, kNewest);

    s.Bring(kCopied);
    s.StopAll(Ending::kClean);
    EXPECT_EQ(PinOf(s, kA).version, Next(kOld));
    s.Bring({kA, kB, kC, kStub});
    EXPECT_GT(Write(s, kA), Next(kOld));
  });
}

TEST(Pins, OneOfAVersionThatWasGivenUpKeepsNobodyWaiting) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest);
    s.oracle().GiveUpAbove(kOld, {kD});
    RemoveVoteLogs(s, kCopied);
    GivePermits(s, kCopied, {kOld, kSecondEra});
    s.Bring(kCopied);
    s.Start(kD);
    s.Await([&] { return s.StatusOf(kD).healed; });
    s.Stop(kD, Ending::kClean);
    ASSERT_EQ(EraOf(PinOf(s, kD).term), EraOf(kSecondEra));

    s.Start(kStub);
    const Version version = Write(s, kA);
    ASSERT_LT(version, PinOf(s, kD).version);
    s.Start(kD);
    AwaitContradiction(s, kD);
    ASSERT_OK(s.replica(kD)->Resync({.last_copy = true}));
    s.AwaitServing({kD}, version);
  });
}

TEST(Pins, APermitInAnOldCopyIsNotUsedAgain) {
  for (const replica::Permit& permit : {replica::Permit{}, {Version{0}, kSecondEra}}) {
    Scenario::Run([&](Scenario& s) {
      Empty(s, kCopied);
      GivePermits(s, kCopied, permit);
      for (const NodeId validator : kCopied) s.SaveImage(validator);
      s.Bring({kA, kB, kC, kStub});
      s.AwaitServing(kCopied, s.Pay(kA));
      s.StopAll(Ending::kClean);
      for (const NodeId validator : kCopied) s.RestoreImage(validator, kDataOnly);
      StartEach(s, kCopied);
      s.Sleep(seconds(10));
      EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("have blank disks"));
    });
  }
}

void ExpectToWaitForPermits(Scenario& s) {
  StartEach(s, {kStub, kA, kB, kC});
  s.Sleep(seconds(10));
  EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("have blank disks"));
  EXPECT_FALSE(s.Serve({kA}));
}

// The ledger goes on without the permits, so the pins stay in the era before theirs.
TEST(Pins, AnUnusedPermitInAnOldCopyOverridesNone) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, Number(kOld)));
    s.StopAll(Ending::kClean);
    GivePermits(s, kCopied, {kOld, kSecondEra});
    for (const NodeId validator : kCopied) s.SaveImage(validator);
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, 2));
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kCopied) s.RestoreImage(validator, kDataOnly);
    ExpectToWaitForPermits(s);
  });
}

// The others' second answers never come, so nobody heals or writes a pin.
void UsePermitsAndStop(Scenario& s, const replica::Permit& permit) {
  GivePermits(s, kCopied, permit);
  s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
    return !Is<wire::Ask>(message) || !std::get<wire::Ask>(*message).raise_to;
  });
  StartEach(s, kCopied);
  s.Sleep(seconds(3));
  s.StopAll(Ending::kPowerCut);
  s.Heal();
  ASSERT_THAT(s.Log(), HasSubstr("used its permit"));
}

void CopyEach(Scenario& s, const std::string& from, const std::string& to) {
  for (const NodeId validator : kCopied) {
    s.oracle().NoteLoss(validator);
    ASSERT_OK(RemoveAll(s.disk(validator), to));
    ASSERT_OK(CopyAll(s.disk(validator), from, s.disk(validator), to));
  }
}

void SlowPins(Scenario& s) {
  for (const NodeId validator : kCopied) {
    s.disk(validator).Inject({.kind = Fault::Kind::kSlow,
                              .operations = Operations::kWrite,
                              .path = ".pin",
                              .delay = seconds(10)});
  }
}

void GrantATermAndStop(Scenario& s, const replica::Permit& permit) {
  GivePermits(s, kCopied, permit);
  SlowPins(s);
  s.Bring(kCopied);
  s.Start(kStub);
  s.Await([&] { return s.StubStatusOf(kStub).ordering; });
  s.StopAll(Ending::kPowerCut);
  ASSERT_LT(PinOf(s, kA).term, kSecondEra);
}

TEST(Pins, AnEraThatTheyNeverNotedOverridesNoLaterOne) {
  for (const auto begin_era : {UsePermitsAndStop, GrantATermAndStop}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.AwaitServing(s.replicas(), s.Pay(kA, Number(kOld)));
      s.StopAll(Ending::kClean);
      CopyEach(s, kData, "/original");
      RemoveVoteLogs(s, kCopied);
      begin_era(s, {kOld, kSecondEra});
      CopyEach(s, kData, "/aside");
      CopyEach(s, "/original", kData);
      s.BringAll();
      s.AwaitServing(s.replicas(), s.Pay(kA, 2));
      s.StopAll(Ending::kClean);
      CopyEach(s, "/aside", kData);
      ExpectToWaitForPermits(s);
    });
  }
}

TEST(Pins, APermitThatWasUsedStillOverridesThemAfterACrash) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest, kDataOnly);
    s.oracle().GiveUpAbove(kOld, {kD});
    UsePermitsAndStop(s, {kOld, kSecondEra});
    s.Bring({kA, kB, kC, kStub});
    EXPECT_EQ(Write(s, kA), Next(kOld));
  });
}

TEST(Pins, HoldAnEraBeforeItsFirstVote) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, kCopied, kOld, kNewest, kDataOnly);
    s.oracle().GiveUpAbove(kOld, {kD});
    GivePermits(s, kCopied, {kOld, kSecondEra});
    SlowPins(s);
    s.on_message = [&s](NodeId from, NodeId, const wire::Message& message) {
      const auto* const ballot = std::get_if<wire::Ballot>(&message);
      if (ballot == nullptr || ballot->votes.empty()) return;
      if (PinOf(s, from).term >= kSecondEra) return;
      EXPECT_THAT(s.Log(), HasSubstr("cannot write its pin")) << "it voted without waiting";
    };
    s.Bring({kA, kB, kC, kStub});
    Write(s, kA);
    s.StopAll(Ending::kPowerCut);
    for (const NodeId validator : kCopied) EXPECT_GE(PinOf(s, validator).term, kSecondEra);
  });
}

TEST(Pins, AStopDoesNotWaitForTheNextTryOfAFailedWrite) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.disk(kD).Inject({.operations = Operations::kWrite, .path = ".pin", .times = Fault::kForever});
    const Version version = s.Pay(kA);
    s.Await([&] { return s.CommittedAt(kD) == version && s.StatusOf(kD).pin_failing; });
    s.disk(kD).ClearFaults();
    s.Stop(kD, Ending::kClean);
    EXPECT_EQ(PinOf(s, kD).version, version);
  });
}

TEST(Pins, APermitOverDamageDoesNotOverrideTheSameDamageLater) {
  Scenario::Run([](Scenario& s) {
    const auto pay_and_damage = [&s] {
      s.Bring({kA, kB, kC, kStub});
      s.Pay(kA);
      s.StopAll(Ending::kClean);
      for (const NodeId validator : kCopied) {
        ASSERT_OK(WriteRawFile(s.disk(validator), kPinPath, ""));
      }
    };
    pay_and_damage();
    GivePermits(s, kCopied, {Version{1}, kSecondEra});
    for (const NodeId validator : kCopied) s.SaveImage(validator);
    pay_and_damage();
    for (const NodeId validator : kCopied) s.RestoreImage(validator, kDataOnly);
    ExpectToWaitForPermits(s);
  });
}

TEST(Pins, APermitThatProvedNeedlessLapsesThoughNothingIsCommitted) {
  Scenario::Run([](Scenario& s) {
    PutBack(s, {kA}, kOld, kNewest, kDataOnly);
    GivePermits(s, {kA}, {kOld, kSecondEra});
    s.SaveImage(kA);
    s.BringAll();
    s.StopAll(Ending::kClean);
    s.RestoreImage(kA, kDataOnly);
    s.Start(kA);
    s.Sleep(seconds(1));
    EXPECT_FALSE(*replica::ReadPermit(s.disk(kA), kData));
  });
}

TEST(Pins, ADamagedOneYieldsToANewPermitButNotToThatOfAFirstImage) {
  Scenario::Run([](Scenario& s) {
    for (const NodeId validator : kCopied) s.SaveImage(validator);
    s.BringAll();
    const Version version = s.Pay(kA);
    s.AwaitServing(s.replicas(), version);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kCopied) {
      s.RestoreImage(validator, kDataOnly);
      ASSERT_OK(WriteRawFile(s.disk(validator), kPinPath, "no longer a pin"));
    }
    ExpectToWaitForPermits(s);

    s.StopAll(Ending::kClean);
    GivePermits(s, kCopied, {version, kSecondEra});
    s.BringAll();
    EXPECT_EQ(s.Pay(kA), Next(version));
  });
}

TEST(Pins, ADamagedOneIsWrittenAfreshOnceTheValidatorHasHealed) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA);
    s.Stop(kD, Ending::kClean);
    ASSERT_OK(WriteRawFile(s.disk(kD), kPinPath, "no longer a pin"));
    s.Start(kD);
    s.AwaitServing({kD}, version);
    s.Stop(kD, Ending::kClean);
    EXPECT_THAT(s.Log(), HasSubstr("blank until it has healed, since"));
    EXPECT_EQ(PinOf(s, kD).version, version);
  });
}

TEST(Pins, KeepTheFieldsOfALaterRelease) {
  Scenario::Run([](Scenario& s) {
    ASSERT_OK(replica::WritePin(s.disk(kA), kPinPath, s.genesis(), s.genesis().KeyOf(kA),
                                {.later_fields = "later"}));
    s.BringAll();
    s.Pay(kA);
    s.StopAll(Ending::kClean);
    EXPECT_EQ(PinOf(s, kA).version, Version{1});
    EXPECT_EQ(PinOf(s, kA).later_fields, "later");
    EXPECT_TRUE(HasCode(replica::ReadPin(s.disk(kA), kPinPath, s.genesis(), s.genesis().KeyOf(kB)),
                        Code::kMismatch));
  });
}

}  // namespace
}  // namespace tallyfold::sim
