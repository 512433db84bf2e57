// Reading many versions in a row, with large reads of each store.

#include <algorithm>

#include "base/check.h"
#include "stores/ledger/ledger.h"

namespace tallyfold {
namespace {

using Payloads = std::array<std::string, kLedgerParts.size()>;

constexpr std::size_t kVerifyReadBytes = 1 << 20;
constexpr std::size_t kRunBytesPerReadByte = 16;

struct ScannedVersion {
  VersionSummary summary;
  VersionRecords stored;
};

// Builds the version again from its stored records, and compares the other two stores with that.
// `previous` is the version before, unless this one is the first.
Result<ScannedVersion> CheckVersion(Payloads payloads, const std::optional<Header>& previous,
                                    Ledger& ledger, WorkerPool* workers) {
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
  if (!summary.has_records) return ScannedVersion{summary};

  VersionRecords stored{.header = lead.header,
                        .parent = lead.parent.value_or(Header{}),
                        .parent_frontier = lead.start.peaks()};
  for (const LedgerPart part : kRecordParts) {
    const std::string payload = std::move(payloads[IndexOf(part)]);
    TF_TRY(DecodeRecordFrame(part, payload, ledger.codec(), stored.records)
               .During(ledger.store(part).name()));
  }
  TF_ASSIGN(LedgerVersion rebuilt,
            LedgerVersion::Checked(
                {stored.header, stored.parent, stored.parent_frontier, std::move(stored.records)},
                workers));
  if (rebuilt.accumulator_frame != accumulator) {
    return Error(Code::kCorrupt, "the accumulator's nodes are not those of the records");
  }
  stored.records = std::move(rebuilt.records);
  return ScannedVersion{summary, std::move(stored)};
}

// Gives the checked versions from `first` on. For one thread, which stops at the first error.
class LedgerScanner {
 public:
  LedgerScanner(Ledger& ledger, Version first, std::size_t read_bytes, WorkerPool* workers)
      : ledger_(ledger), read_bytes_(read_bytes), workers_(workers), version_(first) {}

  Result<ScannedVersion> Next() {
    Payloads payloads;
    for (const LedgerPart part : kLedgerParts) {
      const std::string& name = ledger_.store(part).name();
      Result<std::optional<Frame>> frame = NextFrame(part);
      if (!frame.ok()) {
        return frame.status().During(fmt::format("version {} of {}", Number(version_), name));
      }
      if (!*frame || (*frame)->info.version() != version_) {
        return Error(Code::kCorrupt, "{} lacks version {}", name, Number(version_));
      }
      payloads[IndexOf(part)] = std::move((*frame)->payload);
    }
    Result<ScannedVersion> scanned =
        CheckVersion(std::move(payloads), previous_, ledger_, workers_);
    if (!scanned.ok()) return scanned.status().During(fmt::format("version {}", Number(version_)));
    previous_ = scanned->summary.header;
    version_ = tallyfold::Next(version_);
    return scanned;
  }

  const std::optional<Header>& previous() const { return previous_; }

 private:
  Result<std::optional<Frame>> NextFrame(LedgerPart part) {
    std::optional<LogScanner>& scanner = scanners_[IndexOf(part)];
    if (!scanner) {
      const Log& log = ledger_.store(part).log();
      TF_ASSIGN(const FrameInfo first, log.Find(version_));
      scanner.emplace(log, first.position, read_bytes_);
    }
    return scanner->Next();
  }

  Ledger& ledger_;
  const std::size_t read_bytes_;
  WorkerPool* const workers_;
  Version version_;
  std::optional<Header> previous_;
  std::array<std::optional<LogScanner>, kLedgerParts.size()> scanners_;
};

std::size_t MemoryOf(const VersionRecords& version) {
  return sizeof(version) + version.parent_frontier.size() * sizeof(Hash) +
         RecordsBytes(version.records);
}

}  // namespace

Result<std::vector<VersionRecords>> Ledger::RecordsOfRun(Version first, Version last,
                                                         std::size_t limit_bytes) {
  std::vector<VersionRecords> run;
  std::optional<LedgerScanner> scanner;
  const auto read = [&](Version version) -> Result<VersionRecords> {
    if (!scanner && Recent(version) == nullptr) {
      // The check takes no workers, which commits need more.
      scanner.emplace(*this, version, std::max(kPageBytes, limit_bytes / kRunBytesPerReadByte),
                      nullptr);
    }
    if (scanner) {
      Result<ScannedVersion> scanned = scanner->Next();
      if (scanned.ok() && scanned->summary.has_records) {
        cache_.AddSummary(scanned->summary);
        return std::move(scanned->stored);
      }
      // Reading the version by itself tells which store is at fault, and reports the damage.
      scanner.reset();
    }
    return Records(version);
  };

  std::size_t bytes = 0;
  for (Version version = first; version <= last && (run.empty() || bytes < limit_bytes);
       version = Next(version)) {
    Result<VersionRecords> records = read(version);
    if (!records.ok() && !run.empty()) break;
    TF_TRY(records.status());
    bytes += MemoryOf(run.emplace_back(*std::move(records)));
  }
  return run;
}

Result<std::uint64_t> VerifyLedger(Ledger& ledger, Version floor, const Header& last) {
  TF_TRY(ledger.workers().TryEach(kLedgerParts.size(), [&](std::size_t index) {
    LedgerStore& store = ledger.store(kLedgerParts[index]);
    const Result<FrameInfo> first = store.log().Find(floor);
    TF_TRY(first.status().During(store.name()));
    // Reading the frames checks every other byte.
    return store.log().CheckLabels(first->position);
  }));

  LedgerScanner scanner(ledger, floor, kVerifyReadBytes, &ledger.workers());
  std::uint64_t transactions = 0;
  for (Version version = floor; version <= last.version; version = Next(version)) {
    TF_ASSIGN(const ScannedVersion scanned, scanner.Next());
    transactions += scanned.summary.transaction_count;
  }
  if (scanner.previous() != last) {
    return Error(Code::kCorrupt, "the metadata does not end with the overall marker's header");
  }
  return transactions;
}

}  // namespace tallyfold
