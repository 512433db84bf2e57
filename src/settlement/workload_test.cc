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

}  // namespace
}  // namespace tallyfold
