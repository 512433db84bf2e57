#include "settlement/workload.h"

#include <gtest/gtest.h>

#include <cmath>
#include <set>
#include <vector>

namespace tallyfold {
namespace {

TEST(KeyPicker, ZipfFrequenciesFollowTheExponent) {
  constexpr int kItems = 1000;
  constexpr int kDraws = 1'000'000;
  const KeyPicker picker(kItems, Skew::kZipf);
  std::mt19937_64 random(1);
  std::vector<int> counts(kItems);
  for (int i = 0; i < kDraws; ++i) ++counts.at(picker.Pick(random));
  double total_weight = 0;
  for (int rank = 1; rank <= kItems; ++rank) total_weight += std::pow(rank, -0.99);
  for (int rank = 1; rank <= kItems; ++rank) {
    const double expected = kDraws * std::pow(rank, -0.99) / total_weight;
    EXPECT_NEAR(counts[picker.ItemOfRank(rank - 1)], expected, 5 * std::sqrt(expected)) << rank;
  }
}

TEST(KeyPicker, EveryItemHasOneRank) {
  for (const std::uint64_t count : {1, 2, 10, 64, 990}) {
    const KeyPicker picker(count, Skew::kZipf);
    std::set<std::uint64_t> items;
    for (std::uint64_t rank = 0; rank < count; ++rank) items.insert(picker.ItemOfRank(rank));
    EXPECT_EQ(items.size(), count);
    EXPECT_EQ(*items.rbegin(), count - 1);
  }
}

TEST(KeyPicker, PopularItemsAreReplacedSteadilyWhenTheyDrift) {
  constexpr std::uint64_t kPeriod = 1'000'000;
  const KeyPicker picker(100'000'000, Skew::kZipf, kPeriod);
  const auto kept = [&](std::uint64_t from, std::uint64_t to) {
    int count = 0;
    for (std::uint64_t rank = 0; rank < 1000; ++rank) {
      if (picker.ItemOfRank(rank, from) == picker.ItemOfRank(rank, to)) ++count;
    }
    return count;
  };
  for (const std::uint64_t start : {std::uint64_t{0}, 7 * kPeriod + 5}) {
    EXPECT_NEAR(kept(start, start + kPeriod / 4), 750, 60);
    EXPECT_EQ(kept(start, start + kPeriod), 0);
  }
}

TEST(KeyPicker, APairDiffersEvenWhereRanksMeet) {
  const KeyPicker picker(2, Skew::kZipf, 1);
  std::mt19937_64 random(1);
  for (std::uint64_t time = 0; time < 100; ++time) {
    const auto [first, second] = picker.PickPair(random, time);
    EXPECT_EQ(first + second, 1);
  }
}

}  // namespace
}  // namespace tallyfold
