#include "engine/repair/frame_source.h"

#include <utility>

#include "base/check.h"

namespace tallyfold {

Status NoPeers(Version version) {
  return Error(Code::kCorrupt, "only peers can replace what is lost of version {}",
               Number(version));
}

bool LacksSource(const Status& status) {
  return status.code() == Code::kCorrupt || status.code() == Code::kPruned ||
         status.code() == Code::kUnavailable;
}

Result<EntryList> FetchEntries(const View& view, RepairSource* peers, Version version,
                               const Prefix& prefix) {
  if (peers == nullptr) return Error(Code::kUnavailable, "only peers have what is lost");
  if (const auto own = SummaryAt(view, version); own.ok())
    return peers->FetchEntries(own->header, prefix);
  TF_ASSIGN(const VersionRecords theirs, peers->FetchRecords(version));
  return peers->FetchEntries(theirs.header, prefix);
}

View ViewForRepair(StoreSet& stores) {
  static_cast<void>(stores.LoadCatalog());
  return {.marker = std::make_shared<const OverallMarker>(stores.opened_at()), .stores = &stores};
}

Result<std::string> FrameSource::Frame(LedgerPart part, Version version) {
  Result<std::string> frame = Make(part, version);
  if (frame.ok() && part == LedgerPart::kAccumulator) {
    last_made_ = version;
    last_made_frame_ = *frame;
  }
  return frame;
}

Result<std::string> FrameSource::Make(LedgerPart part, Version version) {
  const Result<VersionSummary> summary = LocalSummary(part, version);
  if (summary.ok() && part == LedgerPart::kAccumulator) {
    const Result<LedgerVersion> rebuilt = FromRecords(summary->header);
    if (rebuilt.ok()) return rebuilt->accumulator_frame;
  } else if (summary.ok() && (part == LedgerPart::kMetadata || summary->transaction_count == 0)) {
    return LedgerVersion{.summary = *summary}.EncodeFrame(part, ledger_.codec());
  }

  TF_ASSIGN(const LedgerVersion fetched, Fetch(part, version));
  if (!summary.ok()) return fetched.EncodeFrame(part, ledger_.codec());
  if (summary->header != fetched.summary.header) {
    return Error(Code::kCorrupt, "peers have another header at version {}", Number(version));
  }
  if (summary->has_records) return fetched.EncodeFrame(part, ledger_.codec());
  // The version was restored without its records, so its frame holds only the frontier.
  TF_ASSIGN(const AccumulatorFrame frame,
            AccumulatorFrame::Open(ReaderOf(fetched.accumulator_frame)));
  TF_ASSIGN(const Frontier end, frame.End());
  return EncodeAccumulatorFrame({.header = summary->header, .start = end}, {});
}

Result<std::string> FrameSource::FrameFromPeers(LedgerPart part, Version version) {
  TF_ASSIGN(const LedgerVersion fetched, Fetch(part, version));
  return fetched.EncodeFrame(part, ledger_.codec());
}

Result<VersionSummary> FrameSource::LocalSummary(LedgerPart part, Version version) {
  Result<VersionSummary> summary = Error(Code::kCorrupt, "no store has the header");
  if (part != LedgerPart::kMetadata) summary = ledger_.StoredSummary(version);
  if (!summary.ok() && part != LedgerPart::kAccumulator) {
    TF_ASSIGN(const AccumulatorFrame frame, ledger_.Accumulator(version));
    summary = frame.lead().Summary();
  }
  return summary;
}

Result<LedgerVersion> FrameSource::FromRecords(const Header& header) {
  VersionRecords version{.header = header};
  if (header.version > marker_.LogFloorOf(IndexOf(LedgerPart::kAccumulator))) {
    const Version parent = Previous(header.version);
    TF_ASSIGN(const AccumulatorFrame previous,
              last_made_ == parent ? AccumulatorFrame::Open(ReaderOf(last_made_frame_))
                                   : ledger_.Accumulator(parent));
    TF_ASSIGN(const Frontier start, previous.End());
    version.parent = previous.lead().header;
    version.parent_frontier = start.peaks();
    TF_ASSIGN(version.records, ledger_.StoredRecords(header.version));
  }
  // At a floor or a horizon above genesis the parent is gone, and this fails.
  return LedgerVersion::Checked(std::move(version), &ledger_.workers());
}

// Silent peers are not waited for at every version. Peers whose own copy of one version is damaged
// fail in the same way, so the newest version tells the two apart.
Result<VersionRecords> FrameSource::Ask(Version version) {
  if (std::exchange(last_failed_, false)) {
    const Status newest = peers_->FetchRecords(marker_.version()).status();
    if (newest.code() == Code::kUnavailable) silence_ = newest;
  }
  TF_TRY(silence_);
  Result<VersionRecords> answer = peers_->FetchRecords(version);
  last_failed_ = answer.status().code() == Code::kUnavailable;
  if (answer.status().code() == Code::kPruned) ++pruned_answers_;
  return answer;
}

Result<LedgerVersion> FrameSource::Fetch(LedgerPart part, Version version) {
  if (std::optional<VersionRecords> sealed = sealed_.Records(version)) {
    return LedgerVersion::Checked(*std::move(sealed), &ledger_.workers());
  }
  if (peers_ == nullptr) {
    return Error(Code::kCorrupt, "the {} store has lost version {}, which only peers can replace",
                 ledger_.store(part).name(), Number(version));
  }
  TF_ASSIGN(VersionRecords fetched, Ask(version));
  const Header header = fetched.header;
  Result<LedgerVersion> checked = LedgerVersion::Checked(std::move(fetched), &ledger_.workers());
  if (!checked.ok() || header.version != version || header.ledger != marker_.identity.ledger) {
    return Error(Code::kUnavailable, "peers sent bad records for version {}", Number(version));
  }
  if (version == marker_.version() && header != marker_.committed.header) {
    return Error(Code::kCorrupt, "peers have another header at version {}", Number(version));
  }
  return checked;
}

}  // namespace tallyfold
