#include "stores/paged/tree/bucket.h"

#include <gtest/gtest.h>

#include <random>

#include "stores/paged/tree/bodies.h"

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
    ASSERT_EQ(bucket->delta(), delta);
    Cell cell(*bucket);
    for (std::size_t i = 0; i < kWholeCellCount; ++i) {
      ASSERT_EQ(cell.Seek(i * kSpotCount / kWholeCellCount).entries(), entries[i]);
      ASSERT_EQ(Subtree(cell.hash(), cell.shape()), subtrees[i]);
    }
  }
}

}  // namespace
}  // namespace tallyfold::paged
