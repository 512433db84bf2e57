// Runbooks that once left a sound quorum waiting for ever.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "sim/changes.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using Ending = Cluster::Ending;

const std::vector<NodeId> kQuorum = {kA, kB, kC};

TEST(DeadEnds, PermitsLeadEmptyValidatorsToAChangeThatOnlyOneHasClosed) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    const Version change = CloseOnly(s, {kD}, s.replicas()).version;
    s.StopAll(Ending::kPowerCut);
    s.Heal();
    Empty(s, {kB, kC});
    GivePermits(s, {kB, kC, kD}, {change, kSecondEra});
    s.Bring({kB, kC, kD, kStub});
    EXPECT_GT(Write(s, kD), change);
  });
}

// A trial of 20 versions stays on kD, and the others commit 10 of their own. All then start.
void MeetALongerRun(Scenario& s) {
  PutBack(s, kQuorum, Version{1}, Version{20});
  ASSERT_OK(RemoveAll(s.disk(kFollower), kData));
  s.oracle().GiveUpAbove(Version{1}, {kD});
  s.Bring({kA, kB, kC, kStub});
  for (int block = 0; block < 9; ++block) Write(s, kA);
  s.AwaitServing(kQuorum, Version{10});
  s.StopAll(Ending::kClean);
  // Everyone passes the trial's certificate on.
  s.oracle().GiveUpAbove(Version{10}, {kA, kB, kC, kD, kStub, kFollower});
  for (const NodeId member : {kStub, kD, kA, kB, kFollower}) s.Start(member);
  s.Sleep(2s);
  s.Start(kC);
  s.AwaitState(kD, ReplicaState::kHalted);
  s.Sleep(20s);
}

TEST(DeadEnds, TheOthersGoOnOnceAContradictedValidatorIsEmptied) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const auto body = [](Scenario& s) {
      MeetALongerRun(s);
      s.Stop(kD, Ending::kClean);
      Empty(s, {kD});
      ASSERT_OK(RemoveFile(s.disk(kD), kPinPath));
      s.Bring({kA, kB, kC, kD});
      s.AwaitServing(s.replicas(), Write(s, kA));
      EXPECT_EQ(s.CommittedAt(kD), Version{11});
    };
    Scenario::Run(body, seed);
  }
}

TEST(DeadEnds, AResyncGivesUpAContradictedValidatorsCommitPointThroughAnyPowerCut) {
  for (const Duration lasted : {0ms, 1ms, 3ms, 10ms, 30ms, 1000ms}) {
    Scenario::Run([&](Scenario& s) {
      MeetALongerRun(s);
      ASSERT_OK(s.replica(kD)->Resync({.last_copy = true}));
      s.Sleep(lasted);
      s.Stop(kD, Ending::kPowerCut);
      s.Bring({kA, kB, kC, kD});
      s.AwaitServing(s.replicas(), Write(s, kA));
      EXPECT_EQ(s.CommittedAt(kD), Version{11});
    });
  }
}

TEST(DeadEnds, AStubThatIsShownACertificateAfterAllHaveGivenItUpLosesItsTerm) {
  Scenario::Run([](Scenario& s) {
    const auto late = std::make_shared<wire::Ballot>();
    s.network().SetFilter([late](NodeId from, NodeId /*to*/, const wire::Message* message) {
      const auto* const ballot = std::get_if<wire::Ballot>(message);
      if (ballot != nullptr && from == kA) late->seat = ballot->seat;
      const auto* const bulletin = std::get_if<wire::Bulletin>(message);
      if (bulletin != nullptr && bulletin->certificate && bulletin->certified == Version{20})
        late->certificate = bulletin->certificate;
      return true;
    });
    MeetALongerRun(s);
    ASSERT_TRUE(late->certificate);
    ASSERT_OK(s.replica(kD)->Resync({.last_copy = true}));
    s.AwaitServing(s.replicas(), Version{10});
    s.Await([&] { return s.StubStatusOf(kStub).certified == Version{10}; });
    s.Sleep(1s);

    s.network().Inject(kA, kStub, wire::Encode(*late, Epoch{0}));
    s.Await([&] { return s.StubStatusOf(kStub).certified == Version{20}; });
    EXPECT_EQ(Write(s, kA), Version{11});
  });
}

// The follower runs on, cut off, with 21 versions. The validators are put back, and commit a
// second.
void LeaveAStray(Scenario& s) {
  s.Bring({kA, kB, kC, kStub});
  const Version shared = s.Pay(kA);
  s.StopAll(Ending::kClean);
  for (const NodeId one : kQuorum) s.SaveImage(one);
  s.Bring({kA, kB, kC, kFollower});
  for (int term = 0; term < 5; ++term) {
    s.Start(kStub);
    for (int block = 0; block < 4; ++block) Write(s, kFollower);
    s.Stop(kStub, Ending::kClean);
  }
  for (const NodeId one : kQuorum) s.Stop(one, Ending::kClean);
  for (const NodeId one : kQuorum) s.RestoreImage(one);
  s.oracle().GiveUpAbove(shared, {kFollower});
  s.Isolate({kFollower});
  s.Bring({kA, kB, kC, kStub});
  s.Pay(kA);
}

TEST(DeadEnds, AProcessForgetsTheTermsAndAcknowledgementsOfAHistoryThatItGivesUp) {
  Scenario::Run([](Scenario& s) {
    LeaveAStray(s);
    s.Heal();
    s.Sleep(2s);
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(2s), Code::kUnavailable));
    const Version acknowledged = Write(s, kA);
    s.AwaitState(kFollower, ReplicaState::kHalted);

    ASSERT_OK(s.replica(kFollower)->Resync({.last_copy = true}));
    s.AwaitServing({kFollower}, acknowledged);
    EXPECT_LE(s.StatusOf(kFollower).acknowledged, acknowledged);
    EXPECT_LE(s.replica(kFollower)->pinned(), acknowledged);
    EXPECT_EQ(Write(s, kFollower), Next(acknowledged));
  });
}

TEST(DeadEnds, AStrayOfTheSameLengthRefusesFreshReads) {
  Scenario::Run([](Scenario& s) {
    LeaveAStray(s);
    ASSERT_EQ(s.Pay(kA, 19), s.CommittedAt(kFollower));
    s.Stop(kStub, Ending::kClean);
    s.Sleep(1s);
    s.Heal();
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(2s), Code::kUnavailable));
    s.Stop(kFollower, Ending::kClean);
    s.Wipe(kFollower);
  });
}

TEST(DeadEnds, AStrayThatIsResyncedBeforeItHaltsHearsTheStub) {
  for (const int payments : {1, 30}) {
    Scenario::Run([&](Scenario& s) {
      LeaveAStray(s);
      const Version paid = s.Pay(kA, payments);
      ASSERT_OK(s.replica(kFollower)->Resync({.last_copy = true}));
      s.Sleep(1s);
      s.Heal();
      s.AwaitServing({kFollower}, paid);
      EXPECT_OK(s.replica(kFollower)->Submit(NextWrite(s, kFollower), 5s));
    });
  }
}

TEST(DeadEnds, ASoundFollowerThatIsResyncedSubmitsInTheSameTerm) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    for (int round = 0; round < 3; ++round) {
      const auto written = s.replica(kFollower)->Submit(NextWrite(s, kFollower), 5s);
      ASSERT_OK(written);
      EXPECT_EQ(Number(written->version), round + 1);
      s.Sleep(2s);
      ASSERT_OK(s.replica(kFollower)->Resync({.last_copy = round == 0}));
      s.Sleep(1s);
      s.AwaitServing({kFollower}, written->version);
    }
  });
}

TEST(DeadEnds, OneGivesUpACertificateAfterTheOthersHaveGoneOn) {
  for (const bool sees_halt : {true, false}) {
    Scenario::Run([&](Scenario& s) {
      const auto keep_in_the_dark = [](NodeId from, NodeId to, const wire::Message* message) {
        return from != kD || to != kB || !Is<wire::Inventory>(message);
      };
      if (!sees_halt) s.network().SetFilter(keep_in_the_dark);
      MeetALongerRun(s);
      s.network().SetFilter([=](NodeId from, NodeId to, const wire::Message* message) {
        return keep_in_the_dark(from, to, message) && (from != kB || to != kStub);
      });
      ASSERT_OK(s.replica(kD)->Resync({.last_copy = true}));
      s.AwaitServing({kA, kC, kD});
      const Version later = Write(s, kA);
      s.Await([&] { return s.CommittedAt(kB) == later; });
      ASSERT_EQ(s.StatusOf(kB).certified, Version{20});
      s.Heal();
      s.AwaitServing({kB}, later);
    });
  }
}

// Each answer is a second old, and so is of less than the newest certificate.
TEST(DeadEnds, ANodeThatCannotCatchUpGivesUpNothingOfABusyLedger) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.AwaitServing({kD}, s.Pay(kA));
    s.Stop(kD, Ending::kClean);
    s.Pay(kA, 200);
    s.network().SetFilter([](NodeId from, NodeId /*to*/, const wire::Message* message) {
      return from != kD || (message != nullptr && !Is<wire::Want>(message));
    });
    s.Start(kD);
    for (int payment = 0; payment < 75; ++payment) {
      s.Pay(kA);
      s.Sleep(200ms);
    }
    EXPECT_EQ(s.CommittedAt(kD), Version{1});
    EXPECT_THAT(s.Log(), testing::Not(testing::HasSubstr("giving up the certificate")));
  });
}

TEST(DeadEnds, NoCertificateIsGivenUpWhileItsHolderIsOnlyAway) {
  Scenario::Run([](Scenario& s) {
    MeetALongerRun(s);
    s.Stop(kD, Ending::kClean);
    s.Sleep(30s);
    EXPECT_EQ(s.StatusOf(kA).certified, Version{20});
  });
}

}  // namespace
}  // namespace tallyfold::sim
