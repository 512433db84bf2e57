// Histories that were given up, by permits or by going back (A11).

#include "protocol/fence.h"

#include <gmock/gmock.h>

#include "disk/files.h"
#include "replica/lifecycle/halt_fence.h"
#include "replica/side_files.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;

const std::vector<NodeId> kRevived = {kA, kB, kC};
constexpr Version kKept{3};

// Everyone commits up to `last` and is stopped. A, B and C are then put back to version 3.
void LoseVersionsUpTo(Scenario& s, Version last) {
  PutBack(s, kRevived, kKept, last);
  s.oracle().GiveUpAbove(kKept, {kD});
}

void Permit(Scenario& s) {
  RemoveVoteLogs(s, kRevived);
  GivePermits(s, kRevived, {kKept, kSecondEra});
}

void GoBack(Scenario& s, NodeId member, Version version) {
  ASSERT_OK(replica::WriteFence(s.disk(member), kData, {.intended = {kSecondEra, version}}));
}

class Returning : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Fence, Returning, testing::Range<std::uint64_t>(1, 7));

// With odd seeds those that return are ahead of the network, and with even ones behind it.
TEST_P(Returning, MembersHaltAloneAndAResyncBringsThemBack) {
  const auto body = [](Scenario& s) {
    LoseVersionsUpTo(s, Version{GetParam() % 2 == 1 ? 80U : 5U});
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    for (int i = 0; i < 4; ++i) Write(s, kA);
    s.StopAll(Ending::kPowerCut);

    s.StartAll();
    AwaitContradiction(s, kFollower);
    AwaitContradiction(s, kD);
    for (const NodeId validator : kRevived) {
      s.Stop(validator, Ending::kKill);
      s.Bring({validator});
      s.AwaitServing(kRevived, Write(s, validator));
    }

    for (const NodeId member : {kD, kFollower}) {
      ASSERT_OK(s.replica(member)->Resync({.last_copy = true}));
    }
    s.AwaitServing(s.replicas(), s.CommittedAt(kA));
    s.Stop(kA, Ending::kKill);
    s.oracle().CheckCommitted(kD, *s.StatusOf(kD).committed);
    s.AwaitServing({kFollower}, Write(s, kD));
    EXPECT_OK(s.replica(kB)->ReadFresh(kPatience));
  };
  Scenario::Run(body, GetParam());
}

TEST_P(Returning, AForgottenValidatorDoesNotUndoGoingBack) {
  const auto body = [](Scenario& s) {
    LoseVersionsUpTo(s, Version{9});
    Permit(s);
    for (const NodeId validator : kRevived) GoBack(s, validator, kKept);
    for (const NodeId member : {kD, kStub, kStandby, kA, kB}) s.Start(member);
    s.Sleep(seconds(5));
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("it went back to version 3"));
    EXPECT_EQ(s.CommittedAt(kA), kKept);

    s.Bring(kRevived);
    AwaitContradiction(s, kD);
    EXPECT_EQ(Write(s, kA), Next(kKept));
  };
  Scenario::Run(body, GetParam());
}

// It may be gone again, or have pruned, before anyone has fetched its versions.
TEST(Fence, AFollowerThatReturnsBeforeTheNextCommitNeitherServesNorHoldsItUp) {
  Scenario::Run([](Scenario& s) {
    LoseVersionsUpTo(s, Version{80});
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    s.Sleep(seconds(1));
    s.Start(kFollower);
    s.Sleep(seconds(3));
    EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("it holds later versions"));
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(kPatience), Code::kNotReady));
    EXPECT_TRUE(s.Serve(kRevived));
    EXPECT_EQ(Write(s, kA), Next(kKept));
    AwaitContradiction(s, kFollower);
  });
}

constexpr Version kPermitted{70};  // Too long to replay.

// Returns the validators, which are blank and stopped at kPermitted.
std::vector<NodeId> LeaveOnlyTheFollowerAhead(Scenario& s) {
  std::vector<NodeId> validators = {kA, kB, kC, kD};
  PutBack(s, validators, kPermitted, Version{75});
  s.oracle().GiveUpAbove(kPermitted, {});
  RemoveVoteLogs(s, validators);
  return validators;
}

// Mends D's links.
void ExpectToJoinAt(Scenario& s, Version newest) {
  s.network().SetFilter({});
  s.AwaitServing({kD});
  EXPECT_EQ(s.CommittedAt(kD), newest);
  EXPECT_EQ(Write(s, kA), Next(newest));
}

TEST(Fence, AnEmptyNodeTakesNoSnapshotOfAFollowerThatWasLeftOut) {
  for (const bool has_stub : {true, false}) {
    Scenario::Run([&](Scenario& s) {
      const std::vector<NodeId> validators = LeaveOnlyTheFollowerAhead(s);
      GivePermits(s, validators, {kPermitted, kSecondEra});
      s.Bring({kA, kB, kC, kD, kStub});
      s.Sleep(seconds(1));
      s.Start(kFollower);
      s.Sleep(seconds(3));
      s.Stop(kD, Ending::kKill);
      if (!has_stub) s.Stop(kStub, Ending::kKill);
      s.Wipe(kD);
      s.Start(kD);
      s.network().Inject(kFollower, kD, wire::Encode(wire::Subscribe{}));  // So that D asks it.
      s.AwaitServing({kD});
      EXPECT_EQ(s.CommittedAt(kD), kPermitted);
      if (!has_stub) s.Start(kStub);
      EXPECT_EQ(Write(s, kA), Next(kPermitted));
    });
  }
}

TEST(Fence, ALateHolderOfAPermitDoesNotFollowAFollowerThatWasLeftOut) {
  for (const bool commits_first : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      const std::vector<NodeId> validators = LeaveOnlyTheFollowerAhead(s);
      s.Wipe(kD);
      s.Start(kD);  // It makes its directory.
      s.Sleep(seconds(1));
      s.Stop(kD, Ending::kKill);
      GivePermits(s, validators, {kPermitted, kSecondEra});
      s.Bring({kA, kB, kC, kStub});
      s.Sleep(seconds(1));

      s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* /*message*/) {
        return to != kD || (from != kB && from != kC);
      });
      s.Start(kFollower);
      s.Start(kD);
      s.network().Inject(kFollower, kD, wire::Encode(wire::Subscribe{}));  // So that D asks it.
      if (commits_first) Write(s, kA);
      s.Sleep(seconds(3));
      ExpectToJoinAt(s, commits_first ? Next(kPermitted) : kPermitted);
    });
  }
}

// All that D has heard of the others is from before their permits.
TEST(Fence, ACutOffHolderOfAPermitDoesNotFollowAFollowerThatWasLeftOut) {
  for (const bool commits_first : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      const std::vector<NodeId> validators = LeaveOnlyTheFollowerAhead(s);
      s.Wipe(kD);
      for (const NodeId member : {kA, kB, kC, kD, kStub}) s.Start(member);
      s.Sleep(seconds(2));
      s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* /*message*/) {
        return (from == kD || from == kFollower) == (to == kD || to == kFollower);
      });
      GivePermits(s, validators, {kPermitted, kSecondEra});
      s.AwaitServing({kA, kB, kC}, kPermitted);
      if (commits_first) Write(s, kA);

      s.Start(kFollower);
      s.network().Inject(kFollower, kD, wire::Encode(wire::Subscribe{}));  // So that D asks it.
      s.Sleep(seconds(5));
      ExpectToJoinAt(s, commits_first ? Next(kPermitted) : kPermitted);
    });
  }
}

TEST(Fence, AFollowerThatWasLeftOutDoesNotServeWhenOtherBlocksReachItsVersion) {
  Scenario::Run([](Scenario& s) {
    LoseVersionsUpTo(s, Next(kKept));
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      return !Is<wire::Ballot>(message) || std::get<wire::Ballot>(*message).votes.empty();
    });
    s.replica(kA)->Submit(NextWrite(s, kA), kPatience, [](const auto&) {});
    s.Await([&] { return s.StatusOf(kB).ordered == Next(kKept); });
    s.Start(kFollower);
    s.Sleep(seconds(1));
    EXPECT_EQ(s.StatusOf(kFollower).stub, kStub);
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(kPatience), Code::kNotReady));
    s.Heal();
    AwaitContradiction(s, kFollower);
  });
}

// A is left as a backup would leave it. B is empty, and C has an image from before either history.
TEST(Fence, AGivenUpHistoryThatIsNoLongerMisleadsNobodyAfterASecondLoss) {
  constexpr Version kLast{6};
  for (const Version given_up : {Previous(kLast), kLast}) {
    Scenario::Run([&](Scenario& s) {
      LoseVersionsUpTo(s, given_up);
      Permit(s);
      s.Bring({kA, kB, kC, kStub});
      while (Write(s, kA) < kLast && !HasFailure()) continue;
      const Fence fence = FenceOf(*s.replica(kA)->engine()->committed());
      s.StopAll(Ending::kClean);
      ASSERT_OK(replica::WriteFence(s.disk(kA), kData, {}));
      Empty(s, {kB});
      s.RestoreImage(kC);
      RemoveVoteLogs(s, {kA, kC});
      GivePermits(s, kRevived, {kLast, NextEra(kSecondEra), fence});

      for (const NodeId member : {kD, kB, kC, kStub}) s.Start(member);
      s.Sleep(seconds(5));
      EXPECT_EQ(s.CommittedAt(kB), Version{0});
      EXPECT_EQ(s.CommittedAt(kC), kKept);
      s.Start(kA);
      s.AwaitServing(kRevived, kLast);
      EXPECT_EQ(Write(s, kB), Next(kLast));
      AwaitContradiction(s, kD);
    });
  }
}

// D holds a version 5 that was given up, and the network's latest fence lies beyond that.
void ReviveTwiceWithoutD(Scenario& s) {
  LoseVersionsUpTo(s, Version{5});
  Permit(s);
  s.Bring({kA, kB, kC, kStub});
  for (int i = 0; i < 3; ++i) Write(s, kA);
  s.AwaitServing(kRevived, Version{6});
  s.StopAll(Ending::kClean);
  RemoveVoteLogs(s, kRevived);
  GivePermits(s, kRevived, {Version{6}, NextEra(kSecondEra)});
  s.Bring({kA, kB, kC, kStub});
  s.AwaitServing(kRevived, Write(s, kA));
}

// Peers and `permit` go by this fence, when they judge whether D's version counts.
bool HasDisownedItsVersion(Scenario& s) {
  const Result<replica::FenceRecord> record = replica::ReadFence(s.disk(kD), kData);
  return record.ok() && record->agreed.Voids(Version{5}, Term{1});
}

TEST(Fence, ANodeCallsItselfContradictedOnlyOnceItsOwnFenceIsDurable) {
  Scenario::Run([](Scenario& s) {
    ReviveTwiceWithoutD(s);
    s.disk(kD).Inject({.kind = Fault::Kind::kSlow,
                       .path = "/fence",
                       .times = Fault::kForever,
                       .delay = seconds(1)});
    s.Start(kD);
    AwaitContradiction(s, kD);
    s.Stop(kD, Ending::kPowerCut);
    EXPECT_TRUE(HasDisownedItsVersion(s));
  });
}

TEST(Fence, ANodeThatHadNoSpaceForItsOwnFenceHaltsAndMakesItAtItsNextStart) {
  Scenario::Run([](Scenario& s) {
    ReviveTwiceWithoutD(s);
    s.disk(kD).Inject({.path = "/fence",
                       .times = Fault::kForever,
                       .effect = Fault::Effect::kNone,
                       .error = Code::kDiskFull});
    s.Start(kD);
    AwaitContradiction(s, kD);
    s.StopAll(Ending::kPowerCut);
    ASSERT_FALSE(HasDisownedItsVersion(s));
    s.Start(kD);
    AwaitContradiction(s, kD);
    s.Sleep(seconds(1));
    EXPECT_TRUE(s.StatusOf(kD).fence.Voids(Version{5}, Term{1}));
    EXPECT_TRUE(HasDisownedItsVersion(s));
  });
}

TEST(Fence, ItMakesItFromAHaltInTheSecondPlaceToo) {
  const ClusterOptions options{
      .stubs = 2, .followers = 1, .adjust_replica = [](ReplicaOptions& replica) {
        replica.second_halt_directory = "/keys/halt";
      }};
  Scenario::Run(options, [](Scenario& s) {
    ReviveTwiceWithoutD(s);
    for (const std::string& path : {JoinPath(kData, "fence"), JoinPath(kData, "halt")}) {
      s.disk(kD).Inject({.path = path,
                         .times = Fault::kForever,
                         .effect = Fault::Effect::kNone,
                         .error = Code::kDiskFull});
    }
    s.Start(kD);
    s.Await([&] { return s.Log().find("a restart will find the halt") != std::string::npos; });
    s.StopAll(Ending::kPowerCut);
    ASSERT_FALSE(HasDisownedItsVersion(s));
    ASSERT_FALSE(*ReadHaltRecord(s.disk(kD), kData));
    s.Start(kD);
    AwaitContradiction(s, kD);
    s.Sleep(seconds(1));
    EXPECT_TRUE(HasDisownedItsVersion(s));
  });
}

Fault NoSpaceFor(const std::string& name, Operations operations = Fault{}.operations) {
  return {.operations = operations,
          .path = JoinPath(kData, name),
          .times = Fault::kForever,
          .effect = Fault::Effect::kNone,
          .error = Code::kDiskFull};
}

// D is ahead of the network, so a fence convicts it, and no certificate of its own version.
void HaltByAFenceThatIsRefused(Scenario& s, const std::vector<Fault>& more = {}) {
  LoseVersionsUpTo(s, Version{9});
  Permit(s);
  s.Bring({kA, kB, kC, kStub});
  Write(s, kA);
  s.disk(kD).Inject(NoSpaceFor("fence"));
  for (const Fault& fault : more) s.disk(kD).Inject(fault);
  s.Start(kD);
  s.Await([&] { return s.StatusOf(kD).halt.has_value(); });
  s.Sleep(seconds(3));
}

void StartAloneWithNoSpaceForTheFence(Scenario& s) {
  s.StopAll(Ending::kPowerCut);
  s.disk(kD).Inject(NoSpaceFor("fence"));
  s.Start(kD);
  s.Sleep(seconds(2));
}

bool DisownsVersion9(const Fence& fence) { return fence.Voids(Version{9}, Term{100}); }

TEST(Fence, AHaltCarriesTheFenceThatTheDiskRefused) {
  Scenario::Run([](Scenario& s) {
    HaltByAFenceThatIsRefused(s);
    for (int start = 0; start < 2; ++start) {
      StartAloneWithNoSpaceForTheFence(s);
      EXPECT_TRUE(DisownsVersion9(s.StatusOf(kD).fence));
      EXPECT_TRUE(DisownsVersion9(replica::SideFiles(s.files(kD), kData).Fences()->agreed));
    }
    EXPECT_TRUE(HasCode(s.replica(kD)->ClearHalt(), Code::kUnavailable));
    s.disk(kD).ClearFaults();
    s.Sleep(seconds(2));
    EXPECT_OK(s.replica(kD)->ClearHalt());
    EXPECT_TRUE(DisownsVersion9(replica::ReadFence(s.files(kD), kData)->agreed));
  });
}

TEST(Fence, AStoppedNodeKeepsThatFenceWhenItsHaltIsLifted) {
  Scenario::Run([](Scenario& s) {
    HaltByAFenceThatIsRefused(s);
    s.StopAll(Ending::kPowerCut);
    ASSERT_OK(RequestResync(s.disk(kD), kData, {.last_copy = true}));
    EXPECT_TRUE(DisownsVersion9(replica::SideFiles(s.disk(kD), kData).Fences()->agreed));
    // A later fence, which lies beyond that version, does not displace it.
    ASSERT_OK(replica::WriteFence(s.disk(kD), kData, {{NextEra(kSecondEra), Version{20}}}));
    ASSERT_OK(replica::SaveFenceOfHalt(s.disk(kD), kData, {}));
    EXPECT_TRUE(DisownsVersion9(replica::ReadFence(s.disk(kD), kData)->agreed));
  });
}

TEST(Fence, TheSecondPlaceCarriesItForADiskThatTakesOnlyNames) {
  const ClusterOptions options{
      .stubs = 2, .followers = 1, .adjust_replica = [](ReplicaOptions& replica) {
        replica.second_halt_directory = "/keys/halt";
      }};
  Scenario::Run(options, [](Scenario& s) {
    HaltByAFenceThatIsRefused(s, {NoSpaceFor("halt", Operations::kWrite)});
    ASSERT_EQ((*ReadHaltRecord(s.files(kD), kData))->reason, HaltReason::kDamaged);
    for (int start = 0; start < 2; ++start) {
      StartAloneWithNoSpaceForTheFence(s);
      AwaitContradiction(s, kD);
      EXPECT_TRUE(DisownsVersion9(s.StatusOf(kD).fence));
    }
  });
}

// Only D says whose the version is, and it has heard of no fence.
TEST(Fence, AGivenUpRequestNeverMakesARetryRunTwice) {
  for (const bool revived_again : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      LoseVersionsUpTo(s, Version{5});
      Permit(s);
      s.Bring({kA, kB, kC, kStub});
      const Submission block = NextWrite(s, kA);
      ASSERT_OK(s.replica(kA)->Submit(block, kPatience));
      s.AwaitServing(kRevived, Next(kKept));
      if (revived_again) {
        s.StopAll(Ending::kClean);
        RemoveVoteLogs(s, kRevived);
        GivePermits(s, kRevived, {Next(kKept), NextEra(kSecondEra)});
        s.Bring({kA, kB, kC, kStub});
      }
      const Version last = Write(s, kA);
      s.Wipe(kFollower);
      s.Start(kFollower);
      s.AwaitServing({kFollower}, last);

      s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
        if (Is<wire::Traced>(message)) return from == kD;
        return from != kD && (to != kD || Is<wire::Trace>(message));
      });
      s.Start(kD);
      s.Sleep(seconds(1));
      EXPECT_TRUE(HasCode(s.replica(kFollower)->Submit(block, kPatience), Code::kUnavailable));
      EXPECT_EQ(s.oracle().certified(), last);
    });
  }
}

TEST(Fence, ARetryFindsItsVersionAfterPermitsThatGaveNothingUp) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Submission block = NextWrite(s, kA);
    ASSERT_OK(s.replica(kA)->Submit(block, kPatience));
    s.AwaitServing(s.replicas(), Version{1});
    s.StopAll(Ending::kClean);
    Empty(s, kRevived);
    GivePermits(s, kRevived, {Version{1}, kSecondEra});
    s.BringAll();
    s.AwaitServing(s.replicas(), Write(s, kA));
    for (const NodeId node : s.replicas()) {
      const Result<Acknowledgement> again = s.replica(node)->Submit(block, kPatience);
      ASSERT_OK(again);
      EXPECT_EQ(again->version, Version{1});
    }
  });
}

TEST(Fence, ANodeThatAloneWentBackFollowsTheQuorum) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    for (const NodeId member : {kD, kFollower}) {
      s.Stop(member, Ending::kClean);
      GoBack(s, member, s.oracle().certified());
      const Version version = s.Pay(kA, 2);
      s.Start(member);
      s.AwaitServing(s.replicas(), version);
    }
    s.AwaitServing(s.replicas(), s.Pay(kFollower));
  });
}

TEST(Fence, AFollowerThatWentBackToTheNewestVersionHearsTheStub) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.Stop(kFollower, Ending::kClean);
    GoBack(s, kFollower, Version{1});
    s.Bring({kFollower});
    EXPECT_EQ(s.Pay(kFollower), Version{2});
  });
}

TEST(Fence, AFollowerForgetsThatVersionsWhichItNeverGotWereAcknowledged) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, Number(kKept)));
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
      return to != kFollower || (bulletin != nullptr && !bulletin->certificate);
    });
    const Version last = s.Pay(kA, 6);
    s.Await([&] { return s.StatusOf(kFollower).acknowledged == last; });
    for (const NodeId member : {kA, kB, kC, kD, kStub, kStandby}) s.Stop(member, Ending::kKill);
    Empty(s, kRevived);
    s.oracle().GiveUpAbove(kKept, {kD});
    s.Heal();
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    const Version version = Write(s, kA);
    s.AwaitServing({kFollower}, version);
    EXPECT_LE(s.StatusOf(kFollower).acknowledged, version);
  });
}

// Old images beyond the limit leave no fence.
TEST(Fence, AFollowerThatIsFarAheadOnAnotherHistoryNeverServes) {
  Scenario::Run([](Scenario& s) {
    LoseVersionsUpTo(s, Version{80});
    s.Bring({kA, kB, kC, kStub});
    Write(s, kA);
    s.Start(kFollower);
    AwaitContradiction(s, kFollower);
    EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("this node committed version 4 with"));
  });
}

// Its own answer is the highest, and no stub brings it a certificate.
TEST(Fence, AValidatorThatIsAheadOnAnotherHistoryNeverServesWhileNoStubRuns) {
  Scenario::Run([](Scenario& s) {
    LoseVersionsUpTo(s, Version{80});
    s.Bring({kA, kB, kC, kStub});
    s.AwaitServing(kRevived, Write(s, kA));
    s.Stop(kStub, Ending::kKill);
    s.Start(kD);
    AwaitContradiction(s, kD);
  });
}

}  // namespace
}  // namespace tallyfold::sim
