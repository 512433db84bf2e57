// Reading many versions in a row, with large reads of each store.

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "stores/ledger/ledger.h"

namespace tallyfold {
namespace {

using Payloads = std::array<std::string, kLedgerParts.size()>;

constexpr std::size_t kVerifyReadBytes = 1 << 20;
constexpr std::size_t kRunBytesPerReadByte = 16;
constexpr std::size_t kSmallVersionBytes = 1 << 20;
constexpr std::size_t kLeastSharedBytes = 256 << 10;
constexpr std::size_t kMostSharedBytes = 4 << 20;
// A transaction has a place in each list, and its leaf and the nodes above it are computed again.
constexpr std::uint64_t kCheckingBytesPerTransaction = 192;
// Small versions are padded to whole sectors, so even a short run reads many times its bytes.
constexpr std::size_t kShortRunReadBytes = 32 << 10;
// Two batches are in memory at a time, beside the versions that the workers have unpacked.
constexpr std::size_t kBatchBytesPerWorker = 512 << 10;

}  // namespace

// One store's frames from `first` on. For one thread, which stops at the first error.
class PayloadScanner {
 public:
  PayloadScanner(LedgerStore& store, Version first, std::size_t read_bytes)
      : store_(store), read_bytes_(read_bytes), version_(first) {}

  Version version() const { return version_; }

  // A frame that is larger than `most_bytes` counts as missing.
  Result<std::string> Next(std::uint64_t most_bytes = UINT64_MAX) {
    Result<std::optional<Frame>> frame = NextFrame(most_bytes);
    if (!frame.ok()) {
      return frame.status().During(
          fmt::format("version {} of {}", Number(version_), store_.name()));
    }
    if (!*frame || (*frame)->info.version() != version_) {
      return Error(Code::kCorrupt, "{} lacks version {}", store_.name(), Number(version_));
    }
    version_ = tallyfold::Next(version_);
    return std::move((*frame)->payload);
  }

 private:
  Result<std::optional<Frame>> NextFrame(std::uint64_t most_bytes) {
    if (!scanner_) {
      TF_ASSIGN(const FrameInfo first, store_.log().Find(version_));
      scanner_.emplace(store_.log(), first.position, read_bytes_);
    }
    return scanner_->Next(most_bytes);
  }

  LedgerStore& store_;
  const std::size_t read_bytes_;
  Version version_;
  std::optional<LogScanner> scanner_;
};

// The same for all five stores.
class LedgerScanner {
 public:
  LedgerScanner(Ledger& ledger, Version first, std::size_t read_bytes) {
    for (const LedgerPart part : kLedgerParts) {
      stores_.emplace_back(ledger.store(part), first, read_bytes);
    }
  }

  bool IsAt(Version version) const { return stores_.front().version() == version; }

  Result<Payloads> Next(std::uint64_t most_bytes = UINT64_MAX) {
    Payloads payloads;
    for (std::size_t i = 0; i < payloads.size(); ++i) {
      TF_ASSIGN(payloads[i], stores_[i].Next(most_bytes));
    }
    return payloads;
  }

 private:
  std::deque<PayloadScanner> stores_;
};

namespace {

// Of the records, once they are unpacked. The check reports a frame that has no index.
std::uint64_t PlainBytesOf(const Payloads& payloads) {
  std::uint64_t all = 0;
  for (const LedgerPart part : kRecordParts) {
    const Result<std::uint64_t> bytes = RecordCodec::PlainBytes(payloads[IndexOf(part)]);
    if (bytes.ok()) all += *bytes;
  }
  return all;
}

struct CheckedVersion {
  VersionSummary summary;
  std::optional<Header> parent;
  VersionRecords stored;
};

// Builds the version again from its stored records, and compares the other two stores with that.
Result<CheckedVersion> CheckVersion(Payloads payloads, Ledger& ledger, WorkerPool* workers) {
  const std::string& accumulator = payloads[IndexOf(LedgerPart::kAccumulator)];
  TF_ASSIGN(const AccumulatorFrame frame, AccumulatorFrame::Open(ReaderOf(accumulator)));
  const AccumulatorLead& lead = frame.lead();
  const VersionSummary summary = lead.Summary();
  if (payloads[IndexOf(LedgerPart::kMetadata)] != EncodeSummary(summary)) {
    return Error(Code::kCorrupt, "the metadata and the accumulator hold different headers");
  }
  TF_TRY(frame.End().status());
  if (!summary.has_records) return CheckedVersion{summary, lead.parent};

  VersionRecords stored{.header = lead.header,
                        .parent = lead.parent.value_or(Header{}),
                        .parent_frontier = lead.start.peaks()};
  const auto decode = [&](std::size_t index) {
    const LedgerPart part = kRecordParts[index];
    const std::string payload = std::move(payloads[IndexOf(part)]);
    return DecodeRecordFrame(part, payload, ledger.codec(), stored.records)
        .During(ledger.store(part).name());
  };
  // A very large version frees each frame before it unpacks the next.
  const std::uint64_t bytes = PlainBytesOf(payloads);
  const bool shares = kLeastSharedBytes < bytes && bytes < kMostSharedBytes;
  TF_TRY(TryEach(shares ? workers : nullptr, kRecordParts.size(), decode));
  TF_ASSIGN(LedgerVersion rebuilt,
            LedgerVersion::Checked(
                {stored.header, stored.parent, stored.parent_frontier, std::move(stored.records)},
                workers));
  if (rebuilt.accumulator_frame != accumulator) {
    return Error(Code::kCorrupt, "the accumulator's nodes are not those of the records");
  }
  stored.records = std::move(rebuilt.records);
  return CheckedVersion{summary, lead.parent, std::move(stored)};
}

// Checks a batch of versions in parallel, while one thread reads the next batch.
class LedgerVerifier {
 public:
  LedgerVerifier(Ledger& ledger, Version first, Version last)
      : ledger_(ledger),
        last_(last),
        batch_bytes_(kBatchBytesPerWorker * ledger.workers().width()),
        scanner_(ledger, first, kVerifyReadBytes),
        next_read_(first),
        next_checked_(first) {}

  Status Run() {
    Batch batch;
    while (next_checked_ <= last_) {
      // A very large version gets the memory to itself.
      const bool reads_ahead = batch.bytes <= 2 * batch_bytes_;
      Batch next;
      std::vector<CheckedVersion> checked(batch.versions.size());
      TF_TRY(ledger_.workers().TryEach(checked.size() + 1, [&](std::size_t task) -> Status {
        if (task == 0) return reads_ahead ? Read(next) : Status();
        return Check(task - 1, std::move(batch.versions[task - 1]), checked[task - 1]);
      }));
      for (const CheckedVersion& version : checked) TF_TRY(Link(version));
      batch = std::move(next);
    }
    return {};
  }

  const std::optional<Header>& newest() const { return newest_; }
  std::uint64_t transactions() const { return transactions_; }

 private:
  struct Batch {
    std::vector<Payloads> versions;
    std::uint64_t bytes = 0;  // Once unpacked.
  };

  Status Read(Batch& batch) {
    for (; next_read_ <= last_ && batch.bytes < batch_bytes_; next_read_ = Next(next_read_)) {
      TF_ASSIGN(Payloads payloads, scanner_.Next());
      batch.bytes += sizeof(CheckedVersion) + payloads[IndexOf(LedgerPart::kAccumulator)].size();
      batch.bytes += PlainBytesOf(payloads);
      batch.versions.push_back(std::move(payloads));
    }
    return {};
  }

  Status Check(std::size_t index, Payloads payloads, CheckedVersion& outline) {
    const Result<CheckedVersion> checked =
        CheckVersion(std::move(payloads), ledger_, &ledger_.workers());
    if (!checked.ok()) {
      return checked.status().During(fmt::format("version {}", Number(next_checked_) + index));
    }
    outline = {checked->summary, checked->parent};
    return {};
  }

  Status Link(const CheckedVersion& version) {
    if (newest_ && version.parent != newest_) {
      return Error(Code::kCorrupt,
                   "version {}: the metadata does not follow from the version before",
                   Number(next_checked_));
    }
    newest_ = version.summary.header;
    transactions_ += version.summary.transaction_count;
    next_checked_ = Next(next_checked_);
    return {};
  }

  Ledger& ledger_;
  const Version last_;
  const std::size_t batch_bytes_;
  LedgerScanner scanner_;
  Version next_read_;
  Version next_checked_;
  std::optional<Header> newest_;
  std::uint64_t transactions_ = 0;
};

std::size_t MemoryOf(const VersionRecords& version) {
  return sizeof(version) + version.parent_frontier.size() * sizeof(Hash) +
         RecordsBytes(version.records);
}

}  // namespace

Result<std::vector<VersionRecords>> Ledger::RecordsOfRun(Version first, Version last,
                                                         std::size_t limit_bytes,
                                                         std::uint64_t most_bytes,
                                                         Bookmark* bookmark) {
  std::optional<Header> previous;
  Bookmark own{std::max(std::clamp(limit_bytes, kPageBytes, kShortRunReadBytes),
                        limit_bytes / kRunBytesPerReadByte)};
  if (bookmark == nullptr) bookmark = &own;
  std::shared_ptr<LedgerScanner>& scanner = bookmark->scanner;
  if (scanner && !scanner->IsAt(first)) scanner.reset();
  const auto read = [&](Version version,
                        std::uint64_t room_bytes) -> Result<std::optional<VersionRecords>> {
    const std::shared_ptr<const LedgerVersion> recent = Recent(version);
    if (recent != nullptr && RecordsBytes(recent->records) > room_bytes) return std::nullopt;
    if (recent != nullptr) {
      scanner.reset();
    } else if (!scanner) {
      scanner = std::make_shared<LedgerScanner>(*this, version, bookmark->read_bytes);
    }
    if (scanner) {
      Result<Payloads> payloads = scanner->Next(room_bytes);
      if (payloads.ok() && PlainBytesOf(*payloads) > room_bytes) return std::nullopt;
      // The check does not take the ledger's workers, which commits need more.
      Result<CheckedVersion> checked =
          payloads.ok() ? CheckVersion(*std::move(payloads), *this, bookmark->workers)
                        : payloads.status();
      if (checked.ok() && checked->summary.has_records &&
          (!previous || checked->parent == previous)) {
        previous = checked->summary.header;
        cache_.AddSummary(checked->summary);
        return std::optional(std::move(checked->stored));
      }
      // Reading the version by itself tells which store is at fault, and reports the damage.
      scanner.reset();
      if (room_bytes != UINT64_MAX) {
        TF_ASSIGN(const Snapshot::ReadingBytes reading, BytesToRead(version));
        if (reading.version > room_bytes) return std::nullopt;
      }
    }
    TF_ASSIGN(VersionRecords alone, Records(version));
    previous = alone.header;
    return std::optional(std::move(alone));
  };
  return ReadRun(first, last, limit_bytes, most_bytes, read);
}

Result<std::vector<VersionRecords>> ReadRun(Version first, Version last, std::size_t limit_bytes,
                                            std::uint64_t most_bytes, const RunSource& read) {
  std::vector<VersionRecords> run;
  std::size_t bytes = 0;
  for (Version version = first; version <= last && (run.empty() || bytes < limit_bytes);
       version = Next(version)) {
    Result<std::optional<VersionRecords>> records = read(version, most_bytes);
    if (run.empty()) TF_TRY(records.status());
    if (!records.ok() || !*records) break;
    bytes += MemoryOf(run.emplace_back(**std::move(records)));
    // The caller can have found room only for the first, so a large one begins a run of its own.
    most_bytes = std::max(limit_bytes, kSmallVersionBytes);
  }
  return run;
}

Result<Snapshot::ReadingBytes> Ledger::BytesToRead(Version version) {
  TF_ASSIGN(const VersionSummary summary, Summary(version));
  if (!summary.has_records) return Snapshot::ReadingBytes{};
  RecordCodec::Sizes sizes;
  if (const std::shared_ptr<const LedgerVersion> recent = Recent(version)) {
    const std::uint64_t bytes = RecordsBytes(recent->records);
    if (bytes <= kSmallVersionBytes) return Snapshot::ReadingBytes{bytes, bytes};
  }
  for (const LedgerPart part : kRecordParts) {
    if (const std::shared_ptr<const LedgerVersion> recent = Recent(version)) {
      for (const ByteList* list : ListsOf(part, recent->records)) {
        std::size_t largest = 0;
        for (std::size_t i = 0; i < list->size(); ++i)
          largest = std::max(largest, (*list)[i].size());
        sizes.all_bytes += list->bytes().size();
        sizes.largest_piece_bytes += largest;
      }
      continue;
    }
    TF_ASSIGN(const PayloadReader read, OpenFrame(part, version));
    TF_ASSIGN(const RecordCodec::Sizes stored, Blame(part, version, RecordCodec::PlainSizes(read)));
    sizes.all_bytes += stored.all_bytes;
    sizes.largest_piece_bytes += stored.largest_piece_bytes;
  }
  return ReadingBytesOf(sizes, summary.transaction_count);
}

Snapshot::ReadingBytes ReadingBytesOf(const RecordCodec::Sizes& sizes,
                                      std::uint64_t transaction_count) {
  // Frames are held as they are stored and unpacked. A piece is also held as lists, and as items.
  return Snapshot::ReadingBytes{
      .version = 2 * sizes.all_bytes + kCheckingBytesPerTransaction * transaction_count,
      .one_transaction = 3 * sizes.largest_piece_bytes};
}

Result<std::vector<Hash>> Ledger::StateRoots(Version first, std::size_t count) {
  if (count == 1) {
    TF_ASSIGN(const Hash root, StateRoot(first));
    return std::vector{root};
  }
  PayloadScanner scanner(store(LedgerPart::kMetadata), first,
                         std::min(kVerifyReadBytes, count * kPageBytes));
  std::vector<Hash> roots;
  while (roots.size() < count) {
    TF_ASSIGN(const std::string payload, scanner.Next());
    TF_ASSIGN(const VersionSummary summary, DecodeSummary(payload));
    roots.push_back(summary.header.state_root);
  }
  return roots;
}

Result<std::uint64_t> VerifyLedger(Ledger& ledger, Version floor, const Header& last) {
  TF_TRY(ledger.workers().TryEach(kLedgerParts.size(), [&](std::size_t index) {
    LedgerStore& store = ledger.store(kLedgerParts[index]);
    const Result<FrameInfo> first = store.log().Find(floor);
    TF_TRY(first.status().During(store.name()));
    // Reading the frames checks every other byte.
    return store.log().CheckLabels(first->position);
  }));

  LedgerVerifier verifier(ledger, floor, last.version);
  TF_TRY(verifier.Run());
  if (verifier.newest() != last) {
    return Error(Code::kCorrupt, "the metadata does not end with the overall marker's header");
  }
  return verifier.transactions();
}

}  // namespace tallyfold
