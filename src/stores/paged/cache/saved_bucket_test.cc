#include "stores/paged/cache/saved_bucket.h"

#include <gtest/gtest.h>

#include <map>

#include "stores/paged/format/delta.h"

namespace tallyfold::paged {
namespace {

constexpr PageAddress kPage{0x1234'5678};

// A bucket of 20 accounts in shard 0, which was saved while it held the first.
class SavedBucketTest : public testing::Test {
 protected:
  SavedBucketTest() {
    for (int i = 0; keys_.size() < 21; ++i) {
      const std::string key = std::string(64, 'k') + std::to_string(i);
      if (ShardOf(Sha256(key)) == 0) keys_.push_back(key);
    }
    for (std::size_t i = 0; i < 20; ++i) Change(i, "opening");
    delta_.clear();
    PutSavedBucket(record_, 7, kPage, *Thin().bucket);
  }

  void Change(std::size_t index, std::optional<std::string_view> value) {
    const Hash hash = Sha256(keys_[index]);
    std::string after;
    value ? PutEntry(after, "\x81\x02", hash, keys_[index], *value, Sha256(*value))
          : PutDeletedEntry(after, "\x81\x02", hash);
    AmendDelta(delta_, {MarkOf(hash.top(), kShardBits), false, entries_[hash], after});
    entries_[hash] = after;
  }

  HashedBucket Thin() {
    EntryBatch batch;
    EXPECT_TRUE(batch.Add(""));
    for (const auto& [hash, entry] : entries_) EXPECT_TRUE(batch.Extend(entry));
    BucketBuilder builder(BucketBuilder::Roots::kWanted);
    builder.AddThin(kShardBits, batch.run(0), delta_,
                    Spots().set(SpotOf(Sha256(keys_[0]).top(), kShardBits)));
    std::vector<HashedBucket> built;
    builder.Finish(built);
    return built.front();
  }

  // Says whether it came back, and expects it to be what the page would give if so.
  bool Revives(std::string_view record, PageAddress page = kPage) {
    Reader reader(record);
    const SavedBucket saved = ReadSavedBucket(reader);
    if (!reader.ok() || saved.was_whole()) return false;
    const HashedBucket now = Thin();
    BucketHandle handle{.page = {7, page}, .delta = delta_, .root = now.root};
    if (BucketReviver().Revive({&saved, 1}, {&handle, 1}).empty()) return false;
    if (record != record_) return true;
    EXPECT_EQ(handle.bucket->cells(), now.bucket->cells());
    EXPECT_EQ(handle.bucket->body(), now.bucket->body());
    EXPECT_EQ(handle.bucket->Delta(), delta_);
    EXPECT_EQ(handle.bucket->entry_count, entries_.size());
    return true;
  }

  std::string record_;

 private:
  std::vector<std::string> keys_;
  std::map<Hash, std::string> entries_;
  std::string delta_;
};

TEST_F(SavedBucketTest, OutlastsChangesToItsOwnKey) {
  EXPECT_TRUE(Revives(record_));
  Change(0, "changed");
  EXPECT_TRUE(Revives(record_));
}

TEST_F(SavedBucketTest, IsOutdatedByAnotherKeysValue) {
  Change(5, "changed");
  EXPECT_FALSE(Revives(record_));
}

TEST_F(SavedBucketTest, IsOutdatedByANewPageOrADeletedKeyThoughTheRootIsTheSame) {
  EXPECT_FALSE(Revives(record_, {kPage.word + 1}));
  Change(20, "new");
  Change(20, std::nullopt);
  EXPECT_FALSE(Revives(record_));
}

TEST_F(SavedBucketTest, NoWrongBitOfAValueOrAHashGetsThrough) {
  const std::size_t value = record_.find("opening");
  std::size_t revived = 0;
  for (std::size_t bit = 0; bit < 8 * record_.size(); ++bit) {
    std::string wrong = record_;
    wrong[bit / 8] = static_cast<char>(wrong[bit / 8] ^ 1 << bit % 8);
    if (!Revives(wrong)) continue;
    EXPECT_LT(bit / 8, value);
    ++revived;
  }
  // Only the seal covers the node's id, the count of entries, the key's length and its chain.
  EXPECT_LT(revived, 8 * 6);
}

}  // namespace
}  // namespace tallyfold::paged
