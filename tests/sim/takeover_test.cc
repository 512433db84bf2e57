// What clients wait when the stub goes, among ten validators at three sites 80 ms apart.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using Ending = Cluster::Ending;

constexpr std::size_t kValidators = 10;
constexpr std::size_t kSites = 3;

// Each site pays every 10 ms.
class Takeover : public testing::Test {
 protected:
  void Run(const std::function<void(Scenario&)>& event, std::size_t stubs = 2) {
    Scenario::Run({.validators = kValidators, .stubs = stubs}, [&](Scenario& s) {
      s.BringAll();
      s.network().SetWeather({.sites = kSites, .site_delay = 40ms});
      s.Sleep(8s);
      ASSERT_TRUE(s.StubStatusOf(s.stubs().front()).ordering);
      const std::uint64_t before = s.StatusOf(kA).counters.terms_granted;
      bool has_ended = false;
      std::unique_ptr<Thread> banks = s.runtime().Spawn("banks", [&] {
        for (; !has_ended; s.Sleep(10ms)) PayAtEachSite(s);
      });
      s.Sleep(1s);
      event(s);
      s.Sleep(1500ms);
      has_ended = true;
      banks.reset();
      s.Await([&] { return answered_ == sent_; });
      terms_ = s.StatusOf(kA).counters.terms_granted - before;
      fmt::print("worst wait {} ms, {} terms\n", worst_ / 1ms, terms_);
    });
  }

  Duration worst_{};
  std::uint64_t terms_ = 0;

 private:
  void PayAtEachSite(Scenario& s) {
    for (std::size_t site = 0; site < kSites; ++site) {
      Submission payment;
      payment.transactions.Add(EncodeTransaction(
          {Transfer{AccountName(0), AccountName(1), 1}, Sender{fmt::format("c{}", sent_++), 1}}));
      Submit(s, site, payment, s.runtime().Now());
    }
  }

  // A validator that ran a block which the next term left out rolls back, and refuses meanwhile.
  void Submit(Scenario& s, std::size_t validator, const Submission& payment, Time began) {
    const auto note = [=, this, &s](const Result<Acknowledgement>& answer) {
      if (answer.status().code() == Code::kNotReady && validator + 1 < kValidators)
        return Submit(s, validator + 1, payment, began);
      ++answered_;
      worst_ = std::max(worst_, s.runtime().Now() - began);
      ASSERT_OK(answer);
      s.oracle().CheckAcknowledged(payment, *answer);
    };
    s.replica(Genesis::Validator(validator))->Submit(payment, kPatience, note);
  }

  std::size_t sent_ = 0;
  std::size_t answered_ = 0;
};

TEST_F(Takeover, AStubThatIsStoppedHandsOver) {
  Run([](Scenario& s) { s.Stop(s.stubs().front(), Ending::kClean); });
  EXPECT_LT(worst_, 700ms);
  EXPECT_EQ(terms_, 1);
}

TEST_F(Takeover, ItAsksOnlyOneOfSeveralStandbys) {
  Run([](Scenario& s) { s.Stop(s.stubs().front(), Ending::kClean); }, /*stubs=*/4);
  EXPECT_LT(worst_, 700ms);
  EXPECT_EQ(terms_, 1);
}

TEST_F(Takeover, OneThatIsKilledIsMissedSoon) {
  Run([](Scenario& s) { s.Stop(s.stubs().front(), Ending::kKill); });
  EXPECT_LT(worst_, 1s);
  EXPECT_EQ(terms_, 1);
}

TEST_F(Takeover, AValidatorsRestartCostsNoTermAndNoTime) {
  Run([](Scenario& s) {
    s.Stop(kD, Ending::kKill);
    s.Bring({kD});
  });
  EXPECT_LT(worst_, 350ms);
  EXPECT_EQ(terms_, 0);
}

TEST_F(Takeover, AStubWhoseTermAHealerEndedClaimsTheNextAtOnce) {
  Run([](Scenario& s) {
    // With no answer from the stub it cannot rejoin.
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      return from != kD || Number(to) < kValidators || !Is<wire::Ask>(message);
    });
    s.Stop(kD, Ending::kKill);
    s.Bring({kD});
  });
  EXPECT_LT(worst_, 600ms);
  EXPECT_EQ(terms_, 1);
}

TEST_F(Takeover, AStubThatComesBackDuringTheClaimCostsNoSecondTerm) {
  for (const Duration silence : {250ms, 350ms, 400ms, 450ms, 550ms}) {
    Run([&](Scenario& s) {
      s.Isolate({s.stubs().front()});
      s.Sleep(silence);
      s.Heal();
    });
    EXPECT_LE(terms_, 1) << silence / 1ms;
    EXPECT_LT(worst_, 1s) << silence / 1ms;
  }
}

TEST_F(Takeover, AStandbyThatAloneMissesTheStubEndsNoTerm) {
  Run([](Scenario& s) {
    s.network().SetFilter([stubs = s.stubs()](NodeId from, NodeId to, const wire::Message*) {
      return from != stubs.front() || to != stubs.back();
    });
    s.Sleep(1s);
  });
  EXPECT_EQ(terms_, 0);
}

TEST_F(Takeover, AStubWhoseProcessRunsHasTheWholeTakeoverTime) {
  Run([](Scenario& s) {
    s.network().SetFilter(
        [stub = s.stubs().front()](NodeId from, NodeId, const wire::Message* message) {
          return from != stub || Is<wire::Pulse>(message);
        });
    s.Sleep(800ms);
    s.Heal();
  });
  EXPECT_EQ(terms_, 0);
}

TEST(Resignation, WaitsOnlyForAStandbyThatRunsAndNeverForLong) {
  for (const bool standby_runs : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.Pay(kA);
      s.Sleep(1s);
      s.network().SetFilter(
          [](NodeId, NodeId, const wire::Message* message) { return !Is<wire::Appeal>(message); });
      if (!standby_runs) s.Stop(kStandby, Ending::kKill);
      const Time began = s.runtime().Now();
      s.Stop(kStub, Ending::kClean);
      EXPECT_LT(s.runtime().Now() - began, standby_runs ? 1100ms : 300ms);
      s.Start(kStandby);
      s.Pay(kA);
    });
  }
}

}  // namespace
}  // namespace tallyfold::sim
