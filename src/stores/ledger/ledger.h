#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "stores/ledger/ledger_cache.h"
#include "stores/ledger/ledger_store.h"
#include "stores/ledger/ledger_version.h"
#include "stores/state.h"
#include "tallyfold/report.h"

namespace tallyfold {

class LedgerScanner;

// Where a read or a scrub met bad bytes in a ledger store.
struct LedgerDamage {
  // Empty when every checksum holds and yet the stores disagree, so that any may be at fault.
  std::optional<LedgerPart> part;
  std::optional<Version> version;         // Known to a read.
  std::optional<std::uint64_t> position;  // Known to a scrub.
  std::string cause;
  Location location;
  std::optional<VersionSpan> lost;  // The frames that it takes, once they have been looked for.
};

struct LedgerOptions {
  Disk* disk = nullptr;
  WorkerPool* workers = nullptr;
  std::function<std::string(std::string_view store_name)> directory_of;
  Hash ledger;
  CommitPoint floor;
  std::function<Horizon(std::string_view store_name)> horizon_of = [](auto) { return Horizon{}; };
  std::uint64_t segment_bytes = kDefaultSegmentBytes;
  std::size_t cache_bytes = 0;
  // May be called from any thread, and must not block.
  std::function<void(LedgerDamage)> on_damage;
};

// The five ledger stores and the reads over them. What comes from the disk is checked against the
// version's header before it is returned, so a valid checksum alone is never trusted.
//
// Opening does no I/O. One thread at a time stages. Any thread may read a version that is
// committed and at or above the floor.
class Ledger {
 public:
  explicit Ledger(LedgerOptions options);

  LedgerStore& store(LedgerPart part) { return *stores_[IndexOf(part)]; }
  RecordCodec& codec() { return codec_; }
  WorkerPool& workers() { return *options_.workers; }

  // Checks that the stores end with this header, and gives its accumulator frontier (R4).
  Result<Frontier> Resume(const Header& header);
  // Stages the next version in all five stores.
  void Stage(LedgerVersion version);
  // A block too large for the cache is compressed straight from its owner's lists, which spares a
  // copy of them. Gives nothing for any other. Any thread may call it.
  std::optional<RecordFrames> PackIfLarge(const ExecutedBlock& block);
  // The same as Stage for a version whose records are in `frames` instead.
  void StagePacked(const LedgerVersion& version, RecordFrames frames);

  // If the cache lacks it, `proved` is asked before the logs, and what that gives is cached too.
  // If it fails, the logs are not asked.
  using SummarySource = std::function<Result<std::optional<VersionSummary>>()>;
  Result<VersionSummary> Summary(Version version, const SummarySource& proved = nullptr);
  Result<Hash> StateRoot(Version version);
  // A run of several is read from the metadata alone, so it is for use after VerifyLedger.
  Result<std::vector<Hash>> StateRoots(Version first, std::size_t count);
  // Valid while the ledger lives and the version is retained.
  Result<AccumulatorFrame> Accumulator(Version version);
  Result<Snapshot::ReadingBytes> BytesToRead(Version version);
  Result<VersionRecords> Records(Version version);
  // Where a run ended in the logs, with what was read beyond it. For one thread at a time.
  struct Bookmark {
    std::size_t read_bytes = 0;     // Of each store at once.
    WorkerPool* workers = nullptr;  // They unpack and check large blocks.
    std::shared_ptr<LedgerScanner> scanner;
  };
  // See Snapshot::RecordsOnward. Consecutive runs that share a bookmark read no byte twice.
  Result<std::vector<VersionRecords>> RecordsOfRun(Version first, Version last,
                                                   std::size_t limit_bytes,
                                                   std::uint64_t most_bytes = UINT64_MAX,
                                                   Bookmark* bookmark = nullptr);
  Result<StoredTransaction> RecordsOf(Version version, std::size_t index);
  // The same version from memory, if it is recent.
  std::shared_ptr<const LedgerVersion> Recent(Version version) const {
    return cache_.Find(version);
  }
  bool HasRecentLeaf(std::uint64_t leaf_index) const { return cache_.HasLeaf(leaf_index); }

  // These read one store, or the three of records, with no check against the others.
  Result<VersionSummary> StoredSummary(Version version);
  Result<BlockRecords> StoredRecords(Version version);
  // As Records, but if damage to another store prevents the check, they are given without it. So
  // the caller must check the state that they lead to.
  Result<ByteList> WriteSets(Version version);
  // From the cache if it is there, or else as StoredSummary.
  Result<VersionSummary> UncheckedSummary(Version version) {
    const std::optional<VersionSummary> cached = cache_.FindSummary(version);
    return cached ? *cached : StoredSummary(version);
  }

  // Frees what only versions below `floor` need. May be repeated.
  Status DropBelow(Version floor);

  // Checks about `budget_bytes` more of the stores, and reports what is damaged. One thread at a
  // time may call this and DropBelow.
  Result<State::ScrubStep> Scrub(std::uint64_t budget_bytes);
  // Makes the next Scrub go on from this far into a store.
  void StartScrubAt(LedgerPart part, std::uint64_t offset_bytes);

  // Reads around the damage for LedgerDamage::lost.
  std::optional<VersionSpan> FindLost(const LedgerDamage& damage);

  // Reports that the stores' contents, though whole, contradict the version's header.
  Status Disagreement(Version version, std::string_view what);

 private:
  friend class VersionReader;

  Result<PayloadReader> OpenFrame(LedgerPart part, Version version);
  Status ReadRecordFrame(LedgerPart part, Version version, BlockRecords& records);
  Result<VersionSummary> SummaryWithRecords(Version version);
  void Report(LedgerDamage damage);
  // Names the store in an error, and reports it if it means damage.
  Status Blame(LedgerPart part, Version version, const Status& status);
  template <typename T>
  Result<T> Blame(LedgerPart part, Version version, Result<T> result) {
    if (result.ok()) return result;
    return Blame(part, version, result.status());
  }

  const LedgerOptions options_;
  RecordCodec codec_;
  LedgerCache cache_;
  std::array<std::unique_ptr<LedgerStore>, kLedgerParts.size()> stores_;

  // For the thread that scrubs and drops.
  std::array<std::uint64_t, kLedgerParts.size()> floor_positions_{};
  std::size_t scrub_part_ = 0;
  std::uint64_t scrub_position_ = 0;
  // Of each store, when the scrub came to it, or was last told where to start.
  std::array<std::optional<std::uint64_t>, kLedgerParts.size()> scrub_ends_;
};

// The error for a version that was restored without its records.
Status NoRecordsOf(Version version);
// Fails unless the version has its records, and this transaction.
Status CheckHasTransaction(const VersionSummary& summary, std::size_t index);

// The memory that it takes to read records of these sizes.
Snapshot::ReadingBytes ReadingBytesOf(const RecordCodec::Sizes& sizes,
                                      std::uint64_t transaction_count);

// Keeps the limits of Snapshot::RecordsOnward. `read` gives nothing for a version that is too
// large.
using RunSource =
    std::function<Result<std::optional<VersionRecords>>(Version, std::uint64_t most_bytes)>;
Result<std::vector<VersionRecords>> ReadRun(Version first, Version last, std::size_t limit_bytes,
                                            std::uint64_t most_bytes, const RunSource& read);

// Reads every version from `floor` to the marker's `last`, recomputes the accumulator and checks
// the chain of headers. Returns the number of transactions.
Result<std::uint64_t> VerifyLedger(Ledger& ledger, Version floor, const Header& last);

}  // namespace tallyfold
