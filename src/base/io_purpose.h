#pragma once

// Why a thread is using the disk. A commit, the sealer and the scrub read the same open files
// through the same code, so the purpose belongs to the work, and to neither a file nor a call.
//
// Whatever begins a kind of work opens a scope, and a disk asks for the purpose of each call that
// it gets. A WorkerPool carries it to the workers of a loop. A new thread starts with kOther.

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace tallyfold {

enum class IoPurpose : std::uint8_t {
  kOther,  // Such as recovery, and the reads of clients.
  // A commit waits for these.
  kCommitRead,
  kLog,     // The logs of the 22 stores.
  kMarker,  // The vote log, the overall marker and the pin.
  // A commit waits for these only once they are far behind.
  kCheckpoint,
  kSealing,
  kMerging,  // Of sealed files, with the sealer's other long work.
  kPruning,  // With the deleting of logs that have been sealed.
  kScrub,
  kWarming,
  kServing,  // Peers and backups.
  kMoving,   // To the cold volume.
};

// Indexed by IoPurpose.
inline constexpr auto kIoPurposeNames = std::to_array<std::string_view>(
    {"other", "commit_reads", "logs", "votes_marker_pin", "checkpoints", "sealing", "merging",
     "pruning", "scrub", "warming", "serving", "moving"});
static_assert(kIoPurposeNames.size() == static_cast<std::size_t>(IoPurpose::kMoving) + 1);

constexpr bool IsBackground(IoPurpose purpose) { return purpose >= IoPurpose::kCheckpoint; }

// How far one kind of background work is behind. Its owner says, and a disk holds the work back the
// less for it. Any thread may call it.
class IoBacklog {
 public:
  // While one exists a commit is waiting for the work, so holding that back would help nobody.
  class Awaited {
   public:
    explicit Awaited(IoBacklog& backlog) : backlog_(backlog) { ++backlog_.waiters_; }
    Awaited(const Awaited&) = delete;
    Awaited& operator=(const Awaited&) = delete;
    ~Awaited() { --backlog_.waiters_; }

   private:
    IoBacklog& backlog_;
  };

  // The level is 0 up to the `usual` amount of work, and rises evenly to 1 at `much`.
  void Set(double amount, double usual, double much);
  double level() const { return level_; }
  bool is_awaited() const { return waiters_ > 0; }

 private:
  std::atomic<double> level_ = 0;
  std::atomic<int> waiters_ = 0;
};

IoPurpose CurrentIoPurpose();
// Null for work that is never behind.
const IoBacklog* CurrentIoBacklog();

// Sets the calling thread's purpose for as long as it exists. The innermost scope counts.
class IoPurposeScope {
 public:
  explicit IoPurposeScope(IoPurpose purpose, const IoBacklog* backlog = nullptr);
  IoPurposeScope(const IoPurposeScope&) = delete;
  IoPurposeScope& operator=(const IoPurposeScope&) = delete;
  ~IoPurposeScope();

 private:
  const IoPurpose outer_;
  const IoBacklog* const outer_backlog_;
};

}  // namespace tallyfold
