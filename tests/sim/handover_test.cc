// A stub whose own link is slow gives way to its standby, and no other stub does.

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Network::Uplink kLate{.delay = milliseconds(300)};
// The load's blocks need 100 KB/s to each validator, and this carries 50.
constexpr Network::Uplink kThin{.time_per_byte = microseconds(20)};
// With more, one block could fill a thin link for a second, and its stub would count as silent.
constexpr std::size_t kClients = 6;

void RunLoad(Scenario& s, Duration duration) {
  for (const Time end = s.runtime().Now() + duration; s.runtime().Now() < end;) {
    Submission submission;
    submission.transactions.Add(
        EncodeTransaction({WriteRecords{{{"load", std::string(10'000, 'x')}}, {}}}));
    if (s.StatusOf(kA).pending_submissions < kClients) {
      s.replica(kA)->Submit(submission, kPatience, [](const Result<Acknowledgement>&) {});
    }
    s.Sleep(milliseconds(100));
  }
}

Duration TimeToPay(Scenario& s) {
  const Time began = s.runtime().Now();
  s.Pay(kB);
  return s.runtime().Now() - began;
}

std::uint64_t TermsTaken(Scenario& s) {
  return s.StubStatusOf(kStub).terms_taken + s.StubStatusOf(kStandby).terms_taken;
}

// The parameter is the number of sites, which are 80 ms apart.
class Handover : public testing::TestWithParam<std::size_t> {
 protected:
  static void SetUplinks(Scenario& s, std::map<NodeId, Network::Uplink> uplinks) {
    s.network().SetWeather(
        {.sites = GetParam(), .site_delay = milliseconds(40), .uplinks = std::move(uplinks)});
  }
  // `body` is given the time that a payment takes on the healthy network.
  static void Run(const std::function<void(Scenario&, Duration usual)>& body) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      SetUplinks(s, {});
      RunLoad(s, seconds(1));
      ASSERT_TRUE(s.StubStatusOf(kStub).ordering);
      body(s, TimeToPay(s));
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Sites, Handover, testing::Values(1, 3));

TEST_P(Handover, EachStubGivesWayInTurnWhenItsPacketsAreLate) {
  Run([](Scenario& s, Duration usual) {
    for (const NodeId late : {kStub, kStandby, kStub}) {
      const std::uint64_t terms = TermsTaken(s);
      SetUplinks(s, {{late, kLate}});
      RunLoad(s, seconds(4));
      EXPECT_FALSE(s.StubStatusOf(late).ordering);
      EXPECT_LT(TimeToPay(s), usual + milliseconds(150));
      RunLoad(s, seconds(2));
      EXPECT_EQ(TermsTaken(s), terms + 1);
    }
  });
}

TEST_P(Handover, AStubWhoseLinkIsTooThinGivesWay) {
  Run([](Scenario& s, Duration usual) {
    const std::uint64_t terms = TermsTaken(s);
    SetUplinks(s, {{kStub, kThin}});
    RunLoad(s, milliseconds(4500));
    EXPECT_LT(TimeToPay(s), usual + milliseconds(150));
    RunLoad(s, seconds(5));
    EXPECT_TRUE(s.StubStatusOf(kStandby).ordering);
    EXPECT_EQ(TermsTaken(s), terms + 1);
  });
}

TEST_P(Handover, NoStubGivesWayWhenBothAreLateOrTheValidatorsAre) {
  Run([](Scenario& s, Duration /*usual*/) {
    const std::uint64_t terms = TermsTaken(s);
    SetUplinks(s, {{kStub, kLate}, {kStandby, {.delay = milliseconds(150)}}});
    RunLoad(s, seconds(5));
    SetUplinks(s, {{kA, kLate}, {kB, kLate}});
    RunLoad(s, seconds(5));
    EXPECT_EQ(TermsTaken(s), terms);
  });
}

TEST_P(Handover, AShortDelayIsWaitedOut) {
  Run([](Scenario& s, Duration /*usual*/) {
    const std::uint64_t terms = TermsTaken(s);
    for (int spell = 0; spell < 3; ++spell) {
      SetUplinks(s, {{kStub, kLate}});
      RunLoad(s, seconds(1));
      SetUplinks(s, {});
      RunLoad(s, seconds(2));
    }
    EXPECT_EQ(TermsTaken(s), terms);
  });
}

TEST_P(Handover, TwoThinStubsDoNotTradeTheTermBackAndForth) {
  Run([](Scenario& s, Duration /*usual*/) {
    const std::uint64_t terms = TermsTaken(s);
    SetUplinks(s, {{kStub, kThin}, {kStandby, kThin}});
    RunLoad(s, seconds(30));
    EXPECT_EQ(TermsTaken(s), terms + 1);
  });
}

}  // namespace
}  // namespace tallyfold::sim
