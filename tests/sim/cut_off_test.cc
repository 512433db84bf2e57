// Members that are cut off in one direction, or from only some of the others.

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

const Network::Weather kThreeSites{.sites = 3, .site_delay = milliseconds(40)};

Duration TimeToPay(Scenario& s, NodeId at) {
  const Time began = s.runtime().Now();
  s.Pay(at);
  return s.runtime().Now() - began;
}

TEST(CutOff, AStubThatSendsButHearsNoQuorumIsReplacedWithinTwoSeconds) {
  for (const NodeId first_unheard : {kA, kC}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.network().SetWeather(kThreeSites);
      for (const NodeId deaf : {kStub, kStandby, kStub}) {
        s.Pay(kFollower, 3);
        ASSERT_TRUE(s.StubStatusOf(deaf).ordering);
        s.network().SetFilter([=](NodeId from, NodeId to, const wire::Message*) {
          return to != deaf || from < first_unheard;
        });
        EXPECT_LT(TimeToPay(s, kFollower), seconds(2));
        s.Heal();
      }
    });
  }
}

void FillDisk(Scenario& s, NodeId validator) {
  s.disk(validator).Inject({.kind = Fault::Kind::kFail,
                            .operations = Operations::kWrite,
                            .times = Fault::kForever,
                            .error = Code::kDiskFull});
  s.PayLater(kB);
  s.AwaitState(validator, ReplicaState::kDiskFull);
}

TEST(CutOff, AStubWhoseQuorumNeedsAValidatorThatCannotVoteIsReplacedWithinTwoSeconds) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    FillDisk(s, kA);
    ASSERT_TRUE(s.StubStatusOf(kStub).ordering);
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message*) {
      return !(from == kStub && to == kD) && !(from == kD && to == kStub);
    });
    EXPECT_LT(TimeToPay(s, kB), seconds(2));
  });
}

TEST(CutOff, AStandbyWhoseClaimWasLostStillHeedsAppeals) {
  for (const bool reaches_d : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.Pay(kB);
      FillDisk(s, kA);
      const auto lost_until = s.runtime().Now() + seconds(8);
      s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
        if (Is<wire::Claim>(message) && s.runtime().Now() < lost_until) {
          return reaches_d && to == kD;
        }
        return !(from == kStub && to == kD) && !(from == kD && to == kStub);
      });
      EXPECT_LT(TimeToPay(s, kB), seconds(10)) << reaches_d;
    });
  }
}

TEST(CutOff, AStubKeepsItsTermWhileNoQuorumCanVoteAnywhere) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    const Term term = s.oracle().highest_term();
    FillDisk(s, kA);
    FillDisk(s, kC);
    s.Sleep(seconds(10));
    EXPECT_EQ(s.oracle().highest_term(), term);
    for (const NodeId full : {kA, kC}) s.disk(full).ClearFaults();
    s.Pay(kB);
  });
}

TEST(CutOff, AStubKeepsItsTermWhenTheStandbyHearsNoBetter) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const Term term = s.oracle().highest_term();
    for (int gap_ms = 900; gap_ms <= 1700; gap_ms += 50) {
      s.network().SetWeather(gap_ms % 100 == 0 ? kThreeSites : Network::Weather{});
      s.network().SetFilter([](NodeId from, NodeId, const wire::Message*) { return from > kD; });
      s.Sleep(milliseconds(gap_ms));
      s.Heal();
      s.Pay(kA);
    }
    s.network().SetWeather({.delay = milliseconds(600), .jitter = milliseconds(300)});
    s.Pay(kA, 5);
    EXPECT_EQ(s.oracle().highest_term(), term);
  });
}

TEST(CutOff, AValidatorThatHearsNoStubKeepsUpThroughItsPeers) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message*) {
      const auto is_stub = [](NodeId node) { return node == kStub || node == kStandby; };
      return !(from == kD && is_stub(to)) && !(to == kD && is_stub(from));
    });
    s.Sleep(seconds(1));
    for (int round = 0; round < 10; ++round) {
      const Version version = s.Pay(kA, 10);
      s.Sleep(milliseconds(150));
      ASSERT_EQ(s.CommittedAt(kD), version);
      EXPECT_EQ(s.StatusOf(kD).state, ReplicaState::kServing);
    }
  });
}

TEST(CutOff, WithNoStubAValidatorAsksOnePeerAHeartbeatAndWithOneNobody) {
  Scenario::Run({.validators = 19}, [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    std::size_t asked = 0;
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      if (from == kA && Is<wire::Ask>(&message)) ++asked;
    };
    s.Sleep(seconds(3));
    EXPECT_EQ(asked, 0);
    s.Stop(s.stubs().front(), Cluster::Ending::kKill);
    s.Sleep(seconds(3));
    EXPECT_LE(asked, 21);
    s.on_message = nullptr;
  });
}

}  // namespace
}  // namespace tallyfold::sim
