#include "stores/paged/bucket.h"

#include <algorithm>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/entry.h"

namespace tallyfold::paged {
namespace {

// Enough buckets to fill the lanes at every height, and few enough to stay in the cache.
constexpr std::size_t kBucketsPerPlan = 12;

std::vector<Entry> KeyedEntries(const Bucket& bucket) {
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

PlannedBucket Plan(const BucketBody& body, std::span<const Entry> entries, HashPlan& plan,
                   std::vector<HashPlan::Leaf>& leaves) {
  BucketParts parts{.entry_count = static_cast<std::uint32_t>(entries.size())};
  auto next = entries.begin();
  std::size_t end = 0;
  for (std::size_t cell = 0; cell < kCellCount; ++cell) {
    leaves.clear();
    for (; next != entries.end() && CellOf(body.place, next->key_hash.top()) == cell; ++next) {
      end += next->encoded.size();
      if (next->present()) leaves.push_back({&next->key_hash, &next->value_hash});
    }
    parts.cell_ends[cell] = end;
    parts.cell_roots[cell] = plan.Over(leaves, body.place.depth + kCellBits);
  }
  return {*body.pool, body.bytes, parts, plan};
}

}  // namespace

PlannedBucket::PlannedBucket(BlockPool& pool, std::string_view body, const BucketParts& parts,
                             HashPlan& plan)
    : bucket_(new(pool.Allocate(sizeof(Bucket) + body.size())) Bucket{
          .entry_count = parts.entry_count, .pool = &pool, .cell_ends = parts.cell_ends}),
      owner_(bucket_),
      cell_roots_(parts.cell_roots) {
  TF_CHECK(parts.cell_ends.back() == body.size());
  // With g++ 12, std::ranges::copy would move these a byte at a time.
  body.copy(reinterpret_cast<char*>(bucket_ + 1), body.size());
  std::array<HashPlan::Future, kCellCount> level = cell_roots_;
  for (std::size_t width = kCellCount / 2; width > 0; width /= 2) {
    for (std::size_t i = 0; i < width; ++i) level[i] = plan.Join(level[2 * i], level[2 * i + 1]);
  }
  root_ = level[0];
}

BucketRef PlannedBucket::Finish() && {
  for (std::size_t i = 0; i < kCellCount; ++i) bucket_->cell_roots[i] = cell_roots_[i].Get();
  bucket_->root = root_.Get();
  return std::move(owner_);
}

Result<std::vector<BucketRef>> MakeBuckets(std::span<const BucketBody> bodies) {
  std::vector<BucketRef> buckets;
  buckets.reserve(bodies.size());
  const std::size_t width = std::min(bodies.size(), kBucketsPerPlan) * kCellCount * kUsualCellKeys;
  HashPlan plan(width / 2);
  std::vector<Entry> entries;
  entries.reserve(width);
  std::vector<std::size_t> starts;
  std::vector<HashPlan::Leaf> leaves;
  std::vector<PlannedBucket> planned;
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
      planned.push_back(Plan(group[i], own, plan, leaves));
    }
    plan.Run();
    for (PlannedBucket& one : planned) buckets.push_back(std::move(one).Finish());
    planned.clear();
    plan.Clear();
  }
  return buckets;
}

std::string OutlineOfSplit(const Bucket& bucket, const Place& place, std::size_t bucket_keys) {
  std::string outline;
  Outline(KeyedEntries(bucket), place, bucket_keys, outline);
  return outline;
}

Result<std::vector<PlacedBucket>> SplitBucket(const Bucket& bucket, const Place& place,
                                              std::string_view outline) {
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
    bodies.push_back({part, bucket.body().substr(begin, end - begin), bucket.pool});
    begin = end;
  }
  TF_ASSIGN(std::vector<BucketRef> buckets, MakeBuckets(bodies));
  std::vector<PlacedBucket> parts;
  parts.reserve(places.size());
  for (std::size_t i = 0; i < places.size(); ++i)
    parts.push_back({places[i], std::move(buckets[i])});
  return parts;
}

}  // namespace tallyfold::paged
