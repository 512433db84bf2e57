#include "sealed/records/records.h"

#include <limits>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kPlaceBytes = sizeof(Version) + sizeof(std::uint32_t);
constexpr std::size_t kLabelBytes = kPlaceBytes + sizeof(std::uint64_t);
constexpr std::size_t kPiecesPerWorker = 4;

std::string PlaceOf(Version version, std::uint32_t index) {
  std::string place;
  PutFixed64(place, Number(version));
  PutFixed32(place, index);
  return place;
}

std::string LabelOf(const Boundary& start) {
  std::string label = PlaceOf(start.version(), start.index());
  PutFixed64(label, start.frontier.size());
  return label;
}

bool IsWellFormed(const BlockRecords& records) {
  for (const ByteList* list :
       {&records.transactions, &records.outcomes, &records.events, &records.write_sets}) {
    if (list->size() != records.transactions.size()) return false;
    for (std::size_t i = 0; i < list->size(); ++i) {
      if ((*list)[i].size() > kMaxRecordBytes) return false;
    }
  }
  return true;
}

StoredTransaction TransactionOf(const BlockRecords& records, std::size_t index) {
  return {.transaction = std::string(records.transactions[index]),
          .outcome = std::string(records.outcomes[index]),
          .events = std::string(records.events[index]),
          .write_set = std::string(records.write_sets[index])};
}

}  // namespace

RecordsWriter::RecordsWriter(SectorWriter file, const Boundary& start, Compressor& compressor,
                             std::size_t piece_bytes)
    : pieces_(std::move(file)),
      compressor_(&compressor),
      piece_bytes_(piece_bytes),
      description_{.kind = Kind::kRecords,
                   .ledger = start.header.ledger,
                   .first = start.version(),
                   .parent_header = HeaderHash(start.header),
                   .first_leaf = start.frontier.size()},
      boundary_(start),
      encoder_(start),
      label_(LabelOf(start)) {}

Result<RecordsWriter> RecordsWriter::Create(Disk& disk, const Address& address,
                                            const Boundary& start, Compressor& compressor,
                                            std::size_t piece_bytes) {
  TF_CHECK(0 < piece_bytes && piece_bytes <= kRecordsPieceBytes);
  if (!start.MatchesHeader()) {
    return Error(Code::kMismatch, "the roots or the frontier of version {} do not match its header",
                 Number(start.header.version));
  }
  TF_ASSIGN(SectorWriter file, SectorWriter::Create(disk, address));
  return RecordsWriter(std::move(file), start, compressor, piece_bytes);
}

Status RecordsWriter::NextPiece() {
  const std::string piece = encoder_.Finish(*compressor_);
  encoder_ = RecordsPieceEncoder(boundary_);
  return pieces_.Add(std::exchange(label_, LabelOf(boundary_)), piece);
}

Status RecordsWriter::Add(const Header& header, const ShardRoots& shard_roots,
                          const BlockRecords& records) {
  const auto differs = [&] {
    return Error(Code::kMismatch,
                 "the records of version {} do not give its header after version {}",
                 Number(header.version), Number(boundary_.header.version));
  };
  if (header.version != boundary_.version() || !IsWellFormed(records)) return differs();
  if (IsFull()) TF_TRY(NextPiece());
  const std::vector<Hash> leaves = VersionLeafHashes(boundary_.header, records);
  std::size_t appended = 0;
  std::uint64_t version_bytes = 0;
  for (std::size_t i = 0; i < records.transactions.size(); ++i) {
    if (IsFull()) {
      boundary_.frontier.Append(std::span(leaves).first(1 + i).subspan(appended));
      appended = 1 + i;
      TF_TRY(NextPiece());
    }
    const TransactionRecords one{records.transactions[i], records.outcomes[i], records.events[i],
                                 records.write_sets[i]};
    encoder_.Add(one);
    const std::uint64_t bytes =
        one.transaction.size() + one.outcome.size() + one.events.size() + one.write_set.size();
    description_.largest_transaction_bytes =
        std::max(description_.largest_transaction_bytes, bytes);
    version_bytes += bytes;
  }
  description_.largest_version_bytes = std::max(description_.largest_version_bytes, version_bytes);
  boundary_.frontier.Append(std::span(leaves).subspan(appended));
  VersionEnd end{header.block, shard_roots};
  Boundary after = boundary_;
  if (header.validators != after.header.validators) end.validators = header.validators;
  after.EndVersion(end);
  if (after.header != header) return differs();
  encoder_.EndVersion(end);
  boundary_ = std::move(after);
  return {};
}

Result<Description> RecordsWriter::Finish() {
  TF_CHECK(boundary_.is_between_versions());
  description_.last = boundary_.header.version;
  description_.last_header = HeaderHash(boundary_.header);
  description_.end_leaf = boundary_.frontier.size();
  TF_TRY(NextPiece());
  TF_TRY(pieces_.Finish(description_));
  return description_;
}

Result<Records> Records::Open(Disk& disk, const Address& address, Compressor& compressor) {
  TF_ASSIGN(PieceFile file, PieceFile::Open(disk, address, Kind::kRecords, kLabelBytes));
  return Records(std::move(file), compressor);
}

std::size_t Records::PieceLimitBytes() const {
  return 2 * kRecordsPieceBytes +
         std::min<std::uint64_t>(description().largest_transaction_bytes, 4 * kMaxRecordBytes);
}

Result<RecordsPiece> Records::DecodePiece(std::string_view label, std::string_view bytes) const {
  Result<RecordsPiece> piece = RecordsPiece::Decode(bytes, *compressor_, PieceLimitBytes());
  TF_TRY(file_.Blame(piece.status()));
  if (LabelOf(piece->start) == label) return piece;
  return file_.Blame(Error(Code::kCorrupt, "a piece is not the one that the index names"));
}

Status Records::Prove(const Hash& last_header, const std::function<Status(const Slice&)>& take,
                      WorkerPool* workers) const {
  struct Part {
    std::string label;
    std::string bytes;
    Boundary start;
    Boundary end;
  };
  const Description& claim = description();
  if (claim.last_header != last_header) {
    return file_.Blame(Error(Code::kMismatch, "the file is of another history"));
  }
  Status wrong = file_.Blame(Error(Code::kCorrupt, "the records do not give their header"));
  PieceCursor cursor(file_);
  std::optional<Boundary> at;
  TF_ASSIGN(bool found, cursor.Next());
  while (found) {
    std::vector<Part> parts;
    while (found && parts.size() < (workers == nullptr ? 1 : kPiecesPerWorker * workers->width())) {
      Part& part = parts.emplace_back(Part{.label = std::string(cursor.label())});
      TF_ASSIGN(part.bytes, cursor.Read());
      TF_ASSIGN(found, cursor.Next());
    }
    const auto pass = [&](std::size_t index) -> Status {
      Part& part = parts[index];
      TF_ASSIGN(const RecordsPiece piece, DecodePiece(part.label, std::exchange(part.bytes, {})));
      part.start = part.end = piece.start;
      for (const Slice& slice : piece.slices) {
        part.end.Pass(slice);
        TF_TRY(take(slice));
      }
      return {};
    };
    TF_TRY(TryEach(workers, parts.size(), pass));
    for (const Part& part : parts) {
      const Boundary& start = part.start;
      if (at ? start != *at : start.version() != claim.first || !start.MatchesHeader()) {
        return wrong;
      }
      if (!at && (HeaderHash(start.header) != claim.parent_header ||
                  start.frontier.size() != claim.first_leaf)) {
        return wrong;
      }
      at = part.end;
    }
  }
  // Each header holds its parent's hash, so the last proves them all.
  if (!at || !at->is_between_versions() || HeaderHash(at->header) != last_header ||
      at->header.version != claim.last || at->header.ledger != claim.ledger ||
      at->frontier.size() != claim.end_leaf) {
    return wrong;
  }
  return {};
}

Status Records::CopyPieces(PieceWriter& out) const {
  PieceCursor cursor(file_);
  TF_ASSIGN(bool found, cursor.Next());
  while (found) {
    TF_ASSIGN(const std::string piece, cursor.Read());
    TF_TRY(out.Add(cursor.label(), piece));
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Status RecordsCursor::Load() {
  if (pieces_.label() == label_) return {};
  TF_ASSIGN(const std::string bytes, pieces_.Read());
  TF_ASSIGN(RecordsPiece piece, records_->DecodePiece(pieces_.label(), bytes));
  slices_ = std::move(piece.slices);
  starts_.assign(1, piece.start);
  label_ = pieces_.label();
  return {};
}

const Boundary& RecordsCursor::StartOf(std::size_t slice) {
  while (starts_.size() <= slice) {
    Boundary next = starts_.back();
    next.Pass(slices_[starts_.size() - 1]);
    starts_.push_back(std::move(next));
  }
  return starts_[slice];
}

Result<std::size_t> RecordsCursor::Seek(Version version, std::uint32_t index) {
  if (!records_->description().Holds(version)) {
    return Error(Code::kNotFound, "{} does not hold version {}", records_->sectors().path(),
                 Number(version));
  }
  TF_ASSIGN(const bool found, pieces_.SeekAtOrBefore(PlaceOf(version, index)));
  if (found) {
    TF_TRY(Load());
    const std::uint64_t number = Number(version) - Number(slices_.front().version);
    if (number < slices_.size()) {
      const Slice& slice = slices_[number];
      if (slice.end || index - slice.first_index < slice.size()) return number;
    }
  }
  return records_->file_.Blame(
      Error(Code::kCorrupt, "part of version {} is missing", Number(version)));
}

Result<Boundary> RecordsCursor::Start() {
  TF_ASSIGN(const std::size_t number, Seek(records_->description().first, 0));
  return StartOf(number);
}

Result<StoredTransaction> RecordsCursor::Transaction(Version version, std::uint32_t index) {
  if (records_->description().Holds(version)) {
    TF_ASSIGN(const bool found, pieces_.SeekAtOrBefore(PlaceOf(version, index)));
    if (found && pieces_.label() != label_ && pieces_.label() != skimmed_label_) {
      skimmed_label_ = pieces_.label();
      TF_ASSIGN(const std::string piece, pieces_.Read());
      const auto one = RecordsPiece::DecodeOne(piece, version, index, *records_->compressor_,
                                               records_->PieceLimitBytes());
      // Otherwise the whole piece tells what is wrong.
      if (one.ok()) return TransactionOf(*one, 0);
    }
  }
  TF_ASSIGN(const std::size_t number, Seek(version, index));
  const std::size_t i = index - slices_[number].first_index;
  if (i >= slices_[number].size()) {
    return Error(Code::kNotFound, "version {} has no transaction {}", Number(version), index);
  }
  return TransactionOf(slices_[number].records, i);
}

Result<RecordsCursor::Summary> RecordsCursor::Summarise(Version version) {
  TF_ASSIGN(const std::size_t number, Seek(version, std::numeric_limits<std::uint32_t>::max()));
  return Summary{.end = StartOf(number + 1),
                 .transaction_count = slices_[number].first_index + slices_[number].size()};
}

Result<Hash> RecordsCursor::Node(AccumulatorNode node) {
  const auto missing = [&] {
    return Error(Code::kNotFound, "{} does not complete node {} of level {}",
                 records_->sectors().path(), node.index, node.level);
  };
  if (node.level >= 63 || node.index >> (63 - node.level) != 0) return missing();
  const std::uint64_t last_leaf = ((node.index + 1) << node.level) - 1;
  std::string bound;
  PutFixed64(bound, last_leaf);
  TF_ASSIGN(const bool found, pieces_.SeekAtOrBefore(bound, kPlaceBytes));
  if (!found) return missing();
  TF_TRY(Load());
  for (std::size_t number = 0; number < slices_.size(); ++number) {
    Boundary at = StartOf(number);
    const std::size_t leaves = slices_[number].size() + (at.is_between_versions() ? 1 : 0);
    if (last_leaf - at.frontier.size() >= leaves) continue;
    const CompletedNodes completed = at.Pass(slices_[number]);
    const CompletedNodes::Level& level = completed.levels.at(node.level);
    return level.hashes.at(node.index - level.first_index);
  }
  return missing();
}

Result<VersionRecords> RecordsCursor::Read(Version version) {
  VersionRecords whole;
  BlockRecords& records = whole.records;
  while (true) {
    TF_ASSIGN(const std::size_t number, Seek(version, records.transactions.size()));
    const Slice& slice = slices_[number];
    if (slice.first_index != records.transactions.size()) {
      return records_->file_.Blame(
          Error(Code::kCorrupt, "the parts of version {} do not fit", Number(version)));
    }
    if (slice.first_index == 0) {
      whole.parent = StartOf(number).header;
      whole.parent_frontier = StartOf(number).frontier.peaks();
    }
    records.transactions.Append(slice.records.transactions);
    records.outcomes.Append(slice.records.outcomes);
    records.events.Append(slice.records.events);
    records.write_sets.Append(slice.records.write_sets);
    if (slice.end) {
      whole.header = StartOf(number + 1).header;
      return whole;
    }
  }
}

}  // namespace tallyfold::sealed
