#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "stores/paged/format/record.h"
#include "stores/paged/tree/bodies.h"

namespace tallyfold::paged {

// What a log shows of the tree's shape just before its first frame. Sealed files hold no outline,
// and yet the frames must replay: each split needs its bucket, and each tier record an inner node.
//
// Anywhere else a bucket is as shallow as it can be with room for the keys that the log adds. So
// none outgrows its page. The log may have been written with larger buckets, and then has changes
// under a tier's place but no history of that node. Such a place is never divided.
class LoggedShape {
 public:
  // In the order of the log, and then Finish.
  void Add(const Record& record);
  void Finish();

  bool IsBucket(const Place& place) const;
  bool IsInner(const Place& place) const;
  bool IsChangedWithoutHistory(const Place& place) const;
  // Ascending and distinct.
  std::span<const std::uint64_t> added_tops() const { return added_tops_; }

 private:
  enum class Node : std::uint8_t { kBucket, kInner };
  using BitsAndDepth = std::pair<std::uint64_t, std::uint8_t>;

  void EndVersion();

  std::map<BitsAndDepth, Node> nodes_;
  // For the shard or a tier node, the places of the next tier that changed with no tier record.
  std::map<BitsAndDepth, std::bitset<1 << kTierLevels>> changed_;
  Version version_{};
  std::vector<std::uint64_t> changed_tops_;  // In that version.
  std::vector<std::uint64_t> added_tops_;
};

// Cuts a stream of ascending entries into buckets that cover a place.
class BucketCutter {
 public:
  // With no `places`, each bucket is as shallow as `bucket_keys` and `shape` allow.
  BucketCutter(const Place& whole, std::vector<Place> places, std::size_t bucket_keys,
               LoggedShape shape = {});

  // If there are `positions`, each that is not zero starts its entry's chain.
  void Add(const EntryList& entries, std::span<const std::uint64_t> positions) {
    AddPart(entries, positions, 0, entries.size());
  }
  void AddPart(const EntryList& entries, std::span<const std::uint64_t> positions,
               std::size_t begin, std::size_t end);
  // The buckets that are complete. Their bytes last until the next Add.
  std::vector<BucketBody> Cut(bool no_more_entries);

 private:
  // A key that the log will add takes a place here, and no bytes.
  struct Pending {
    std::uint64_t top;
    std::size_t offset;
  };

  void KeepRoomBefore(std::uint64_t top);
  Place NextPlace() const;
  std::size_t OffsetOf(std::size_t index) const;
  void Compact();

  const Place whole_;
  const std::vector<Place> places_;
  const std::size_t bucket_keys_;
  const LoggedShape shape_;
  std::size_t next_added_ = 0;
  Place widest_;  // The largest place that starts where the last bucket ended.
  std::size_t cut_count_ = 0;
  bool done_ = false;
  std::string bytes_;
  std::vector<Pending> pending_;
  std::size_t next_ = 0;
};

}  // namespace tallyfold::paged
