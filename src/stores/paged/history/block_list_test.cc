#include "stores/paged/history/block_list.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tallyfold::paged {
namespace {

TEST(BlockList, GivesBackEveryBlockAndFindsThoseOfARange) {
  std::mt19937_64 random(1);
  for (std::size_t count = 0; count < 100; ++count) {
    // Few tops, so that many are equal, and both extremes are among them.
    const auto any_top = [&] { return random() % 52 * (UINT64_MAX / 51); };
    std::vector<BaseBlock> blocks(count);
    for (BaseBlock& block : blocks) block.first_top = any_top();
    std::ranges::sort(blocks, {}, &BaseBlock::first_top);
    for (std::uint64_t end = 0; BaseBlock & block : blocks) {
      block.offset = random() % 4 == 0 ? random() : end;
      block.length = random() >> (40 + random() % 24);
      end = std::uint64_t{block.offset} + block.length;
    }

    const BlockList list(blocks);

    ASSERT_EQ(list.size(), count);
    for (std::size_t i = 0; i < count; ++i) {
      ASSERT_EQ(list[i].first_top, blocks[i].first_top);
      ASSERT_TRUE(list[i].offset == blocks[i].offset && list[i].length == blocks[i].length);
    }
    for (int i = 0; i < 200; ++i) {
      const std::uint64_t first = any_top() + random() % 3 - 1;
      const std::uint64_t last = std::max(first, any_top() + random() % 3 - 1);
      const std::size_t below = std::ranges::count_if(
          blocks, [&](const BaseBlock& one) { return one.first_top < first; });
      const BlockList::Range range = list.Covering(first, last);
      ASSERT_EQ(range.begin, below == 0 ? 0 : below - 1);
      ASSERT_EQ(range.end, std::ranges::count_if(blocks, [&](const BaseBlock& one) {
                  return one.first_top <= last;
                }));
    }
  }
}

TEST(BlockList, TakesUnderTenBytesABlockOfAccounts) {
  constexpr std::size_t kBlocks = 100'000;
  std::vector<BaseBlock> blocks;
  blocks.reserve(kBlocks);
  for (std::uint64_t i = 0; i < kBlocks; ++i) {
    blocks.push_back({(UINT64_MAX >> 4) / kBlocks * i, 4036 * i, 4036});
  }
  EXPECT_LT(BlockList(blocks).memory_bytes(), 10 * kBlocks);
}

}  // namespace
}  // namespace tallyfold::paged
