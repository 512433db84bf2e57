#pragma once

// The sealed files of one set of stores: the catalog that reads pin, and a bounded cache of open
// files. Records lie in the folder of the transactions, and
// every other file in its shard's.

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <variant>

#include "base/blocking_mutex.h"
#include "engine/history/older_range.h"
#include "engine/repair/sealed_scrub.h"
#include "engine/sealing/table_proofs.h"
#include "engine/site.h"
#include "sealed/current_catalog.h"
#include "sealed/sealing.h"
#include "sealed/state/tree_part.h"

namespace tallyfold {

// The sealer's share of the engine's memory is a thirty-second. Keeping up with commits that run
// flat out takes 80 MiB, so up to that it gets a quarter of what lies beyond 384 MiB, if that is
// more.
inline std::uint64_t SealingBytes(const EngineOptions& options) {
  const std::uint64_t spare =
      options.memory_bytes - std::min<std::uint64_t>(options.memory_bytes, 384 << 20);
  return std::clamp<std::uint64_t>(options.memory_bytes / 32,
                                   std::min<std::uint64_t>(spare / 4, 80 << 20), 256 << 20);
}
// What it works in, which a very small share would not suffice for.
inline std::uint64_t SealerBytes(const EngineOptions& options) {
  return std::max<std::uint64_t>(SealingBytes(options), 1 << 20);
}

// The share for filling gaps, which is kept free while the engine may have any.
inline std::uint64_t FillingBytes(const EngineOptions& options) {
  return std::min<std::uint64_t>(options.memory_bytes / 8, 1 << 30);
}

// The share for reading sealed files: half for their index lists, and half for reads under way.
inline std::uint64_t SealedReadBytes(const EngineOptions& options) {
  return std::min<std::uint64_t>(options.memory_bytes / 64, 64 << 20);
}

// The share for the pieces that such reads have decoded.
inline std::uint64_t DecodedPieceBytes(const EngineOptions& options) {
  return std::min<std::uint64_t>(options.memory_bytes / 128, 32 << 20);
}

// Whether an error from a sealed file speaks of the file, and not of a passing shortage.
bool IsSealedDamage(const Status& status);
// Whether the file is cold, and its volume is away or its folder is another engine's.
bool IsOutOfReach(const Site& site, const sealed::ListedFile& file);
// Whether the error's location is a sealed file.
bool IsInSealedFile(const Status& status);

// Any thread may call it.
class SealedFiles {
 public:
  // Does no I/O, and starts with an empty catalog.
  explicit SealedFiles(const Site& site);
  // Before any read.
  void ExpectNoSealer() { has_sealer_ = false; }

  sealed::CurrentCatalog& catalog() { return catalog_; }
  // For work that reaches the site's files through another layer of disk.
  sealed::Workshop WorkshopOn(Disk& disk, Disk* cold_disk = nullptr);

  // `Opened` is Table, Records or Marks. The caller has pinned a catalog that lists the file.
  template <typename Opened>
  Result<std::shared_ptr<const Opened>> Open(const sealed::ListedFile& file);
  void Close(const sealed::Identity& identity);

  // What last led from a leaf of an open file of records to its last header. Nearby leaves share
  // it.
  struct CheckedPath {
    TreeHead tree;
    std::map<AccumulatorNode, Hash> nodes;  // With all of that tree's peaks.
  };
  std::shared_ptr<const CheckedPath> LastPathIn(const sealed::Identity& identity);
  void KeepPath(const sealed::Identity& identity, CheckedPath path);

  // Lets `read` open tables, and tells the sealer of any damage that it meets, which is kCorrupt.
  Status ReadTables(const std::function<Status(const sealed::TableOpener&)>& read);
  // Succeeds if a table's lists of changes can be believed. A long proof is left to the sealer, and
  // until then this is kUnavailable.
  Status Vouch(const TableProofs::Claim& claim);
  TableProofs& table_proofs() { return table_proofs_; }
  // For StateOptions::find_keys.
  void FindKeys(std::span<const Hash> key_hashes, const KeyTaker& take);
  // For StateOptions::find_sealed. Execution calls it, so it takes no turn.
  Status FindLogged(Version version, std::span<const LoggedWrite> writes, const ValueOffer& offer);

  // Asks the sealer to check a file, and to mend or replace it.
  void Suspect(const sealed::Identity& identity);
  // The same for records that a read could not use. With no sealer, it finds out at once whether
  // they are lost, and which others are missing, so that a backup can plan around them.
  void OnFailedRead(const sealed::ListedFile& records);

  // As in State. For the one thread that scrubs.
  Result<State::ScrubStep> Scrub(const OverallMarker& marker, std::uint64_t budget_bytes) {
    return scrubber_.Step(site_, workshop_, *catalog_.Pin(), marker, budget_bytes);
  }
  void StartScrubAt(std::uint64_t offset) { scrubber_.StartAt(*catalog_.Pin(), offset); }

  // These turns bound the memory of reads below the horizon. A proof or a chunk holds one for
  // trees, and while it hashes a whole shard that turn too. Checking values takes one for values.
  // Any other but a statement holds one for reads, as does a proof of sealed leaves at any version.
  BlockingMutex& read_turns() { return read_turns_; }
  BlockingMutex& tree_turns() { return tree_turns_; }
  BlockingMutex& value_turns() { return value_turns_; }
  BlockingMutex& whole_shard_turn() { return whole_shard_turn_; }
  // Several chunks lie under one mark, and each one's proof needs all that is under it hashed.
  sealed::PartCache& exported_parts() { return exported_parts_; }
  // Reads of nearby versions need the same pieces, as all the proofs of a statement do.
  sealed::PieceCache& decoded_pieces() { return decoded_pieces_; }
  // For sealed::RecordsCursor.
  BlockingMutex& large_piece_turn() { return large_piece_turn_; }

  // No read that is under way is of a version below this floor, so its files may go.
  void OnFloorRaised(Version floor) { unread_below_ = floor; }
  Version unread_below() const { return unread_below_; }
  // The same for whatever lies outside these older ranges.
  void OnOnlyRangesRead(std::vector<OlderRange> ranges);
  bool AreOnlyRangesRead(const std::vector<OlderRange>& ranges);

  // Set while even short logs are worth a new base.
  std::atomic<bool>& is_compacting() { return is_compacting_; }
  void CountReads(std::uint64_t count) { reads_ += count; }
  // Returns the count before.
  std::uint64_t SetStrays(std::uint64_t count) { return strays_.exchange(count); }
  SealedStatistics Statistics(Version floor) const;

 private:
  struct Cached {
    std::variant<std::shared_ptr<const sealed::Table>, std::shared_ptr<const sealed::Records>,
                 std::shared_ptr<const sealed::Marks>>
        file;
    std::uint64_t last_use = 0;
    std::string cold_folder;
    std::optional<Hash> digest;
    std::shared_ptr<const CheckedPath> path;
  };

  const Site& site_;
  bool has_sealer_ = true;
  sealed::Compressor compressor_;
  sealed::PieceCache lists_{SealedReadBytes(site_.options) / 2};
  sealed::PieceCache decoded_pieces_{DecodedPieceBytes(site_.options)};
  // A sync takes the shards in turn, so it must hold more parts than there are shards.
  sealed::PartCache exported_parts_{
      std::min<std::size_t>(SealedReadBytes(site_.options) / 2, 8 << 20), kShardCount + 4};
  std::shared_ptr<sealed::ProvedSums> proved_sums_ =
      std::make_shared<sealed::ProvedSums>(site_.runtime);
  sealed::Workshop workshop_;
  sealed::CurrentCatalog catalog_{sealed::Catalog()};
  SealedScrubber scrubber_;
  TableProofs table_proofs_{site_.lost_files};
  std::atomic<Version> unread_below_{};
  std::atomic<bool> is_compacting_ = false;
  std::atomic<std::uint64_t> reads_ = 0;
  std::atomic<std::uint64_t> strays_ = 0;
  BlockingMutex read_turns_;
  BlockingMutex tree_turns_;
  BlockingMutex value_turns_;
  BlockingMutex large_piece_turn_{site_.runtime};
  BlockingMutex whole_shard_turn_{site_.runtime};
  BlockingMutex table_proof_turn_{site_.runtime};

  std::mutex mutex_;  // Guards the rest.
  std::map<sealed::Identity, Cached> open_;
  std::uint64_t uses_ = 0;
  std::vector<OlderRange> read_ranges_;
};

}  // namespace tallyfold
