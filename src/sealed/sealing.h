#pragma once

// The first two steps of sealing and of merging: write new files, then read them back from the
// device through the ordinary readers, and prove them (H6). What these return is fit to be listed
// in a catalog. The files keep their ".new" names, and the inputs are not touched.
//
// Nothing here removes a file but its own sorted runs. After an error or a crash, the ".new" files
// that no catalog lists are the caller's to remove.

#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sealed/policy.h"
#include "sealed/state/shard_state.h"
#include "sealed/table/table_builder.h"
#include "sealed/table/write_sum.h"
#include "sealed/workshop.h"

namespace tallyfold::sealed {

// Turns consecutive versions into one file of records and a table for every shard. After an error
// it can only be abandoned. One thread at a time may call it.
class RangeSealer {
 public:
  static Result<RangeSealer> Begin(const Workshop& workshop, const Boundary& start);

  // As RecordsWriter::Add. The caller trusts the last header that it adds, which proves the rest.
  Status Add(const Header& header, const ShardRoots& shard_roots, const BlockRecords& records);
  // The same for a part of a version, or a whole one. The caller checks `end`.
  Status Add(const Slice& slice);
  // Between versions, moves the tables so far from memory to sorted runs, which Finish merges.
  Status SpillTables();
  std::size_t run_count() const { return runs_[0].size(); }
  // Frees the tables' memory at any place. Finish then takes it again, to build them from the
  // stored records.
  void DeferTables();
  // It grows with the writes, so the caller ends the range when this reaches its budget.
  std::size_t memory_bytes() const { return tables_.memory_bytes(); }
  const Boundary& end() const { return records_.end(); }

  // The last call, after at least one version. Returns the records, and then the tables by shard.
  Result<std::vector<ListedFile>> Finish();

 private:
  RangeSealer(const Workshop& workshop, const Identity& identity, RecordsWriter records)
      : workshop_(&workshop), identity_(identity), records_(std::move(records)) {}

  Status WriteRun(std::uint8_t shard);
  Status MergeRuns(std::uint8_t shard, TableWriter& out);

  const Workshop* workshop_;
  Identity identity_;  // Of the records.
  RecordsWriter records_;
  TableBuilder tables_;
  std::array<std::vector<Address>, kShardCount> runs_;
  Header spilled_ = records_.end().header;  // The last version in those.
  bool defers_tables_ = false;
};

Result<ListedFile> WriteTable(const Workshop& workshop, const Description& description,
                              WriteSum& expected, const std::function<Status(TableWriter&)>& fill);
// For a file of records that was just written. `take` is as for Records::Prove.
Result<ListedFile> ProveRecords(const Workshop& workshop, ListedFile file,
                                const std::function<Status(const Slice&)>& take);

// The records that give a version's roots, or null. A file starts with those of the version before
// its first, unless nobody had them when it was written, as at a floor of this node or of its
// peers.
Result<std::shared_ptr<const Records>> OpenForRoots(const Workshop& workshop,
                                                    const Catalog& catalog, Version version);
// The roots in the catalog's records, where a gap is kNotFound. The catalog must outlive the
// result.
RootSource RootsIn(const Workshop& workshop, const Catalog& catalog);

// A file of one version, which the caller trusts, and whose parent's shard roots are not known.
Result<ListedFile> WriteFloor(const Workshop& workshop, const VersionRecords& version,
                              const RootSource& roots);

Description DescribeMarks(std::uint8_t shard, const Header& before, const Header& last);
// It writes several files, so that one reading of the roots proves them all. It
// takes as many of the workers as fit in `memory_bytes`, and those call `fill` together.
using MarksSource = std::function<Status(const Description&, MarksWriter&)>;
Result<std::vector<ListedFile>> WriteMarks(const Workshop& workshop,
                                           std::span<const Description> wanted,
                                           const MarksSource& fill, Version floor,
                                           const RootSource& roots, std::uint64_t memory_bytes = 0);
// For a file of marks that was just written.
Result<ListedFile> ProveWrittenMarks(const Workshop& workshop, ListedFile file,
                                     const RootSource& roots);

// `open` gives each of the files.
using TableOpener = std::function<Result<std::shared_ptr<const Table>>(const ListedFile&)>;
Result<Stack> OpenStack(const StackFiles& files, const TableOpener& open);
// A snapshot at `end`, which the caller trusts and the stack holds. `base` is as for ScanShard, and
// reads the whole shard.
Result<ListedFile> WriteSnapshot(const Workshop& workshop, const StackFiles& files,
                                 const BaseReader& base, const Boundary& end);
// With no stack, `base` gives the shard as it is at `end`.
Result<ListedFile> WriteSnapshot(const Workshop& workshop, std::uint8_t shard, const Stack* stack,
                                 const BaseReader& base, const Boundary& end);

}  // namespace tallyfold::sealed
