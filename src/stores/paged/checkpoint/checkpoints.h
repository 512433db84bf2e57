#pragma once

// One shard's checkpoints. Each writes the dirty buckets as pages, and then one file of nodes:
// those that changed, and the next slice of the rest. The slices go round the tree, so the files
// of the last lap hold every node, and no checkpoint ever has to copy the whole tree. A changed
// bucket that keeps its page is only amended, with its root and what is new in its delta.
//
// Once the tree is large, its slices put most nodes in a second file, as images of regions, which a
// start does not read (region_files.h). What a start does read then no longer grows with the tree.
//
// When memory is short, pages are also written early, between checkpoints, so that their buckets
// can be packed. No checkpoint names those pages until the next, so a crash only leaves them dead.
//
//   crash during         recovery
//   pages, or the wait   takes the checkpoint before, whose pages are all still there
//   the file of hot keys takes the checkpoint before too, and removes that file
//   the file of images   the same
//   the file of nodes    takes either, since the file is named only once it is whole
//   removing old files   takes this one, and removes what is left

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <string>

#include "stores/paged/checkpoint/hot_files.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/files.h"
#include "stores/paged/tree/tree.h"
#include "tallyfold/tuning.h"

namespace tallyfold::paged {

// Any thread may call the const methods. One at a time may call the rest.
class Checkpoints {
 public:
  Checkpoints(FileFamily family, Tree& tree, const Tuning& tuning);

  // Fills an untouched tree from the newest checkpoint. Returns false if there is none.
  Result<bool> Restore();
  // Removes what a crash left of older checkpoints, or of an unfinished one. Needs no free space.
  Status RemoveLeftovers();
  // Says that the tree was built from a base, and needs no checkpoint to get back to `tip`.
  void StartAt(const Tip& tip);
  // Makes the first checkpoint of this tree replace all those of another, in the same files.
  void Succeed(const Checkpoints& other);

  // Where a slice starts: how many laps are complete, and the node.
  struct Sweep {
    std::uint64_t lap = 0;
    NodeId node = 0;
    friend auto operator<=>(const Sweep&, const Sweep&) = default;
  };
  // A checkpoint whose pages are durable. It must be published, or else its capture abandoned.
  // After an error the shard must be opened again.
  struct Draft {
    Capture capture;
    Sweep next_sweep;
  };
  // Captures the tip, which need not be committed yet. Once `stopping` is set it ends early, and
  // the draft can then only be abandoned.
  Result<Draft> Write(const std::atomic<bool>& stopping = false);
  // The draft's version must be committed by now.
  Status Publish(const Draft& draft);
  // Checkpoints a committed tip, as often as it takes to hold every node.
  Status WriteWhole();

  bool ShouldWriteEarly(const Tree::Summary& tree) const;
  // After an error the shard must be opened again.
  Status WriteEarly();
  Status WriteAllEarly();

  // Any thread may call this too. The next checkpoints take longer slices, until recovery needs
  // none of the files that there are now.
  void Distrust();
  bool needs_distrusted_files() const;
  bool Holds(std::string_view path) const {
    return family_.Holds(path) || region_family_.Holds(path);
  }

  // Where recovery would start to replay.
  Tip durable() const;
  std::uint64_t disk_bytes() const;  // Without the files of hot keys.
  const HotFiles& hot_files() const { return hot_files_; }
  // How the cache is best filled after a start.
  enum class Warming : std::uint8_t { kByTraffic, kFromAllPages, kFromHotFiles };
  Warming warming() const;
  // Reads back the first needed file at or after `next`, and advances that. Returns its size, or
  // zero when there are no more.
  Result<std::size_t> Check(std::uint64_t& next) const;
  // Reads back the pages that a start would need, and that the tree has since replaced.
  Status CheckReplacedPages(const std::atomic<bool>& interrupted) const;

 private:
  struct Stored {
    std::uint64_t number;
    Sweep sweep;
    std::uint64_t size_bytes;
    bool has_regions;
  };

  Result<Draft> WriteSlice(std::size_t least_nodes, const std::atomic<bool>& stopping);
  Result<std::vector<PageAddress>> WritePages(std::span<DirtyBucket> buckets);
  Status CheckReplacedPagesOf(const std::deque<Stored>& files,
                              const std::atomic<bool>& interrupted) const;
  Status RemoveUnneeded();
  // Puts it at the front of `files`, and any images of it at the back of `images`.
  Status RestoreFile(std::uint64_t number, std::string_view contents, std::size_t node_count,
                     std::deque<Stored>& files, std::vector<RegionFile>& images);
  Status Clean(std::uint64_t budget_bytes, const std::atomic<bool>& stopping);

  const FileFamily family_;
  const FileFamily region_family_ = RegionFamilyOf(family_);
  Tree& tree_;
  PageFiles& pages_;
  HotFiles hot_files_{family_};
  const std::size_t least_warmed_keys_;
  const std::size_t least_slice_nodes_;
  const std::size_t least_early_bytes_;
  const std::size_t region_depth_;  // For when the tree becomes large.
  Sweep sweep_;
  std::uint64_t first_number_ = 0;
  bool may_have_images_ = false;  // Whether there may be files of them to remove.

  mutable std::mutex mutex_;
  std::deque<Stored> files_;  // Changes under mutex_. Those that recovery needs, oldest first.
  std::uint64_t first_trusted_ = 0;  // Guarded by mutex_.
  Tip durable_;                      // Guarded by mutex_.
};

// The start of a file of nodes.
struct CheckpointHeader {
  Tip tip;
  std::uint64_t key_count = 0;
  std::uint64_t node_count = 0;
  Checkpoints::Sweep sweep;
  Checkpoints::Sweep next_sweep;
  std::uint64_t earlier_files = 0;  // How many before this one recovery needs.
  std::string_view amendments;
  // The rest is set only if the tree has regions.
  std::uint64_t region_depth = 0;
  RegionList regions;
  std::string_view page_counts;  // As PageFiles::PutCounts gave them.
};
CheckpointHeader ReadCheckpointHeader(Reader& reader);

}  // namespace tallyfold::paged
