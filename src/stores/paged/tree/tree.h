#pragma once

// All that one shard keeps in memory: its nodes, its cached buckets, and what the newest versions
// replaced. One lock guards it, and nothing slow happens under that lock: no I/O, and no hashing
// but a split's. Readers take handles and work on them outside. The one writer plans a version
// without the lock, since nobody else changes a hash or the shape, and publishes it in one step.

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "stores/paged/cache/bucket_cache.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/format/heat.h"
#include "stores/paged/tree/bodies.h"
#include "stores/paged/tree/bucket.h"
#include "stores/paged/tree/nodes.h"

namespace tallyfold::paged {

class Tree;

// A bucket, or what is needed to read it.
struct BucketHandle {
  Tree* tree = nullptr;
  Place place;
  BucketRef bucket;  // It holds the keys that were asked for, and is whole if none were.
  // Its address is zero while the bucket is dirty. The rest is set only if the bucket is not.
  PageHandle page;
  BucketRef partial;  // What the cache has of the bucket, which includes any delta.
  Subtree root;       // What the page and the delta must give.
};

// The buckets of some ascending hashes, each once. The Nth holds hashes starts[N] to starts[N + 1].
struct Located {
  std::vector<BucketHandle> handles;
  std::vector<std::uint32_t> starts;
  // A whole bucket whose delta would pass this gets a new page instead.
  std::size_t delta_limit_bytes = 0;
};

// The end of a version in the shard's change log.
struct Tip {
  Version version{};
  std::uint64_t log_position = 0;
};

// A version that is planned and not yet published.
struct Revision {
  static constexpr std::uint32_t kUntouched = UINT32_MAX;
  // Publishing swaps the node's hash with the edit's, after which the edits undo the version.
  struct Edit {
    Subtree subtree;
    NodeId node = 0;
    std::array<std::uint32_t, 2> children{kUntouched, kUntouched};  // Indexes of edits.
    BucketRef old_bucket;                                           // Null for an inner node.
    PageAddress old_page;  // Set only if the old bucket is thin.
  };
  struct Tier {
    NodeId node;
    Place place;
    Subtree before;
    std::string chain;
  };
  struct Split {
    Place place;
    std::uint64_t position;
    std::vector<PlacedBucket> parts;
  };

  std::vector<Edit> edits;            // The root's is last.
  std::vector<HashedBucket> buckets;  // The new ones, in the order of their edits.
  std::vector<Tier> tiers;
  std::vector<Split> splits;
  std::int64_t added_keys = 0;
  Subtree root;
  bool can_undo = true;  // Otherwise the edits' old buckets only stand in for the real ones.
};

// Part of the tree as it was at an old version. Exactly one of the last three applies.
struct OldPiece {
  Place place;
  struct Tier {
    Subtree subtree;  // At the tip, until the reader has followed the chain.
    std::string chain;
  };
  std::optional<Tier> tier;
  std::optional<BucketHandle> bucket;  // It is still a bucket, whose entries may have changed.
  std::uint64_t split_position = 0;    // It has split, and this record holds its last body.
};

// A bucket on its way to a page. The work is done without the tree's lock.
struct DirtyBucket {
  NodeId node;
  BucketRef bucket;
  Subtree root;  // Set only by a checkpoint's capture.
};

// What a checkpoint must write.
struct Capture {
  Tip tip;
  std::uint64_t key_count = 0;
  std::size_t node_count = 0;
  std::vector<DirtyBucket> dirty;
  std::string nodes;               // The records of all but the dirty buckets.
  std::vector<PageAddress> freed;  // Pages that this checkpoint no longer names.
};

struct TreeOptions {
  std::size_t memory_bytes = 0;
  std::size_t bucket_keys = 0;
};

class Tree {
 public:
  Tree(const Place& place, PageFiles& pages, const TreeOptions& options);

  PageFiles& pages() const { return pages_; }
  std::size_t memory_bytes() const { return memory_bytes_; }
  const HeatScale& heat_scale() const { return heat_scale_; }
  BlockPool& pool() { return pool_; }

  // Any thread may call these.

  struct Summary {
    Tip tip;
    Subtree root;
    std::uint64_t key_count = 0;
    std::size_t node_count = 0;
    // Since the last checkpoint was captured. Recovery would have to make these buckets again.
    std::size_t changed_nodes = 0;
    std::size_t changed_buckets = 0;
    std::size_t changed_bytes = 0;
    std::size_t dirty_bytes = 0;    // Of the buckets that have no page.
    std::size_t untaken_bytes = 0;  // About how much TakeDirty has yet to give.
    std::size_t cached_bytes = 0;
    std::size_t cache_limit_bytes = 0;
    bool cache_outgrown = false;
    std::size_t hot_key_room = 0;  // About how many more keys thin buckets could hold.
  };
  Summary summary() const;
  // Takes memory that the shard holds elsewhere out of the cache's share.
  void SetAside(std::size_t bytes);
  // Drops the recent versions and all but the delta of every bucket that has a page, and gives
  // their memory back to the kernel. Dropping only some would leave a few in every slab.
  void EmptyCache();

  // Whether every bucket is in memory, with room to spare.
  bool WhollyCached() const;
  // At the tip. A bucket that comes back can take a change to each of those keys.
  Located Locate(std::span<const std::uint64_t> tops);
  // At the tip. Only a whole bucket will do.
  BucketHandle WholeBucketOf(std::uint64_t top);
  // Offers the cache buckets that were read from their pages.
  // Returns those that are out of date only because their deltas have grown.
  std::vector<BucketHandle*> Admit(std::span<BucketHandle* const> handles);
  // The same for only the keys that are warmer than the bar.
  void AdmitHotKeys(std::span<BucketHandle* const> handles, Warmth bar);
  // Makes them wait to be loaded again from the same pages, as they are at the tip. Returns false
  // for one that the tip no longer has on that page.
  bool Renew(BucketHandle& handle);

  // Appends the bucket of each top, in any order. If the version is no longer recent, they are the
  // tip's, and it returns false.
  bool BucketsAt(Version version, std::span<const std::uint64_t> tops,
                 std::vector<BucketHandle>& handles);
  // Appends the siblings on the way down to a bucket, and sets that unless the way reaches
  // `depth_limit` first. Does nothing, and returns false, if the version is no longer recent.
  bool Descend(Version version, std::uint64_t top, std::size_t depth_limit,
               std::vector<Subtree>& siblings, std::optional<BucketHandle>& bucket);

  // The same at any version, which is named by where it ends in the log. Each sibling comes as
  // pieces that cover it, left to right.
  struct OldDescent {
    std::vector<std::vector<OldPiece>> siblings;
    std::optional<OldPiece> bucket;
  };
  OldDescent DescendOld(std::uint64_t bound, std::uint64_t top, std::size_t depth_limit);
  // Up to `limit` of that version's buckets, from the one that holds `first` to that of `last`.
  std::vector<OldPiece> OldBuckets(std::uint64_t bound, std::uint64_t first, std::uint64_t last,
                                   std::size_t limit);

  // For the writer.

  // `buckets` replace those of `handles`, which are loaded.
  Revision Plan(std::span<BucketHandle> handles, std::vector<HashedBucket> buckets) const;
  // Versions after `committed` stay recent, and a few more do if there is memory for them.
  void Publish(Revision revision, const Tip& tip, Version committed);

  // For loading and recovery, which nothing runs beside.

  // Splits nodes until there is one at `place`.
  NodeId Prepare(const Place& place);
  // Fills that node with a bucket, which is dirty if it has no page.
  void Plant(NodeId id, HashedBucket bucket, PageAddress page);
  Status RestoreNodes(std::size_t node_count, std::string_view encoded);
  // Ends planting or restoring.
  Status Seal(const Tip& tip, std::uint64_t key_count);
  // Tells the page files which pages the restored nodes name.
  Status CountPages();
  void Split(Revision::Split split);
  Status ExtendTier(const Place& place, Version version, std::uint64_t position,
                    std::uint64_t horizon);
  // Replay publishes many versions as one, so it must leave none recent.
  void ForgetRecent();

  // For the checkpointer.

  // Includes the nodes from `begin` to `end` even if they have not changed.
  Capture CaptureCheckpoint(NodeId begin, NodeId end);
  // Up to `limit` dirty buckets that are not hot, in the order that they first changed. Between two
  // checkpoints it gives each only once, so one that keeps changing is not written again and again.
  std::vector<DirtyBucket> TakeDirty(std::size_t limit);
  // The same without sparing hot buckets, or those that were taken before. `next` starts at zero.
  std::vector<DirtyBucket> TakeAnyDirty(std::size_t& next, std::size_t limit);
  // Marks as clean each bucket that has not changed again.
  void Written(std::span<const DirtyBucket> buckets, std::span<const PageAddress> pages);
  // Live pages in these files, of about `limit_bytes`, by node id from `next`, which it advances.
  std::vector<PageHandle> PagesIn(const FileSet& files, NodeId& next, std::size_t limit_bytes);
  void Moved(std::span<const PageHandle> from, std::span<const PageAddress> to);

 private:
  struct Undo {
    Version version;
    std::vector<Revision::Edit> edits;
    std::size_t memory_bytes = 0;
    std::shared_ptr<const FileTable> files;  // Set if any of the old buckets is thin.
  };
  class Planner;
  class RecentCursor;

  // These need mutex_.
  std::vector<Reached> FindBuckets(std::span<const std::uint64_t> tops) const;
  // With no tops, only a whole bucket will do.
  BucketHandle HandleOf(NodeId id, const Place& place, std::span<const std::uint64_t> tops = {});
  bool HasPageOf(const BucketHandle& handle) const;
  std::size_t DeltaLimit() const;
  OldPiece OldBucket(NodeId id, const Place& place);
  void CoverOld(NodeId id, const Place& place, std::uint64_t bound, std::vector<OldPiece>& pieces);
  bool IsRecent(Version version) const;
  NodeId NodeAt(const Place& place) const;
  NodeId Reach(const Place& place, std::uint64_t split_position);
  // Appends the records of those that are not dirty.
  void EncodeNodes(std::span<const NodeId> ids, std::string& out) const;
  void MarkChanged(NodeId id);
  void Vacate(Node& node);
  void SetDirty(NodeId id, BucketRef bucket);
  void Graft(Revision::Split split);
  // What is left beside the nodes and this much more.
  std::size_t MemoryBeside(std::size_t bytes) const;
  std::size_t CacheLimit() const;
  std::size_t ThinLimit() const;
  BucketCache::Budget CacheBudget() const;
  // Brings the cache within its limit, and releases the lock.
  void Trim(std::unique_lock<std::mutex> lock);
  // Does one round of that, and returns whether there may be more to do.
  bool ThinSome(std::unique_lock<std::mutex>& lock);

  const Place place_;
  PageFiles& pages_;
  const std::size_t memory_bytes_;
  const std::size_t bucket_keys_;
  const HeatScale heat_scale_;
  BlockPool pool_{memory_bytes_};

  mutable std::mutex mutex_;  // Guards everything below.
  Nodes nodes_{pool_};
  BucketCache cache_{nodes_, pool_};
  Tip tip_;
  std::uint64_t key_count_ = 0;
  std::deque<Undo> recent_;  // Consecutive versions, ending at the tip.
  std::size_t recent_bytes_ = 0;
  std::size_t set_aside_bytes_ = 0;
  std::vector<NodeId> changed_;
  std::size_t changed_buckets_ = 0;
  std::size_t changed_bytes_ = 0;
  std::size_t taken_nodes_ = 0;  // How far TakeDirty has gone through changed_.
  std::vector<PageAddress> freed_;
  std::size_t dirty_bytes_ = 0;
};

}  // namespace tallyfold::paged
