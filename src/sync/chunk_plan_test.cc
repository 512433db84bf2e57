#include "sync/chunk_plan.h"

#include <gtest/gtest.h>

#include <random>

namespace tallyfold {
namespace {

TEST(ChunkPlan, UncoveredGivesTheLargestSubtreesInOrder) {
  const std::vector<Prefix> done = {Prefix::Nth(5, 3), Prefix::Nth(0, 2)};
  const std::vector<Prefix> expected = {Prefix::Nth(1, 2), Prefix::Nth(4, 3), Prefix::Nth(3, 2)};
  EXPECT_EQ(Uncovered(Prefix{}, done), expected);
  EXPECT_TRUE(Uncovered(Prefix::Nth(1, 4), done).empty());
}

TEST(ChunkPlan, HandsOutEveryKeyHashOnceAcrossRestarts) {
  std::mt19937_64 random(1);
  std::vector<Prefix> done;
  double share = 0;
  ChunkPlan plan(done);
  while (const std::optional<Prefix> taken = plan.Take()) {
    const std::size_t length = std::max<std::size_t>(taken->length, 8 + random() % 4);
    done.push_back(Prefix::Of(taken->bits, length));
    share += ShareOf(done.back());
    plan.Reopen(*taken, done.back());
    if (random() % 50 == 0) plan = ChunkPlan(done);
    ASSERT_EQ(plan.share() + share, 1);
  }
  EXPECT_TRUE(plan.empty());
  EXPECT_TRUE(Uncovered(Prefix{}, done).empty());
}

TEST(ChunkPlan, APrefixHasOneName) {
  EXPECT_EQ(NameOf(Prefix::Nth(0b101001, 6)), "chunk-a4-6");
  for (const std::size_t length : {0, 4, 8, 9, 255, 256}) {
    Hash ones;
    ones.bytes.fill(0xff);
    EXPECT_EQ(PrefixNamed(NameOf(Prefix::Of(ones, length))), Prefix::Of(ones, length));
  }
  for (const char* name :
       {"chunk-a5-6", "chunk-a4-06", "chunk-a4-6.new", "chunk-", "chunk-a4-999"}) {
    EXPECT_FALSE(PrefixNamed(name)) << name;
  }
}

}  // namespace
}  // namespace tallyfold
