#pragma once

// One of the 16 shards, which share nothing:
//
//   base         the keys and values, at or below the floor
//   change log   every change since then, and the only thing that a commit writes
//   pages        the buckets as of the last checkpoint
//   checkpoint   the tree above the pages, kept in the Merkle store's directory
//
// Sealed files replace the log up to its horizon. They, the base and the log are the truth. The
// pages and the checkpoint save replaying them.

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/blocking_mutex.h"
#include "log/log.h"
#include "stores/paged/checkpoint/checkpoints.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/log_store.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/base_writer.h"
#include "stores/paged/history/bucket_roots.h"
#include "stores/paged/tree/tree.h"
#include "stores/state.h"

namespace tallyfold::paged {

struct Replacement;

class Shard final : public LogStore {
 public:
  // All that Resume makes. It needs only the disk, so it may outlive its shard.
  struct Memory {
    Memory(const Place& place, FileFamily page_family, FileFamily checkpoint_family,
           std::size_t tree_bytes, const Tuning& tuning);
    // Adds buckets to a new tree, in any order. Without pages they are dirty.
    Status Plant(std::span<const BucketBody> bodies, bool write_pages);

    PageFiles pages;
    Tree tree;
    Checkpoints checkpoints;
    std::shared_ptr<const Base> base;  // Guarded by its shard's base_mutex_.
    bool warmed = false;
    std::optional<std::uint64_t> next_to_forget;  // The top at which that sweep goes on.
  };

  // `options` must outlive the shard.
  Shard(const StateOptions& options, std::size_t index);

  Status Cut(const std::optional<Progress>& keep) override;
  std::uint64_t disk_bytes() const override;

  // Any thread may call these.

  LastBucketRoots& last_bucket_roots() { return last_bucket_roots_; }
  const StateOptions& options() const { return options_; }
  const Place& place() const { return place_; }
  Disk& disk() const { return *options_.disk; }
  const BaseFolder& base_folder() const { return base_folder_; }
  Tree& tree() const { return memory_->tree; }
  Checkpoints& checkpoints() const { return memory_->checkpoints; }
  std::shared_ptr<const Base> base() const;
  std::uint64_t page_bytes() const { return page_files().total_bytes(); }
  std::uint64_t replayed_versions() const { return replayed_versions_; }

  struct Pressure {
    // How far the shard has gone since its checkpoint. At 1 it has used its share of the replay
    // that recovery may need, or of the memory for dirty buckets.
    double backlog = 0;
    bool crowded = false;  // Its pages should be written early.
  };
  Pressure pressure() const;

  // Recovery, in checkpoint/recovery.cc. A shard resumes or loads only once.

  enum class Pages : std::uint8_t {
    kTrust,  // Until each is read.
    kMend,   // Reads them all, and writes those that are damaged again.
  };
  // Where a rebuild starts to read the log: at the frame of the base's oldest version, or of the
  // log's horizon if that is later.
  Tip OriginOver(const Base& base) const;
  // Rebuilds the tree at `version` from the checkpoint, or else the origin, and the log.
  Status Resume(Version version, Pages pages = Pages::kTrust);
  // Makes a later Resume fail with kOverloaded once its changed buckets pass this many bytes.
  void LimitReplay(std::uint64_t most_dirty_bytes) { most_dirty_bytes_ = most_dirty_bytes; }
  // Starts an empty log with the frame of the origin's version, which the tree is at.
  void StageOriginFrame();
  // Durably removes the pages and the checkpoint, so that the next Resume starts from the origin.
  Status DiscardCheckpoint();

  // Loading, in history/loading.cc.

  // Starts or takes up a load, and returns the chunks that are durable.
  Result<std::vector<Prefix>> BeginLoad(Version version);
  // Any thread may call it.
  Status LoadChunk(const Prefix& prefix, const EntryList& entries);
  // Builds the rest of the tree from the chunks on disk, and stages the loaded version.
  Status FinishLoad();

  // As State's. The tree must be able to rewind.
  Result<std::unique_ptr<Memory>> Bequeath(Version version);
  void Inherit(std::unique_ptr<Memory> memory);
  // For the warmer, which fills each cache only once.
  bool& warmed() { return memory_->warmed; }

  // Without what it replaced, a version takes less memory, and earlier ones are read from the log.
  enum class OldBuckets : std::uint8_t { kKept, kDropped };
  // For the one writer. The updates are this shard's. Returns the shard's new root.
  Result<Subtree> Apply(Version version, std::span<const Update> updates, Version committed,
                        OldBuckets old_buckets = OldBuckets::kKept);

  // From now on a bad page is made again by whoever meets it. `on_mended` must see to a
  // checkpoint. In repair/page_repair.cc.
  void MendPagesAsMet(std::function<void()> on_mended);
  // Then searches a file for bad pages, until `go_on` fails, and mends many at a time.
  Status MendPagesIn(const std::string& path, const std::function<Status()>& go_on);

  // Pruning, in history/pruning.cc, on one thread.

  ShardHistory::PruningBytes MeasurePruning();
  // Whether what the floor has passed, up to `version`, pays for the base's next file.
  Result<bool> WorthRebasing(Version version) const;
  // Replaces the base's oldest file, and returns the new one's place. The version is committed, and
  // no later than the floor or the durable checkpoint.
  Result<Place> Rebase(Version version, const std::atomic<bool>& interrupted);
  // Removes the files that the base does not use, and the log before it.
  Status DropBelowBase();

  // Copying a base's files, in history/base_copying.cc.

  // For the pruning thread. Writes one more file in place of a base of formats 1 to 4, unless there
  // is none or no room for all of it, and says whether it did.
  Result<bool> UpgradeBase(const std::atomic<bool>& interrupted);
  // Any thread may call it. Durably replaces the files that have lost these keys. `fetch` gives at
  // least those of a range, proved, at a version from those of the ranges up to the floor.
  using RangeFetcher = std::function<Result<EntryList>(TopRange)>;
  Status ReplaceInBase(std::span<const LostRange> lost, Version version, const RangeFetcher& fetch);
  // Lets a repair do that before the shard has resumed.
  Status OpenBase();

  // Shrinking after a mass delete, in checkpoint/shrinking.cc. Each does nothing unless that pays.

  // For the pruning thread. Takes the keys that were deleted before the base out of the pages.
  // `checkpoint` says whether it has made one. If not, the next call goes on with the work.
  Status ForgetDeletedKeys(const std::function<Result<bool>()>& checkpoint,
                           const std::atomic<bool>& interrupted);
  // Follows Resume, and replaces the tree with one whose sparse buckets are merged.
  Status MergeBuckets();

 private:
  PageFiles& page_files() const { return memory_->pages; }
  void SetBase(std::shared_ptr<const Base> base);
  // The next few buckets from `first`, which it moves past them, or clears after the shard's last.
  Result<std::vector<BucketHandle>> NextBuckets(std::optional<std::uint64_t>& first) const;
  // These two need replace_mutex_.
  Result<Place> Replace(const Replacement& wanted, const std::atomic<bool>& interrupted);
  Status RemoveUnusedFiles();
  // In history/origin.cc. The oldest whole state from which the log leads on: that at the origin,
  // unless the base has later files.
  Result<Tip> FirstStateOver(const Base& base) const;
  // Visits that state's entries under a place, with their positions as for BucketCutter::Add.
  using OriginVisitor = std::function<Status(const EntryList&, std::span<const std::uint64_t>)>;
  Status ScanFirstState(const std::shared_ptr<const Base>& source, const Place& place,
                        const OriginVisitor& visit);
  // Plants that state's entries, in buckets that suit the log up to `version`. Only a load has
  // planted some already, which are `key_count` keys.
  Status Build(Version version, std::span<const Place> unplanted, std::uint64_t key_count = 0);
  // A base of this size gets no pages.
  std::uint64_t SmallBaseBytes() const;
  // In history/loading.cc. EndLoad forgets an unfinished load, and what it has planted.
  void EndLoad();
  bool CanPlant(const Prefix& prefix, const EntryList& entries) const;
  Status PlantChunk(const Place& place, const EntryList& entries);
  Result<HashedBucket> BucketAtOrigin(const std::shared_ptr<const Base>& source,
                                      const Place& place);
  // What one step of a replay may hold in memory.
  std::size_t ReplayBatchBytes() const;
  std::size_t AffordableBuckets() const;
  Status Replay(Version version);
  Status WriteCheckpoint();
  Result<bool> MustShedDirtyBuckets() const;
  enum class Replayed : std::uint8_t {
    kNone,  // There are several frames, and they touch more buckets than fit in memory.
    kInMemory,
    kWithEarlyPages,
  };
  Result<Replayed> ReplayFrames(std::span<const Frame> frames);
  // Where the lot of these ascending tops that starts at `begin` ends. It divides no bucket.
  std::size_t EndOfLot(std::span<const std::uint64_t> tops, std::size_t begin);
  Status ReplaySplit(const Record& split);
  Result<bool> HasMuchToForget(std::uint64_t forget_before);
  Result<bool> HasRoomForNewPages(std::size_t shard_count) const;
  Result<bool> IsWorthMerging(std::uint64_t logged_from);
  Result<Checkpoints::Draft> WriteMerged(std::uint64_t logged_from, Memory& merged);
  // In repair/page_repair.cc. The tree is at its checkpoint.
  Result<std::vector<BucketHandle>> FindDamagedPages();
  Status MendPages();
  // These two give the handles, which are of one version, their buckets: from the origin, or from
  // the buckets that they hold, which are as at `from`.
  Status RemakeBuckets(std::span<BucketHandle> handles);
  Status AdvanceBuckets(std::span<BucketHandle> handles, const Tip& from);
  Status MendLivePages(std::span<BucketHandle* const> handles);

  const StateOptions& options_;
  const Place place_;
  const std::size_t memory_bytes_;
  const BaseFolder base_folder_;
  const FileFamily checkpoint_files_;
  std::unique_ptr<Memory> memory_;
  bool inherited_ = false;
  LastBucketRoots last_bucket_roots_;
  std::uint64_t replayed_versions_ = 0;
  std::uint64_t most_dirty_bytes_ = UINT64_MAX;
  std::uint64_t sampled_for_ = 0;  // The position of the base, when HasMuchToForget last looked.

  // How the bytes of the keys and values have grown since the shard was opened, now and at the
  // most.
  std::atomic<std::int64_t> added_bytes_ = 0;
  std::atomic<std::int64_t> most_added_bytes_ = 0;
  // MeasurePruning's one pass over the buckets.
  std::optional<std::uint64_t> next_to_measure_ = place_.bits;
  std::int64_t measured_bytes_ = 0;
  std::int64_t least_added_while_measuring_ = INT64_MAX;

  mutable std::mutex base_mutex_;
  BlockingMutex mend_mutex_{*options_.runtime};
  std::size_t live_mends_ = 0;  // Guarded by mend_mutex_.
  CommitPoint mended_at_;       // The same. The tip after the last of them.
  BlockingMutex replace_mutex_{*options_.runtime};
  bool has_unused_files_ = true;     // Guarded by replace_mutex_. It may have.
  std::uint64_t dropped_below_ = 0;  // Guarded by replace_mutex_.

  struct Load {
    BaseLoader files;
    // The first and last top of each chunk that is in the tree, and of those to read once more.
    std::map<std::uint64_t, std::uint64_t> planted, doubted;
    std::uint64_t planted_keys = 0;
    Status error;  // Of planting, which leaves the tree half made.
  };
  BlockingMutex load_mutex_;
  std::optional<Load> load_;  // Guarded by load_mutex_.
};

using Shards = std::span<const std::unique_ptr<Shard>>;

// Where each shard's part of some ascending items starts, and where the last ends.
template <typename Item, typename HashOf>
std::array<std::size_t, kShardCount + 1> ShardStarts(std::span<const Item> items, HashOf hash_of) {
  std::array<std::size_t, kShardCount + 1> starts{};
  for (std::size_t shard = 1; shard <= kShardCount; ++shard) {
    const auto earlier = [&](const Item& item) {
      return ShardOf(std::invoke(hash_of, item)) < shard;
    };
    starts[shard] = std::ranges::partition_point(items, earlier) - items.begin();
  }
  return starts;
}

template <typename Item>
std::span<Item> ShardPart(std::span<Item> items,
                          const std::array<std::size_t, kShardCount + 1>& starts,
                          std::size_t shard) {
  return items.subspan(starts[shard], starts[shard + 1] - starts[shard]);
}

}  // namespace tallyfold::paged
