#include "stores/paged/cache/bucket_cache.h"

#include <gtest/gtest.h>

#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {
namespace {

constexpr Warmth kNow = 0;
constexpr Warmth kHot = 10;
constexpr std::size_t kAmpleBytes = 1 << 20;

class BucketCacheTest : public testing::Test {
 protected:
  BucketCacheTest() {
    nodes.Grow(2);
    nodes[0].location = nodes[1].location = 1;  // They have pages, so they are clean.
    cache.Put(0, NewBucket(/*whole=*/true));
    Thinning hot{.node = 1,
                 .bucket = NewBucket(/*whole=*/false),
                 .thinned = NewBucket(/*whole=*/false),
                 .coldest = kHot};
    cache.PutThinned(hot);
  }

  BucketRef NewBucket(bool whole) {
    BucketBuilder builder(1);
    builder.AddHeldCell(0, {}, 0);
    builder.EndBucket(pool, {.whole = whole});
    std::vector<HashedBucket> built;
    builder.Finish(built);
    return built.front().bucket;
  }

  // The first that would give way in a cache that is just too full.
  BucketRef Victim(std::size_t thin_bytes) {
    const std::vector<Thinning> chosen = cache.ChooseToThin(
        {.limit_bytes = cache.memory_bytes() - 1, .thin_bytes = thin_bytes}, kNow);
    return chosen.empty() ? BucketRef() : chosen.front().bucket;
  }
  const BucketRef& whole() const { return cache.Find(nodes[0]); }
  const BucketRef& thin() const { return cache.Find(nodes[1]); }

  BlockPool pool{0};
  Nodes nodes{pool};
  BucketCache cache{nodes, pool};
};

TEST_F(BucketCacheTest, TheBarRisesWhileHotKeysAreOverTheirBudgetAndFallsWhileTheyAreUnder) {
  const Warmth least_bar = cache.Bar(kNow);
  EXPECT_EQ(Victim(0), thin());
  EXPECT_EQ(cache.Bar(kNow), kHot);

  EXPECT_EQ(Victim(thin()->memory_bytes()), whole());
  EXPECT_EQ(cache.Bar(kNow), kHot);

  for (int i = 0; i < 100'000; ++i) ASSERT_EQ(Victim(kAmpleBytes), whole());
  EXPECT_EQ(cache.Bar(kNow), least_bar);
}

TEST_F(BucketCacheTest, AWholeBucketGivesWayWhenTheThinOnesAreInUse) {
  const BucketRef in_use = thin();
  EXPECT_EQ(Victim(0), whole());
}

}  // namespace
}  // namespace tallyfold::paged
