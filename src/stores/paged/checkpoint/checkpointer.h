#pragma once

// Decides when each shard is checkpointed. Whenever the shards' mean backlog passes a mark, the one
// furthest behind goes next. That staggers them, so the writes come as an even stream, and recovery
// finds each shard on average half way between two checkpoints. While no checkpoint is due, the
// same threads write pages early for shards that are short of memory.

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/io_purpose.h"
#include "stores/paged/shard.h"
#include "tallyfold/runtime.h"

namespace tallyfold::paged {

// Any thread may call it.
class Checkpointer {
 public:
  Checkpointer(const StateOptions& options, Shards shards, Version committed);
  ~Checkpointer() { static_cast<void>(Stop()); }

  // Waits for I/O under way. Abandons any checkpoint that has not begun to publish, committed or
  // not. Returns the first error of any checkpoint.
  Status Stop();
  // Begins that, and ends the wait of every request.
  void Interrupt();

  void OnApplied();
  void OnCommitted(Version version);
  // Holds commits back while the backlog is more than recovery may face (R4), unless only a commit
  // can let a checkpoint finish. Returns the first error of any checkpoint.
  Status WaitForRoom();
  // Asks for a checkpoint of this committed version or a later one, and waits a little for it.
  // Returns the error that has stopped checkpoints, if any.
  Status Request(std::size_t shard, Version version);
  // The same even if no version has been applied since the last. It does not wait.
  void RequestAnother(std::size_t shard);
  // The same, but it waits. It gives up, and returns false, if that needs a commit that is slow.
  Result<bool> AwaitAnother(std::size_t shard);
  // Writes the shard's dirty buckets early, on this thread, unless its checkpoint is waiting for a
  // commit. That one has just written them.
  Status WriteDirty(std::size_t shard);

 private:
  struct Standing {
    double backlog = 0;
    bool requested = false;
    bool crowded = false;  // Its pages should be written early.
    bool busy = false;
    bool awaits_commit = false;
    std::uint64_t begun_checkpoints = 0;
    std::uint64_t ended_checkpoints = 0;
  };

  void Work();
  Status Checkpoint(std::size_t index);
  // These need mutex_.
  void Assess(std::size_t shard);
  std::optional<std::size_t> Choose() const;
  std::optional<std::size_t> ChooseCrowded() const;
  bool HasWork() const { return Choose() || ChooseCrowded(); }
  // On a scale where 0 is enough to start a checkpoint, and 1 to hold commits back.
  double Overrun() const;
  bool MustWait() const;

  Runtime& runtime_;
  const Shards shards_;
  const std::size_t thread_count_;
  IoBacklog io_backlog_;
  std::mutex mutex_;  // Guards everything below but the threads.
  const std::unique_ptr<Condition> work_offered_;
  const std::unique_ptr<Condition> version_committed_;
  const std::unique_ptr<Condition> progressed_;
  std::array<Standing, kShardCount> standings_;
  Version committed_;
  std::size_t busy_threads_ = 0;
  std::size_t last_chosen_ = 0;
  std::vector<Version> awaited_;  // The versions of checkpoints that wait for a commit.
  Status error_;
  std::atomic<bool> stopping_ = false;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold::paged
