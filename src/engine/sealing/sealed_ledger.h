#pragma once

// The ledger's reads, from the sealed files of records. Each gives nothing if its version is both
// logged and whole in memory, is not sealed, or meets trouble. The caller then asks for the logs.

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/gate.h"
#include "engine/sealing/seams.h"

namespace tallyfold {

// For one call on one thread, while it holds the view's pass. Reads that lie close together share
// their pieces. Versions must be readable in the view.
class SealedLedger {
 public:
  explicit SealedLedger(const View& view) : view_(view) {}

  // Below the horizon this fails, with the trouble that the files met.
  Result<Ledger*> Logs(Version version);
  // Whether it is a floor below the horizon that was restored without them. The next file starts
  // with all that is known of it.
  bool LacksRecords(Version version);
  // It never leaves the answer to the logs.
  Result<sealed::Boundary> EndOf(Version version);

  // These two trust checksums.
  std::optional<sealed::RecordsCursor::Summary> Summarise(Version version);
  std::optional<StoredTransaction> RecordsOf(Version version, std::uint32_t index);
  // Whether a header that was just read fails to lead to its file's last header, as the catalog has
  // that. So it does if damage to another part of the file hides the way there.
  bool Denies(const Header& header);
  bool has_met_denial() const { return has_met_denial_; }
  // These are as in Ledger, but the transaction must exist. They give nothing that is denied.
  std::optional<Snapshot::ReadingBytes> BytesToRead(const VersionSummary& summary);
  std::optional<StoredTransaction> CheckedRecordsOf(Version version, std::uint32_t index);
  std::optional<VersionRecords> Records(Version version);
  std::optional<std::vector<VersionRecords>> RecordsOfRun(Version first, Version last,
                                                          std::size_t limit_bytes,
                                                          std::uint64_t most_bytes);
  // The memory for reading one of its transactions, or zero if none is larger than a piece.
  std::uint64_t LargeTransactionBytes(Version version);

  // The accumulator just before a leaf, or before the floor's version if the leaf is older.
  std::optional<Frontier> FrontierBefore(std::uint64_t leaf_index);
  // Nothing for a node that a version below the floor or in a gap completed.
  std::optional<Hash> Node(AccumulatorNode node);
  // False too if the files cannot tell.
  bool IsBelowFloor(std::uint64_t leaf_index) { return RaiseToFloor(leaf_index) > leaf_index; }

  // The floor of the versions that have this leaf, or of those above its gap.
  Version FloorOf(std::uint64_t leaf_index) const;
  // Why the files gave nothing.
  Status Trouble(Version version) const;

 private:
  const sealed::Catalog& catalog();
  // Where two parts are joined, the newer may lack the version's records.
  const sealed::ListedFile* FileOf(Version version);
  // Null too if memory has the leaf.
  const sealed::ListedFile* FileOfLeaf(std::uint64_t leaf_index);
  // These put the cursor in a file, and say whether they could.
  bool GoTo(const sealed::ListedFile* file);
  bool GoToVersion(Version version);
  // Tells the sealer of any trouble that a read has met.
  template <typename T>
  std::optional<T> Take(Result<T> result);
  Result<bool> LeadsToLastHeader(const PlacedLeaf& leaf);
  bool Denies(const PlacedLeaf& leaf);
  // Makes a denial the trouble. Returns its argument.
  bool NoteDenial(bool is_denied);
  // Its header commits to the rest, but may yet be denied.
  std::optional<VersionRecords> ReadVersion(Version version);
  // Files keep versions below the floor for a while, which no answer may depend on.
  std::optional<std::uint64_t> RaiseToFloor(std::uint64_t leaf_index);

  const View& view_;
  SealedFiles& files_ = view_.stores->sealed();
  std::shared_ptr<const sealed::Catalog> catalog_;  // Pinned at the first need.
  std::map<Version, std::uint64_t> floor_leaves_;
  std::map<const sealed::ListedFile*, Seam> seams_;  // Of the files that have failed.
  Status trouble_;
  bool has_met_denial_ = false;
  const sealed::ListedFile* file_ = nullptr;  // These three are of one file.
  std::shared_ptr<const sealed::Records> records_;
  std::optional<sealed::RecordsCursor> cursor_;
};

// From memory, the sealed files or the logs, in that order.
Result<VersionSummary> SummaryAt(const View& view, Version version);
// As Ledger::Disagreement, but it blames no log for a version below the horizon.
Status Disagreement(const View& view, Version version, std::string_view what);

}  // namespace tallyfold
