#include "stores/paged/checkpoint/bucket_cutter.h"

#include <algorithm>

#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/format/entry.h"

namespace tallyfold::paged {
namespace {

// These two are for the place of a tier.
std::pair<std::uint64_t, std::uint8_t> TierAbove(const Place& place) {
  const Place above = Place::Of(place.bits, place.depth - kTierLevels);
  return {above.bits, above.depth};
}

std::size_t IndexInTier(const Place& place) {
  return (place.bits >> (64 - place.depth)) % (1 << kTierLevels);
}

}  // namespace

void LoggedShape::Add(const Record& record) {
  if (record.is_change()) {
    if (std::exchange(version_, record.version) != record.version) EndVersion();
    changed_tops_.push_back(Sha256(record.key).top());
    if (!record.replaced) added_tops_.push_back(changed_tops_.back());
    return;
  }
  // Whatever lies under an earlier split came of it.
  const Place& place = record.place;
  if (const auto after = nodes_.upper_bound({place.bits, place.depth}); after != nodes_.begin()) {
    const auto& [before, node] = *std::prev(after);
    if (node == Node::kBucket && Place{before.first, before.second}.Contains(place.bits)) return;
  }
  nodes_.emplace(std::pair(place.bits, place.depth),
                 record.kind == Record::Kind::kSplit ? Node::kBucket : Node::kInner);
}

// A version's tier records follow its changes.
void LoggedShape::EndVersion() {
  for (const std::uint64_t top : changed_tops_) {
    Place place = Place::Of(top, kShardBits + kTierLevels);
    while (place.depth < kMaxBucketDepth && IsInner(place)) {
      place = Place::Of(top, place.depth + kTierLevels);
    }
    changed_[TierAbove(place)].set(IndexInTier(place));
  }
  changed_tops_.clear();
}

void LoggedShape::Finish() {
  EndVersion();
  std::ranges::sort(added_tops_);
  added_tops_.erase(std::ranges::unique(added_tops_).begin(), added_tops_.end());
}

bool LoggedShape::IsBucket(const Place& place) const {
  const auto found = nodes_.find({place.bits, place.depth});
  return found != nodes_.end() && found->second == Node::kBucket;
}

bool LoggedShape::IsInner(const Place& place) const {
  const auto below = nodes_.lower_bound({place.bits, place.depth});
  return below != nodes_.end() && place.Contains(below->first.first) && !IsBucket(place);
}

bool LoggedShape::IsChangedWithoutHistory(const Place& place) const {
  if (!IsTier(place) || IsInner(place)) return false;
  const auto found = changed_.find(TierAbove(place));
  return found != changed_.end() && found->second[IndexInTier(place)];
}

BucketCutter::BucketCutter(const Place& whole, std::vector<Place> places, std::size_t bucket_keys,
                           LoggedShape shape)
    : whole_(whole),
      places_(std::move(places)),
      bucket_keys_(bucket_keys),
      shape_(std::move(shape)),
      widest_(whole) {}

void BucketCutter::AddPart(const EntryList& entries, std::span<const std::uint64_t> positions,
                           std::size_t begin, std::size_t end) {
  Compact();
  std::vector<std::string_view> outside;
  for (std::size_t i = begin; i < end; ++i) {
    if (!HoldsValue(entries.keys[i], entries.values[i])) outside.push_back(entries.values[i]);
  }
  // One more, so that there is a hash to pass for the inline entries after the last of them.
  std::vector<Hash> value_hashes(outside.size() + 1);
  Sha256Many(outside, std::span(value_hashes).first(outside.size()));
  auto value_hash = value_hashes.begin();
  std::string chain;
  for (std::size_t i = begin; i < end; ++i) {
    const Hash& key_hash = entries.key_hashes[i];
    KeepRoomBefore(key_hash.top());
    pending_.push_back({key_hash.top(), bytes_.size()});
    chain.clear();
    if (!positions.empty() && positions[i] != 0) ExtendChain(chain, positions[i], 0, 0);
    PutEntry(bytes_, chain, key_hash, entries.keys[i], entries.values[i], *value_hash);
    if (!HoldsValue(entries.keys[i], entries.values[i])) ++value_hash;
  }
}

void BucketCutter::KeepRoomBefore(std::uint64_t top) {
  const std::span<const std::uint64_t> added = shape_.added_tops();
  for (; next_added_ < added.size() && added[next_added_] <= top; ++next_added_) {
    if (added[next_added_] < top) pending_.push_back({added[next_added_], bytes_.size()});
  }
}

std::vector<BucketBody> BucketCutter::Cut(bool no_more_entries) {
  if (no_more_entries) KeepRoomBefore(whole_.last());
  std::vector<BucketBody> bodies;
  while (!done_) {
    const Place place = NextPlace();
    done_ = no_more_entries && place.last() == whole_.last();
    std::size_t end = next_;
    // The last bucket takes any strays, which then fail its checks.
    while (end < pending_.size() && (done_ || pending_[end].top <= place.last())) ++end;
    if (!no_more_entries && (end == pending_.size() || place.last() == whole_.last())) break;
    bodies.push_back(
        {place, std::string_view(bytes_).substr(OffsetOf(next_), OffsetOf(end) - OffsetOf(next_))});
    next_ = end;
    ++cut_count_;
    if (done_) break;
    const std::uint64_t start = place.last() + 1;
    widest_ = Place::Of(start, 64 - std::countr_zero(start));
  }
  return bodies;
}

Place BucketCutter::NextPlace() const {
  if (!places_.empty()) return places_[cut_count_];
  const std::size_t one_too_many = next_ + bucket_keys_;
  const auto is_crowded = [&](const Place& place) {
    return one_too_many < pending_.size() && place.Contains(pending_[one_too_many].top);
  };
  Place place = widest_;
  while (place.depth < kMaxBucketDepth && !shape_.IsBucket(place) &&
         !shape_.IsChangedWithoutHistory(place) && (is_crowded(place) || shape_.IsInner(place))) {
    place = place.Child(false);
  }
  return place;
}

std::size_t BucketCutter::OffsetOf(std::size_t index) const {
  return index == pending_.size() ? bytes_.size() : pending_[index].offset;
}

void BucketCutter::Compact() {
  const std::size_t used_bytes = OffsetOf(next_);
  bytes_.erase(0, used_bytes);
  pending_.erase(pending_.begin(), pending_.begin() + next_);
  for (Pending& pending : pending_) pending.offset -= used_bytes;
  next_ = 0;
}

}  // namespace tallyfold::paged
