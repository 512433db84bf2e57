#include "stores/paged/format/chain.h"

#include <gtest/gtest.h>

#include <vector>

namespace tallyfold::paged {
namespace {

// Record N lies at position N, and version N made it.
class ChainTest : public testing::Test {
 protected:
  void Extend(std::uint64_t count, std::uint64_t horizon = 0) {
    while (count-- > 0) {
      const std::uint64_t position = records_.size();
      records_.push_back(ExtendChain(chain_, position, LevelOf(7, Version{position}), horizon));
    }
  }

  std::string chain_;
  std::vector<Links> records_{1};
};

TEST_F(ChainTest, AMillionRecordsAreSearchedInAFewDozenHops) {
  Extend(1'000'000);
  EXPECT_LT(chain_.size(), 64);
  for (std::uint64_t bound = 1; bound < records_.size(); bound += 101) {
    std::size_t hops = 1;
    std::uint64_t position = LinksOf(chain_).OldestFrom(bound);
    for (; records_[position].OldestFrom(bound) != 0; ++hops) {
      position = records_[position].OldestFrom(bound);
    }
    ASSERT_EQ(position, bound);
    ASSERT_EQ(records_[position].newest(), bound - 1);
    ASSERT_LT(hops, 100);
  }
}

TEST_F(ChainTest, NothingPointsBeforeTheHorizon) {
  Extend(1000);
  Extend(1, /*horizon=*/1001);
  EXPECT_EQ(records_.back().size, 0);
  EXPECT_EQ(LinksOf(chain_).size, 1);
  EXPECT_EQ(HeadOf(chain_), 1001);
}

TEST_F(ChainTest, AnEmptyChainHasNoRecord) {
  EXPECT_EQ(HeadOf(chain_), 0);
  EXPECT_EQ(LinksOf(chain_).OldestFrom(1), 0);
}

}  // namespace
}  // namespace tallyfold::paged
