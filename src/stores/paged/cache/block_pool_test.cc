#include "stores/paged/cache/block_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace tallyfold::paged {
namespace {

constexpr std::size_t kLargePoolBytes = 1 << 30;

TEST(BlockPoolTest, BlocksNeverOverlap) {
  BlockPool pool(kLargePoolBytes);
  std::mt19937_64 random(1);
  std::vector<std::span<char>> blocks(3000);
  const auto release = [&](std::size_t index) {
    const std::span<char> block = blocks[index];
    if (block.empty()) return;
    ASSERT_EQ(std::ranges::count(block, static_cast<char>(index)), block.size());
    pool.Free(block.data(), block.size());
  };
  for (int i = 0; i < 50'000; ++i) {
    const std::size_t index = random() % blocks.size();
    ASSERT_NO_FATAL_FAILURE(release(index));
    const std::size_t size = 1 + random() % 7000;
    blocks[index] = {static_cast<char*>(pool.Allocate(size)), size};
    std::ranges::fill(blocks[index], static_cast<char>(index));
  }
  for (std::size_t index = 0; index < blocks.size(); ++index) release(index);
}

TEST(BlockPoolTest, MemoryFreedAtOneSizeServesAnother) {
  BlockPool pool(kLargePoolBytes);
  void* const small = pool.Allocate(100);
  pool.Free(small, 100);
  void* const large = pool.Allocate(3000);
  EXPECT_EQ(large, small);
  pool.Free(large, 3000);
}

}  // namespace
}  // namespace tallyfold::paged
