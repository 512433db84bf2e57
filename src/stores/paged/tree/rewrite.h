#pragma once

// Works out what changes do to buckets. A commit and recovery's replay both come here.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/heat.h"
#include "stores/paged/format/record.h"
#include "stores/paged/tree/bucket.h"
#include "tallyfold/block.h"

namespace tallyfold::paged {

// Where a replayed update already lies in the log.
struct Logged {
  Version version{};
  std::uint64_t position = 0;
  std::optional<Digest> replaced;
};

struct RewriteJob {
  // In hash order. In a replay one key may come many times, oldest first.
  std::span<const Update> updates;
  // A commit logs each update in `frame`. A replay has one of `logged` for each instead.
  FrameWriter* frame = nullptr;
  std::span<const Logged> logged;
  // Chains forget history before this position, and buckets the keys that were deleted by then.
  std::uint64_t forget_before = 0;
  const HeatScale* heat_scale = nullptr;
  bool keeps_old_entries = false;
};

// A bucket that holds the cells of the next updates, up to `updates_end`.
struct Target {
  const Bucket* bucket = nullptr;
  Place place;
  NodeId node = 0;
  std::uint32_t updates_end = 0;
  // Its changes go in its delta. Otherwise it is whole, and will have no delta and need a page.
  bool keeps_page = false;
};

// What some keys' entries were before a version changed them, in hash order.
class OldEntries {
 public:
  void Reserve(std::size_t count);
  // A key that had no entry, and so has no bytes, is given a deleted one.
  void Add(const Hash& key_hash, std::string_view encoded);
  // Gives back what was reserved, if much of it is unused.
  void Fit();

  // The entries whose tops are from `first` to `last`, end to end.
  std::string_view Between(std::uint64_t first, std::uint64_t last) const;
  std::size_t memory_bytes() const { return keys_.capacity() * sizeof(Key) + bytes_.capacity(); }

 private:
  struct Key {
    std::uint64_t top;
    std::size_t offset;
  };

  std::vector<Key> keys_;
  std::string bytes_;
};

struct Rewritten {
  // One for each target. Some may need splitting.
  struct NewBucket {
    Subtree root;
    std::uint32_t entry_count = 0;
    // The ends of its parts of the lists below. Its entries come before its delta.
    std::size_t cells_end = 0;
    std::size_t entries_end = 0;
    std::size_t delta_end = 0;
  };
  std::vector<NewBucket> buckets;
  std::vector<CellPatch> cells;
  std::string bytes;

  OldEntries old_entries;
  std::int64_t added_keys = 0;
  std::int64_t added_bytes = 0;  // Of keys and values.

  BucketPatch PatchOf(std::size_t index) const;
};

// Fails only if a replayed update does not follow from its bucket.
Result<Rewritten> RewriteBuckets(const RewriteJob& job, std::span<const Target> targets);

}  // namespace tallyfold::paged
