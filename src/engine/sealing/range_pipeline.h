#pragma once

// Seals consecutive ranges while commits go on, on threads of its own:
//
//   thread     works on                                                     holds
//   filling    the newest range, taking each version as it is committed     half of the memory
//   finishing  the range before, whose files it writes, reads and proves    a quarter more
//   the owner  all earlier ones, which it publishes together                no memory
//
// So nothing that the owner does holds sealing up. The files are drafts until it publishes them,
// and a crash loses only those. journal/decisions/sealing-pipeline.md has the measurements.
//
// It ends when commits pause or are too few to fill a range in an interval of sealing, and at
// whatever is unusual: an error, a large version, urgent commits, or a disk with little room.

#include <functional>
#include <memory>
#include <mutex>

#include "base/io_purpose.h"
#include "disk/stoppable_disk.h"
#include "engine/sealing/draft_disk.h"
#include "engine/sealing/range_draft.h"
#include "engine/sealing/room.h"

namespace tallyfold {

// One thread at a time may call it.
class RangePipeline {
 public:
  // With less, two ranges at once would be so short that merging them cost more than was gained.
  static constexpr std::uint64_t kLeastMemoryBytes = 32 << 20;

  // The pipeline's threads call these.
  struct Host {
    std::function<std::uint64_t()> memory_bytes;  // It may change at any time.
    std::function<void(Version next)> on_progress;
  };
  struct Finished {
    SealedRange range;
    std::unique_ptr<DraftDisk> drafts;
  };
  struct Output {
    std::vector<Finished> ranges;  // Oldest first. Only the last of all may have an obstacle.
    bool has_ended = false;
  };

  // If it is refused a thread, that is its first obstacle.
  RangePipeline(StoreSet& stores, Gate& gate, const SealingRoom& room, Host host, Version first,
                std::size_t threads);
  // Abandons what has not been taken.
  ~RangePipeline();

  static bool HasRoom(std::uint64_t room_bytes, std::uint64_t memory_bytes);

  Output Take();
  // Ends the range that is being filled, and waits until it is finished or `given_up` is true.
  void Drain(const std::function<bool()>& given_up);

 private:
  struct Filled {
    std::unique_ptr<DraftDisk> drafts;
    std::unique_ptr<RangeDraft> draft;
    Status error;
    bool is_hurried = false;
    bool is_last = false;
  };

  void FillRanges();
  // Says whether another range should follow.
  Result<bool> Fill(RangeDraft& draft);
  void FinishRanges();
  void End(Status obstacle);  // It needs the mutex.

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  const SealingRoom& room_;
  const Host host_;
  const Version first_;
  const Duration interval_;
  BackgroundPace pace_;
  // Always at its highest. The stores keep only a fifth of a second of heavy commits in memory, and
  // a pipeline that is held back for longer has ten times as much to read.
  IoBacklog io_backlog_;
  StoppableDisk paced_disk_{site_.disk, [this] { return !pace_.Yield().ok(); }};
  // In one pool the long loops of finishing would leave filling no worker.
  WorkerPool fillers_;
  WorkerPool finishers_;

  std::mutex mutex_;  // Guards the rest, but for the threads.
  const std::unique_ptr<Condition> changed_;
  std::optional<Filled> filled_;
  bool is_finishing_ = false;
  std::uint64_t finishing_bytes_ = 0;
  bool is_ending_ = false;
  Output output_;

  std::unique_ptr<Thread> finishing_;
  std::unique_ptr<Thread> filling_;
};

}  // namespace tallyfold
