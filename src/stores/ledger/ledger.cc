#include "stores/ledger/ledger.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "tallyfold/report.h"

namespace tallyfold {
namespace {

// The start of a frame is read once and kept, since it holds the index, or all of a small frame.
constexpr std::uint64_t kFirstReadBytes = 8 << 10;
// Below this the copy costs little, and lets the stores' own threads do the compressing.
constexpr std::size_t kLeastPackedBytes = 4 << 20;

}  // namespace

Status NoRecordsOf(Version version) {
  return Error(Code::kPruned, "version {} was restored without its records", Number(version));
}

Status CheckHasTransaction(const VersionSummary& summary, std::size_t index) {
  if (!summary.has_records) return NoRecordsOf(summary.header.version);
  if (index < summary.transaction_count) return {};
  return Error(Code::kNotFound, "version {} has {} transactions, and none at index {}",
               Number(summary.header.version), summary.transaction_count, index);
}

Ledger::Ledger(LedgerOptions options)
    : options_(std::move(options)), codec_(*options_.workers), cache_(options_.cache_bytes) {
  for (const LedgerPart part : kLedgerParts) {
    const std::string& name = StoreNames()[IndexOf(part)];
    stores_[IndexOf(part)] =
        std::make_unique<LedgerStore>(*options_.disk,
                                      LogOptions{.directory = options_.directory_of(name),
                                                 .ledger = options_.ledger,
                                                 .store = name,
                                                 .segment_bytes = options_.segment_bytes,
                                                 .horizon = options_.horizon_of(name)},
                                      options_.floor);
  }
}

Result<Frontier> Ledger::Resume(const Header& header) {
  TF_ASSIGN(const VersionSummary summary, Summary(header.version));
  if (summary.header != header) {
    return Disagreement(header.version, "the stored header is not the overall marker's");
  }
  TF_ASSIGN(const AccumulatorFrame frame, Accumulator(header.version));
  return Blame(LedgerPart::kAccumulator, header.version, frame.End());
}

void Ledger::Stage(LedgerVersion version) {
  const auto shared = std::make_shared<const LedgerVersion>(std::move(version));
  for (const LedgerPart part : kLedgerParts) {
    store(part).Stage(shared->summary.header.version,
                      [this, part, shared] { return shared->EncodeFrame(part, codec_); });
  }
  cache_.Add(shared);
}

std::optional<RecordFrames> Ledger::PackIfLarge(const ExecutedBlock& block) {
  const std::size_t bytes = block.transactions->bytes().size() + block.events->bytes().size() +
                            block.write_sets->bytes().size();
  if (bytes <= std::max<std::size_t>(options_.cache_bytes, kLeastPackedBytes)) return std::nullopt;
  return RecordFrames{codec_.Encode(std::array{block.transactions}),
                      codec_.Encode(std::array{block.outcomes, block.events}),
                      codec_.Encode(std::array{block.write_sets})};
}

void Ledger::StagePacked(const LedgerVersion& version, RecordFrames frames) {
  for (const LedgerPart part : kLedgerParts) {
    std::string frame = IndexOf(part) < frames.size() ? std::move(frames[IndexOf(part)])
                                                      : version.EncodeFrame(part, codec_);
    store(part).Stage(version.summary.header.version,
                      [frame = std::move(frame)]() mutable { return std::move(frame); });
  }
  cache_.Skip(version.summary);
}

Result<VersionSummary> Ledger::Summary(Version version, const SummarySource& proved) {
  if (std::optional<VersionSummary> cached = cache_.FindSummary(version)) return *cached;
  TF_ASSIGN(const std::optional<VersionSummary> found, proved ? proved() : std::nullopt);
  if (found) {
    cache_.AddSummary(*found);
    return *found;
  }
  TF_ASSIGN(const VersionSummary summary, StoredSummary(version));
  TF_ASSIGN(const AccumulatorFrame frame, Accumulator(version));
  if (summary != frame.lead().Summary() || summary.header.version != version) {
    return Disagreement(version, "the metadata and the accumulator hold different headers");
  }
  cache_.AddSummary(summary);
  return summary;
}

Result<Hash> Ledger::StateRoot(Version version) {
  TF_ASSIGN(const VersionSummary summary, Summary(version));
  return summary.header.state_root;
}

Result<AccumulatorFrame> Ledger::Accumulator(Version version) {
  if (const std::shared_ptr<const LedgerVersion> recent = Recent(version)) {
    return AccumulatorFrame::Open([recent](std::uint64_t offset, std::size_t length) {
      return ReaderOf(recent->accumulator_frame)(offset, length);
    });
  }
  TF_ASSIGN(PayloadReader read, OpenFrame(LedgerPart::kAccumulator, version));
  return Blame(LedgerPart::kAccumulator, version, AccumulatorFrame::Open(std::move(read)));
}

Result<VersionRecords> Ledger::Records(Version version) {
  TF_ASSIGN(const VersionSummary summary, SummaryWithRecords(version));
  TF_ASSIGN(const AccumulatorFrame frame, Accumulator(version));
  VersionRecords result{.header = summary.header,
                        .parent = frame.lead().parent.value_or(Header{}),
                        .parent_frontier = frame.lead().start.peaks()};
  if (const std::shared_ptr<const LedgerVersion> recent = Recent(version)) {
    result.records = recent->records;
    return result;
  }
  TF_ASSIGN(result.records, StoredRecords(version));
  // The check moves the records out and back. It takes no workers, which commits need more.
  Result<LedgerVersion> checked = LedgerVersion::Checked(
      {result.header, result.parent, result.parent_frontier, std::move(result.records)});
  if (!checked.ok()) return Disagreement(version, "the records do not match the header");
  result.records = std::move(checked->records);
  return result;
}

Result<StoredTransaction> Ledger::RecordsOf(Version version, std::size_t index) {
  TF_ASSIGN(const VersionSummary summary, Summary(version));
  TF_TRY(CheckHasTransaction(summary, index));
  if (const std::shared_ptr<const LedgerVersion> recent = Recent(version)) {
    const BlockRecords& records = recent->records;
    return StoredTransaction{
        std::string(records.transactions[index]), std::string(records.outcomes[index]),
        std::string(records.events[index]), std::string(records.write_sets[index])};
  }
  std::vector<std::string> items;
  for (const LedgerPart part : kRecordParts) {
    const std::size_t list_count = part == LedgerPart::kEvents ? 2 : 1;
    TF_ASSIGN(const PayloadReader read, OpenFrame(part, version));
    TF_ASSIGN(std::vector<std::string> found,
              Blame(part, version, codec_.DecodeItems(read, list_count, index)));
    std::ranges::move(found, std::back_inserter(items));
  }
  TF_ASSIGN(const AccumulatorFrame frame, Accumulator(version));
  TF_ASSIGN(const Hash leaf, frame.Node({0, frame.lead().start.size() + 1 + index}));
  if (leaf != TransactionLeafHash({items[0], items[1], items[2], items[3]})) {
    return Disagreement(version, "a transaction's records do not match its accumulator leaf");
  }
  return StoredTransaction{std::move(items[0]), std::move(items[1]), std::move(items[2]),
                           std::move(items[3])};
}

Result<VersionSummary> Ledger::StoredSummary(Version version) {
  constexpr LedgerPart kPart = LedgerPart::kMetadata;
  TF_ASSIGN(const Frame frame, Blame(kPart, version, store(kPart).log().ReadVersion(version)));
  return Blame(kPart, version, DecodeSummary(frame.payload));
}

Result<BlockRecords> Ledger::StoredRecords(Version version) {
  BlockRecords records;
  for (const LedgerPart part : kRecordParts) TF_TRY(ReadRecordFrame(part, version, records));
  return records;
}

Result<ByteList> Ledger::WriteSets(Version version) {
  Result<VersionRecords> checked = Records(version);
  if (checked.ok()) return std::move(checked->records.write_sets);
  const std::string at_fault = checked.status().location().store;
  if (checked.status().code() != Code::kCorrupt || at_fault.empty()) return checked.status();
  BlockRecords records;
  TF_TRY(ReadRecordFrame(LedgerPart::kWriteSets, version, records));
  return std::move(records.write_sets);
}

Status Ledger::ReadRecordFrame(LedgerPart part, Version version, BlockRecords& records) {
  TF_ASSIGN(const Frame frame, Blame(part, version, store(part).log().ReadVersion(version)));
  return Blame(part, version, DecodeRecordFrame(part, frame.payload, codec_, records));
}

Status Ledger::DropBelow(Version floor) {
  for (const LedgerPart part : kLedgerParts) {
    Log& log = store(part).log();
    if (floor < log.horizon().version) continue;
    TF_ASSIGN(const FrameInfo first, Blame(part, floor, log.Find(floor)));
    floor_positions_[IndexOf(part)] = first.position;
    TF_TRY(log.DropBelow(first.position));
  }
  return {};
}

Result<State::ScrubStep> Ledger::Scrub(std::uint64_t budget_bytes) {
  const LedgerPart part = kLedgerParts[scrub_part_];
  const Log& log = store(part).log();
  // Commits may add to a store faster than the scrub reads it.
  std::optional<std::uint64_t>& noted_end = scrub_ends_[scrub_part_];
  if (!noted_end) noted_end = log.flushed_position();
  const std::uint64_t end = *noted_end;
  const std::uint64_t from =
      std::max({scrub_position_, floor_positions_[scrub_part_], log.begin_position()});
  // A segment's label lies before its first sector, which may be below the floor.
  const Status labels = scrub_position_ == 0 ? log.CheckLabels(from) : Status();
  if (labels.code() != Code::kCorrupt) TF_TRY(labels);
  TF_ASSIGN(const Log::Scrubbed scrubbed, log.Scrub(from, budget_bytes));
  State::ScrubStep step{.checked_bytes = std::max(scrubbed.next_position, from) - from,
                        .pass_ended = false};
  scrub_position_ = scrubbed.next_position;
  if (scrubbed.damaged_position) {
    Report({.part = part,
            .position = scrubbed.damaged_position,
            .cause =
                fmt::format("the scrub found bad bytes at position {}", *scrubbed.damaged_position),
            .location = log.Locate(*scrubbed.damaged_position)});
    // A repair goes on to the next whole frame, so one patch of bad sectors is reported once.
    TF_ASSIGN(const Log::Damage around, log.Surround(*scrubbed.damaged_position));
    scrub_position_ = around.after ? around.after->position : end;
  } else if (!labels.ok()) {
    Report(
        {.part = part, .position = from, .cause = labels.message(), .location = labels.location()});
  }
  if (scrub_position_ >= end) {
    scrub_position_ = 0;
    noted_end.reset();
    scrub_part_ = (scrub_part_ + 1) % kLedgerParts.size();
    step.pass_ended = scrub_part_ == 0;
  }
  return step;
}

void Ledger::StartScrubAt(LedgerPart part, std::uint64_t offset_bytes) {
  scrub_part_ = IndexOf(part);
  scrub_position_ = offset_bytes == 0 ? 0 : store(part).log().begin_position() + offset_bytes;
  scrub_ends_ = {};
  for (std::size_t i = scrub_part_; i < kLedgerParts.size(); ++i) {
    scrub_ends_[i] = store(kLedgerParts[i]).log().flushed_position();
  }
}

std::optional<VersionSpan> Ledger::FindLost(const LedgerDamage& damage) {
  if (damage.part) {
    const Log& log = store(*damage.part).log();
    Location location = damage.location;
    // A note from before the last start has no location.
    if (location.file.empty()) {
      location = damage.position ? log.Locate(*damage.position)
                                 : log.ReadVersion(*damage.version).status().location();
    }
    if (const auto frames = log.LostAt(location)) {
      const VersionSpan lost{frames->first, frames->second};
      if (lost.Has(damage.version.value_or(lost.first))) return lost;
    }
  }
  if (!damage.version) return std::nullopt;
  return VersionSpan{*damage.version, *damage.version};
}

void Ledger::Report(LedgerDamage damage) {
  damage.lost = FindLost(damage);
  options_.on_damage(std::move(damage));
}

Status Ledger::Disagreement(Version version, std::string_view what) {
  Status error = Error(Code::kCorrupt, "at version {} {}", Number(version), what);
  Report({.version = version, .cause = error.message()});
  return error;
}

Result<PayloadReader> Ledger::OpenFrame(LedgerPart part, Version version) {
  const Log& log = store(part).log();
  TF_ASSIGN(const FrameInfo info, Blame(part, version, log.Find(version)));
  const std::uint64_t first_bytes = std::min(info.payload_bytes, kFirstReadBytes);
  TF_ASSIGN(std::string first,
            Blame(part, version, log.Read(info.payload_position(), first_bytes)));
  return PayloadReader([this, &log, part, info, first = std::move(first)](
                           std::uint64_t offset, std::size_t length) -> Result<std::string> {
    const bool within = offset <= info.payload_bytes && length <= info.payload_bytes - offset;
    if (!within || offset + length <= first.size()) return ReaderOf(first)(offset, length);
    return Blame(part, info.version(), log.Read(info.payload_position() + offset, length));
  });
}

Result<VersionSummary> Ledger::SummaryWithRecords(Version version) {
  TF_ASSIGN(const VersionSummary summary, Summary(version));
  if (summary.has_records) return summary;
  return NoRecordsOf(version);
}

Status Ledger::Blame(LedgerPart part, Version version, const Status& status) {
  if (status.ok()) return status;
  if (status.code() == Code::kPruned && version < store(part).log().horizon().version)
    return status;
  // The store should hold any other version that callers ask for, so a missing one is damage too.
  const Code code = status.code();
  const bool damaged = code == Code::kCorrupt || code == Code::kPruned || code == Code::kNotFound;
  if (damaged) {
    Report({.part = part,
            .version = version,
            .cause = status.message(),
            .location = status.location()});
  }
  return Error(damaged ? Code::kCorrupt : code, "reading version {} of {}: {}", Number(version),
               store(part).name(), status.message())
      .At(status.location())
      .At({.store = store(part).name()});
}

}  // namespace tallyfold
