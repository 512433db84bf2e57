#pragma once

// Carries ordered blocks to durable versions. The stages overlap, each on its own threads:
//
//   Push -> plan, prefetch and read -> execute -> prepare -> 22 syncs -> on_synced
//   Commit (once the caller has a certificate) -> overall marker -> on_committed
//
// Blocks that are executed while others are being prepared go on together, as one run. So under
// backlog the threads meet, the stores sync and a certificate is checked once for several blocks.
// Two threads prepare, so that one run can start while the last is ending.
//
// The first error stops every stage. The way out is to destroy the pipeline, call Engine::Abort,
// and start another.

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/block_stage.h"
#include "settlement/execution.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// A block holds its memory until it commits. But it keeps other work out for only this long once it
// has synced, since its votes may depend on that work.
inline constexpr Duration kLongestWaitForVotes = std::chrono::seconds(4);

// Any thread may call it, and no call blocks.
class Pipeline {
 public:
  // Called on the pipeline's threads with no lock held. They may call the pipeline, but must not
  // destroy it.
  struct Listener {
    // All 22 stores have synced this version. Called for every version, in order.
    std::function<void(AppliedBlock)> on_synced;
    // The marker is durable, after on_synced for its version. It may cover several versions.
    std::function<void(const Committed&)> on_committed;
    // Called once at most. kMismatch means that a committed header was not the one computed.
    std::function<void(const Status&)> on_failed;
    // It may be empty. It hears of a certificate on the thread that calls Commit.
    StageObserver on_stage;
  };

  // The engine must be live, with nothing prepared beyond its commit point.
  Pipeline(Engine& engine, Runtime& runtime, Listener listener);
  // Waits for the calls that are under way, and drops the rest.
  ~Pipeline();

  // Takes the block after the last one pushed. The caller bounds how far it runs ahead of the
  // commit point.
  void Push(BlockPointer block);

  // Commits up to this header as soon as its version has synced. It may come before the block is
  // pushed. Of several that are ready, only the highest gets a marker.
  void Commit(Committed certified);

 private:
  struct Prefetched {
    BlockPlan plan;
    std::unique_ptr<Pin> pin;
    Reads reads;
  };
  struct Executed {
    std::unique_ptr<const PendingBlock> pending;
    Prefetched source;
  };

  struct Loan {
    std::unique_ptr<Pin> pin;
    std::optional<Time> until;  // Set once its version has synced.
  };

  Status PrefetchLoop();
  Status Borrow(const Block& block, std::unique_lock<std::mutex>& lock);
  Status ExecuteLoop();
  Status PrepareLoop();
  void MakeRoom(Version first);
  Status SyncLoop();
  Status CommitLoop();
  void EndStage(BlockStage stage, Version version) const;
  void Start(std::string_view name, Status (Pipeline::*loop)());
  // Returns false if the pipeline had already stopped.
  bool Stop();

  Engine& engine_;
  Runtime& runtime_;
  const Listener listener_;

  std::mutex mutex_;  // Guards everything below but the threads.
  const std::unique_ptr<Condition> can_prefetch_;
  const std::unique_ptr<Condition> can_execute_;
  const std::unique_ptr<Condition> can_prepare_;
  const std::unique_ptr<Condition> can_sync_;
  const std::unique_ptr<Condition> can_commit_;
  bool stopped_ = false;
  Version pushed_;
  Version executed_;
  Version prepared_;
  Version synced_;
  Version marked_;         // The highest version whose marker has been started.
  Version last_change_{};  // The highest that was pushed and may change the rules.
  std::deque<BlockPointer> ordered_;
  bool borrowing_ = false;  // Blocks borrow in order, or a later one could keep out an earlier.
  // Each lasts until its version has committed, or has waited too long for that.
  std::map<Version, Loan> loans_;
  std::map<Version, Prefetched> prefetched_;
  std::vector<Executed> next_run_;
  std::size_t next_run_bytes_ = 0;
  std::optional<Version> starting_;  // The first version of a run that has not yet made room.
  std::map<Version, AppliedBlock> unsynced_;
  std::map<Version, Committed> certified_;

  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold
