#include "stores/paged/cache/evictor.h"

#include <gtest/gtest.h>

#include "stores/paged/tree/bodies.h"

namespace tallyfold::paged {
namespace {

constexpr std::uint64_t kNow = 1 << 20;
constexpr NodeId kBuckets = 200;
constexpr std::size_t kKeys = 48;

// Whole buckets, all clean. The first key of every fourth one has changed often.
class EvictorTest : public testing::Test {
 protected:
  EvictorTest() {
    nodes_.Grow(kBuckets);
    for (NodeId id = 0; id < kBuckets; ++id) {
      nodes_.SetPage(nodes_[id], {1});
      cache_.Put(id, *NewWhole(id % 4 == 0 ? 5 : 0));
    }
  }

  BucketRef NewWhole(std::size_t changes) const {
    std::string chain;
    for (; changes > 0; --changes) {
      const Warmth before = scale_.Of(chain);
      ExtendChain(chain, kNow - changes, 0, 0);
      scale_.Count(chain, before);
    }
    std::string bytes;
    for (std::size_t key = 0; key < kKeys; ++key) {
      const Hash key_hash = Prefix::Nth(key * kSpotCount / kKeys, kShardBits + kSpotBits).bits;
      PutEntry(bytes, key == 0 ? chain : "", key_hash, std::string(64, 'k'), "00000000", {});
    }
    const BucketBody body{Place::OfShard(0), bytes};
    return MakeBuckets({&body, 1})->front().bucket;
  }

  void Trim(std::size_t limit_bytes) {
    while (evictor_.ThinSome(limit_bytes, kNow)) {
    }
  }
  bool IsWhole(NodeId id) const { return nodes_[id].has_cells && cache_.Find(nodes_[id])->whole; }

  const HeatScale scale_{1 << 30};
  ChunkPool pool_{0};
  Nodes nodes_{pool_};
  BucketCache cache_{nodes_, pool_};
  Evictor evictor_{nodes_, cache_, scale_};
};

TEST_F(EvictorTest, HotKeysOutlastTheirBuckets) {
  constexpr std::size_t kLimitBytes = kBuckets / 4 * 2 * kThinKeyBytes;
  Trim(kLimitBytes);
  EXPECT_LE(cache_.memory_bytes(), kLimitBytes);
  for (NodeId id = 0; id < kBuckets; id += 4) {
    ASSERT_TRUE(nodes_[id].has_cells);
    EXPECT_TRUE(Cell(*cache_.Find(nodes_[id])).held());
  }
}

TEST_F(EvictorTest, ABucketThatClientsReadOutlastsTheOthers) {
  cache_.StandingOf(nodes_[1]).reads = UINT8_MAX;
  Trim(cache_.memory_bytes() / 10);
  EXPECT_TRUE(IsWhole(1));
}

TEST_F(EvictorTest, DirtyBucketsStayAndPinnedOnesUntilTheirLastPinEnds) {
  // The tickets come round between the two pins.
  for (std::size_t i = 0; i < UINT16_MAX - 1; ++i) evictor_.NewPin();
  for (NodeId id = 0; id < kBuckets; ++id) cache_.StandingOf(nodes_[id]).ticket = 100;
  nodes_.SetPage(nodes_[1], {});
  CachePin earlier = evictor_.NewPin();
  CachePin later = evictor_.NewPin();
  ASSERT_LT(*later, *earlier);
  evictor_.Pin(nodes_[2], earlier);
  evictor_.Pin(nodes_[3], later);
  evictor_.Pin(nodes_[3], earlier);

  Trim(0);
  EXPECT_TRUE(IsWhole(1) && IsWhole(2) && IsWhole(3));
  earlier.reset();
  Trim(0);
  EXPECT_TRUE(IsWhole(1) && !IsWhole(2) && IsWhole(3));
  later.reset();
  Trim(0);
  EXPECT_TRUE(IsWhole(1));
  EXPECT_EQ(cache_.memory_bytes(), cache_.BytesOf(nodes_[1]));
}

}  // namespace
}  // namespace tallyfold::paged
