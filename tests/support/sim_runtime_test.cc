#include "support/sim_runtime.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "base/worker_pool.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

std::vector<std::size_t> FinishingOrder(std::uint64_t seed) {
  const auto runtime = SimRuntime::Create({.seed = seed});
  std::vector<std::size_t> order;
  runtime->Run([&] {
    WorkerPool(*runtime, "worker", 4).ForEach(16, [&](std::size_t index) {
      runtime->Sleep(1ms);
      order.push_back(index);
    });
  });
  return order;
}

TEST(SimRuntimeTest, ASkipWakesOnlyThoseWhoseTimeHasCome) {
  const auto runtime = SimRuntime::Create({});
  const Time began = runtime->Now();
  std::vector<Duration> woken;
  runtime->Run([&] {
    const auto sleeper = [&](Duration duration) {
      return runtime->Spawn("sleeper", [&, duration] {
        runtime->Sleep(duration);
        woken.push_back(runtime->Now() - began);
      });
    };
    const auto early = sleeper(5s);
    const auto late = sleeper(100s);
    runtime->Sleep(1s);
    runtime->Skip(59s);
  });
  EXPECT_EQ(woken, (std::vector<Duration>{60s, 100s}));
}

TEST(SimRuntimeTest, OneSeedReplaysAndOthersDiffer) {
  std::set<std::vector<std::size_t>> orders;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(FinishingOrder(seed), FinishingOrder(seed));
    orders.insert(FinishingOrder(seed));
  }
  EXPECT_EQ(orders.size(), 10);
}

TEST(SimRuntimeTest, AWaitEndsAtItsDeadlineOrItsNotice) {
  const auto runtime = SimRuntime::Create({});
  runtime->Run([&] {
    const Time start = runtime->Now();
    std::mutex mutex;
    const auto condition = runtime->NewCondition();
    bool ready = false;
    const auto notifier = runtime->Spawn("notifier", [&] {
      runtime->Sleep(2h);
      ready = true;
      condition->NotifyOne();
    });
    std::unique_lock lock(mutex);
    EXPECT_FALSE(condition->WaitUntil(lock, start + 1h, [&] { return ready; }));
    EXPECT_EQ(runtime->Now(), start + 1h);
    EXPECT_TRUE(condition->WaitUntil(lock, start + 3h, [&] { return ready; }));
    EXPECT_EQ(runtime->Now(), start + 2h);
  });
}

TEST(SimRuntimeDeathTest, ADeadlockNamesTheSeed) {
  const auto runtime = SimRuntime::Create({.seed = 42});
  const auto wait_for_ever = [&] {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    runtime->NewCondition()->Block(lock);
  };
  EXPECT_DEATH(runtime->Run(wait_for_ever), "seed 42: deadlock. Fibers: main x1");
}

}  // namespace
}  // namespace tallyfold
