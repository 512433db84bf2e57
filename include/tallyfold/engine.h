#pragma once

// The storage and commit engine: seven stores behind one commit point. It knows nothing of
// accounts or consensus. The caller executes a block, prepares it, has the header certified,
// and commits.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/block.h"
#include "tallyfold/disk.h"
#include "tallyfold/proof.h"
#include "tallyfold/report.h"
#include "tallyfold/runtime.h"
#include "tallyfold/status.h"
#include "tallyfold/tuning.h"
#include "tallyfold/types.h"

namespace tallyfold {

namespace sealed {
struct Excerpt;
struct ExcerptRequest;
struct MarksRequest;
}  // namespace sealed

enum class ArchiveState : std::uint8_t;
class ColdVolume;
class Intake;
struct Landmarks;
class State;
struct StateOptions;
class WorkerPool;
using StateOpener = std::function<Result<std::unique_ptr<State>>(const StateOptions&)>;

// Keeps something in memory or on disk until it is destroyed.
class Pin {
 public:
  virtual ~Pin() = default;
};

// Memory that some work on an engine is about to take, beside the engine's own.
struct MemoryNeed {
  std::uint64_t bytes = 0;
  bool to_commit = false;          // Otherwise it is to read.
  std::function<bool()> given_up;  // If set, it ends the wait with kCancelled once it is true.
  bool to_send = false;  // A copy will wait on a link, so it may be refused as kOverloaded.
};

// A committed version, with the caller's evidence that it may be committed.
struct Committed {
  Header header;
  std::string certificate;
};

struct EngineOptions {
  std::string directory;
  // When false, a missing `directory` is kNotFound, as befits a volume that may be unmounted.
  bool create_directory = true;
  // Directories that hold stores in place of `directory`, by store name. A store lives in a folder
  // of its own name there, and several may share one. Once the engine holds data, a missing folder
  // is taken for an unmounted volume: kNotFound, and nothing is written.
  std::map<std::string, std::string> store_directories;
  Hash ledger;
  Hash validators;  // Version 0's, which identify the directory whatever later headers name.
  std::uint64_t memory_bytes = std::uint64_t{256} << 20;
  std::size_t threads = 4;
  // How many of the newest versions to keep. Empty keeps them all.
  std::optional<std::uint64_t> retained_versions;
  // How much the sealed files of the kept versions may take, and on a full disk their logs too.
  // The oldest versions go when they pass this or the limit above.
  std::optional<std::uint64_t> retained_bytes;
  // If set, the versions below the one that it gives may go too. Neither this nor the next may
  // block, and any thread may call them.
  std::function<Version()> oldest_wanted;
  // If set, it is given the oldest version that is kept, and pruning then stops at the one that it
  // gives, even on a full disk. A repair or a sync still goes by `retained_versions`.
  std::function<Version(Version oldest)> saved_elsewhere;
  // A directory, which must exist, for the sealed files of old versions. It may be slow. While it
  // is away, reads of those versions are kUnavailable, and all else goes on.
  std::string cold_directory;
  std::string cold_owner;  // A word that tells apart the engines that may share that directory.
  // Closing leaves a call that hangs there behind after a few seconds. On any disk but the real one
  // it waits for that call, unless the host keeps the threads that make them, here.
  std::shared_ptr<ColdVolume> cold_volume;
  std::uint64_t hot_versions = 10'000'000;  // This many of the newest are not old.
  // How fast the background scrub reads. Zero turns it off.
  std::uint64_t scrub_bytes_per_second = std::uint64_t{4} << 20;
  // What happens when a store has lost data that the others cannot rebuild. When false, Open
  // fails with kCorrupt. When true, it gives an engine in Phase::kDamaged that awaits Repair.
  bool await_repair = false;
  // If set, a repair or the sealing in Discard asks it often and ends with kCancelled once it is
  // true. The next one goes on from there. Any thread may call it.
  std::function<bool()> should_stop;
  // If set, Engine::Borrow asks it, so that a host can make large work take turns. It may wait, and
  // any thread may call it.
  std::function<Result<std::unique_ptr<Pin>>(const MemoryNeed&)> lend;
  // While this gives true, sealing keeps to its least share of the threads, however much it has to
  // do. It must not block, and any thread may call it.
  std::function<bool()> commits_are_urgent;
  // While this gives true, every file below the engine's own floor moves to the cold directory,
  // even one that could still be merged. It must not block, and any thread may call it.
  std::function<bool()> clears_older_files;
  // If set, pruning spares the versions from the one that this gives, as a lease on it would. It is
  // given the commit point. It must not block, and any thread may call it.
  std::function<Version(Version)> highest_floor;
  Tuning tuning;
  // Another layout for the state shards and the Merkle tree. Empty is the built-in one.
  StateOpener open_state;
  // Only the restore of a backup sets this, and it holds the directory's lock itself. For anyone
  // else a directory that such a restore has not finished has no commit point, and does not open.
  bool within_restore = false;
  // Only for OpenReadOnly, which then shows nothing but the history that is set aside up to this
  // version, with the certificate that it had there.
  CommitPoint set_aside_through;
  // If it had none, this may make one from the version's path in a later one that had.
  std::function<Result<std::string>(const Committed& later, const Header&, std::span<const Hash>)>
      confirm_earlier;

  bool prunes() const { return retained_versions || retained_bytes || oldest_wanted; }
  // How many versions are wanted when this is the newest, whatever their size. Empty is all.
  std::optional<std::uint64_t> WindowAt(Version newest) const;
};

// The options of an archive: the second engine in which releases before 0.4.0 kept the history
// below a restored engine's floor.
EngineOptions ArchiveOptions(const EngineOptions& options);

inline constexpr std::size_t kMaxCertificateBytes = std::size_t{256} << 10;

// Version 0's header, with its inclusion proof in the accumulator of a later one.
struct OpeningProof {
  Header header;
  Header anchor;
  std::vector<Hash> path;
};

// The opening state, read by key-hash prefix so that it need not fit in memory.
struct GenesisState {
  std::size_t prefix_length = kShardBits;
  // Called once for each prefix of that length, from several threads.
  std::function<Result<EntryList>(const Prefix&)> read;
};
// The same for a state that does fit.
GenesisState GenesisOf(const std::map<std::string, std::string>& entries);

// One committed version of all the stores. Any thread may call it. A call during or after a
// rollback or a prune gives this version's answer or an error, never another version's.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  virtual const Header& header() const = 0;

  // The values are checked against the root, which at an old version costs about as much as a
  // proof.
  virtual Result<std::vector<Value>> Get(std::span<const std::string_view> keys) const = 0;
  // Far cheaper at an old version, where it trusts checksums alone. It is for
  // steering a search whose result is then checked.
  virtual Result<std::vector<Value>> Peek(std::span<const std::string_view> keys) const = 0;
  virtual Result<std::vector<StateProof>> Prove(std::span<const std::string_view> keys) const = 0;
  // The bytes of each key and its value together, found without reading any large value. There is
  // none for a key that is absent, and may be none for one that has changed since this version.
  using EntrySize = std::optional<std::size_t>;
  virtual Result<std::vector<EntrySize>> Sizes(std::span<const std::string_view> keys) const = 0;

  struct Change {
    Version version{};
    Value value;
    friend bool operator==(const Change&, const Change&) = default;
  };
  // The newest changes to `key` at or below this version, newest first. Each costs a Get. Version 0
  // counts as putting its keys. A later floor is listed only if its records are held, and put the
  // key.
  virtual Result<std::vector<Change>> Changes(std::string_view key, std::size_t limit) const = 0;
  // The same, but a key that is present at the floor ends with its value there, whichever version
  // wrote that. It reads none of the floor's records.
  virtual Result<std::vector<Change>> History(std::string_view key, std::size_t limit) const = 0;

  struct Place {
    Version version{};
    std::uint32_t index = 0;  // Of a transaction in that version.
    friend auto operator<=>(const Place&, const Place&) = default;
  };
  struct WritesQuery {
    std::optional<Place> before;  // To resume: the place of the last write that was given.
    Version since{};
    // A page ends with the write that reaches either limit.
    std::size_t limit = 1000;
    std::size_t limit_bytes = 1 << 20;
    std::size_t threads = 1;  // The caller and those that it may start. Each calls `should_end`.
    // If set, it is asked between versions whether to end a page that is not empty.
    std::function<bool()> should_end;
    // If set, it is told how much memory reading will take beside the page, and may refuse.
    std::function<Status(std::uint64_t bytes)> make_room;
  };
  struct KeyWrite {
    std::uint32_t index = 0;
    Value value;
    StoredTransaction records;
  };
  struct VersionWrites {
    Header header;
    Header parent;
    std::vector<KeyWrite> writes;
  };
  struct WritesPage {
    std::vector<VersionWrites> versions;
    // Set on the last page, which alone may be empty: no write from this version on is left. It is
    // above `since` only where this engine's history ends.
    std::optional<Version> first;
    // The roots of the largest complete subtrees between the leaves of these transactions and
    // headers, from left to right. With those leaves they give this version's accumulator root.
    std::vector<Hash> between;
  };
  // The transactions that wrote `key`, newest first, checked against this version's accumulator
  // root. It may skip a version that found the key absent and left it so. A page costs at most one
  // Get.
  virtual Result<WritesPage> Writes(std::string_view key, const WritesQuery& query) const = 0;

  // About the most memory that it takes to read this version's records, found without reading them.
  struct ReadingBytes {
    std::uint64_t version = 0;
    std::uint64_t one_transaction = 0;
  };
  virtual Result<ReadingBytes> BytesToRead() const = 0;
  // This version's transactions, outcomes, events and write sets.
  virtual Result<BlockRecords> Records() const = 0;
  virtual Result<ByteList> Transactions() const = 0;
  virtual std::size_t transaction_count() const = 0;
  // Reads only a small part of a large version. An index past the last is kNotFound.
  virtual Result<StoredTransaction> RecordsOf(std::size_t index) const = 0;
  // What another engine needs to repair this version, or to finish a restore of it.
  virtual Result<VersionRecords> ExportRecords() const = 0;
  // The same for this version and some that follow it, in far fewer reads than one by one. The run
  // ends at `last`, at the commit point, or once it holds `limit_bytes`, and may end sooner.
  // It is empty if the first version's records are larger than `most_bytes`. No later one's are
  // larger than the limit, or than 1 MiB if that is more.
  virtual Result<std::vector<VersionRecords>> RecordsOnward(Version last, std::size_t limit_bytes,
                                                            std::uint64_t most_bytes) const = 0;
  Result<std::vector<VersionRecords>> RecordsOnward(Version last, std::size_t limit_bytes) const {
    return RecordsOnward(last, limit_bytes, UINT64_MAX);
  }

  // RFC 6962 proofs against this version's accumulator root.
  virtual Result<std::vector<Hash>> ProveInclusion(std::uint64_t leaf_index) const = 0;
  // Leaves that lie close together share most of their reads.
  virtual Result<std::vector<std::vector<Hash>>> ProveInclusions(
      std::span<const std::uint64_t> leaf_indexes) const = 0;
  virtual Result<std::vector<Hash>> ProveConsistency(std::uint64_t older_size) const = 0;
  // The roots of the accumulator's complete subtrees, largest first.
  virtual Result<std::vector<Hash>> Frontier() const = 0;

  // Keeps this version retained and cheap to export, across rollbacks too. An engine that runs
  // short of disk space breaks the leases below its retention window, and their versions become
  // kPruned.
  virtual Result<std::unique_ptr<Pin>> Lease() const = 0;
  // Gives nothing if two or more entries together pass `limit_bytes`: ask for the two halves.
  virtual Result<std::optional<Chunk>> Export(const Prefix& prefix,
                                              std::size_t limit_bytes) const = 0;
};

// Where a repair gets what the engine's own stores cannot give. The engine checks each answer
// against its own headers wherever it still has them. Calls may come from several threads.
class RepairSource {
 public:
  virtual ~RepairSource() = default;

  // The source has proved the header against a certificate, and has run CheckVersionRecords.
  virtual Result<VersionRecords> FetchRecords(Version version) = 0;
  // Every entry under the prefix, which the source has proved against the header's state root.
  virtual Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) = 0;
  // As FetchRecords, for `first` and perhaps some later versions up to `last`. The source may
  // prove them against the hash of that version's header, which this engine has committed.
  virtual Result<std::vector<VersionRecords>> FetchRun(Version first, Version last,
                                                       const Hash& last_header);
  // Engine::ShardRoots for these consecutive versions. Only lost sealed records need it.
  virtual Result<ByteList> FetchShardRoots(std::span<const Header> /*headers*/) {
    return Status(Code::kUnavailable, "this source has no shard roots");
  }
  // Once this is true, Engine::FetchLostHistory ends soon.
  virtual bool stopped() const { return false; }
  // A version that the ledger is certified to have reached. If the source has pruned the engine's
  // floor, a repair raises that as far as `retained_versions` would at this version.
  virtual Version newest() const { return Version{0}; }
};

// What a discard sets aside, and so does not delete. If anything but the named causes holds a
// version back, the discard fails, names the versions, and deletes nothing.
enum class Keeping : std::uint8_t {
  kOlderHistory,     // What lies below the engine's own floor.
  kWhatCanBeSealed,  // Also its own versions, but for any that damage or a full disk holds back.
  kEveryVersion,     // Also its own versions, all of them.
  kWhatIsWhole,      // Also its own versions, but for any that damage holds back.
};

class Engine {
 public:
  // Always recovers. The disk and the runtime must outlive the engine. It fails with kNotReady on
  // the unfinished restore of a backup.
  static Result<std::unique_ptr<Engine>> Open(EngineOptions options, Disk& disk, Runtime& runtime);
  // Shows the commit point at the time of the call, and writes nothing. It takes no lock, and
  // needs only `directory` in the options. Every writing call fails with kDenied. If another engine
  // is writing to the directory, reads may fail once it has replaced the files that they need.
  static Result<std::unique_ptr<Engine>> OpenReadOnly(EngineOptions options, Disk& disk,
                                                      Runtime& runtime);
  // Snapshots and leases may outlive the engine, and reads then fail. Prefetch pins may not.
  virtual ~Engine() = default;

  // Any thread may call these.

  virtual Phase phase() const = 0;
  virtual std::optional<Committed> committed() const = 0;
  // The lowest version from which it holds every one.
  virtual CommitPoint floor() const = 0;
  // Every version that can be read, oldest first. The last span starts at the floor. A version in a
  // gap between two is kPruned, and no answer about the versions above a gap reaches below it.
  virtual std::vector<VersionSpan> held() const = 0;
  // Where the span that holds this version starts, or else the next one.
  CommitPoint FloorAt(Version version) const;
  // The `validators` of version 0.
  virtual Hash founders() const = 0;
  virtual Result<std::shared_ptr<const Snapshot>> ReadAt(Version version) const = 0;
  virtual Result<Header> HeaderAt(Version version) const = 0;
  // It works after version 0 has gone, unless the engine was restored and never given the proof, or
  // was pruned by release 0.3.0 or an earlier one. Then it is kPruned.
  virtual Result<OpeningProof> ProveOpening(Version anchor) const = 0;
  // The roots of the shards at up to `count` versions, for another engine's FetchLostHistory.
  virtual Result<ByteList> ShardRoots(Version first, std::size_t count) const = 0;
  // Records, and an encoded piece of marks, for an engine that fills a gap in its history.
  virtual Result<sealed::Excerpt> ExportExcerpt(const sealed::ExcerptRequest& request) const = 0;
  virtual Result<std::string> ExportMarks(const sealed::MarksRequest& request) const = 0;
  // What it has kept to prove versions that it has pruned, encoded, under this version or a later
  // one. kPruned if it has nothing.
  virtual Result<std::string> ExportLandmarks(Version anchor) const = 0;
  // Of the latest recovery, which is also logged.
  virtual RecoveryReport recovery_report() const = 0;
  // Does no I/O.
  virtual EngineStatistics statistics() const = 0;
  // With a ticket of zero, has the scrub read back every store from the start, whatever
  // its pace and even if it is off. With the ticket that this gives, says how far it has got.
  virtual Result<ReadBackProgress> ReadBack(std::uint64_t ticket) = 0;
  // Loads what a later block will touch. The hashes are ascending and distinct.
  virtual Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash> key_hashes) = 0;
  // Says that a later block will take about this much memory. If that is much, the caches of a live
  // engine are emptied for it.
  virtual Status MakeRoom(std::uint64_t bytes) = 0;
  // Waits for the host to lend the memory, which is given back with the pin. That may be null.
  virtual Result<std::unique_ptr<Pin>> Borrow(const MemoryNeed& need) const = 0;
  // The engine's threads, which the caller may share for execution.
  virtual WorkerPool& workers() = 0;

  // One thread at a time may call these.

  // Commits version 0 of an empty engine. Its certificate is empty.
  virtual Result<Header> Initialize(const GenesisState& genesis) = 0;
  // Computes the next version's roots and starts its 22 writes. It never waits for a commit, so
  // the caller bounds how far it prepares ahead.
  virtual Result<Header> Prepare(const ExecutedBlock& block) = 0;
  // The same for the next several versions. It gives the same headers for less work, and one round
  // of syncs covers them all. If any of the blocks is malformed, none is prepared.
  //
  // It may call `on_room` once, on any thread, when some of its threads run out of work. From then
  // on another thread may prepare the next run, and if this one fails then so does that.
  virtual Result<std::vector<Header>> PrepareRun(std::span<const ExecutedBlock* const> blocks,
                                                 const std::function<void()>& on_room) = 0;
  Result<std::vector<Header>> PrepareRun(std::span<const ExecutedBlock* const> blocks) {
    return PrepareRun(blocks, [] {});
  }

  // Reads at the newest prepared version. The hashes are ascending and distinct. Any threads may
  // call it, also beside the two above. A key then reads as at some version that was the newest, or
  // was being prepared, during the call.
  virtual Result<std::vector<Value>> ReadTip(std::span<const Hash> key_hashes) = 0;

  // These two may run on other threads, beside those above.

  // Waits until all 22 stores have synced `version`, and returns the highest that they have.
  virtual Result<Version> WaitSynced(Version version) = 0;
  // Waits for the stores, then makes the overall marker durable, which commits every prepared
  // version up to the header's. Fails with kMismatch if the header is not the one prepared.
  virtual Status Commit(const Header& header, std::string_view certificate) = 0;

  // Drains every writer and recovers as at a restart, which drops all uncommitted versions. The
  // first I/O error latches, and this is the only way out of it. It may be repeated after a
  // failure. No other writing call may run beside it, and prefetch pins must be released first.
  // If no error or damage has been met, the state's trees and caches are kept.
  virtual Status Abort() = 0;
  // As Abort, for a caller that has met an error of its own. It trusts nothing in memory.
  virtual Status Reload() = 0;
  // As Reload, and also rebuilds what statistics() lists as damaged, from the other stores or from
  // `peers`, which may be null. Old records that they have pruned stay listed. It passes on their
  // other errors, and may then be tried again. If it is then not live, kCorrupt means that only a
  // fresh restore will do.
  virtual Status Repair(RepairSource* peers) = 0;
  // Mends those damaged frames of the ledger's logs that need no rollback. What statistics() then
  // still lists is for Repair. One thread at a time may call it, beside reads and commits, but not
  // beside a call that recovers or discards.
  virtual Status RepairBesideCommits(RepairSource* peers) = 0;
  // Fetches the records that statistics() lists as lost history, which the engine then puts in
  // place by itself. One thread at a time may call it, beside any call but Discard and
  // BeginRestore.
  virtual Status FetchLostHistory(RepairSource& peers) = 0;
  // As Abort, but leaves the engine empty. What it sets aside is listed in statistics(), outlasts
  // later discards and restores, and is not read until it has proved to be an ancestor of what the
  // engine then holds. It does so by itself if the two share a version.
  virtual Status Discard(Keeping keeping) = 0;
  Status Discard() { return Discard(Keeping::kOlderHistory); }
  // Does that now. Any thread may call it.
  virtual Status JoinSetAside() = 0;
  // Otherwise this proves it, by the inclusion proof of its last header, or an earlier one, in one
  // that the engine holds. It is kMismatch for history that is no ancestor. Any thread may call it.
  virtual Status BridgeSetAside(const Header& last, const Header& anchor,
                                std::span<const Hash> path) = 0;
  // The same, as far as another engine's landmarks go. kMismatch if they are of another history.
  virtual Status BridgeSetAside(const Landmarks& landmarks) = 0;

  // Does now what the engine does by itself within minutes: seals what is committed, and deletes
  // the logs that this replaces. It may be kNotReady while a version is prepared and not committed.
  // Any thread may call it.
  virtual Status Compact() = 0;
  // For the filler of the gaps in held(), whose work ends soon once `stopped` is true. Any thread
  // may call it.
  virtual Result<std::unique_ptr<Intake>> OpenIntake(std::function<bool()> stopped) = 0;
  // Durably gives up all that is set aside, and the ranges below its own floor that end below this
  // version. Their files then go in the background. Any thread may call it on a live engine, and on
  // any other it is as Abort.
  Status DropOlder() { return DropOlder(Version{UINT64_MAX}); }
  virtual Status DropOlder(Version below) = 0;

  // These two are for the import of archives (tallyfold/backup.h). Any thread may call them.

  // Until the next call, those of these versions that it lacks are kUnavailable, and not kPruned.
  virtual void AwaitImport(std::vector<VersionSpan> versions) = 0;
  // Durably changes what a live engine's marker says of its archive, if that is still `from`.
  virtual Status MarkArchive(ArchiveState from, ArchiveState to) = 0;

  // Restoring. WriteChunk may run on several threads, for prefixes that do not overlap.

  struct RestoreTarget {
    Committed committed;
    std::vector<Hash> frontier;
  };
  // Discards what the stores hold, unless a restore of the same target is under way.
  virtual Status BeginRestore(const RestoreTarget& target) = 0;
  // Keeps a proof whose anchor is the target or a later version, before or after the restore.
  virtual Status KeepOpening(const OpeningProof& proof) = 0;
  virtual std::optional<RestoreTarget> restore_target() const = 0;
  virtual Result<std::vector<Prefix>> RestoredChunks() = 0;
  // The caller has proved the chunk, whose prefix is kShardBits or longer. It is durable, and
  // recorded as done, on return. A chunk that is already recorded changes nothing.
  virtual Status WriteChunk(const Prefix& prefix, const EntryList& entries) = 0;
  // Reads everything back, checks it against the target's root, and turns the engine live. If
  // the root differs it fails with kCorrupt and leaves the engine empty. Without the target's
  // own `records`, reads of them are refused as pruned.
  virtual Status FinishRestore(std::optional<VersionRecords> records) = 0;
  Status FinishRestore(const VersionRecords* records) {
    return FinishRestore(records != nullptr ? std::optional(*records) : std::nullopt);
  }
  Status FinishRestore() { return FinishRestore(nullptr); }
};

}  // namespace tallyfold
