// A restart that must replay one block which touches more buckets than fit in memory.

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "merkle/sha256.h"
#include "state/model_checks.h"
#include "stores/paged/shard.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

constexpr std::size_t kAccounts = 30'000;
// The shard has about 1 MB of this, and its buckets take 4 MB.
constexpr std::uint64_t kMemoryBytes = 20 << 20;

// All of them fall in shard 0, and are as long as an entry can hold.
std::vector<std::string> Accounts(std::size_t count) {
  std::vector<std::string> keys;
  for (std::size_t i = 0; keys.size() < count; ++i) {
    std::string key = fmt::format("{:0100}", i);
    if (ShardOf(Sha256(key)) == 0) keys.push_back(std::move(key));
  }
  return keys;
}

// One shard with no checkpointer, so that its blocks stay in the log.
class WideReplay : public testing::Test {
 protected:
  void Load(std::span<const std::string> keys) {
    KeyValues genesis;
    for (const std::string& key : keys) genesis[key] = "opening";
    ASSERT_OK(CreateDirectories(*disk_, JoinPath("/state", paged::kMerkleStore)));
    shard_.emplace(options_, 0);
    ASSERT_OK(shard_->Examine(std::nullopt));
    ASSERT_OK(shard_->BeginLoad(tip_));
    ASSERT_OK(shard_->LoadChunk(Prefix::Nth(0, kShardBits), ModelEntries(genesis)));
    ASSERT_OK(shard_->FinishLoad());
    ASSERT_OK(shard_->Flush(tip_));
  }

  void Commit(std::span<const std::string> keys, std::string_view value) {
    std::vector<Write> writes;
    writes.reserve(keys.size());
    for (const std::string& key : keys) writes.push_back({key, value});
    const TestBlock block = BlockOf(writes);
    ASSERT_OK(shard_->Apply(Next(tip_), block.Executed().updates, tip_));
    tip_ = Next(tip_);
    ASSERT_OK(shard_->Flush(tip_));
    marked_ = shard_->ProgressAt(tip_);
  }

  void ExpectRestartWithinMemory() {
    const paged::Tree::Summary before = shard_->tree().summary();
    shard_.emplace(options_, 0);
    ASSERT_OK(shard_->Examine(marked_));
    ASSERT_OK(shard_->Cut(marked_));
    ASSERT_OK(shard_->Resume(tip_));
    const paged::Tree::Summary after = shard_->tree().summary();
    EXPECT_EQ(after.root, before.root);
    EXPECT_EQ(after.key_count, before.key_count);
    EXPECT_EQ(after.node_count, before.node_count);
    // The last lot comes on top of what the cache holds.
    EXPECT_LT(after.cached_bytes, 2 * shard_->tree().memory_bytes());
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> disk_ = NewMemoryDisk();
  const StateOptions options_{
      .disk = disk_.get(),
      .runtime = runtime_.get(),
      .directory_of = [](std::string_view name) { return JoinPath("/state", name); },
      .memory_bytes = kMemoryBytes};
  std::optional<paged::Shard> shard_;
  Version tip_{};
  Progress marked_;
};

TEST_F(WideReplay, StaysWithinItsMemory) {
  const std::vector<std::string> keys = Accounts(kAccounts * 3 / 2);
  ASSERT_NO_FATAL_FAILURE(Load(std::span(keys).first(kAccounts)));
  // The new keys split buckets all through the block.
  ASSERT_NO_FATAL_FAILURE(Commit(keys, "first"));
  ASSERT_NO_FATAL_FAILURE(ExpectRestartWithinMemory());
  // The next start checkpoints between the two, and the one after it reads those pages.
  ASSERT_NO_FATAL_FAILURE(Commit(keys, "second"));
  ASSERT_NO_FATAL_FAILURE(ExpectRestartWithinMemory());
  ASSERT_NO_FATAL_FAILURE(ExpectRestartWithinMemory());
  EXPECT_EQ(shard_->replayed_versions(), 1);
}

// Each lot puts thousands of keys in one bucket.
TEST_F(WideReplay, WritesNoBucketBeforeItSplits) {
  const std::vector<std::string> keys = Accounts(kAccounts);
  ASSERT_NO_FATAL_FAILURE(Load(std::span(keys).first(300)));
  ASSERT_NO_FATAL_FAILURE(Commit(keys, "first"));
  ExpectRestartWithinMemory();
}

}  // namespace
}  // namespace tallyfold
