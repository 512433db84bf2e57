#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "stores/paged/cache/block_pool.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/hash_plan.h"

namespace tallyfold::paged {

// Makes a group of buckets cell by cell, and hashes them all together. For one thread.
class BucketBuilder {
 public:
  // Makes room for about this many nodes of each height.
  explicit BucketBuilder(std::size_t width) : plan_(width) {}

  HashPlan& plan() { return plan_; }
  static HashPlan::Future Known(const Cell& cell) {
    return {&cell.hash(), static_cast<std::size_t>(cell.shape())};
  }

  // Cells come from left to right, and must cover the bucket.
  void AddHeldCell(std::size_t depth, HashPlan::Future subtree, std::size_t entries_bytes);
  // Two unheld siblings become one cell.
  void AddUnheldCell(std::size_t depth, HashPlan::Future subtree);

  struct Contents {
    std::size_t depth = 0;
    std::size_t entry_count = 0;
    bool whole = false;
    std::string_view body;
    std::string_view delta;
  };
  // With no cells, the bucket is bare and its root means nothing.
  void EndBucket(BlockPool& pool, const Contents& contents);

  // Appends the buckets that were ended since the last call.
  void Finish(std::vector<HashedBucket>& buckets);

 private:
  struct PlannedCell {
    HashPlan::Future subtree;
    std::uint32_t entries_bytes;
    std::uint8_t depth;
    bool held;
  };
  struct Blank {
    char* place;
    const Hash* hash;
  };
  struct Ended {
    BucketRef bucket;
    HashPlan::Future root;
  };

  HashPlan::Future JoinCells(std::size_t& next, std::size_t depth);

  HashPlan plan_;
  std::vector<PlannedCell> cells_;
  std::vector<Blank> blanks_;
  std::vector<Ended> ended_;
};

// Moves the bucket if it keeps a slab that is partly empty, and nothing else refers to it.
void GatherBucket(BlockPool& pool, BucketRef& bucket);

// A bucket that is nothing but this delta, or null if that is empty.
BucketRef MakeBareBucket(BlockPool& pool, std::string_view delta);

}  // namespace tallyfold::paged
