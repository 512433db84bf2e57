#pragma once

// The ledger's reads, from the sealed files of records. Each gives nothing if its version is still
// whole in memory, is not sealed, or meets trouble, and the caller then asks the logs.

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

// For one call on one thread, while it holds the view's pass. Reads that lie close together share
// their pieces. Versions must be readable in the view.
class SealedLedger {
 public:
  explicit SealedLedger(const View& view) : view_(view) {}

  std::optional<sealed::RecordsCursor::Summary> Summarise(Version version);
  // These are as in Ledger, but the transaction must exist.
  std::optional<Snapshot::ReadingBytes> BytesToRead(const VersionSummary& summary);
  std::optional<StoredTransaction> RecordsOf(Version version, std::uint32_t index);
  std::optional<VersionRecords> Records(Version version);
  std::optional<std::vector<VersionRecords>> RecordsOfRun(Version first, Version last,
                                                          std::size_t limit_bytes,
                                                          std::uint64_t most_bytes);

  // The accumulator just before a leaf, or before the floor's version if the leaf is older.
  std::optional<Frontier> FrontierBefore(std::uint64_t leaf_index);
  // Nothing for a node that a version below the floor completed.
  std::optional<Hash> Node(AccumulatorNode node);
  // False too if the files cannot tell.
  bool IsBelowFloor(std::uint64_t leaf_index) { return RaiseToFloor(leaf_index) > leaf_index; }

 private:
  const sealed::Catalog& CatalogOf(StoreSet& stores);
  // These put the cursor in a file, and say whether they could.
  bool GoTo(StoreSet& stores, const sealed::ListedFile* file);
  bool GoToVersion(Version version);
  bool GoToLeaf(std::uint64_t leaf_index);
  // Tells the sealer of any trouble that a read has met.
  template <typename T>
  std::optional<T> Take(Result<T> result);
  // Files keep versions below the floor for a while, which no answer may depend on.
  std::optional<std::uint64_t> RaiseToFloor(std::uint64_t leaf_index);

  const View& view_;
  std::map<const StoreSet*, std::shared_ptr<const sealed::Catalog>> catalogs_;  // Never iterated.
  std::optional<std::uint64_t> floor_leaf_;
  SealedFiles* files_ = nullptr;  // These four are of one file.
  const sealed::ListedFile* file_ = nullptr;
  std::shared_ptr<const sealed::Records> records_;
  std::optional<sealed::RecordsCursor> cursor_;
};

// From memory, the sealed files or the logs, in that order.
Result<VersionSummary> SummaryAt(const View& view, Version version);

}  // namespace tallyfold
