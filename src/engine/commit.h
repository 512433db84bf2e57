#pragma once

// The commit protocol. A version passes three steps, and each step overlaps with the other two on
// other versions:
//
//   Prepare   computes the roots, and stages the version in the memory of all 22 stores; under
//             backlog one call covers a run of versions
//   a round   writes and syncs, in parallel, all that the 22 have staged; under backlog one round
//             covers many versions
//   Commit    once the caller has a certificate, writes the overall marker and any stamps
//             (stamper.h), and only then lets readers see the version; one marker covers every
//             version up to its own
//
// C1  A store's progress marker lies in its last frame, so it is never durable before its data.
// C2  The overall marker is written last. It needs a StoresSynced and the header that was prepared.
// C3  Readers learn of a version only from a marker that is durable in both copies.
// C4  The first error latches, and nothing is retried. The way on is to destroy the committer,
//     which waits for every writer, and to recover (recovery.h).
// C5  What is staged for a version depends only on the blocks, never on how rounds group them.
//
//   crash or error during   marker     recovery
//   Prepare or a round      V-1        cut every store back to V-1
//   the marker's write      V-1 or V   adopt the higher valid copy, rewrite both
//   anything later          V          nothing to undo

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/blocking_mutex.h"
#include "engine/directory/stamper.h"
#include "engine/gate.h"
#include "engine/store_set.h"

namespace tallyfold {

// Totals that outlast rollbacks.
struct CommitCounters {
  std::atomic<std::uint64_t> sync_rounds = 0;
  std::atomic<std::uint64_t> marker_writes = 0;
};

// One thread at a time may prepare, but see Engine::PrepareRun. Any thread may call the rest.
class Committer {
 public:
  // The stores have been recovered to `marker`, where the accumulator's frontier is `frontier`.
  Committer(const Site& site, StoreSet& stores, Gate& gate, CommitCounters& counters,
            MarkerFiles marker_files, Stamper stamper, OverallMarker marker, Frontier frontier);
  ~Committer() { static_cast<void>(Stop()); }

  // Waits for the round that is under way, so that no write can land after a rollback. Returns the
  // error that has latched by then.
  Status Stop();

  Result<std::vector<Header>> Prepare(std::span<const ExecutedBlock* const> blocks,
                                      const std::function<void()>& on_room);
  // The same for the first version of a genesis or a restore, which the state has already staged.
  void PrepareFirst(LedgerVersion version, Frontier frontier);

  Result<Version> WaitSynced(Version version);
  Status Commit(const Header& header, std::string_view certificate);

  // Durably changes the overall marker in anything but its commit point.
  Status Amend(const std::function<void(OverallMarker&)>& change);

  // Reads both copies of the overall marker back, and writes them again unless they hold it.
  Status MendMarker();

  // Passes `status` on, and latches it if it is the first error.
  Status Latch(Status status);
  Status error() const;
  CommitPoint prepared() const;
  // The time so far that went into preparing, and into rounds so long that the disk must be busy.
  Duration busy_time() const { return Duration(busy_ns_.load()); }

 private:
  // Waits for the run before this one.
  Status AwaitStaged(Version version);
  // Extends the accumulator, and gives the ledger's part of the version after the tip.
  LedgerVersion Extend(const ExecutedBlock& block, const Hash& state_root, std::vector<Hash> leaves,
                       BlockRecords records);
  // `packed` has an item for each version, which is set if that holds its records.
  void Stage(std::vector<LedgerVersion> versions, std::vector<std::optional<RecordFrames>> packed);
  void RunRounds();
  Status StampBeforeFirstRound();
  // Forgets the prepared headers up to this one, and gives the proof that the stores have it.
  Result<StoresSynced> TakePrepared(const Header& header);
  Status WriteMarker(const OverallMarker& marker);
  void Publish(OverallMarker marker);

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  CommitCounters& counters_;
  std::atomic<Duration::rep> busy_ns_ = 0;

  Version next_run_{};  // Its first version. For the thread that is starting to prepare.
  // The newest prepared version, for the thread whose run follows staged_.
  std::optional<Header> tip_;
  Frontier frontier_;

  BlockingMutex marker_mutex_;  // Guards these three, and is taken before mutex_.
  MarkerFiles marker_files_;
  Stamper stamper_;
  OverallMarker marker_;

  mutable std::mutex mutex_;  // Guards everything below but the thread.
  const std::unique_ptr<Condition> staged_or_stopping_;
  const std::unique_ptr<Condition> staged_or_failed_;
  const std::unique_ptr<Condition> synced_or_failed_;
  std::deque<Header> uncommitted_;
  CommitPoint staged_;
  CommitPoint synced_;
  std::optional<StoresSynced> last_round_;
  Status error_;
  bool stopping_ = false;

  std::unique_ptr<Thread> round_thread_;
};

}  // namespace tallyfold
