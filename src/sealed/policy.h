#pragma once

// What to seal, merge and drop next, as pure functions of a catalog. Results point into it.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sealed/catalog.h"

namespace tallyfold::sealed {

// The last files of a series that follow one another with no gap.
std::span<const ListedFile> LastRun(std::span<const ListedFile> files);

std::uint64_t BytesOf(std::span<const ListedFile> files);
std::uint64_t BytesOf(FileList files);

// A shard's tables that lead up to a version with no gap. The last one holds it.
std::span<const ListedFile> TablesThrough(const Catalog& catalog, std::size_t shard,
                                          Version version);

struct StackFiles {
  const ListedFile* snapshot = nullptr;  // Without one, the base lies below the tables.
  std::span<const ListedFile> tables;

  std::vector<ListedFile> All() const {
    std::vector<ListedFile> all(tables.begin(), tables.end());
    if (snapshot != nullptr) all.push_back(*snapshot);
    return all;
  }
  // Whether the tables hold every write from the state at this version up to their end.
  bool Reaches(Version version) const {
    return !tables.empty() && tables.front().description.first <= Next(version) &&
           version <= tables.back().description.last;
  }
};
// The newest snapshot that those tables reach, and the ones that lead on from it.
StackFiles StackAt(const Catalog& catalog, std::size_t shard, Version version);

// Whether a snapshot and tables give the shard at all these versions, with no need of a base.
bool StandsAlone(const Catalog& catalog, std::size_t shard, Version first, Version last);

struct Gap {
  Version first{};
  std::optional<Version> last;  // Empty if nothing follows it.
};
// It starts at the oldest version above the floor that the records or some tables lack. Every
// series that lacks that version lacks the whole of it, and the others hold the whole of it.
Gap FirstGap(const Catalog& catalog, Version floor);
Gap FirstGapIn(std::span<const ListedFile> series, Version floor);

// The newest version up to which files give every record and every key above the floor, or else the
// floor. `bases` are the versions of the shards' bases.
Version ReplacedThrough(const Catalog& catalog, Version floor,
                        std::span<const Version, kShardCount> bases);

// The oldest files of a series, which no read from the floor up can use. A key's last write may lie
// far below the floor, so tables and snapshots stay until their shard's base has replaced them too.
// Records and marks have no base.
std::span<const ListedFile> Expired(std::span<const ListedFile> series, Version floor,
                                    std::optional<Version> base);

// The files of an older range's part that no read of these versions can use.
std::vector<ListedFile> Outside(const Catalog& part, Version first, Version last);
bool IsOutside(const Catalog& part, const ListedFile& file, Version first, Version last);

// What one part's versions from this one on take. A shard's newest snapshot is state, and is left
// out, and so is the one that those versions start from.
enum class Estimate : std::uint8_t {
  kLeast,  // A file that starts earlier counts as nothing.
  kEven,   // Its versions count as equal in size.
};
std::uint64_t BytesFrom(const Catalog& catalog, Version version, Estimate estimate);

struct SnapshotLimits {
  Version base_version{};
  std::uint64_t base_bytes = 0;
  std::uint64_t least_bytes = 0;
};
// The shard's newest stack, if it should end with a snapshot: its tables have reached the size of
// the last snapshot, or of the base, and the least size too.
std::optional<StackFiles> NextSnapshot(const Catalog& catalog, std::size_t shard,
                                       const SnapshotLimits& limits);

struct ColdLimits {
  Version floor{};
  Version horizon{};  // The lowest.
  Version old_through{};
};
// The old files that should move to the cold folder. Execution reads the stack at the horizon, and
// a start reads the floor's header, so the files that hold those stay.
std::vector<ListedFile> NextCold(const Catalog& catalog, const ColdLimits& limits);
// The cold file that a retired one was moved to, or null.
const ListedFile* ColdCopyOf(const Catalog& catalog, const ListedFile& retired);

struct MergeLimits {
  Version floor{};
  std::optional<std::uint64_t> retained_versions;
  std::uint64_t memory_bytes = 0;
  std::span<const ListedFile> snapshots;  // For tables, those of their shard.
  std::optional<std::uint64_t> retained_bytes;
  std::span<const ListedFile> records;  // For marks, which are proved by them.
  // The result must be this many times its largest input, so that few bytes are written again.
  // Twice will do if it could not grow. Above one, a window of few records or marks is left alone.
  std::uint64_t least_growth = 1;
};
// About the most memory that merging these files takes.
std::uint64_t MergingBytes(std::span<const ListedFile> files);
// The files of a series that should become one, or none. A table absorbs each older neighbour that
// is at most three times the total so far. No merge crosses a snapshot, and the tables before one
// all join. Records and marks merge sixteen at a time while under 1 GiB. No result spans over a
// quarter of the retention window, or of its share of the retained size, so that pruning can free
// it in time. No merge reads a cold file.
std::span<const ListedFile> NextMerge(std::span<const ListedFile> series,
                                      const MergeLimits& limits);

// As NextCold, for an older range's part. Cold files never merge, so those that still may stay.
std::vector<ListedFile> NextColdOfOlder(const Catalog& part, Version old_through, bool may_grow,
                                        MergeLimits limits);

}  // namespace tallyfold::sealed
