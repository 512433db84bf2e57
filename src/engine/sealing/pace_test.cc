#include "engine/sealing/pace.h"

#include <gtest/gtest-spi.h>

#include "disk/memory_disk.h"
#include "support/expect.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

struct Paced {
  Paced(Runtime& its_runtime, std::size_t threads)
      : runtime(its_runtime), site({.threads = threads}, *disk, runtime) {}

  // Time passes, and a version is committed.
  void Pass(Duration time, int busy_percent) {
    runtime.Sleep(time);
    busy += time * busy_percent / 100;
    marker.committed.header.version = Next(marker.version());
    gate.Publish(marker);
  }
  std::size_t Hurry(std::size_t threads) {
    const WorkerPool* const workers = pace.Hurry(threads);
    return workers == nullptr ? 1 : workers->width();
  }
  std::int64_t RestedMs() {
    const Time began = runtime.Now();
    EXPECT_OK(pace.Yield());
    return (runtime.Now() - began) / 1ms;
  }
  // Gets eight workers, and then commits become busy, so that the next to yield begins a long rest.
  void Overwork() {
    EXPECT_EQ(Hurry(8), 8);
    Pass(1s, 60);
  }

  Runtime& runtime;
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  Site site;
  Gate gate{runtime};
  OverallMarker marker;
  Duration busy{};
  BackgroundPace pace{site, gate, [this] { return busy; }};
};

void Simulate(std::size_t threads, const std::function<void(Paced&)>& body) {
  const auto runtime = SimRuntime::Create({.seed = 1});
  runtime->Run([&] {
    Paced paced(*runtime, threads);
    body(paced);
  });
}

TEST(BackgroundPace, ASmallNodeGetsNoWorkersAndRestsOnlyBesideCommits) {
  Simulate(2, [](Paced& paced) {
    EXPECT_EQ(paced.Hurry(8), 1);
    paced.Pass(20ms, 0);
    EXPECT_EQ(paced.RestedMs(), 140);
    paced.runtime.Sleep(20ms);
    EXPECT_EQ(paced.RestedMs(), 0);
  });
}

TEST(BackgroundPace, PressedWorkRestsOnlyForUrgentCommits) {
  Simulate(2, [](Paced& paced) {
    paced.pace.PressUntil(Time::max());
    paced.Pass(1s, 100);
    EXPECT_EQ(paced.RestedMs(), 0);
    paced.site.options.commits_are_urgent = [] { return true; };
    paced.Pass(1s, 100);
    EXPECT_EQ(paced.RestedMs(), 2000);
  });
}

TEST(BackgroundPace, HurriesOnHalfTheThreadsUnlessCommitsAreBusy) {
  Simulate(8, [](Paced& paced) {
    EXPECT_EQ(paced.Hurry(3), 3);
    EXPECT_EQ(paced.Hurry(8), 4);
    paced.Pass(1s, 40);
    EXPECT_EQ(paced.RestedMs(), 0);
    paced.Pass(1s, 60);
    EXPECT_EQ(paced.RestedMs(), 2000);
    // Four workers together get half of one thread's time.
    paced.Pass(4s, 100);
    EXPECT_EQ(paced.RestedMs(), 2000);
    paced.busy += 2s;
    paced.Pass(20ms, 100);
    EXPECT_EQ(paced.RestedMs(), 140);
    EXPECT_EQ(paced.Hurry(8), 1);
    paced.Pass(1s, 0);
    EXPECT_EQ(paced.Hurry(8), 4);
  });
}

TEST(BackgroundPace, PressedWorkKeepsItsWorkersHoweverBusyCommitsAre) {
  Simulate(16, [](Paced& paced) {
    paced.pace.PressUntil(paced.runtime.Now() + 10s);
    paced.Pass(1s, 80);
    EXPECT_EQ(paced.Hurry(8), 8);
    EXPECT_EQ(paced.RestedMs(), 0);
    paced.Pass(1s, 100);
    EXPECT_EQ(paced.Hurry(8), 8);
    EXPECT_EQ(paced.RestedMs(), 0);
    paced.Pass(9s, 80);
    EXPECT_EQ(paced.Hurry(8), 1);
  });
}

TEST(BackgroundPace, DoesNotHurryWhileCommitsAreUrgent) {
  Simulate(8, [](Paced& paced) {
    EXPECT_EQ(paced.Hurry(8), 4);
    paced.site.options.commits_are_urgent = [] { return true; };
    paced.Pass(1s, 0);
    EXPECT_EQ(paced.RestedMs(), 2000);
    EXPECT_EQ(paced.Hurry(8), 1);
  });
}

TEST(BackgroundPace, AStopEndsEveryWorkersRest) {
  Simulate(16, [](Paced& paced) {
    paced.Overwork();
    const Time began = paced.runtime.Now();
    paced.site.workers->ForEach(4, [&](std::size_t index) {
      if (index > 0) {
        EXPECT_TRUE(HasCode(paced.pace.Yield(), Code::kCancelled));
        return;
      }
      paced.runtime.Sleep(5ms);
      paced.pace.Stop();
    });
    EXPECT_EQ((paced.runtime.Now() - began) / 1ms, 5);
  });
}

TEST(BackgroundPace, ABurstOfLargeVersionsHasTheMemoryToItselfForOneInterval) {
  Simulate(16, [](Paced& paced) {
    int loans = 0;
    paced.site.options.lend = [&](const auto&) {
      EXPECT_TRUE(paced.pace.awaits_loan());
      ++loans;
      return std::make_unique<Pin>();
    };
    for (int version = 1; version <= 2; ++version) paced.Pass(1s, 0);
    EXPECT_EQ(paced.pace.Borrow(Version{1}, 1).status().code(), Code::kNotReady);
    paced.Pass(59s, 0);
    EXPECT_EQ(paced.pace.Borrow(Version{1}, 1).status().code(), Code::kNotReady);
    EXPECT_EQ(loans, 0);
    paced.Pass(1s, 0);
    EXPECT_OK(paced.pace.Borrow(Version{1}, 1).status());
    EXPECT_OK(paced.pace.Borrow(Version{2}, 1).status());
    EXPECT_EQ(paced.pace.Borrow(Version{3}, 1).status().code(), Code::kNotReady);
    paced.pace.RefuseLoans(true);
    EXPECT_EQ(paced.pace.Borrow(Version{2}, 1).status().code(), Code::kNotReady);
    EXPECT_EQ(loans, 2);
    EXPECT_FALSE(paced.pace.awaits_loan());
  });
}

// Known issue: Large blocks that go on for a minute take turns with sealing
TEST(BackgroundPace, ALongerBurstHasTheMemoryToItselfToo) {
  Simulate(16, [](Paced& paced) {
    bool has_lent = false;
    paced.site.options.lend = [&](const auto&) {
      has_lent = true;
      return std::make_unique<Pin>();
    };
    for (int second = 0; second < 90; ++second) {
      paced.Pass(1s, 100);
      std::ignore = paced.pace.Borrow(Version{1}, 1);
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_lent), "has_lent");
  });
}

TEST(BackgroundPace, NoWorkerRestsOnBorrowedMemory) {
  Simulate(16, [](Paced& paced) {
    paced.site.options.lend = [](const auto&) { return std::make_unique<Pin>(); };
    paced.Overwork();
    const auto other = paced.runtime.Spawn("sealer", [&] { EXPECT_EQ(paced.RestedMs(), 5); });
    paced.runtime.Sleep(5ms);
    const auto loan = paced.pace.Borrow(Version{0}, 1);
    EXPECT_EQ(paced.RestedMs(), 0);
    paced.runtime.Sleep(5s);
  });
}

}  // namespace
}  // namespace tallyfold
