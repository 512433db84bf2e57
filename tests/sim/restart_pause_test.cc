// A start that cannot rejoin ends the stub's term (A8). These bound what starts cost the ledger.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Ending = Cluster::Ending;

constexpr Duration kLongestPause = milliseconds(500);

// Keeps payments coming at the last validator, and times the gaps between acknowledged versions.
// It may rest after each, and that is no pause.
class Meter {
 public:
  explicit Meter(Scenario& scenario, Duration rest = {})
      : s_(scenario),
        rest_(rest),
        stub_(scenario.stubs().front()),
        first_term_count_(scenario.StubStatusOf(stub_).terms_taken),
        acknowledged_at_(scenario.runtime().Now()) {}

  void RunFor(Duration duration) {
    for (const Time end = s_.runtime().Now() + duration; s_.runtime().Now() < end;) {
      const NodeId payee = Genesis::Validator(s_.genesis().validators.size() - 1);
      const Time due_at = acknowledged_at_ + rest_;
      if (s_.StatusOf(payee).pending_submissions == 0 && s_.runtime().Now() >= due_at)
        s_.PayLater(payee);
      s_.Sleep(milliseconds(5));
      const Time now = s_.runtime().Now();
      longest_pause_ = std::max(longest_pause_, now - due_at);
      const Version version = s_.oracle().acknowledged();
      if (std::exchange(acknowledged_, version) != version) acknowledged_at_ = now;
    }
  }

  Duration longest_pause() const { return longest_pause_; }
  std::uint64_t terms() const { return s_.StubStatusOf(stub_).terms_taken - first_term_count_; }
  void Print() const {
    fmt::print("longest pause {} ms, {} changes of term, {} versions\n",
               longest_pause_ / milliseconds(1), terms(), Number(acknowledged_));
  }

 private:
  Scenario& s_;
  const Duration rest_;
  const NodeId stub_;
  const std::uint64_t first_term_count_;
  Version acknowledged_{};
  Time acknowledged_at_;
  Duration longest_pause_{};
};

void CrashRepeatedly(Scenario& s, Meter& meter) {
  for (int life = 0; life < 24; ++life) {
    s.Stop(kA, Ending::kKill);
    s.Start(kA);
    meter.RunFor(milliseconds(life % 8 == 7 ? 400 : 20 + 10 * (life % 8)));
  }
}

void RestartAllThatMayBeSpared(Scenario& s, Meter& meter) {
  std::vector<NodeId> spared(s.replicas().begin(), s.replicas().end() - s.genesis().quorum());
  for (const NodeId validator : spared) s.CutPower(validator);
  for (const NodeId validator : spared) s.Stop(validator, Ending::kPowerCut);
  meter.RunFor(milliseconds(500));
  // They come back over half a second.
  const Time began = s.runtime().Now();
  for (std::size_t i = 0; i < spared.size(); ++i) {
    meter.RunFor(began + milliseconds(500 * i / spared.size()) - s.runtime().Now());
    s.Start(spared[i]);
  }
  meter.RunFor(milliseconds(1500));
  EXPECT_TRUE(s.Serve(spared));
}

// The parameter is the number of validators.
class Restarts : public testing::TestWithParam<std::size_t> {
 protected:
  // With this between its payments, a ledger is too quiet for anyone to rejoin (A16).
  static constexpr Duration kQuietRest = milliseconds(300);

  static void Run(const std::function<void(Scenario&, Meter&)>& body, Duration rest = {}) {
    Scenario::Run({.validators = GetParam(), .stubs = 2}, [&](Scenario& s) {
      s.BringAll();
      s.Pay(kA);
      Meter meter(s, rest);
      body(s, meter);
      meter.Print();
      EXPECT_LT(meter.longest_pause(), kLongestPause);
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Few, Restarts, testing::Values(7));
// These take over a minute each, and show a sanitizer no code that the few do not.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
INSTANTIATE_TEST_SUITE_P(Many, Restarts, testing::Values(120));
#endif

TEST_P(Restarts, AllThatMayBeSparedComeBackInTheSameTerm) {
  Run([](Scenario& s, Meter& meter) {
    RestartAllThatMayBeSpared(s, meter);
    EXPECT_EQ(meter.terms(), 0);
  });
}

TEST_P(Restarts, OnAQuietLedgerTheyShareTheirChangesOfTerm) {
  const auto body = [](Scenario& s, Meter& meter) {
    RestartAllThatMayBeSpared(s, meter);
    EXPECT_GT(meter.terms(), 0);
    EXPECT_LE(meter.terms(), 3);
  };
  Run(body, kQuietRest);
}

TEST_P(Restarts, ACrashLoopDoesNotStopTheLedger) {
  Run([](Scenario& s, Meter& meter) {
    CrashRepeatedly(s, meter);
    EXPECT_EQ(meter.terms(), 0);
  });
}

TEST_P(Restarts, OnAQuietLedgerACrashLoopLeavesEachTermSomeTime) {
  const auto body = [](Scenario& s, Meter& meter) {
    const Time began = s.runtime().Now();
    CrashRepeatedly(s, meter);
    EXPECT_GT(meter.terms(), 0);
    EXPECT_LE(meter.terms(), 1 + (s.runtime().Now() - began) / milliseconds(250));
  };
  Run(body, kQuietRest);
}

TEST(DistantStub, ACrashLoopDoesNotStopTheLedger) {
  Duration pause{};
  Scenario::Run({.stubs = 1}, [&](Scenario& s) {
    s.BringAll();
    s.network().SetWeather({.uplinks = {{kStub, {.delay = milliseconds(300)}}}});
    s.Pay(kD, 2);
    Meter meter(s);
    for (int life = 0; life < 20; ++life) {
      s.Stop(kA, Ending::kKill);
      s.Start(kA);
      meter.RunFor(milliseconds(600));
    }
    pause = meter.longest_pause();
    // The ledger goes on once that validator is left stopped.
    s.Stop(kA, Ending::kKill);
    const Version stalled = s.oracle().acknowledged();
    meter.RunFor(seconds(10));
    EXPECT_GT(s.oracle().acknowledged(), stalled);
  });
  EXPECT_LT(pause / milliseconds(1), 6000);
}

TEST(DistantStub, NoPaceOfRestartsStopsTheLedger) {
  for (const int distance_ms : {300, 700}) {
    for (const int life_ms : {100, 1000, 2500}) {
      Scenario::Run({.stubs = 2}, [&](Scenario& s) {
        s.BringAll();
        const Network::Uplink far{.delay = milliseconds(distance_ms)};
        s.network().SetWeather({.uplinks = {{kStub, far}, {kStandby, far}}});
        Meter meter(s);
        for (int lived_ms = 0; lived_ms < 20'000; lived_ms += life_ms) {
          s.Stop(kA, Ending::kKill);
          s.Start(kA);
          meter.RunFor(milliseconds(life_ms));
        }
        EXPECT_LT(meter.longest_pause() / milliseconds(1), 12 * distance_ms)
            << distance_ms << " ms away, restarted every " << life_ms;
      });
    }
  }
}

TEST(DistantStub, AStandbyDoesNotEndATermThatIsBeingTaken) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kD);
    const Network::Uplink far{.delay = milliseconds(700)};
    s.network().SetWeather({.uplinks = {{kStub, far}, {kStandby, far}}});
    s.Stop(kA, Ending::kKill);
    s.Bring({kA});
    const Term closed = s.StatusOf(kA).term;
    s.Sleep(seconds(10));
    s.Pay(kD);
    EXPECT_LE(Number(s.StatusOf(kD).term), Number(closed) + s.stubs().size());
  });
}

TEST(DistantStub, OneThatDiesDuringEachClaimDoesNotKeepTheStandbyOut) {
  for (const int distance_ms : {100, 300, 700}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.Pay(kD);
      const Network::Uplink far{.delay = milliseconds(distance_ms)};
      s.network().SetWeather({.uplinks = {{kStub, far}, {kStandby, far}}});
      const auto has_taken_over = [&] { return s.StubStatusOf(kStandby).ordering; };
      const Time began = s.runtime().Now();
      while (!has_taken_over() && s.runtime().Now() < began + seconds(20)) {
        s.Stop(kStub, Ending::kKill);
        const Term before = s.StatusOf(kD).term;
        s.Start(kStub);
        s.Await([&] {
          const Term term = s.StatusOf(kD).term;
          return has_taken_over() || (term > before && Number(term) % 2 == 1);  // The first stub's.
        });
      }
      EXPECT_LT((s.runtime().Now() - began) / milliseconds(1), 2000 + 8 * distance_ms);
      s.Pay(kD);
    });
  }
}

TEST(DistantStub, OneThatNeverWinsItsTermDoesNotShutHealersOut) {
  for (const bool claims : {false, true}) {
    Scenario::Run({.stubs = 1}, [&](Scenario& s) {
      s.BringAll();
      s.Pay(kD);
      s.network().SetFilter([claims](NodeId, NodeId to, const wire::Message* message) {
        return to != kStub || (claims && !Is<wire::Grant>(message));
      });
      for (const NodeId validator : {kA, kB, kC}) {
        s.Stop(validator, Ending::kKill);
        s.Start(validator);
        EXPECT_TRUE(s.WaitFor(seconds(5), [&] { return s.Serve({validator}); })) << claims;
      }
    });
  }
}

}  // namespace
}  // namespace tallyfold::sim
