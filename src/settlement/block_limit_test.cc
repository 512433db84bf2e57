#include "settlement/block_limit.h"

#include <gmock/gmock.h>

#include "settlement/transaction.h"

namespace tallyfold {
namespace {

BlockCost Repeated(std::size_t count, const Transaction& transaction) {
  ByteList block;
  const std::string bytes = EncodeTransaction(transaction);
  while (block.size() < count) block.Add(bytes);
  return CostOf(block);
}

TEST(BlockLimit, TheUsualMemoryTakesTheMostTransfersAndTheMostBytes) {
  const std::string name(64, 'n');
  const BlockCost transfers =
      Repeated(kMaxBlockTransactions, {Transfer{name, name, 1}, Sender{name, 1}});
  EXPECT_EQ(transfers.keys, 3 * kMaxBlockTransactions);
  EXPECT_TRUE(BlockLimit().Check(transfers).ok());

  const std::string value(kMaxValueBytes - 1, 'v');
  EXPECT_TRUE(BlockLimit().Check(Repeated(16, {WriteRecords{.puts = {{"k", value}}}})).ok());
}

TEST(BlockLimit, EachOwnerCountsOnceAtItsLargest) {
  const auto cost_under = [](int owners) {
    ByteList block;
    for (int i = 0; i < 1000; ++i) {
      const std::string key = std::to_string(1000 + i % owners) + "/";
      block.Add(EncodeTransaction({WriteRecords{.deletes = {key}}}));
    }
    return CostOf(block).memory_bytes;
  };
  EXPECT_GE(cost_under(1000) - cost_under(1), sizeof(OwnerKey) * 16 * 2 * 999);

  const std::string name = "bank/" + std::string(59, 'n');
  const Transaction payment{Transfer{name, name, 1}, Sender{name, 1}};
  EXPECT_TRUE(BlockLimit().Check(Repeated(kMaxBlockTransactions, payment)).ok());
}

TEST(BlockLimit, ABlockThatWasOrderedBeforeOwnersCountedStillRuns) {
  ByteList block;
  for (int i = 0; i < 20'000; ++i) {
    const std::string key = std::to_string(i) + "/";
    block.Add(EncodeTransaction({WriteRecords{.deletes = {key}}}));
  }
  const BlockCost cost = CostOf(block);
  EXPECT_FALSE(BlockLimit(48 << 20).Check(cost).ok());
  EXPECT_TRUE(BlockLimit(48 << 20).TakesOrdered(cost));
  EXPECT_FALSE(BlockLimit(32 << 20).TakesOrdered(cost));
}

TEST(BlockLimit, ARefusalNamesEnoughMemory) {
  const BlockCost deletes =
      Repeated(1000, {WriteRecords{.deletes = std::vector<std::string_view>(1000, "k")}});
  const Status refusal = BlockLimit().Check(deletes);
  EXPECT_EQ(refusal.code(), Code::kInvalid);
  EXPECT_THAT(refusal.message(), testing::HasSubstr("needs 594MiB"));
  EXPECT_TRUE(BlockLimit(594 << 20).Check(deletes).ok());
  EXPECT_FALSE(BlockLimit(593 << 20).Check(deletes).ok());
}

}  // namespace
}  // namespace tallyfold
