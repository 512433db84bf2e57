// What happens when a commit overtakes a reader or a checkpoint, one step at a time.

#include <gtest/gtest.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "merkle/sha256.h"
#include "state/model_checks.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/shard.h"
#include "support/expect.h"

namespace tallyfold::paged {
namespace {

// One shard with one bucket, which has a page.
class Overtaking : public testing::Test {
 protected:
  static constexpr std::size_t kLoadedKeys = 40;

  void SetUp() override {
    KeyValues genesis;
    for (std::size_t i = 0; keys_.size() < 2 * kLoadedKeys; ++i) {
      const std::string key = fmt::format("{:064}", i);
      if (ShardOf(Sha256(key)) != 0) continue;
      if (keys_.size() < kLoadedKeys) genesis[key] = "opening";
      keys_.push_back(key);
    }
    ASSERT_OK(CreateDirectories(*disk_, JoinPath("/state", kMerkleStore)));
    ASSERT_OK(shard_.Examine(std::nullopt));
    ASSERT_OK(shard_.BeginLoad(tip_));
    ASSERT_OK(shard_.LoadChunk(Prefix::Nth(0, kShardBits), ModelEntries(genesis)));
    ASSERT_OK(shard_.FinishLoad());
  }

  void SetFirst(std::size_t count, std::string_view value) {
    std::vector<Write> writes;
    writes.reserve(count);
    for (std::size_t i = 0; i < count; ++i) writes.push_back({keys_[i], value});
    const TestBlock block = BlockOf(writes);
    ASSERT_OK(shard_.Apply(Next(tip_), block.Executed().updates, tip_));
    tip_ = Next(tip_);
  }

  Subtree RootOfBody(std::string_view bytes) const {
    const BucketBody body{shard_.place(), bytes};
    return MakeBuckets({&body, 1})->front().root;
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> disk_ = NewMemoryDisk();
  const StateOptions options_{
      .disk = disk_.get(),
      .runtime = runtime_.get(),
      .directory_of = [](std::string_view name) { return JoinPath("/state", name); },
      .memory_bytes = 20 << 20,
      .tuning = {.segment_bytes = 8192}};
  Shard shard_{options_, 0};
  Tree& tree_ = shard_.tree();
  std::vector<std::string> keys_;
  Version tip_{};
};

TEST_F(Overtaking, APageThatIsReadWhileItsDeltaGrowsReachesTheCacheAsItIsThen) {
  const Hash key_hash = Sha256(keys_[1]);
  Tree::Reservation reservation;
  ASSERT_OK(tree_.Reserve({&key_hash, 1}, reservation));
  ASSERT_EQ(reservation.missing.size(), 1);
  SetFirst(1, "changed");
  tree_.EmptyCache();

  ASSERT_OK(LoadBuckets(*disk_, reservation.missing, {}));
  const BucketRef cached = tree_.WholeBucketOf(0)->bucket;
  ASSERT_NE(cached, nullptr);
  EXPECT_EQ(RootOfBody(cached->body()), tree_.summary().root);
}

TEST_F(Overtaking, ACheckpointGetsADirtyBucketAsItWasCaptured) {
  // The second splits it.
  for (const std::size_t changed_keys : {kLoadedKeys, 2 * kLoadedKeys}) {
    SetFirst(kLoadedKeys, "captured");
    const Subtree captured_root = tree_.summary().root;
    tree_.CaptureCheckpoint({});
    SetFirst(changed_keys, "later");

    const std::vector<DirtyBucket> taken = tree_.TakeCaptured(10);
    ASSERT_EQ(taken.size(), 1);
    EXPECT_EQ(taken[0].root, captured_root);
    EXPECT_EQ(RootOfBody(taken[0].body), captured_root);
    const PageAddress page{1};
    tree_.Written(taken, {&page, 1});
    EXPECT_EQ(tree_.WholeBucketOf(0)->page.address, PageAddress{});
  }
}

TEST_F(Overtaking, ABucketThatChangesWhileItIsWrittenIsTakenAgain) {
  const PageAddress page{1};
  SetFirst(kLoadedKeys, "first");
  std::vector<DirtyBucket> taken = tree_.TakeDirty(10);
  SetFirst(1, "second");
  tree_.Written(taken, {&page, 1});
  EXPECT_GT(tree_.summary().dirty_bytes, 0);

  taken = tree_.TakeDirty(10);
  ASSERT_EQ(taken.size(), 1);
  EXPECT_EQ(RootOfBody(taken[0].body), tree_.summary().root);
  tree_.Written(taken, {&page, 1});
  EXPECT_EQ(tree_.summary().dirty_bytes, 0);
}

}  // namespace
}  // namespace tallyfold::paged
