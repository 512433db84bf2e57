#include "sealed/file/piece_cache.h"

#include <gtest/gtest.h>

namespace tallyfold::sealed {
namespace {

TEST(PieceCache, KeepsWhatWasUsedLastWithinItsMemory) {
  PieceCache cache(100);
  const auto key = [](std::uint64_t number) {
    return PieceCache::Key{{number % 2, 0}, number / 2};
  };
  for (int number = 0; number < 3; ++number)
    cache.Add(key(number), std::make_shared<int>(number), 30);
  const std::shared_ptr<const int> held = cache.Find<int>(key(1));
  EXPECT_EQ(*cache.Find<int>(key(0)), 0);

  cache.Add(key(3), std::make_shared<int>(3), 51);
  EXPECT_EQ(cache.Find<int>(key(3)), nullptr);
  cache.Add(key(4), std::make_shared<int>(4), 50);
  EXPECT_EQ(cache.Find<int>(key(2)), nullptr);
  EXPECT_EQ(cache.Find<int>(key(1)), nullptr);
  EXPECT_EQ(*held, 1);
  EXPECT_EQ(*cache.Find<int>(key(0)), 0);
  EXPECT_EQ(*cache.Find<int>(key(4)), 4);
}

}  // namespace
}  // namespace tallyfold::sealed
