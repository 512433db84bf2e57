#pragma once

#include <string>
#include <vector>

#include "stores/paged/format/entry_batch.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/hash_plan.h"

namespace tallyfold::paged {

inline HashPlan::Future KnownSubtree(const Cell& cell) {
  return HashPlan::Known(cell.hash(), cell.shape());
}

// The entry's key is hashed, and it is not deleted.
inline void PlanLeaf(const EntryView& entry, HashPlan& plan) {
  if (entry.value_hash != nullptr) return plan.AddLeaf(*entry.key_hash, *entry.value_hash);
  plan.AddLeaf(*entry.key_hash, entry.value);
}

// Plans the root over cells that come from left to right, and cover a bucket.
class CellJoiner {
 public:
  explicit CellJoiner(HashPlan& plan) : plan_(plan) {}

  [[gnu::flatten]] void Add(std::size_t depth, HashPlan::Future subtree) {
    for (; (waiting_ >> depth) % 2 == 1; --depth) {
      subtree = plan_.Join(lefts_[depth], subtree);
      waiting_ ^= 1U << depth;
    }
    lefts_[depth] = subtree;
    if (depth > 0) waiting_ |= 1U << depth;
  }
  // After a bucket's last cell. The next bucket may follow.
  HashPlan::Future root() const { return lefts_[0]; }

 private:
  HashPlan& plan_;
  unsigned waiting_ = 0;  // A bit for each depth where a left half waits for its right.
  std::array<HashPlan::Future, kSpotBits + 1> lefts_;
};

// Makes a group of buckets cell by cell, and hashes them all together. For one thread.
class BucketBuilder {
 public:
  enum class Roots : std::uint8_t { kWanted, kUnwanted };
  explicit BucketBuilder(Roots roots) : roots_(roots) {}

  void ReserveEntries(std::size_t count) { plan_.ReserveLeaves(count); }

  // These take all of a bucket's entries, in order and with their keys hashed.
  void AddWhole(std::size_t depth, std::span<const EntryView> entries, std::string_view delta);
  void AddThin(std::size_t depth, std::span<const EntryView> entries, std::string_view delta,
               const Spots& wanted);
  // The same from another form of the bucket, which must stay until Finish. Its cells that have no
  // wanted spot keep their hashes, and their entries are not looked at and may be left out.
  void AddRecut(const Bucket& known, std::span<const EntryView> entries, std::string_view delta,
                const Spots& wanted);
  // Keeps those cells of a thin bucket that have a wanted spot, which is one at least. It must stay
  // until Finish, which can give no root for it.
  void AddThinner(const Bucket& thin, const Spots& wanted);

  // Appends the buckets that were added since the last call.
  void Finish(std::vector<HashedBucket>& buckets);

 private:
  struct PlannedCell {
    HashPlan::Future subtree;
    Cell::Length entries_bytes;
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

  // Cells come from left to right, and must cover the bucket.
  void AddCell(std::size_t depth, HashPlan::Future subtree, bool held, std::size_t entries_bytes);
  // Two unheld siblings become one cell.
  void AddUnheldCell(std::size_t depth, HashPlan::Future subtree);
  void AddCellOf(std::span<const EntryView> entries, std::size_t depth, bool held);
  void Cut(std::span<const EntryView> entries, std::size_t depth, const Spots& wanted);
  void EndBucket(std::size_t entry_count, bool whole, std::string_view delta);

  const Roots roots_;
  HashPlan plan_;
  CellJoiner joiner_{plan_};
  std::vector<Blank> blanks_;
  std::vector<Ended> ended_;

  // The bucket in hand.
  std::size_t depth_ = 0;
  std::size_t next_spot_ = 0;
  std::vector<PlannedCell> cells_;
  std::string body_;
};

}  // namespace tallyfold::paged
