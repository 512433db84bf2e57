// A stub whose own link is slow gives way to its standby, and no other stub does.

#include <gtest/gtest-spi.h>

#include <set>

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

TEST_P(Handover, AStubWhoseBlocksAreAllLostGivesWayEvenToOneThatWasThin) {
  Run([](Scenario& s, Duration /*usual*/) {
    SetUplinks(s, {{kStub, kThin}});
    RunLoad(s, seconds(6));
    SetUplinks(s, {});
    RunLoad(s, seconds(10));
    ASSERT_TRUE(s.StubStatusOf(kStandby).ordering);
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(message);
      const bool is_large = Is<wire::Supply>(message) || (bulletin != nullptr && bulletin->block);
      return from != kStandby || !is_large;
    });
    EXPECT_LT(TimeToPay(s), seconds(20));
  });
}

// Returns the time that a numbered block of 500 KB takes to be acknowledged.
Submission LargeBlock() {
  Submission block;
  block.transactions.Add(EncodeTransaction(
      {WriteRecords{{{"large", std::string(500'000, 'x')}}, {}}, Sender{"archivist", 1}}));
  return block;
}

Duration TimeLargeBlock(Scenario& s) {
  const Time began = s.runtime().Now();
  EXPECT_OK(s.replica(kA)->Submit(LargeBlock(), seconds(300)));
  return s.runtime().Now() - began;
}

TEST_P(Handover, AnOutageDoesNotCountAsTheTimeThatAStubsBlocksTook) {
  Run([](Scenario& s, Duration /*usual*/) {
    SetUplinks(s, {{kStub, kThin}});
    while (s.Log().find("asks a standby") == std::string::npos) RunLoad(s, milliseconds(100));
    s.network().SetFilter(
        [](NodeId from, NodeId to, const wire::Message*) { return from != kStub && to != kStub; });
    SetUplinks(s, {});
    s.Sleep(seconds(40));
    s.network().SetFilter(nullptr);
    s.Sleep(seconds(5));
    ASSERT_TRUE(s.StubStatusOf(kStandby).ordering);

    SetUplinks(s, {{kStandby, {.time_per_byte = microseconds(120)}}});
    EXPECT_LT(TimeLargeBlock(s) / milliseconds(1), 15'000);
  });
}

// The parameter is how many seconds that block takes to leave a stub.
class NarrowUplinks : public testing::TestWithParam<int> {
 protected:
  static Duration Crossing() { return seconds(GetParam()); }
  static Network::Uplink Narrow() { return {.time_per_byte = Crossing() / 500'000}; }
  // The heartbeats that queue behind the block take a share of so narrow a link.
  static Duration Draining() { return Crossing() * 4 / 3; }
};
INSTANTIATE_TEST_SUITE_P(Seconds, NarrowUplinks, testing::Values(4, 12, 60));

TEST_P(NarrowUplinks, ALoneStubKeepsItsTermWhileABlockCrosses) {
  Scenario::Run({.validators = 7}, [](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const NodeId stub = s.stubs().front();
    const Term term = s.StubStatusOf(stub).term;
    s.network().SetWeather({.uplinks = {{stub, Narrow()}}});
    EXPECT_LT(TimeLargeBlock(s), Draining() + seconds(1));
    EXPECT_EQ(s.StubStatusOf(stub).term, term);
  });
}

TEST_P(NarrowUplinks, ARetryThatComesAfterTheAcknowledgementIsNotOrderedAgain) {
  Scenario::Run({.stubs = 1}, [](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const NodeId stub = s.stubs().front();
    s.network().SetWeather({.uplinks = {{stub, Narrow()}}});
    const Duration took = TimeLargeBlock(s);
    s.Sleep(took / 2);
    EXPECT_LT(TimeLargeBlock(s) / milliseconds(1), 1000);
    EXPECT_EQ(s.StubStatusOf(stub).ordered, Version{2});

    s.Sleep(took);
    TimeLargeBlock(s);
    EXPECT_EQ(s.StubStatusOf(stub).ordered, Version{3});
  });
}

// Known issue: A retry of a large submission must cross a thin link again
TEST(NarrowOffers, ARetryOfWhatHasRunIsAnsweredWithinATry) {
  Scenario::Run({.stubs = 1}, [](Scenario& s) {
    s.BringAll();
    const Version paid = s.Pay(kA);
    s.network().SetWeather({.uplinks = {{kA, {.time_per_byte = microseconds(100)}}}});
    EXPECT_FALSE(s.replica(kA)->Submit(LargeBlock(), seconds(20)).ok());
    s.Sleep(seconds(60));
    s.AwaitServing({kA}, Next(paid));
    const bool is_answered = s.replica(kA)->Submit(LargeBlock(), seconds(20)).ok();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered) << "crosses again", "crosses again");
  });
}

TEST_P(NarrowUplinks, TheStandbyGetsOneTryAndFinishesIt) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const std::uint64_t terms = TermsTaken(s);
    s.network().SetWeather({.uplinks = {{kStub, Narrow()}, {kStandby, Narrow()}}});
    EXPECT_LT(TimeLargeBlock(s), Draining() + seconds(3));
    EXPECT_LE(TermsTaken(s), terms + 1);
  });
}

TEST_P(NarrowUplinks, AStandbyThatIsCutOffFromTheStubLeavesItItsTerm) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const std::uint64_t terms = TermsTaken(s);
    s.network().SetWeather({.uplinks = {{kStub, Narrow()}, {kStandby, Narrow()}}});
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message*) {
      return !s.genesis().IsStub(from) || !s.genesis().IsStub(to);
    });
    EXPECT_LT(TimeLargeBlock(s), Draining() + seconds(1));
    EXPECT_EQ(TermsTaken(s), terms);
  });
}

// Kills the stub once the validators have voted for a block of 500 KB, which is version 2. Those
// that are `left_out` hear nothing of it.
void BequeathLargeBlock(Scenario& s, const std::set<NodeId>& left_out = {}) {
  s.BringAll();
  s.Pay(kA);
  s.network().SetFilter([left_out](NodeId, NodeId to, const wire::Message* message) {
    return !left_out.contains(to) && (to != kStub || !Is<wire::Ballot>(message));
  });
  Submission block;
  block.transactions.Add(
      EncodeTransaction({WriteRecords{{{"large", std::string(500'000, 'x')}}, {}}}));
  s.replica(kFollower)->Submit(block, kPatience, [](const auto&) {});
  s.Sleep(milliseconds(200));
  s.Stop(kStub, Scenario::Ending::kKill);
}

void SetValidatorUplinks(Scenario& s, Network::Uplink uplink) {
  s.network().SetWeather({.uplinks = {{kA, uplink}, {kB, uplink}, {kC, uplink}, {kD, uplink}}});
}

TEST_P(NarrowUplinks, ANewStubGetsABlockThatItInheritsFromTheValidators) {
  Scenario::Run([](Scenario& s) {
    BequeathLargeBlock(s);
    SetValidatorUplinks(s, Narrow());
    EXPECT_TRUE(
        s.WaitFor(Crossing() + seconds(5), [&] { return s.CommittedAt(kA) == Version{2}; }));
  });
}

TEST_P(NarrowUplinks, ANewStubKeepsItsTermAndAsksForFewCopiesWhileABlockArrives) {
  int copies = 0;
  Scenario::Run([&](Scenario& s) {
    BequeathLargeBlock(s);
    SetValidatorUplinks(s, Narrow());
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      if (from == kStandby && Is<wire::Want>(&message)) ++copies;
    };
    EXPECT_TRUE(
        s.WaitFor(Crossing() + seconds(5), [&] { return s.CommittedAt(kA) == Version{2}; }));
    EXPECT_EQ(s.StubStatusOf(kStandby).terms_taken, 1);
  });
  EXPECT_LE(copies, 1 + (GetParam() > 5) + (GetParam() > 25));
}

TEST(InheritedBlock, OneThatArrivesBetweenTermsIsKept) {
  Scenario::Run([](Scenario& s) {
    BequeathLargeBlock(s);
    SetValidatorUplinks(s, {.time_per_byte = microseconds(8)});
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    s.Sleep(milliseconds(50));
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
      return from != kStandby || !(Is<wire::Claim>(message) || Is<wire::Want>(message));
    });
    s.Stop(kD, Scenario::Ending::kKill);
    s.Start(kD);
    s.Sleep(seconds(5));
    ASSERT_FALSE(s.StubStatusOf(kStandby).ordering);

    s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
      return from != kStandby || !Is<wire::Want>(message);
    });
    EXPECT_TRUE(s.WaitFor(seconds(10), [&] { return s.CommittedAt(kA) == Version{2}; }));
  });
}

TEST(InheritedBlock, AHolderWhoseOwnLinkCrawlsIsNotWaitedFor) {
  Scenario::Run([](Scenario& s) {
    BequeathLargeBlock(s);
    SetValidatorUplinks(s, {.time_per_byte = microseconds(200)});
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    s.Sleep(milliseconds(50));
    SetValidatorUplinks(s, {});
    EXPECT_TRUE(s.WaitFor(seconds(6), [&] { return s.CommittedAt(kA) == Version{2}; }));
  });
}

// A holds the block and needs `crossing` to send it. D is the last to grant any term. The node that
// submitted the block has gone, so nobody offers it again.
void BequeathToSlowHolder(Scenario& s, const std::set<NodeId>& left_out, Duration crossing) {
  BequeathLargeBlock(s, left_out);
  s.Stop(kFollower, Scenario::Ending::kKill);
  s.network().SetWeather({.uplinks = {{kA, {.time_per_byte = crossing / 500'000}},
                                      {kD, {.delay = milliseconds(100)}}}});
  s.Heal();
  s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
}

TEST(InheritedBlock, OneThatOnlyASlowValidatorHoldsIsDoneWithout) {
  Scenario::Run([](Scenario& s) {
    BequeathToSlowHolder(s, {kB, kC, kD}, seconds(100));
    const Time began = s.runtime().Now();
    EXPECT_EQ(s.Pay(kB), Version{2});
    EXPECT_LT((s.runtime().Now() - began) / milliseconds(1), 7000);
    EXPECT_EQ(s.StubStatusOf(kStandby).terms_taken, 2);
  });
}

TEST(InheritedBlock, AFastHolderOutsideTheFirstQuorumIsFound) {
  Scenario::Run([](Scenario& s) {
    BequeathToSlowHolder(s, {kB, kC}, seconds(100));
    EXPECT_TRUE(s.WaitFor(seconds(7), [&] { return s.CommittedAt(kB) == Version{2}; }));
  });
}

// The two others are no quorum, so their word cannot show that the block never committed.
TEST(InheritedBlock, ASlowHolderThatEveryQuorumNeedsIsWaitedForByOneStub) {
  Scenario::Run([](Scenario& s) {
    BequeathToSlowHolder(s, {kB, kC, kD}, seconds(40));
    s.Stop(kD, Scenario::Ending::kKill);
    // Neither stub hears of the other's pace, so neither gives way.
    s.network().SetFilter(
        [](NodeId, NodeId, const wire::Message* message) { return !Is<wire::Pace>(message); });
    s.Start(kStub);
    EXPECT_TRUE(s.WaitFor(seconds(41), [&] { return s.CommittedAt(kB) == Version{2}; }));
    EXPECT_LE(s.StubStatusOf(kStandby).terms_taken, 3);
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 0);
  });
}

TEST(InheritedBlock, ACopyFromASlowHolderThatIsNeededOutlastsTheOtherStubsTry) {
  Scenario::Run([](Scenario& s) {
    BequeathToSlowHolder(s, {kB, kC, kD}, seconds(40));
    s.Stop(kD, Scenario::Ending::kKill);
    s.Start(kStub);
    EXPECT_TRUE(s.WaitFor(seconds(41), [&] { return s.CommittedAt(kB) == Version{2}; }));
    EXPECT_LE(TermsTaken(s), 6);
  });
}

// The simulation has no downlinks, so the copies that go to the standby crawl, and no later ones.
TEST(InheritedBlock, AStubThatIsSlowToReceiveOneGivesWayButNotForLong) {
  Scenario::Run([](Scenario& s) {
    BequeathLargeBlock(s);
    s.Heal();
    SetValidatorUplinks(s, {.time_per_byte = microseconds(200)});
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    s.Start(kStub);
    s.Sleep(seconds(6));
    SetValidatorUplinks(s, {});
    EXPECT_TRUE(s.WaitFor(seconds(2), [&] { return s.CommittedAt(kA) == Version{2}; }));
    EXPECT_TRUE(s.StubStatusOf(kStub).ordering);

    s.network().SetWeather({.uplinks = {{kStub, kLate}}});
    EXPECT_TRUE(s.WaitFor(seconds(30), [&] { return s.StubStatusOf(kStandby).ordering; }));
  });
}

TEST_P(NarrowUplinks, TwoStubsThatWaitForAnInheritedBlockSeldomTradeTheTerm) {
  Scenario::Run([](Scenario& s) {
    BequeathLargeBlock(s);
    s.Heal();
    SetValidatorUplinks(s, Narrow());
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    s.Start(kStub);
    EXPECT_TRUE(
        s.WaitFor(Crossing() + seconds(8), [&] { return s.CommittedAt(kA) == Version{2}; }));
    EXPECT_LE(TermsTaken(s), 4);
  });
}

}  // namespace
}  // namespace tallyfold::sim
