// The tree at its tip: finding buckets.

#include "stores/paged/tree/tree.h"

#include <algorithm>

#include "base/check.h"
#include "stores/paged/format/delta.h"

namespace tallyfold::paged {
namespace {

// The coldest key that a cache holds then changes a dozen times in each half-life.
constexpr std::uint64_t kHalfLifePerMemoryByte = 48;

// A thin bucket cannot be given a new page, so it is read whole before its delta grows long.
constexpr std::size_t kLongestThinDeltaBytes = 1024;

// The hashes of the bucket that starts at `begin`.
std::span<const Hash> KeysOfBucket(std::span<const Hash> key_hashes, std::span<const Reached> found,
                                   std::size_t begin) {
  std::size_t end = begin + 1;
  while (end < found.size() && found[end].id == found[begin].id) ++end;
  return key_hashes.subspan(begin, end - begin);
}

std::size_t CountDistinct(std::span<const Hash> ascending) {
  std::size_t count = 1;
  for (std::size_t i = 1; i < ascending.size(); ++i) {
    count += ascending[i] != ascending[i - 1] ? 1 : 0;
  }
  return count;
}

std::size_t DeltaBytesAfter(std::string_view delta, std::span<const Hash> key_hashes) {
  return delta.size() + CountDistinct(key_hashes) * kUsualDeltaRecordBytes;
}

// The bucket holds their cells.
std::size_t CountNewKeys(const Bucket& bucket, std::span<const Hash> ascending) {
  std::vector<Entry> entries;
  TF_CHECK(DecodeEntries(bucket.body(), entries).ok());
  HashKeys(entries);
  return CountDistinct(ascending) - std::ranges::count_if(entries, [&](const Entry& entry) {
           return std::ranges::binary_search(ascending, entry.key_hash);
         });
}

}  // namespace

Tree::Tree(const Place& place, PageFiles& pages, const TreeOptions& options)
    : place_(place),
      pages_(pages),
      memory_bytes_(options.memory_bytes),
      bucket_keys_(options.bucket_keys),
      heat_scale_(kHalfLifePerMemoryByte * options.memory_bytes + 1) {}

Tree::Summary Tree::summary() const {
  const std::lock_guard lock(mutex_);
  const std::size_t thin_bytes = cache_.memory_bytes() - cache_.whole_bytes();
  return {.tip = tip_,
          .root = nodes_.SubtreeOf(nodes_[kRootNode]),
          .key_count = key_count_,
          .node_count = nodes_.size(),
          .changed_nodes = changed_.size(),
          .changed_buckets = changed_buckets_,
          .changed_bytes = changed_bytes_,
          .dirty_bytes = dirty_bytes_,
          .cached_bytes = cache_.memory_bytes(),
          .cache_limit_bytes = CacheShare(),
          .loan_bytes = loan_bytes_,
          .unfilled_bytes = CacheLimit() - std::min(CacheLimit(), cache_.memory_bytes()),
          .cache_outgrown = evictor_.has_thinned() || thin_bytes > 0,
          .region_depth = nodes_.region_depth(),
          .absent_regions = nodes_.absent_count()};
}

BucketHandle Tree::UnloadedHandle(NodeId id, const Place& place) {
  const Node& node = nodes_[id];
  return {.tree = this,
          .place = place,
          .page = pages_.Hold(id, nodes_.PageOf(node)),
          .delta = cache_.DeltaOf(node),
          .root = nodes_.SubtreeOf(node),
          .version = tip_.version};
}

BucketHandle Tree::ThinHandle(NodeId id, const Place& place, std::size_t& room_bytes) {
  // Packing halves a body at best, or little more.
  constexpr std::size_t kWholeBytesPerPageByte = 3;
  BucketHandle handle = UnloadedHandle(id, place);
  const std::size_t whole_bytes = handle.page.address.length() * kWholeBytesPerPageByte;
  if (whole_bytes <= room_bytes) {
    room_bytes -= whole_bytes;
    return handle;
  }
  handle.whole_from_entries = SIZE_MAX;
  if (const Bucket* const cached = cache_.Find(nodes_[id])) {
    handle.wanted = cached->HeldSpots();
    handle.known = CopyBucket(*cached);
  }
  return handle;
}

BucketHandle Tree::WholeHandle(NodeId id, const Place& place) {
  const Bucket* const cached = cache_.Find(nodes_[id]);
  if (cached == nullptr || cached->whole == 0) return UnloadedHandle(id, place);
  return {this, place, CopyBucket(*cached), {id, nodes_.PageOf(nodes_[id])}};
}

Result<BucketHandle> Tree::WholeBucketOf(std::uint64_t top) {
  TF_TRY(LoadRegionsOf({&top, 1}));
  const std::lock_guard lock(mutex_);
  const Reached found = nodes_.FindBucket(top);
  return WholeHandle(found.id, found.place());
}

Result<std::vector<BucketHandle>> Tree::HandlesOf(std::span<const Hash> key_hashes) {
  TF_TRY(LoadRegionsOf(key_hashes));
  std::vector<BucketHandle> handles;
  handles.reserve(key_hashes.size());
  const std::lock_guard lock(mutex_);
  for (const Reached& found : FindBuckets(key_hashes)) {
    const Bucket* const cached = cache_.Find(nodes_[found.id]);
    handles.push_back(cached != nullptr ? BucketHandle{this, found.place(), CopyBucket(*cached)}
                                        : UnloadedHandle(found.id, found.place()));
  }
  return handles;
}

Place Tree::PlaceOf(std::uint64_t top) const {
  const std::lock_guard lock(mutex_);
  return nodes_.FindBucket(top).place();
}

std::size_t Tree::CountBuckets(std::span<const std::uint64_t> ascending_tops) const {
  const std::lock_guard lock(mutex_);
  std::size_t count = 0;
  for (auto next = ascending_tops.begin(); next != ascending_tops.end(); ++count) {
    const Place place = nodes_.FindBucket(*next).place();
    while (next != ascending_tops.end() && place.Contains(*next)) ++next;
  }
  return count;
}

std::vector<Reached> Tree::FindBuckets(std::span<const Hash> key_hashes) const {
  std::vector<Reached> found = nodes_.FindBuckets(key_hashes);
  for (const Reached& one : found) {
    cache_.Prefetch(nodes_[one.id]);
    nodes_.PrefetchDetail(nodes_[one.id]);
  }
  return found;
}

bool Tree::CanChange(const Node& node, std::span<const Hash> key_hashes) const {
  const Bucket* const bucket = cache_.Find(node);
  if (bucket == nullptr || bucket->whole != 0) return bucket != nullptr;
  Cell cell(*bucket);
  for (const Hash& key_hash : key_hashes) {
    if (!cell.Seek(SpotOf(key_hash.top(), bucket->depth)).held()) return false;
  }
  if (DeltaBytesAfter(bucket->stored_delta(), key_hashes) > kLongestThinDeltaBytes) return false;
  // Only a whole bucket can split, and when it does must not depend on what is cached.
  return bucket->entry_count + key_hashes.size() <= bucket_keys_ ||
         bucket->entry_count + CountNewKeys(*bucket, key_hashes) <= bucket_keys_;
}

Status Tree::Reserve(std::span<const Hash> key_hashes, Reservation& reservation) {
  TF_TRY(LoadRegionsOf(key_hashes));
  reservation.missing.reserve(std::min(key_hashes.size(), memory_bytes_ / kPageBytes));
  const std::lock_guard lock(mutex_);
  reservation.pin = evictor_.NewPin();
  const std::size_t delta_limit_bytes = DeltaLimit();
  std::size_t room_bytes = CacheRoom();
  const std::vector<Reached> found = FindBuckets(key_hashes);
  for (std::size_t next = 0; next < found.size();) {
    const Reached& bucket = found[next];
    const std::span<const Hash> own = KeysOfBucket(key_hashes, found, next);
    next += own.size();
    if (CanChange(nodes_[bucket.id], own)) {
      evictor_.Pin(nodes_[bucket.id], reservation.pin);
      continue;
    }
    BucketHandle& handle =
        reservation.missing.emplace_back(ThinHandle(bucket.id, bucket.place(), room_bytes));
    handle.pin = &reservation.pin;
    if (DeltaBytesAfter(handle.delta, own) > delta_limit_bytes) handle.whole_from_entries = 0;
    const std::size_t may_split_from =
        bucket_keys_ - std::min(bucket_keys_, CountDistinct(own) - 1);
    handle.whole_from_entries = std::min(handle.whole_from_entries, may_split_from);
    for (const Hash& key_hash : own) handle.wanted.set(SpotOf(key_hash.top(), bucket.depth));
  }
  return {};
}

std::optional<Located> Tree::Locate(std::span<const Hash> key_hashes) {
  Located located{std::unique_lock(layout_mutex_)};
  if (has_absent_regions_ && !nodes_.AbsentAbove(TopsOf(key_hashes)).empty()) return std::nullopt;
  located.targets.reserve(std::min(key_hashes.size(), nodes_.size()));
  const std::size_t delta_limit_bytes = DeltaLimit();
  const std::vector<Reached> found = FindBuckets(key_hashes);
  for (std::size_t next = 0; next < found.size();) {
    const Node& node = nodes_[found[next].id];
    const std::span<const Hash> own = KeysOfBucket(key_hashes, found, next);
    if (!CanChange(node, own)) return std::nullopt;
    Target& target = located.targets.emplace_back();
    target.bucket = cache_.Find(node);
    target.place = found[next].place();
    target.node = found[next].id;
    target.updates_end = next += own.size();
    target.keeps_page = target.bucket->whole == 0 ||
                        (!nodes_.IsDirty(node) &&
                         DeltaBytesAfter(target.bucket->stored_delta(), own) <= delta_limit_bytes);
  }
  return located;
}

}  // namespace tallyfold::paged
