#include "protocol/repair_budget.h"

#include <gtest/gtest.h>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

BlockPointer BlockOf(std::size_t bytes) {
  ByteList transactions;
  transactions.Add(std::string(bytes, 'x'));
  return MakeBlock(Version{1}, {}, std::move(transactions));
}

TEST(RepairBudget, AnswersOfManyBlocksComeToTwiceTheLoad) {
  const std::vector answer(10, BlockOf(10'000));
  RepairBudget budget({}, 1 << 20);
  std::size_t answers = 0;
  Time now;
  for (int block = 0; block < 1'000; ++block, now += 25ms) {
    budget.Earn(*answer.front());
    for (; budget.Allows(now); ++answers) budget.Spend(answer, now);
  }
  EXPECT_EQ(answers, 200 + 11);  // And what it had saved at first.
}

TEST(RepairBudget, AStalledLedgerIsStillRepairedHoweverLargeItsBlocks) {
  const std::vector answer{BlockOf(100'000)};
  RepairBudget budget({}, 1'000);
  budget.Spend(answer, Time(0s));
  EXPECT_FALSE(budget.Allows(Time(249ms)));
  EXPECT_TRUE(budget.Allows(Time(250ms)));
}

}  // namespace
}  // namespace tallyfold
