#include "stores/paged/tree/bodies.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {
namespace {

// Enough buckets to fill the lanes at every height, and few enough to stay in the cache.
constexpr std::size_t kBucketsPerPlan = 12;

std::vector<Entry> KeyedEntries(const Bucket& bucket) {
  TF_CHECK(bucket.whole != 0);
  std::vector<Entry> entries;
  TF_CHECK(DecodeEntries(bucket.body(), entries).ok());
  HashKeys(entries);
  return entries;
}

// How many of the entries come no later than the end of `place`.
std::size_t CountThrough(std::span<const Entry> entries, const Place& place) {
  return std::ranges::partition_point(
             entries, [&](const Entry& entry) { return entry.key_hash.top() <= place.last(); }) -
         entries.begin();
}

void Outline(std::span<const Entry> entries, const Place& place, std::size_t bucket_keys,
             std::string& outline) {
  if (entries.size() <= bucket_keys || place.depth == kMaxBucketDepth) {
    return PutByte(outline, place.depth);
  }
  const std::size_t left_count = CountThrough(entries, place.Child(false));
  Outline(entries.first(left_count), place.Child(false), bucket_keys, outline);
  Outline(entries.subspan(left_count), place.Child(true), bucket_keys, outline);
}

bool InOrderAndPlace(std::span<const Entry> entries, const Place& place) {
  if (entries.empty()) return true;
  const auto out_of_order = [](const Entry& a, const Entry& b) { return a.key_hash >= b.key_hash; };
  return std::ranges::adjacent_find(entries, out_of_order) == entries.end() &&
         place.Contains(entries.front().key_hash.top()) &&
         place.Contains(entries.back().key_hash.top());
}

void Plan(const BucketBody& body, std::span<const Entry> entries, BucketBuilder& builder,
          std::vector<HashPlan::Leaf>& leaves) {
  const auto cell_of = [&](const Entry& entry) {
    return (entry.key_hash.top() << body.place.depth) >> (64 - kWholeCellDepth);
  };
  auto next = entries.begin();
  for (std::size_t cell = 0; cell < kWholeCellCount; ++cell) {
    leaves.clear();
    std::size_t bytes = 0;
    for (; next != entries.end() && cell_of(*next) == cell; ++next) {
      bytes += next->encoded.size();
      if (next->present()) leaves.push_back({&next->key_hash, &next->value_hash});
    }
    builder.AddHeldCell(kWholeCellDepth,
                        builder.plan().Over(leaves, body.place.depth + kWholeCellDepth), bytes);
  }
  builder.EndBucket(*body.pool, {.depth = body.place.depth,
                                 .entry_count = entries.size(),
                                 .whole = true,
                                 .body = body.bytes,
                                 .delta = body.delta});
}

}  // namespace

Result<std::vector<HashedBucket>> MakeBuckets(std::span<const BucketBody> bodies) {
  std::vector<HashedBucket> buckets;
  buckets.reserve(bodies.size());
  const std::size_t width =
      std::min(bodies.size(), kBucketsPerPlan) * kWholeCellCount * kUsualCellKeys;
  BucketBuilder builder(width / 2);
  std::vector<Entry> entries;
  entries.reserve(width);
  std::vector<std::size_t> starts;
  std::vector<HashPlan::Leaf> leaves;
  while (!bodies.empty()) {
    const auto group = bodies.first(std::min(bodies.size(), kBucketsPerPlan));
    bodies = bodies.subspan(group.size());
    entries.clear();
    starts.assign(1, 0);
    for (const BucketBody& body : group) {
      TF_TRY(DecodeEntries(body.bytes, entries));
      starts.push_back(entries.size());
    }
    HashKeys(entries);
    HashValues(entries);
    for (std::size_t i = 0; i < group.size(); ++i) {
      const auto own = std::span(entries).subspan(starts[i], starts[i + 1] - starts[i]);
      if (!InOrderAndPlace(own, group[i].place)) {
        return Error(Code::kCorrupt, "a bucket's keys are out of order or out of place");
      }
      Plan(group[i], own, builder, leaves);
    }
    builder.Finish(buckets);
  }
  return buckets;
}

std::string OutlineOfSplit(const Bucket& bucket, const Place& place, std::size_t bucket_keys) {
  std::string outline;
  Outline(KeyedEntries(bucket), place, bucket_keys, outline);
  return outline;
}

Result<std::vector<PlacedBucket>> SplitBucket(const Bucket& bucket, const Place& place,
                                              std::string_view outline, BlockPool& pool) {
  TF_ASSIGN(const std::vector<Place> places, PlacesOf(place, outline));
  if (places.size() < 2) return Error(Code::kCorrupt, "a split leaves its bucket whole");
  const std::vector<Entry> entries = KeyedEntries(bucket);
  std::vector<BucketBody> bodies;
  std::size_t begin = 0;
  for (const Place& part : places) {
    const std::size_t count = CountThrough(entries, part);
    const std::size_t end = count == entries.size()
                                ? bucket.body().size()
                                : entries[count].encoded.data() - bucket.body().data();
    bodies.push_back({part, bucket.body().substr(begin, end - begin), &pool});
    begin = end;
  }
  TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(bodies));
  std::vector<PlacedBucket> parts;
  parts.reserve(places.size());
  for (std::size_t i = 0; i < places.size(); ++i)
    parts.push_back({places[i], std::move(buckets[i])});
  return parts;
}

}  // namespace tallyfold::paged
