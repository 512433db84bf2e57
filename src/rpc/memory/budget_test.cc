#include "rpc/memory/budget.h"

#include <atomic>
#include <future>
#include <thread>
#include <vector>

#include "support/expect.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

bool Never() { return false; }
bool Always() { return true; }

TEST(BudgetTest, RefusesPastItsLimitButNotWhatIsExempt) {
  Budget budget({.limit = 10, .exempt = 2});
  Budget::Share first(budget);
  Budget::Share second(budget);
  ASSERT_OK(first.GrowTo(10));
  EXPECT_OK(second.GrowTo(2));
  EXPECT_TRUE(HasCode(second.GrowTo(3), Code::kOverloaded));
  EXPECT_TRUE(HasCode(second.Await(3, Never), Code::kOverloaded));
  first.ShrinkTo(7);
  EXPECT_OK(second.GrowTo(3));
}

TEST(BudgetTest, AWaiterAboveTheLimitGetsAllOfItBeforeLaterCallers) {
  Budget budget({.limit = 10});
  Budget::Share holder(budget);
  Budget::Share large(budget);
  ASSERT_OK(holder.GrowTo(1));
  auto waited = std::async(std::launch::async, [&] { return large.Await(100, Always); });
  while (Budget::Share(budget).GrowTo(1).ok()) std::this_thread::sleep_for(1ms);
  holder.ShrinkTo(0);
  ASSERT_OK(waited.get());
  EXPECT_OK(large.GrowTo(1'000));
  EXPECT_TRUE(HasCode(holder.GrowTo(1), Code::kOverloaded));
}

TEST(BudgetTest, EvictsOnlyOverdueHoldersAndNoMoreThanItNeeds) {
  Budget budget({.limit = 4});
  Budget::Share prompt(budget);
  Budget::Share reprieved(budget);
  Budget::Share overdue(budget);
  Budget::Share spared(budget);
  std::vector<const Budget::Share*> evicted;
  for (Budget::Share* share : {&prompt, &reprieved, &overdue, &spared}) {
    ASSERT_OK(share->GrowTo(1));
    share->EvictAfter(Budget::Clock::now() + (share == &prompt ? 1h : -1h),
                      [&evicted, share] { evicted.push_back(share); });
  }
  reprieved.Reprieve();
  Budget::Share newcomer(budget);
  EXPECT_FALSE(newcomer.Await(1, Never).ok());
  EXPECT_FALSE(newcomer.Await(1, Never).ok());
  EXPECT_EQ(evicted, std::vector<const Budget::Share*>{&overdue});
  overdue.ShrinkTo(0);
  EXPECT_OK(newcomer.Await(1, Never));
}

TEST(BudgetTest, ThoseThatPassALongWaiterLeaveItsRoom) {
  Budget budget({.limit = 10, .pass_the_stuck_for = 0s});
  const auto await_client = [](Budget::Share& share) {
    share.EvictAfter(Budget::Clock::now() + 1h, [] {});
  };
  Budget::Share slow(budget);
  Budget::Share stuck(budget);
  Budget::Share passer(budget);
  ASSERT_OK(slow.GrowTo(4));
  await_client(slow);
  auto waited = std::async(std::launch::async, [&] { return stuck.Await(7, Always); });
  while (Budget::Share(budget).GrowTo(1).ok()) std::this_thread::sleep_for(1ms);

  EXPECT_TRUE(HasCode(passer.Await(4, Never), Code::kOverloaded));
  EXPECT_OK(passer.Await(2, Never));
  await_client(passer);
  EXPECT_TRUE(HasCode(Budget::Share(budget).Await(2, Never), Code::kOverloaded));
  slow.ShrinkTo(0);
  EXPECT_OK(waited.get());
}

TEST(BudgetTest, ManyThreadsNeverHoldMoreThanTheLimit) {
  Budget budget({.limit = 8});
  std::atomic<int> inside = 0;
  std::vector<std::jthread> threads;
  for (int amount = 1; amount <= 8; ++amount) {
    threads.emplace_back([&, amount] {
      for (int round = 0; round < 500; ++round) {
        Budget::Share share(budget);
        ASSERT_OK(share.Await(amount, Always));
        EXPECT_LE(inside += amount, 8);
        std::this_thread::yield();
        inside -= amount;
      }
    });
  }
}

}  // namespace
}  // namespace tallyfold
