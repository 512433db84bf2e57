#include "base/check.h"
#include "stores/ledger/ledger.h"

namespace tallyfold {
namespace {

using Payloads = std::array<std::string, kLedgerParts.size()>;

// Builds the version again from its stored records, and compares the other two stores with that.
// `previous` is the version before, unless this one is the floor.
Result<VersionSummary> CheckVersion(Ledger& ledger, Payloads payloads,
                                    const std::optional<Header>& previous) {
  const std::string& accumulator = payloads[IndexOf(LedgerPart::kAccumulator)];
  TF_ASSIGN(const AccumulatorFrame frame, AccumulatorFrame::Open(ReaderOf(accumulator)));
  const AccumulatorLead& lead = frame.lead();
  const VersionSummary summary = lead.Summary();
  if (payloads[IndexOf(LedgerPart::kMetadata)] != EncodeSummary(summary)) {
    return Error(Code::kCorrupt, "the metadata and the accumulator hold different headers");
  }
  if (previous && lead.parent != previous) {
    return Error(Code::kCorrupt, "the metadata does not follow from the version before");
  }
  TF_TRY(frame.End().status());
  if (!summary.has_records) return summary;

  VersionRecords stored{.header = lead.header,
                        .parent = lead.parent.value_or(Header{}),
                        .parent_frontier = lead.start.peaks()};
  for (const LedgerPart part : kRecordParts) {
    const std::string payload = std::move(payloads[IndexOf(part)]);
    TF_TRY(DecodeRecordFrame(part, payload, ledger.codec(), stored.records)
               .During(ledger.store(part).name()));
  }
  TF_ASSIGN(const LedgerVersion rebuilt,
            LedgerVersion::Checked(std::move(stored), &ledger.workers()));
  if (rebuilt.accumulator_frame != accumulator) {
    return Error(Code::kCorrupt, "the accumulator's nodes are not those of the records");
  }
  return summary;
}

}  // namespace

Result<std::uint64_t> VerifyLedger(Ledger& ledger, Version floor, const Header& last) {
  std::array<std::unique_ptr<LogScanner>, kLedgerParts.size()> scanners;
  TF_TRY(ledger.workers().TryEach(kLedgerParts.size(), [&](std::size_t index) {
    LedgerStore& store = ledger.store(kLedgerParts[index]);
    const Result<FrameInfo> first = store.log().Find(floor);
    TF_TRY(first.status().During(store.name()));
    scanners[index] = std::make_unique<LogScanner>(store.log(), first->position);
    // Reading the frames checks every other byte.
    return store.log().CheckLabels(first->position);
  }));

  std::uint64_t transactions = 0;
  std::optional<Header> previous;
  for (Version version = floor; version <= last.version; version = Next(version)) {
    Payloads payloads;
    for (const LedgerPart part : kLedgerParts) {
      const std::string& name = ledger.store(part).name();
      Result<std::optional<Frame>> frame = scanners[IndexOf(part)]->Next();
      if (!frame.ok()) {
        return frame.status().During(fmt::format("version {} of {}", Number(version), name));
      }
      if (!*frame || (*frame)->info.version() != version) {
        return Error(Code::kCorrupt, "{} lacks version {}", name, Number(version));
      }
      payloads[IndexOf(part)] = std::move((*frame)->payload);
    }
    const Result<VersionSummary> summary = CheckVersion(ledger, std::move(payloads), previous);
    if (!summary.ok()) return summary.status().During(fmt::format("version {}", Number(version)));
    transactions += summary->transaction_count;
    previous = summary->header;
  }
  if (previous != last) {
    return Error(Code::kCorrupt, "the metadata does not end with the overall marker's header");
  }
  return transactions;
}

}  // namespace tallyfold
