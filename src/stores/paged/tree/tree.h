#pragma once

// All that one shard keeps in memory: its nodes, its cached buckets, and what the newest versions
// replaced. Buckets change where they lie, and move as the cache changes, so there are two locks:
//
//   the readers' lock   Readers copy out what they need under it. Every change takes it too.
//   the layout lock     Every change takes it first. The one writer holds it while it plans a
//                       version, so it reads buckets in place, and keeps readers out only to
//                       publish.
//
// No I/O happens under either. After a start, a large tree's regions are absent until they are
// first needed (tree_restore.cc). So whatever finds a bucket by its key may read first, and may
// fail.

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "stores/paged/cache/bucket_cache.h"
#include "stores/paged/cache/evictor.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/checkpoint/region_files.h"
#include "stores/paged/format/heat.h"
#include "stores/paged/tree/handles.h"
#include "stores/paged/tree/nodes.h"
#include "stores/paged/tree/revision.h"

namespace tallyfold::paged {

// The end of a version in the shard's change log.
struct Tip {
  Version version{};
  std::uint64_t log_position = 0;
};

// The buckets that a version changes, which stay where they are while this is held.
struct Located {
  std::unique_lock<std::mutex> layout_lock;
  std::vector<Target> targets;
};

// A copy of a bucket on its way to a page.
struct DirtyBucket {
  NodeId node;
  std::string body;
  Subtree root;
};

// What a checkpoint must write, beside the dirty buckets.
struct Capture {
  Tip tip;
  std::uint64_t key_count = 0;
  std::size_t node_count = 0;
  std::string amendments;  // Of the buckets whose last records name the pages that they still have.
  std::string nodes;       // The records of the other nodes, but for the dirty buckets.
  std::string images;      // Of the slice's regions.
  RegionList regions;
  std::optional<std::string> hot;  // The cached buckets that it saves, if it saves any.
  std::vector<PageAddress> freed;  // Pages that this checkpoint no longer names.
  // What the tree takes back if the checkpoint is abandoned.
  std::vector<NodeId> changed;
  std::size_t changed_buckets = 0;
  std::size_t changed_bytes = 0;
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
    std::size_t dirty_bytes = 0;  // Of the buckets that have no page.
    std::size_t cached_bytes = 0;
    // Without the loan, since a recovery has none, and dirty buckets could not be given back.
    std::size_t cache_limit_bytes = 0;
    std::size_t loan_bytes = 0;
    std::size_t unfilled_bytes = 0;  // Of those two together.
    bool cache_outgrown = false;
    std::size_t region_depth = 0;  // Zero if it has no regions.
    std::size_t absent_regions = 0;

    // The rest is left for the state to grow in.
    std::size_t room_to_warm_bytes() const { return cache_limit_bytes / 4 * 3; }
  };
  Summary summary() const;
  std::uint64_t key_count() const { return key_count_; }

  // Takes memory that the shard holds elsewhere out of the cache's share.
  void SetAside(std::size_t bytes);
  // Lets the cache pass its share by this much.
  void SetLoan(std::size_t bytes);

  // Drops the recent versions and all but the delta of every bucket that has a page, pinned or not,
  // and gives their memory back to the kernel.
  void EmptyCache();

  // These see to it that no region is absent: of those that hold the tops, of those whose roots
  // have these ids, or of all.
  Status LoadRegionsOf(std::span<const std::uint64_t> tops);
  Status LoadRegionsAmong(NodeId begin, NodeId end, const std::atomic<bool>& stopping = false);
  Status LoadAllRegions(const std::atomic<bool>& stopping = false);

  // It may say no of a bucket in an absent region.
  bool IsPageOf(NodeId id, PageAddress page) const;

  // Whether every bucket is in memory, with room to spare.
  bool WhollyCached() const;

  // Keeps the buckets of some keys in the cache, in a form that can take a change to each.
  struct Reservation {
    CachePin pin;
    std::vector<BucketHandle> missing;  // These have yet to be loaded. They point at the pin.
  };
  // The hashes are ascending, and may repeat.
  Status Reserve(std::span<const Hash> key_hashes, Reservation& reservation);

  // At the tip.
  Result<BucketHandle> WholeBucketOf(std::uint64_t top);
  // One for each, which wants nothing. Those of buckets that have cells in the cache hold a copy.
  Result<std::vector<BucketHandle>> HandlesOf(std::span<const Hash> key_hashes);
  // These two need the regions of their tops.
  Place PlaceOf(std::uint64_t top) const;
  std::size_t CountBuckets(std::span<const std::uint64_t> ascending_tops) const;

  enum class Admission : std::uint8_t {
    kReserved,  // For a change.
    kHot,       // Their keys are known to be worth their memory.
    kRead,      // They are passed over if that would mean waiting for the writer.
  };
  // Offers the cache buckets that were read from their pages. A reserved one may have changed
  // meanwhile, and still have that page. Those are returned, to be loaded from it again.
  std::vector<BucketHandle*> Admit(std::span<BucketHandle* const> handles, Admission admission);

  // Appends the source of each of these ascending keys. They are the tip's if there is no version,
  // or if that is no longer recent, when it returns false. Only a version's count as reads.
  Result<bool> FindSources(std::optional<Version> version, std::span<const Hash> key_hashes,
                           KeySources& found);

  // Appends the siblings on the way down to a bucket, and sets that unless the way reaches
  // `depth_limit` first. Does nothing, and returns false, if the version is no longer recent.
  Result<bool> Descend(Version version, std::uint64_t top, std::size_t depth_limit,
                       std::vector<Subtree>& siblings, std::optional<RecentBucket>& bucket);

  // The same at any version, which is named by where it ends in the log. Each sibling comes as
  // pieces that cover it, left to right.
  struct OldDescent {
    std::vector<std::vector<OldPiece>> siblings;
    std::optional<OldPiece> bucket;
  };
  Result<OldDescent> DescendOld(std::uint64_t bound, std::uint64_t top, std::size_t depth_limit);

  // Up to `limit` of that version's buckets, from the one that holds `first` to that of `last`.
  Result<std::vector<OldPiece>> OldBuckets(std::uint64_t bound, std::uint64_t first,
                                           std::uint64_t last, std::size_t limit);

  // Mending pages while commits go on.

  // It gives each handle its bucket, without the page, and puts that in the tree.
  using PageMender = std::function<Status(std::span<BucketHandle* const>)>;
  // Before any other thread has the tree.
  void SetPageMender(PageMender mender) { page_mender_ = std::move(mender); }
  // The handles are of one version. It returns `damage` unless all of them have been mended.
  Status MendPages(std::span<BucketHandle* const> handles, const Status& damage);
  // Visits the pages whose bytes have the right checksum, and mends the rest.
  using BodyVisitor = std::function<void(const PageHandle&, std::string_view body)>;
  Status UnsealOrMend(std::span<const PageHandle> pages, std::span<const Extent> bytes,
                      const BodyVisitor& visit);
  // Mends those of these pages that their buckets still have.
  Status MendUnread(std::vector<PageHandle> sought, const Status& damage);
  // Makes each handle's bucket the dirty one of its node, unless that has another page by now. For
  // those that have only changed, it returns handles of the tip, with the same buckets.
  std::vector<BucketHandle> ReplacePages(std::span<const BucketHandle> handles);

  // Shrinking after a mass delete.

  // Makes each of these whole buckets dirty without the keys that were deleted before this
  // position. It passes over those that have none, and those that the handle no longer shows.
  void Forget(std::span<const BucketHandle> handles, std::uint64_t forget_before);
  // Gives the chunks that the cache no longer uses back to the kernel.
  void ReleaseFreeMemory();
  // Whether the log from this position on splits this inner node, or has a tier record of it.
  bool IsLoggedFrom(const Place& place, std::uint64_t position) const;
  // For a new tree, whose inner nodes are all inner in the other. Takes their splits and chains.
  void CopyHistory(const Tree& other);

  // For the writer.

  // The hashes are as for Reserve. Returns nothing if one of their buckets must be loaded first.
  std::optional<Located> Locate(std::span<const Hash> key_hashes);
  // As PlanNodes.
  void Plan(const Located& located, FrameWriter* frame, Revision& revision) const {
    PlanNodes(nodes_, located.targets, frame, revision);
  }
  // Versions after `committed` stay recent, and a few more do if there is memory for them.
  void Publish(Located located, Revision revision, const Tip& tip, Version committed);

  // For loading and recovery, which nothing runs beside.

  // Splits nodes until there is one at `place`.
  NodeId Prepare(const Place& place);
  // Gives that node a page with this root, or a whole bucket, which is dirty.
  void Plant(NodeId id, const Subtree& root, PageAddress page);
  void Plant(NodeId id, const HashedBucket& bucket);
  // Takes one file of a checkpoint, the newest first.
  Status RestoreNodes(std::size_t node_count, std::string_view amendments,
                      std::string_view records);
  // Follows those, and StartRegions. The regions that have images become absent.
  Status LeaveAbsent(std::shared_ptr<const RegionImages> images);
  // Ends planting or restoring.
  Status Seal(const Tip& tip, std::uint64_t key_count);
  // Tells the page files which pages the restored nodes name. No region is absent.
  Status CountPages();
  void Replay(const Split& split);
  Status ExtendTier(const Place& place, Version version, std::uint64_t position,
                    std::uint64_t forget_before);

  // For a rollback, which nothing runs beside. No published checkpoint is of a later version, and
  // any other has been abandoned.

  // Whether every later version still has what it replaced.
  bool CanRewind(Version version) const;
  // The buckets that were dirty then and have left the cache, by node id.
  std::vector<BucketHandle> NeededToRewind(Version version);
  // Makes the tree what it was at that version. Those buckets have been loaded.
  void Rewind(Version version, std::span<const BucketHandle> loaded);

  // For the checkpointer, which reports each bucket that it takes as written before it takes more.

  // Later captures keep the subtrees under this tier as images.
  void StartRegions(std::size_t depth);
  // Where a slice of about `count` nodes ends, if there are only those below `limit`.
  NodeId EndOfSlice(NodeId begin, std::size_t count, NodeId limit) const;
  struct CaptureRequest {
    // The slice, whose nodes get whole records even if they have not changed. Those of a region go
    // with its root, whatever their own ids. None of its regions is absent.
    NodeId begin = 0;
    NodeId end = 0;
    // That of the last published checkpoint, with which the pages' period began.
    std::optional<std::uint64_t> amended_position;
    bool saves_hot_keys = false;
  };
  Capture CaptureCheckpoint(const CaptureRequest& request);
  // The next capture will hold all that this one did.
  void Abandon(const Capture& capture);
  // The next of the buckets that were dirty at the capture, as they were then.
  std::vector<DirtyBucket> TakeCaptured(std::size_t limit);
  // The next of those that are dirty now, oldest first.
  std::vector<DirtyBucket> TakeDirty(std::size_t limit);
  // Marks as clean each bucket that has not changed again.
  void Written(std::span<const DirtyBucket> buckets, std::span<const PageAddress> pages);
  // Live pages in these files, of about `limit_bytes`, by node id from `next`, which it advances.
  // It may miss those of absent regions.
  std::vector<PageHandle> PagesIn(const FileSet& files, NodeId& next, std::size_t limit_bytes);
  void Moved(std::span<const PageHandle> from, std::span<const PageAddress> to);

 private:
  // What only a rollback needs of the tree before a version. The pages that it names stay on the
  // disk, since only a checkpoint of that version or a later one can free them.
  struct Reversal {
    struct OldBucket {
      Place place;
      PageAddress page;
      NodeId node;
      std::uint32_t entry_count;
      std::size_t delta_end;
    };
    Tip tip;
    std::uint64_t key_count = 0;
    std::size_t node_count = 0;
    std::vector<OldBucket> buckets;
    std::string deltas;
    std::vector<Revision::Tier> tiers;
    std::string tier_chains;

    std::size_t memory_bytes() const;
  };
  // What a version replaced.
  struct Undo {
    Version version;
    std::vector<Edit> edits;
    OldEntries entries;
    std::vector<std::pair<std::uint64_t, BucketRef>> split_buckets;  // By their places' bits.
    std::size_t memory_bytes = 0;
    std::unique_ptr<Reversal> reversal;  // Until the version is committed.

    // The bucket as it was before this version, if this split it.
    BucketRef BucketSplitAt(const Place& place) const;
  };
  class RecentCursor;
  struct Touch;

  class [[nodiscard]] BothLocks {
   public:
    explicit BothLocks(Tree& tree) : layout_(tree.layout_mutex_), readers_(tree.mutex_) {}

   private:
    const std::lock_guard<std::mutex> layout_;
    const std::lock_guard<std::mutex> readers_;
  };

  static std::vector<std::uint64_t> TopsOf(std::span<const Hash> key_hashes);

  // These take the locks.
  Status LoadRegionsOf(std::span<const Hash> key_hashes);
  // Of up to `most` places at the regions' depth, from that of `first` to that of `last`.
  Status LoadRegionsFrom(std::uint64_t first, std::uint64_t last, std::size_t most);
  Status LoadRegions(std::vector<NodeId> roots);
  Status RestoreRegions(const RegionImages& source, std::span<const NodeId> roots,
                        std::span<const std::string_view> images);
  void CaptureSlice(const CaptureRequest& request, Capture& capture) const;

  // These need either lock.

  // A handle that loads the bucket whole.
  BucketHandle UnloadedHandle(NodeId id, const Place& place);
  // One that loads the cached spots and any that are added, or all if `room_bytes` pays for that.
  BucketHandle ThinHandle(NodeId id, const Place& place, std::size_t& room_bytes);
  // It has a copy if the bucket is whole in the cache.
  BucketHandle WholeHandle(NodeId id, const Place& place);
  bool HasPageOf(const BucketHandle& handle) const;
  bool CanChange(const Node& node, std::span<const Hash> key_hashes) const;
  // Brings their records into the processor's cache.
  std::vector<Reached> FindBuckets(std::span<const Hash> key_hashes) const;
  std::optional<std::string_view> ReplacedEntry(Version version, const Hash& key_hash) const;
  OldPiece OldBucket(NodeId id, const Place& place);
  void CoverOld(NodeId id, const Place& place, std::uint64_t bound, std::vector<OldPiece>& pieces);
  bool IsRecent(Version version) const;
  NodeId NodeAt(const Place& place) const;
  // Visits these in turn, with all that their records need on its way to the processor's cache.
  template <typename Visit>
  void ForEachFetched(std::span<const NodeId> ids, const Visit& visit) const;
  // Appends its record, unless it is dirty.
  void EncodeNode(NodeId id, std::string& out) const;
  // Returns false, and does nothing, if the node needs a whole record.
  bool Amend(NodeId id, std::uint64_t position, std::string& scratch, std::string& out) const;
  DirtyBucket CopyDirty(NodeId id) const;
  // What is left beside the nodes and this much more.
  std::size_t MemoryBeside(std::size_t bytes) const;
  std::size_t CacheShare() const { return MemoryBeside(recent_bytes_); }
  std::size_t CacheLimit() const { return CacheShare() + loan_bytes_; }
  // What the cache has to spare for whole buckets.
  std::size_t CacheRoom() const;
  // A whole bucket whose delta would pass this gets a new page instead.
  std::size_t DeltaLimit() const;

  std::unique_ptr<Reversal> ReversalOf(std::span<const Target> targets,
                                       const Revision& revision) const;
  // What later versions did to the buckets of this one, by node id and then oldest first.
  std::vector<Touch> TouchesAfter(Version version) const;

  // These need the readers' lock, which alone guards what the cache notes of pins, reads and
  // saving.
  void CountRead(const Node& node);
  // Passes over a node that has no cells, or has been saved and not outdated.
  void Save(NodeId id, std::string& out);

  // These need both.
  // These four return false if what they are given does not fit what the nodes have.
  template <auto kRead, auto kRestore>
  bool RestoreEach(std::string_view bytes);
  bool RestoreNode(const NodeRecord& record);
  bool RestoreAmendment(const Amendment& amendment);
  bool RestoreDelta(NodeId id, std::string_view older);
  // Frees what only restoring needs, unless a region is still absent.
  void ForgetRestoring();
  NodeId Reach(const Place& place, std::uint64_t split_position);
  void MarkChanged(NodeId id);
  void Vacate(NodeId id);
  void MarkDirty(NodeId id, bool was_dirty);
  // The bucket is whole, and has the root that the node has.
  void ReplaceWithDirty(NodeId id, const Bucket& bucket);
  void PutDirty(NodeId id, const HashedBucket& bucket);
  void Patch(const Target& target, const BucketPatch& patch);
  void Graft(const Split& split);
  void Take(std::deque<NodeId>& ids, Standing::Writing from, std::size_t limit,
            std::vector<DirtyBucket>& taken);
  void RewindNodes(const Undo& undo);
  // The touches are all of one bucket. `loaded` is null unless it was needed.
  void RewindBucket(std::span<const Touch> touches, const Bucket* loaded);
  void DropNodesFrom(NodeId end);
  // Returns those that it ends.
  std::vector<Undo> KeepRecent(Undo undo, bool can_undo, Version committed);

  // Saves what has waited longest, as the slice moves on. It takes the readers' lock.
  void SaveAgain(const CaptureRequest& request, std::size_t budget_bytes, std::string& out);
  // Brings the cache within its limit. It needs the layout lock, and takes the other.
  void Trim();

  const Place place_;
  PageFiles& pages_;
  const std::size_t memory_bytes_;
  const std::size_t bucket_keys_;
  const HeatScale heat_scale_;
  PageMender page_mender_;

  std::mutex layout_mutex_;
  mutable std::mutex mutex_;  // The readers'. All below changes under both, unless it says.
  ChunkPool pool_{memory_bytes_};
  Nodes nodes_{pool_};
  BucketCache cache_{nodes_, pool_};
  Evictor evictor_{nodes_, cache_, heat_scale_};  // Guarded by mutex_.
  Tip tip_;
  std::atomic<std::uint64_t> key_count_ = 0;
  std::deque<Undo> recent_;  // Consecutive versions, ending at the tip.
  std::size_t recent_bytes_ = 0;
  std::size_t set_aside_bytes_ = 0;
  std::size_t loan_bytes_ = 0;

  std::vector<bool> restored_;  // By id: whether it has had a record. Only while restoring.
  std::shared_ptr<const RegionImages> images_;
  std::size_t images_bytes_ = 0;
  std::atomic<bool> has_absent_regions_ = false;

  std::vector<NodeId> changed_;
  std::size_t changed_buckets_ = 0;
  std::size_t changed_bytes_ = 0;
  std::vector<PageAddress> freed_;
  // The last capture did not save these, since they had yet to be thinned.
  std::vector<NodeId> unsaved_;
  // Since the last capture: how often a bucket has changed, and how often one was read for that.
  std::size_t bucket_changes_ = 0;
  std::size_t reads_for_changes_ = 0;

  // Each dirty bucket is in one of these two lists, or is being written. They may name others too.
  std::deque<NodeId> dirty_;
  std::deque<NodeId> captured_;
  std::vector<DirtyBucket> rescued_;  // Captured buckets that have changed since.
  std::size_t dirty_bytes_ = 0;
};

}  // namespace tallyfold::paged
