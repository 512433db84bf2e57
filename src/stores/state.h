#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/worker_pool.h"
#include "merkle/sparse_tree.h"
#include "stores/store.h"
#include "tallyfold/engine.h"
#include "tallyfold/tuning.h"

namespace tallyfold {

// The most that a key and its value may take together.
inline constexpr std::size_t kLargestEntryBytes = 15 << 20;

inline Status CheckEntrySize(std::size_t key_and_value_bytes) {
  if (key_and_value_bytes <= kLargestEntryBytes) return {};
  return Error(Code::kInvalid, "a key and its value pass {} bytes", kLargestEntryBytes);
}

// A key's write, and where its shard's log had it. The position is only a hint.
struct LoggedWrite {
  Hash key_hash;
  std::uint64_t log_position = 0;
};
// Is given the index of a write that is sought, and says whether this is its key and value.
using ValueOffer = std::function<bool(std::size_t, std::string_view key, std::string_view value)>;

// The files of a base may be of different versions. With the writes after `version` laid over them,
// they give the shard at `newest` or later, and at no earlier version.
struct BaseScan {
  Version version{};
  Version newest{};
  std::uint64_t base_bytes = 0;
  // Gives the next entries in order, and none at the end. It keeps this base, even if pruning
  // replaces it.
  std::function<Result<EntryList>()> next;
};

// Is given a key that is present, with about where the log had its last write, or nothing if that
// is in the base. Returning false ends the walk.
using SealedVisitor =
    std::function<bool(const Hash& key_hash, std::string_view key, std::string_view value,
                       std::optional<std::uint64_t> log_position)>;

using KeyTaker = std::function<void(std::size_t index, std::string_view key)>;

// What sealed files hold of one shard, for new files of its base at one version.
struct SealedShard {
  std::uint64_t replaced_bytes = 0;  // Of the files that the base would let go.
  std::uint64_t log_position = 0;    // The version's frame starts no earlier.
  bool holds_logs_back = false;      // No horizon can rise until there is such a base.
  // These are null if the files do not lead up to the version, and trouble with them is
  // kUnavailable. The first visits the entries under a prefix in order of hash, until it is told
  // false. The second proves the hash of their subtree.
  using Visitor = std::function<bool(const Hash&, std::string_view key, std::string_view value)>;
  std::function<Status(const Prefix&, const Visitor&)> read;
  std::function<Result<Hash>(const Prefix&)> node;
};

class CacheLender;

struct StateOptions {
  Disk* disk = nullptr;
  Runtime* runtime = nullptr;
  WorkerPool* workers = nullptr;
  // The directory of the store with this name. It may not exist yet.
  std::function<std::string(std::string_view store_name)> directory_of;
  Hash ledger;
  CommitPoint floor;  // The overall marker's, if it has a commit point.
  // As the stores were opened. Each log knows its own from then on.
  std::function<Horizon(std::string_view store_name)> horizon_of = [](auto) { return Horizon{}; };
  std::uint64_t memory_bytes = 0;
  CacheLender* lender = nullptr;  // If set, a cache may borrow more than that from it.
  bool read_only = false;
  // Opening is kInvalid if it must replay a version that has more than this in one shard.
  std::uint64_t most_replayed_bytes = UINT64_MAX;
  Tuning tuning;
  // Visits the keys under a prefix at a sealed version above the base, in order of hash.
  std::function<Status(const BaseScan&, const Prefix&, Version, const SealedVisitor&)> scan_sealed;
  std::function<SealedShard(std::size_t shard, Version)> sealed_shard;  // It may be null.
  // The state roots in the headers of some consecutive committed versions. If set, old versions
  // are checked against them.
  std::function<Result<std::vector<Hash>>(Version first, std::size_t count)> committed_roots;
  // Offers what the sealed files have, at a version, for ascending keys of one shard. It must be
  // set if any log has a horizon.
  std::function<Status(Version, std::span<const LoggedWrite>, const ValueOffer&)> find_sealed;
  // Gives those keys of one shard that are cheap to find in sealed files, each at most once. The
  // hashes ascend.
  std::function<void(std::span<const Hash>, const KeyTaker&)> find_keys = [](auto, auto&) {};
  // Is told of bad bytes that a read has done without, and that State::Mend should put back. Any
  // thread may call it.
  std::function<void(const Status&)> on_damage = [](const Status&) {};
};

enum class StackCheck : std::uint8_t {
  kSuspects,  // Only the files that will not open, or in which reads have met trouble.
  kAll,
};

// A shard whose sealed files must lead from its base to a version.
struct StackNeed {
  std::size_t shard = 0;
  Version version{};
  StackCheck check = StackCheck::kSuspects;
  std::function<BaseScan()> base;  // Each call starts at the shard's first key.
  // As BaseScan::next, for the shard at that version, from peers.
  std::function<Result<EntryList>()> fetch_next;
};

// What a repair of the state may draw on.
struct StateRepair {
  Version floor{};
  Version horizon{};  // The highest of the logs'.
  Version version{};
  std::span<const Progress> marked;  // The overall marker's, in the order of State::stores.
  // The write sets of a version above the floor.
  std::function<Result<ByteList>(Version)> write_sets;
  std::function<Result<Hash>(Version)> root;
  // Proved entries from peers, or kUnavailable.
  std::function<Result<EntryList>(Version, const Prefix&)> fetch;
  // Checks those files, and replaces any that are lost.
  std::function<Status(const StackNeed&)> mend_stack;
  // Where damage was met, if it was. That spares a search of the other large shards.
  std::vector<Location> met_at;
};

// What a mend beside commits may draw on. No floor or horizon takes effect while it runs.
struct LiveMending {
  Version floor{};
  Version log_floor{};  // The oldest version that the Merkle store's log must hold.
  // Proved entries from peers, or kUnavailable, or kPruned.
  std::function<Result<EntryList>(Version, const Prefix&)> fetch;
  // Runs a write to a log where no commit can end before its error has latched (C4).
  std::function<Status(const std::function<Status()>&)> between_commits;
  // Writes the Merkle store's frames around a bad sector again. False if only Repair can.
  using FrameMaker = std::function<Result<std::string>(Version)>;
  std::function<Result<bool>(std::uint64_t position, const FrameMaker&)> rewrite_merkle;
  std::function<bool()> should_stop;
};

struct StateRepaired {
  std::vector<Progress> ends;  // Of the 17 stores. The overall marker must be given them.
  // Why some stores, which still reach the commit point, were left with their damage.
  std::vector<Status> left;
};

// What sealing needs of a shard. Any thread may call it, for committed versions from the floor up.
class ShardHistory {
 public:
  virtual ~ShardHistory() = default;

  // The oldest of its base's files. They are all at or below the floor.
  virtual Version base_version() const = 0;
  // Whether DropBelow has yet to copy a base of formats 1 to 4.
  virtual bool has_earlier_format() const = 0;
  // About the disk space that a checkpoint and renewing the base would take.
  struct PruningBytes {
    std::uint64_t base = 0;
    std::uint64_t checkpoint = 0;
    std::uint64_t cleaning = 0;  // Of pages, which that checkpoint may copy.
    bool is_measured = false;    // Until then the base may be larger.
  };
  // Each call reads some more pages, until it has measured them all. One thread at a time may.
  virtual PruningBytes MeasurePruning() const = 0;
  struct BaseValues {
    Version version{};  // These two are as in BaseScan.
    Version newest{};
    std::vector<Value> values;
  };
  // The hashes ascend.
  virtual Result<BaseValues> ReadBase(std::span<const Hash> key_hashes) const = 0;
  // Visits what consecutive versions changed, and gives the shard's root after each.
  using ChangeVisitor = std::function<void(Version, const Write&)>;
  virtual Result<std::vector<Subtree>> ReadChanges(Version first, std::size_t count,
                                                   const ChangeVisitor& visit) const = 0;
  struct ReplacedNode {
    std::uint16_t slot = 0;
    Subtree before;
  };
  // The nodes that one version replaced at a depth, in order of slot. See LogsLevel.
  struct Replaced {
    std::size_t depth = 0;
    std::vector<ReplacedNode> nodes;
  };
  // The same for one more version at each call of the result. That holds `read_bytes` of the log,
  // may outlive this object, and is of no use after an error. It also sets the nodes of a Replaced.
  using ChangeReader = std::function<Result<Subtree>(const ChangeVisitor&, Replaced* or_null)>;
  virtual ChangeReader FollowChanges(Version first, std::size_t read_bytes) const = 0;

  using BaseScan = tallyfold::BaseScan;
  virtual BaseScan ScanBase(const Prefix& prefix) const = 0;
  // The whole of it, straight from its files. This alone works on a state that has not resumed.
  virtual Result<BaseScan> ScanStoredBase() const = 0;
  // Where a version ends in the shard's log.
  virtual Result<std::uint64_t> LogEnd(Version version) const = 0;

  // A level is all the shard's nodes at one depth of the whole tree, from left to right.

  // Whether it has so many keys that the second level that its log keeps is worth sealing.
  virtual bool is_large() const = 0;
  // Whether the log has each node of the level that is replaced after this version, or from now on.
  // If so, the same holds of every later version.
  virtual Result<bool> LogsLevel(std::optional<Version> version, std::size_t depth) const = 0;
  // These two need that to hold.
  virtual Result<std::vector<Subtree>> ReadLevel(Version version, std::size_t depth) const = 0;
  // Visits what each version from `first` on replaced, in order of slot. It reads a few megabytes
  // at most, and returns whether the visitor still wants more.
  using ReplacedVisitor = std::function<bool(std::span<const ReplacedNode>)>;
  virtual Result<bool> ReadReplaced(Version first, std::size_t depth,
                                    const ReplacedVisitor& visit) const = 0;
};

// The 16 state shards and the Merkle store: 17 of the 22 writers, and the reads over them.
//
// Opening writes nothing. The engine then examines and cuts the stores, and either resumes the
// state or loads it. To roll back, the engine destroys the state, which stops and drains
// its background work, and opens it again. An error in background work latches, and the next
// Apply returns it. Every key hash given to it is the SHA-256 of its key.
class State {
 public:
  virtual ~State() = default;

  // "merkle", then the shards in order. Cutting one to nothing also drops its other files.
  virtual std::vector<Store*> stores() = 0;

  // Rebuilds what is in memory at `version`, where all 17 stores end, and returns its root.
  // When read-only, the stores may run past `version`.
  virtual Result<Hash> Resume(Version floor, Version version) = 0;

  // A rollback that follows no error passes what is in memory from one state to the next.

  struct Memory {
    virtual ~Memory() = default;
  };
  // Gives up the trees and caches as they were at the commit point, or null if it cannot. No call
  // may run beside it or follow it.
  virtual std::unique_ptr<Memory> Bequeath() { return nullptr; }
  // Spares Resume its loading. The stores have been examined, and nothing has changed their files.
  virtual void Inherit(std::unique_ptr<Memory> /*memory*/) {}

  // Loading a genesis or a snapshot, into stores that were cut to nothing before the first try.

  // Starts, or takes up a load of this version. Returns the chunks that are already durable.
  virtual Result<std::vector<Prefix>> BeginLoad(Version version) = 0;
  // May run on several threads. The prefix is kShardBits or longer. Durable on return.
  virtual Status LoadChunk(const Prefix& prefix, const EntryList& entries) = 0;
  // Computes the root from what is on disk, and stages the loaded version in all 17 stores. The
  // state is then as after Resume, once the engine has flushed them. A crash before the overall
  // marker leads to BeginLoad again, with no cut.
  virtual Result<Hash> FinishLoad() = 0;

  // Committing. One thread at a time applies, and any threads may call Prefetch and ReadTip beside
  // it. A key then reads as at some version that was the tip, or was being applied, during the
  // call. Hashes are ascending and distinct.

  virtual Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash> key_hashes) = 0;
  // As Engine::MakeRoom.
  virtual Status MakeRoom(std::uint64_t /*bytes*/) { return {}; }
  virtual Result<std::vector<Value>> ReadTip(std::span<const Hash> key_hashes) = 0;
  // Stages the next version in all 17 stores and returns its root. It must not wait for a
  // version to be committed.
  virtual Result<Hash> Apply(Version version, std::span<const Update> updates) = 0;
  // The same for consecutive versions, which a layout may do faster than one by one. It may call
  // `on_room` once, on any thread, after which another thread may start on the next run.
  virtual Result<std::vector<Hash>> ApplyRun(Version first,
                                             std::span<const std::span<const Update>> run,
                                             const std::function<void()>& /*on_room*/) {
    std::vector<Hash> roots;
    for (const std::span<const Update> updates : run) {
      TF_ASSIGN(roots.emplace_back(), Apply(Version{Number(first) + roots.size()}, updates));
    }
    return roots;
  }
  // The overall marker for `version` is durable, so a checkpoint may now hold it.
  virtual void OnCommitted(Version version) = 0;

  // Reading committed versions at or above the floor, from any thread. Hashes are in any order.

  virtual Result<std::vector<Value>> Get(Version version, std::span<const Hash> key_hashes) = 0;
  virtual Result<std::vector<StateProof>> Prove(Version version,
                                                std::span<const Hash> key_hashes) = 0;
  // The same for a caller that knows the keys. The leaf of one that is present may then lack its
  // key, where finding that would take a read.
  virtual Result<std::vector<StateProof>> ProveKnownKeys(Version version,
                                                         std::span<const Hash> key_hashes) {
    return Prove(version, key_hashes);
  }
  // As Snapshot::Sizes. A layout need not know any.
  virtual Result<std::vector<Snapshot::EntrySize>> Sizes(Version /*version*/,
                                                         std::span<const Hash> key_hashes) {
    return std::vector<Snapshot::EntrySize>(key_hashes.size());
  }
  // Every put is a change, and so is the deletion of a key that was present. A key that is present
  // at the floor ends with a change at the floor. A caller that has the older changes from sealed
  // files names a higher floor.
  virtual Result<std::vector<Snapshot::Change>> Changes(Version version, const Hash& key_hash,
                                                        std::size_t limit, Version floor) = 0;
  // Get and Changes may trust what was logged. These two compare each value with its version's
  // root. A layout that overrides neither must do so in the plain ones.
  virtual Result<std::vector<Value>> GetChecked(Version version, std::span<const Hash> key_hashes) {
    return Get(version, key_hashes);
  }
  virtual Result<std::vector<Snapshot::Change>> ChangesChecked(Version version,
                                                               const Hash& key_hash,
                                                               std::size_t limit, Version floor) {
    return Changes(version, key_hash, limit, floor);
  }
  virtual Result<std::unique_ptr<Pin>> Lease(Version version) = 0;
  virtual Result<std::optional<Chunk>> Export(Version version, const Prefix& prefix,
                                              std::size_t limit_bytes) = 0;
  // It must not outlive the state. A layout that gives null is never sealed.
  virtual std::unique_ptr<ShardHistory> HistoryOf(std::size_t /*shard*/) { return nullptr; }
  // Asks for whatever a restart needs in place of the logs below a committed version, and waits a
  // little for it. Returns the oldest version whose frames a restart needs. For one thread.
  virtual Result<Version> PrepareHorizon(Version /*wanted*/) { return Version{0}; }
  // An estimate of the keys at the tip.
  virtual std::uint64_t key_count() const = 0;

  // Pruning, on one background thread, with the overall marker's new floor written in between.

  // Makes durable whatever lets the history below `wanted` go. Returns the floor that it
  // reached, which may be lower.
  virtual Result<Version> PrepareFloor(Version wanted) = 0;
  // The overall marker has this floor. No call that starts later asks for an older root.
  virtual void OnFloorRaised(Version /*floor*/) {}
  // Frees some of what only versions below `floor` need, and says whether that was the last of it.
  // It stops after each long piece of work, so that the caller can move the floor on meanwhile.
  virtual Result<bool> DropBelow(Version floor) = 0;

  // Asks a DropBelow or a Verify on another thread to end soon, with kCancelled. For use just
  // before the state is destroyed.
  virtual void Interrupt() {}

  // Checks every committed byte, and recomputes the root at `version` from the stored values.
  virtual Result<Hash> Verify(Version version) = 0;
  // The same for a read-only state, in place of Resume, and nothing else may follow it. It need not
  // hold the whole state at once, and may fail with kOverloaded if its memory does not suffice.
  virtual Result<Hash> VerifyUnresumed(Version floor, Version version) {
    const Result<Hash> root = Resume(floor, version);
    return root.ok() ? Verify(version) : root;
  }

  struct ScrubStep {
    std::uint64_t checked_bytes = 0;
    bool pass_ended = true;
  };
  // Checks about this much more of what is on disk, on one background thread. Damage that the
  // state cannot mend while it runs is kCorrupt.
  virtual Result<ScrubStep> Scrub(std::uint64_t /*budget_bytes*/) { return ScrubStep{}; }

  // The same for the logs that the state was opened with, once. That gives them parity.
  virtual Result<ScrubStep> ScrubOldLogs(std::uint64_t /*budget_bytes*/) { return ScrubStep{}; }

  // The scrub follows memory. This reads what else a start would need, of each checkpoint from
  // before the version. Called on the thread that scrubs.
  virtual Status CheckCheckpointsBefore(Version /*version*/) { return {}; }

  // Starts a new pass part of the way through, from 0 up to 1, so that a node that restarts often
  // still checks everything in time. Called on the thread that scrubs.
  virtual void StartScrubAt(double /*share*/) {}

  // Durably mends the file at a location, beside reads and commits, on one thread. False if only
  // Repair can.
  virtual Result<bool> Mend(const Location& /*damage*/, const LiveMending& /*mending*/) {
    return false;
  }

  // Mends the files of a state that has just been opened, which must then be opened again.
  virtual Result<StateRepaired> Repair(const StateRepair& /*repair*/) {
    return Status(Code::kCorrupt, "this state layout cannot be repaired");
  }

  // How many versions Resume replayed from this store's log.
  virtual std::uint64_t replayed_versions(std::string_view /*store_name*/) const { return 0; }
};

}  // namespace tallyfold
