#include "stores/paged/tree/bodies.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {
namespace {

// Enough buckets to fill the lanes at every height, and few enough to stay in the cache.
constexpr std::size_t kBucketsPerPlan = 12;

std::vector<Entry> EntriesOfWhole(const Bucket& bucket) {
  TF_CHECK(bucket.whole != 0);
  return KeyedEntries(bucket.body());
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

// Takes the cell's own from the front of `old`.
std::string OldCell(const Bucket& bucket, const Cell& cell, std::span<const Entry>& old,
                    std::size_t& entry_count) {
  const std::vector<Entry> entries = KeyedEntries(cell.entries());
  auto next = entries.begin();
  std::string bytes;
  for (; !old.empty() && SpotOf(old[0].key_hash.top(), bucket.depth) < cell.end();
       old = old.subspan(1)) {
    for (; next != entries.end() && next->key_hash <= old[0].key_hash; ++next) {
      if (next->key_hash != old[0].key_hash) {
        bytes.append(next->encoded);
      } else {
        --entry_count;
      }
    }
    if (!old[0].present() && old[0].chain.empty()) continue;
    bytes.append(old[0].encoded);
    ++entry_count;
  }
  for (; next != entries.end(); ++next) bytes.append(next->encoded);
  return bytes;
}

}  // namespace

Result<std::vector<HashedBucket>> MakeBuckets(std::span<const BucketBody> bodies) {
  std::vector<HashedBucket> buckets;
  buckets.reserve(bodies.size());
  BucketBuilder builder(BucketBuilder::Roots::kWanted);
  PageEntries entries;
  while (!bodies.empty()) {
    const auto group = bodies.first(std::min(bodies.size(), kBucketsPerPlan));
    bodies = bodies.subspan(group.size());
    entries.Clear();
    for (const BucketBody& body : group) entries.Add(body);
    if (entries.Decode()) {
      return Error(Code::kCorrupt, "a bucket's keys are malformed, out of order or out of place");
    }
    builder.ReserveEntries(entries.entry_count());
    for (std::size_t i = 0; i < group.size(); ++i) {
      builder.AddWhole(group[i].place.depth, entries.of(i), group[i].delta);
    }
    builder.Finish(buckets);
  }
  return buckets;
}

std::string OutlineOfSplit(const Bucket& bucket, const Place& place, std::size_t bucket_keys) {
  std::string outline;
  Outline(EntriesOfWhole(bucket), place, bucket_keys, outline);
  return outline;
}

Result<std::vector<PlacedBucket>> SplitBucket(const Bucket& bucket, const Place& place,
                                              std::string_view outline) {
  TF_ASSIGN(const std::vector<Place> places, PlacesOf(place, outline));
  if (places.size() < 2) return Error(Code::kCorrupt, "a split leaves its bucket whole");
  const std::vector<Entry> entries = EntriesOfWhole(bucket);
  std::vector<BucketBody> bodies;
  std::size_t begin = 0;
  for (const Place& part : places) {
    const std::size_t count = CountThrough(entries, part);
    const std::size_t end = count == entries.size()
                                ? bucket.body().size()
                                : entries[count].encoded.data() - bucket.body().data();
    bodies.push_back({part, bucket.body().substr(begin, end - begin)});
    begin = end;
  }
  TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(bodies));
  std::vector<PlacedBucket> parts;
  parts.reserve(places.size());
  for (std::size_t i = 0; i < places.size(); ++i)
    parts.push_back({places[i], std::move(buckets[i])});
  return parts;
}

BucketRef WithoutForgotten(const Bucket& bucket, std::uint64_t forget_before) {
  std::vector<CellPatch> patches;
  std::vector<EntryView> entries;
  std::string bytes;
  std::size_t entry_count = 0;
  for (Cell cell(bucket);; cell.Next()) {
    const std::size_t begin = bytes.size();
    entries.clear();
    TF_CHECK(cell.held() && ViewEntries(cell.entries(), entries));
    for (const EntryView& entry : entries) {
      if (entry.IsForgotten(forget_before)) continue;
      bytes.append(entry.encoded);
      ++entry_count;
    }
    CellPatch& patch = patches.emplace_back();
    patch.Aim(bucket, cell);
    patch.subtree = {cell.hash(), cell.shape()};
    patch.new_bytes = bytes.size() - begin;
    if (cell.last()) break;
  }
  if (entry_count == bucket.entry_count) return nullptr;
  return BucketPatch{patches, bytes, {}, entry_count}.ApplyToCopy(bucket);
}

BucketRef WithOldEntries(const Bucket& bucket, std::string_view old_entries,
                         std::string_view delta) {
  std::vector<Entry> sorted = KeyedEntries(old_entries);
  std::ranges::stable_sort(sorted, {}, &Entry::key_hash);
  std::span<const Entry> entries(sorted.begin(),
                                 std::ranges::unique(sorted, {}, &Entry::key_hash).begin());

  std::vector<CellPatch> patches;
  std::string all_bytes;
  std::size_t entry_count = bucket.entry_count;
  for (Cell cell(bucket); !entries.empty();) {
    if (!cell.Seek(SpotOf(entries[0].key_hash.top(), bucket.depth)).held()) return nullptr;
    const std::string bytes = OldCell(bucket, cell, entries, entry_count);
    std::vector<Entry> decoded = KeyedEntries(bytes);
    HashValues(decoded);
    CellPatch& patch = patches.emplace_back();
    patch.Aim(bucket, cell);
    patch.subtree = RootOfEntries(decoded, bucket.depth + cell.depth());
    patch.new_bytes = bytes.size();
    all_bytes.append(bytes);
  }
  return BucketPatch{patches, all_bytes, delta, entry_count}.ApplyToCopy(bucket);
}

}  // namespace tallyfold::paged
