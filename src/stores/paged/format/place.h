#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// A bucket this deep never splits. Filling one takes dozens of keys that share 56 bits of hash.
inline constexpr std::size_t kMaxBucketDepth = 56;

// A prefix short enough for one word, which is all that the tree above the keys needs. A "top" is
// the first 64 bits of a key hash. The depth is from kShardBits to kMaxBucketDepth.
struct Place {
  std::uint64_t bits = 0;
  std::uint8_t depth = kShardBits;

  static Place Of(std::uint64_t top, std::size_t depth) {
    return {top & ~(~std::uint64_t{0} >> depth), static_cast<std::uint8_t>(depth)};
  }
  static Place OfShard(std::size_t shard) { return {std::uint64_t{shard} << (64 - kShardBits)}; }

  // The highest top under this place.
  std::uint64_t last() const { return bits | (~std::uint64_t{0} >> depth); }
  bool Contains(std::uint64_t top) const { return bits <= top && top <= last(); }
  // Whether the path to `top` goes right from here.
  bool GoesRight(std::uint64_t top) const { return ((top >> (63 - depth)) & 1) != 0; }
  Place Child(bool right) const {
    return {bits | (std::uint64_t{right} << (63 - depth)), static_cast<std::uint8_t>(depth + 1)};
  }
  Prefix ToPrefix() const { return Prefix::Nth(bits >> (64 - depth), depth); }
  Place Parent() const { return Of(bits, depth - 1); }

  friend bool operator==(const Place&, const Place&) = default;
};

// Inner nodes at every sixth level of a shard are tiers: the change log keeps their history. An
// old proof then recomputes at most 64 nodes from one tier to the next, and an update logs one
// hash for every six levels.
inline constexpr std::size_t kTierLevels = 6;
inline bool IsTier(const Place& place) {
  return place.depth > kShardBits && (place.depth - kShardBits) % kTierLevels == 0;
}

// An outline is the shape of a subtree: the depth of each bucket in one byte, left to right.
// Returns the buckets' places, or kCorrupt unless they cover `whole` exactly.
Result<std::vector<Place>> PlacesOf(const Place& whole, std::string_view outline);

}  // namespace tallyfold::paged
