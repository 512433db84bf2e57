#pragma once

// The steps that merge sealed files and take snapshots. sealed/policy.h says which.

#include <functional>

#include "engine/sealing/publisher.h"
#include "engine/sealing/room.h"

namespace tallyfold {

// For the sealer's thread.
class Merger {
 public:
  struct Host {
    // Runs long work that writes drafts. Meanwhile files are sealed, mended and dropped, so its
    // inputs may be retired before it ends.
    std::function<Status(const std::function<Status()>&)> run;
    std::function<std::uint64_t()> memory_bytes;  // For that work.
    std::function<bool()> is_pressed;  // Ranges fill up several times in an interval of sealing.
    std::function<bool()> is_behind;   // Another range is about to be sealed.
    std::function<void()> on_work;     // A step has done some, and may have more.
  };
  Merger(StoreSet& stores, Gate& gate, const sealed::Workshop& workshop, Publisher& publisher,
         const SealingRoom& room, Host host);

  Status Merge();
  Status MergeMarks();
  Status TakeSnapshot();
  sealed::MergeLimits Limits(Version floor) const;

 private:
  // A copy, since a pin would keep the files that a step retires from being deleted.
  sealed::Catalog Current(std::uint64_t range) const {
    return stores_.sealed().catalog().Pin()->Part(range);
  }
  bool AreListed(std::span<const sealed::ListedFile> files) const;
  std::uint64_t LeastGrowth(std::span<const sealed::ListedFile> series,
                            std::span<const sealed::ListedFile> snapshots) const;
  Status RunMerges(double longest, const std::function<Status()>& work) const;
  Status MergeIn(const Part& part);
  Status MergeMarksIn(const Part& part);
  Status TakeSnapshotIn(const Part& part);

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  const sealed::Workshop& workshop_;
  Publisher& publisher_;
  const SealingRoom& room_;
  const Host host_;
  const std::uint64_t memory_bytes_;
  std::size_t snapshot_shard_ = 0;  // Shards take turns.
};

}  // namespace tallyfold
