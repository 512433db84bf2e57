#pragma once

#include <string>

#include "engine/sealing/sealed_ledger.h"

namespace tallyfold {

// What a repair is told when it needs peers and has none.
Status NoPeers(Version version);
// Whether a repair failed only because what would mend a store is not to be had now.
bool LacksSource(const Status& status);

// Stores that have not been resumed, with their catalog if it can be read.
View ViewForRepair(StoreSet& stores);

// Proved entries of a version from `peers`, which may be null.
Result<EntryList> FetchEntries(const View& view, RepairSource* peers, Version version,
                               const Prefix& prefix);

// Encodes a ledger store's frames again, from the other stores or the sealed files where it can and
// otherwise from peers. One thread at a time may use it.
class FrameSource {
 public:
  // `peers` may be null.
  FrameSource(StoreSet& stores, RepairSource* peers) : FrameSource(ViewForRepair(stores), peers) {}
  FrameSource(const View& view, RepairSource* peers)
      : view_(view), ledger_(view.stores->ledger()), marker_(*view.marker), peers_(peers) {}

  Result<std::string> Frame(LedgerPart part, Version version);
  // For a version whose stores disagree, so that none of them can be believed.
  Result<std::string> FrameFromPeers(LedgerPart part, Version version);
  // How often the peers have said that they no longer hold a version.
  std::size_t pruned_answers() const { return pruned_answers_; }

 private:
  Result<std::string> Make(LedgerPart part, Version version);
  // Takes the summary from a store other than `part`.
  Result<VersionSummary> LocalSummary(LedgerPart part, Version version);
  Result<LedgerVersion> FromRecords(const Header& header);
  Result<VersionRecords> Ask(Version version);
  Result<LedgerVersion> Fetch(LedgerPart part, Version version);

  const View view_;
  SealedLedger sealed_{view_};
  Ledger& ledger_;
  const OverallMarker& marker_;
  RepairSource* const peers_;
  std::size_t pruned_answers_ = 0;
  bool last_failed_ = false;
  Status silence_;
  // The accumulator's frame that was last given out. The next one follows from it, and a
  // repair that is only checking its source has not stored it.
  std::optional<Version> last_made_;
  std::string last_made_frame_;
};

}  // namespace tallyfold
