#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/blocking_mutex.h"
#include "engine/directory/reserve.h"
#include "engine/directory/shard_reserves.h"
#include "engine/directory/visit.h"
#include "engine/loader.h"
#include "engine/recovery.h"
#include "engine/sealing/history_keeper.h"
#include "engine/upkeep.h"

namespace tallyfold {

// All that one recovery makes and the next destroys. A read-only session has only stores.
struct Session {
  FolderLocks folder_locks;
  std::unique_ptr<StoreSet> stores;
  std::unique_ptr<Committer> committer;
  std::unique_ptr<Loader> loader;
  std::unique_ptr<Upkeep> upkeep;
  std::unique_ptr<HistoryKeeper> keeper;
};

// Takes an engine from one session to the next. There is no other rollback than this: drain the
// writers, wait for the readers, destroy the stores, and recover. Only the state's trees and caches
// may pass to the next session, and never after an error (C4).
// Thread rules are those of the Engine calls of the same names.
class Lifecycle {
 public:
  Lifecycle(std::unique_ptr<Site> site, Access access);
  ~Lifecycle();

  // One of these comes first.
  Status Open();
  Status OpenReadOnly(const OverallMarker& marker, bool marker_copy_lost);
  // For DiscardDirectory. No other call may follow.
  Status DiscardUnopened(Keeping keeping);

  Status Abort(const RecoveryRequest& request);
  Status Repair(RepairSource* peers);
  Status Discard(Keeping keeping);
  Status Compact();
  // Lists the files, and makes their versions readable (history/older.h). Any thread may call it,
  // and may have to wait for a long merge. A rollback ends that wait.
  Status AddOlder(OlderBatch batch);
  // The same for any other call to the sealer.
  Status WithKeeper(const std::function<Status(HistoryKeeper&)>& call);
  Status DropOlder(Version below);
  Status MarkArchive(ArchiveState from, ArchiveState to);

  // The session, if the engine is writable and in this phase.
  Result<Session*> Writable(Phase phase);
  // For a read of the prepared versions, which any thread may make, even beside a recovery.
  Result<Gate::Pass> EnterAtTip();
  // kDiskFull, with nothing latched, until the reserve is back (C6).
  Status AdmitBlock();
  // Starts the background work of a live engine. Without threads for it, later calls fail.
  void StartUpkeep();

  // Any thread may call these.
  const Site& site() const { return *site_; }
  const std::shared_ptr<Gate>& gate() const { return gate_; }
  Phase phase() const;
  void CountRepair() { ++repairs_; }
  Status CheckWritable() const;
  RecoveryReport recovery_report() const;
  EngineStatistics statistics() const;
  // As Committer::busy_time, since the latest recovery.
  Duration commits_busy_time() const;
  Result<ReadBackProgress> ReadBack(std::uint64_t ticket);

 private:
  // The caller holds restart_mutex_ for all of these.
  Status Restart(const RecoveryRequest& request);
  std::unique_ptr<State::Memory> EndSession(bool keeps_cache = false);
  Status BeginSession(const RecoveryRequest& request,
                      std::unique_ptr<State::Memory> kept = nullptr);
  void SpawnUpkeep();
  void WatchSealing();
  // Ends the session, and gives this reason to every call until the next.
  void Fail(const Status& status);
  Status SealToKeep(Keeping keeping);
  Status SealAfresh(const Status& last_try);
  Status JudgeUnsealed(Keeping keeping, const Status& obstacle);
  Status CheckSameDirectory() const;
  Room SealForRoom();
  Status KeepMakingRoom();

  // Any thread may call these.
  Status TakeReserve();
  Status KeepReserves(StoreSet& stores, bool is_pruning);
  bool HoldsReserves() const { return reserve_.held() && !shard_reserves_.lent(); }

  const std::unique_ptr<Site> site_;
  const Access access_;
  const std::shared_ptr<Gate> gate_;
  std::unique_ptr<DirectoryLock> directory_lock_;
  Reserve reserve_;
  ShardReserves shard_reserves_;
  CommitCounters commit_counters_;
  ScrubCounters scrub_counters_;
  ReadBacks read_backs_{site_->runtime};

  BlockingMutex adding_mutex_{site_->runtime};  // Keeps the keeper for WithKeeper.
  BlockingMutex restart_mutex_;
  bool was_full_ = false;  // The latest restart followed a full disk.

  // Writing calls never run beside a restart, so only other callers need the lock to read these.
  mutable std::mutex mutex_;
  std::unique_ptr<Session> session_;
  // Those of the last session. They stand until the next, since only a repair closes a hole.
  std::vector<Hole> last_holes_;
  Status failure_;    // Why there is no session.
  Status disk_full_;  // Why there is no reserve.
  RecoveryReport report_;
  std::uint64_t recoveries_ = 0;
  std::atomic<std::uint64_t> repairs_ = 0;
};

}  // namespace tallyfold
