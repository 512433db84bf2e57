#include "stores/paged/tree/bucket.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "stores/paged/format/delta.h"
#include "stores/paged/format/entry_batch.h"
#include "stores/paged/tree/bodies.h"
#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {
namespace {

std::string_view BytesOf(const Bucket& bucket) {
  return {reinterpret_cast<const char*>(&bucket), bucket.size_bytes()};
}

// Some cells grow while others shrink, so the entries between them move both ways.
TEST(BucketPatchTest, GivesTheSameCellsInPlaceAsInACopy) {
  constexpr std::size_t kLongestBytes = 40;
  const BucketBody empty{Place::OfShard(0)};
  const BucketRef first = MakeBuckets({&empty, 1})->front().bucket;
  Bucket roomy = *first;
  roomy.body_bytes = (kWholeCellCount + 1) * kLongestBytes;
  const std::shared_ptr<Bucket> bucket = NewBucket(roomy);
  BucketPatch().Apply(*first, *bucket);

  std::mt19937_64 random(1);
  const auto any_bytes = [&] {
    std::string bytes(random() % kLongestBytes, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  };
  std::array<std::string, kWholeCellCount> entries;
  std::array<Subtree, kWholeCellCount> subtrees;
  for (int round = 0; round < 5000; ++round) {
    std::vector<CellPatch> cells;
    std::string new_entries;
    for (std::size_t i = 0; i < kWholeCellCount; ++i) {
      if (random() % 2 == 0) continue;
      new_entries += entries[i] = any_bytes();
      cells.emplace_back().Aim(*bucket, Cell(*bucket).Seek(i * kSpotCount / kWholeCellCount));
      cells.back().new_bytes = entries[i].size();
      cells.back().subtree = subtrees[i] =
          entries[i].empty() ? Subtree() : Subtree::Leaf(Sha256(entries[i]));
    }
    const std::string delta = any_bytes();
    const BucketPatch patch{cells, new_entries, delta};
    const BucketRef copy = patch.ApplyToCopy(*bucket);
    patch.Apply(*bucket, *bucket);

    ASSERT_EQ(BytesOf(*bucket), BytesOf(*copy));
    ASSERT_EQ(bucket->Delta(), delta);
    Cell cell(*bucket);
    for (std::size_t i = 0; i < kWholeCellCount; ++i) {
      ASSERT_EQ(cell.Seek(i * kSpotCount / kWholeCellCount).entries(), entries[i]);
      ASSERT_EQ(Subtree(cell.hash(), cell.shape()), subtrees[i]);
    }
  }
}

// The entries of 48 accounts, as a bucket at the root of the tree.
class ThinBucketTest : public testing::Test {
 protected:
  ThinBucketTest() {
    std::map<Hash, std::string> keys;
    for (int i = 0; i < 48; ++i) {
      const std::string key = std::string(64, 'k') + std::to_string(i);
      keys[Sha256(key)] = key;
    }
    for (const auto& [hash, key] : keys)
      PutEntry(body_, {}, hash, key, "balance!", Sha256("balance!"));
    EXPECT_TRUE(batch_.Add(body_));
    batch_.HashKeys();
    batch_.HashValues();
  }

  const EntryView& entry(std::size_t index) { return batch_.run(0)[index]; }
  std::uint64_t top(std::size_t index) { return entry(index).key_hash->top(); }
  Spots SpotsOf(std::initializer_list<std::size_t> indexes) {
    Spots spots;
    for (const std::size_t index : indexes) spots.set(SpotOf(top(index), 0));
    return spots;
  }
  HashedBucket Thin(const Spots& wanted, std::string_view delta = "") {
    BucketBuilder builder(BucketBuilder::Roots::kWanted);
    builder.AddThin(0, batch_.run(0), delta, wanted);
    std::vector<HashedBucket> built;
    builder.Finish(built);
    return built.front();
  }

 private:
  std::string body_;
  EntryBatch batch_;
};

TEST_F(ThinBucketTest, OneHotKeyIsProvedWithOnlyTheHashesBesideItsPath) {
  for (std::size_t index = 0; index < 48; ++index) {
    const HashedBucket thin = Thin(SpotsOf({index}));
    std::vector<Subtree> siblings;
    const Cell cell = EnterCell(*thin.bucket, top(index), siblings);
    const auto empty = std::ranges::count(siblings, Subtree());
    EXPECT_EQ(thin.bucket->cells_bytes,
              1 + siblings.size() + (siblings.size() - empty) * sizeof(Hash));

    std::vector<Entry> entries = KeyedEntries(cell.entries());
    HashValues(entries);
    Subtree root = RootOfEntries(entries, cell.depth());
    for (std::size_t depth = siblings.size(); depth-- > 0;) {
      const bool right = (top(index) << depth) >> 63 == 1;
      root = right ? Join(siblings[depth], root) : Join(root, siblings[depth]);
    }
    EXPECT_EQ(root, thin.root);
  }
}

TEST_F(ThinBucketTest, ThinningTwoKeysToOneGivesWhatThePageWould) {
  const HashedBucket two = Thin(SpotsOf({3, 40}));
  BucketBuilder builder(BucketBuilder::Roots::kUnwanted);
  builder.AddThinner(*two.bucket, SpotsOf({40}));
  std::vector<HashedBucket> built;
  builder.Finish(built);
  EXPECT_EQ(BytesOf(*built.front().bucket), BytesOf(*Thin(SpotsOf({40})).bucket));
}

TEST_F(ThinBucketTest, AColdKeyBesideAHotOneIsCheckedByItsCellAlone) {
  const HashedBucket hot = Thin(SpotsOf({3}));
  const auto recut = [&](std::optional<std::size_t> wrong) {
    std::vector<EntryView> entries;
    entries.reserve(48);
    for (std::size_t index = 0; index < 48; ++index) entries.push_back(entry(index));
    const Hash other = Sha256("another balance");
    if (wrong) entries[*wrong].value_hash = &other;
    BucketBuilder builder(BucketBuilder::Roots::kWanted);
    builder.AddRecut(*hot.bucket, entries, "", SpotsOf({3, 40}));
    std::vector<HashedBucket> built;
    builder.Finish(built);
    return built.front();
  };
  const std::string both(BytesOf(*Thin(SpotsOf({3, 40})).bucket));
  EXPECT_EQ(recut({}).root, hot.root);
  EXPECT_EQ(BytesOf(*recut({}).bucket), both);

  // A wrong entry either spoils the root or has no part in the bucket.
  std::size_t unused = 0;
  for (std::size_t wrong = 0; wrong < 48; ++wrong) {
    const HashedBucket made = recut(wrong);
    if (made.root != hot.root) continue;
    EXPECT_TRUE(wrong != 3 && wrong != 40);
    EXPECT_EQ(BytesOf(*made.bucket), both);
    ++unused;
  }
  EXPECT_GT(unused, 12);
}

TEST_F(ThinBucketTest, AHotKeysChangeIsStoredOnceAndItsDeltaComesBackWhole) {
  const auto change = [&](std::size_t index, std::string_view before, std::string_view value,
                          std::string& delta) {
    const std::string key(entry(index).size_bytes - entry(index).value.size(), 'k');
    std::string after;
    PutEntry(after, "\x81\x02", *entry(index).key_hash, key, value, Sha256(value));
    AmendDelta(delta, {.mark = MarkOf(top(index), 0), .before = before, .after = after});
    return after;
  };
  // Cold keys have changed on both sides of it.
  std::string delta;
  change(3, entry(3).encoded, "cold one", delta);
  change(40, entry(40).encoded, "cold two", delta);
  const std::size_t cold_bytes = delta.size();
  BucketRef bucket = Thin(SpotsOf({24}), delta).bucket;
  ASSERT_EQ(bucket->body(), entry(24).encoded);

  for (const std::string_view value : {"hot", "a longer balance", "cold one", "hot"}) {
    const std::string after = change(24, bucket->body(), value, delta);
    CellPatch cell{.new_bytes = static_cast<Cell::Length>(after.size())};
    cell.Aim(*bucket, Cell::Of(*bucket, top(24)));
    bucket = BucketPatch{{&cell, 1}, after, delta, 48}.ApplyToCopy(*bucket);

    EXPECT_EQ(bucket->body(), after);
    EXPECT_EQ(bucket->Delta(), delta);
    EXPECT_LE(bucket->Delta().size(), bucket->MostDeltaBytes());
    EXPECT_LE(bucket->delta_bytes, cold_bytes + 5);
  }
}

}  // namespace
}  // namespace tallyfold::paged
