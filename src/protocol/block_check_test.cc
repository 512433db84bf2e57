#include "protocol/block_check.h"

#include <gtest/gtest.h>

#include "settlement/transaction.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

ByteList TickAndTransfers(std::size_t count) {
  ByteList transactions;
  transactions.Add(EncodeTransaction({Tick{100'000}}));
  const std::string transfer = EncodeTransaction({Transfer{"a", "b", 1}});
  for (; count > 0; --count) transactions.Add(transfer);
  return transactions;
}

TEST(BlockCheck, TheLargestSubmissionPassesWithItsTick) {
  ByteList transactions = TickAndTransfers(kMaxBlockTransactions);
  const BlockFindings found = ExamineBlock(transactions, {});
  EXPECT_OK(found.fault);
  EXPECT_EQ(found.cost.memory_bytes, CostOf(transactions).memory_bytes);
  transactions.Add(EncodeTransaction({Tick{}}));
  EXPECT_FALSE(ExamineBlock(transactions, {}).fault.ok());
}

TEST(BlockCheck, SoDoesTheDearest) {
  const BlockLimit limit(2 * 10 * CostOf(TickAndTransfers(1)[1]).memory_bytes);
  EXPECT_OK(ExamineBlock(TickAndTransfers(10), limit).fault);
  EXPECT_FALSE(ExamineBlock(TickAndTransfers(11), limit).fault.ok());
}

TEST(BlockCheck, OnlyWhatDoesNotDecodeCanNeverRun) {
  ByteList transactions;
  transactions.Add(EncodeTransaction({Transfer{"", "b", 1}}));
  EXPECT_FALSE(ExamineBlock(transactions, {}).fault.ok());
  EXPECT_TRUE(ExamineBlock(transactions, {}).decodes);
  transactions.Add("");
  EXPECT_FALSE(ExamineBlock(transactions, {}).decodes);
}

TEST(BlockCheck, ATickCountsWhereverItStands) {
  ByteList transactions = TickAndTransfers(1);
  EXPECT_OK(ExamineBlock(transactions, {}).Judge(100'000 - kMostTickLeadMs));
  EXPECT_FALSE(ExamineBlock(transactions, {}).Judge(99'999 - kMostTickLeadMs).ok());
  transactions.Add(EncodeTransaction({Tick{UINT64_MAX}}));
  EXPECT_FALSE(ExamineBlock(transactions, {}).Judge(100'000).ok());
  EXPECT_OK(ExamineBlock(transactions, {}).Judge(std::nullopt));
}

}  // namespace
}  // namespace tallyfold
