#pragma once

// The engine, and the slow jobs that bring it to a state in which it can commit.

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/fence.h"
#include "protocol/holdings.h"
#include "replica/context.h"
#include "sync/server.h"
#include "sync/session.h"
#include "upgrade/node_upgrade.h"

namespace tallyfold::replica {

class Storage {
 public:
  explicit Storage(Context& context);
  ~Storage();

  // Any thread may call these.

  // Null until Open has succeeded, and then never changes.
  Engine* engine() const { return engine_.load(); }
  // The highest commit point that was given up for a snapshot, or 0. Open reads it.
  Version given_up() const { return given_up_.load(); }
  Result<std::string> Serve(NodeId from, std::string_view request);
  // Serve refuses until this allows it, which must be after Open has succeeded.
  void SetSharing(bool sharing) { sharing_ = sharing; }
  // Slows the serving of peers while this node's own commits fall behind.
  void SetLate(bool late) { late_ = late; }
  // Keeps sealing from hurrying.
  void SetUrgent(bool urgent) { urgent_ = urgent; }
  // Keeps pruning from passing the newest version that readers are shown.
  void SetPinned(Version pinned) { pinned_ = pinned; }
  // The lease of its snapshot is renewed only while it gets on (S5).
  void SetAdvancing(bool advancing) { advancing_ = advancing; }
  LeaseHolders lease_holders() const {
    return engine() ? server_->lease_holders() : LeaseHolders();
  }
  // SyncSnapshot neither takes nor resumes a version that either voids (A11). Says whether they are
  // new.
  bool SetFences(const Fence& known, const Fence& expected);
  SyncProgress sync_progress() const;
  SyncProgress backfill_progress() const;
  // Why it is not fetching the history below its floor. Empty while it is, or is about to.
  std::string backfill_obstacle() const;
  // Whether it has an archive to import. The engine is open.
  bool HasArchive() const { return upgrade_.HasWork(*engine()); }
  // Whether it has sealed records to fetch again. The engine is open.
  bool HasLostRecords() const;
  // The same for marks. Nobody may have them, so it is false for ever longer after each attempt.
  bool WantsMarks() const;
  // False for a while after an attempt has failed.
  bool can_set_aside(Time now) const { return now >= set_aside_at_.load(); }
  // The size of an earlier release's archive, unless that is being imported.
  std::uint64_t paused_bytes() const { return upgrade_.paused_bytes(); }
  // Ends any job that is waiting for peers. Cancel(true) also ends a repair, and later jobs end at
  // once.
  void Cancel(bool for_good = false);

  // These block, and one thread at a time may call them.

  // Succeeds if the data directory may be written: its volumes are there, and it is the one that
  // this node first found at its path (H7).
  Status CheckDirectory();
  // The same for an operator's command. Stores that never opened may have been given another disk.
  Status CheckDirectoryForCommand();
  // A stray store is kMismatch, and so is a whole directory that is another ledger's.
  Status Open();
  bool HoldsAnotherLedger();
  // The record of the last change that the stores hold, if there is one and it can be read.
  std::optional<MemberRecord> ReadMembers() const;
  Status BuildGenesis();
  // Rolls back, and mends what is damaged. After kCorrupt or kPruned these peers cannot help.
  Status Repair(const std::vector<NodeId>& peers, Version newest);
  // The part of that which can run beside the pipeline.
  Status RepairBesideCommits(const std::vector<NodeId>& peers);
  // As Repair, after a block has met the damage.
  Status RepairForABlock(const std::vector<NodeId>& peers, Version newest);
  // Replaces all that the stores hold, once a peer offers `minimum_version` or a later one.
  Status SyncSnapshot(const std::vector<NodeId>& peers, Version minimum_version, Keeping keeping);
  // Carries out a resync request. If the stores are not open, the request stands until they are.
  Status Discard();
  // For a resync whose vote log has no room for the commit point. If the stores' versions may be
  // lost, it empties their files, and leaves that commit point in the marker. Only Discard may
  // follow.
  Status EmptyStores();
  // Whether a resync is waiting for the room to keep versions that no peer was asked about.
  bool lacks_room_to_keep() const { return last_copy_ == LastCopy::kLacksRoom; }
  // An operator's answer to that.
  void GiveUpWhatLacksRoom() { last_copy_ = LastCopy::kGivenUp; }
  // Once the node has caught up: frees the lease of its snapshot, and starts on older history.
  void Settle(std::vector<NodeId> peers);
  // Until the next call to Settle.
  void StopBackfill();
  // Starts to import an earlier release's archive, which peers may need before it has caught up.
  void BeginImport();
  // The same as the node starts. It waits for the import, but not for as long as a large one takes.
  void ImportBeforeServing();
  // Carries out an operator's drop of this archive, those inside it, and these older ranges.
  Status DropHistory(const std::optional<FoundArchive>& archive, CommitPoint ranges_below);

 private:
  using Session = std::shared_ptr<SyncSession>;
  enum class LastCopy : std::uint8_t { kKept, kLacksRoom, kGivenUp };

  // Puts a new session in `slot`, where Cancel and the progress reports find it. Its patience with
  // silent peers counts takeover times.
  Session NewSession(Session& slot, Sources sources, std::uint64_t memory_bytes,
                     std::size_t requests, int patience);
  Session NewSyncSession(const std::vector<NodeId>& peers, int patience);
  Status CheckSnapshot(const Committed& committed) const;
  Status GiveUpLedger();
  Status SetAside();
  Result<bool> MustKeepAll() const;
  Status AwaitRoomToKeep(const Status& full);
  Status ImportArchives();
  void StartBackfill();
  void RunBackfill();
  Status ImportAndFetch();
  Status TryBackfill(const std::vector<NodeId>& peers);
  void PostponeBackfill();
  Time AfterRest(int doublings) const;
  void CancelBackfill();  // Needs mutex_.

  Context& context_;
  std::atomic<bool> cancelled_ = false;  // For good. Changes under mutex_.
  std::atomic<bool> urgent_ = false;
  std::atomic<Version> pinned_{};
  const EngineOptions options_;
  NodeUpgrade upgrade_{options_, context_.disk, context_.runtime};
  LastCopy last_copy_ = LastCopy::kKept;
  std::unique_ptr<DirectoryLock> directory_watch_;
  std::unique_ptr<Engine> owned_engine_;
  std::unique_ptr<SyncServer> server_;
  std::atomic<Engine*> engine_ = nullptr;  // Set after the two above.
  std::atomic<Time> set_aside_at_ = Time::min();
  std::atomic<Time> marks_at_ = Time::min();
  std::atomic<Version> given_up_ = Version{0};
  std::atomic<bool> sharing_ = false;
  std::atomic<bool> late_ = false;
  std::atomic<bool> advancing_ = false;

  mutable std::mutex mutex_;  // Guards the next seven.
  std::pair<Fence, Fence> fences_;
  Session sync_;
  Session backfill_;
  std::string backfill_obstacle_;
  std::optional<std::vector<NodeId>> backfill_peers_;  // Empty until it has settled.
  bool backfill_cancelled_ = false;
  bool has_tried_backfill_ = false;
  const std::unique_ptr<Condition> backfill_ended_;
  std::unique_ptr<Thread> backfill_thread_;
  // Only that thread may use these, if it runs.
  std::uint64_t dropped_bytes_ = 0;  // As for Backfill.
  int postponements_ = 0;
  int marks_attempts_ = 0;
  Time backfill_at_ = Time::min();

  std::string last_to_stop_a_block_;  // For the thread that repairs.
};

}  // namespace tallyfold::replica
