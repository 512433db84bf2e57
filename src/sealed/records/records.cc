#include "sealed/records/records.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kPlaceBytes = sizeof(Version) + sizeof(std::uint32_t);
constexpr std::size_t kLabelBytes = kPlaceBytes + sizeof(std::uint64_t);
constexpr std::size_t kPiecesPerWorker = 4;
constexpr std::uint64_t kLongVersionLeaves = 512;
constexpr std::size_t kPreloadedEnds = 12;

// A statement's entry needs its own, that of its version's end, and often the one after each.
constexpr std::size_t kKeptPieces = 4;

std::string PlaceOf(Version version, std::uint32_t index) {
  std::string place;
  PutFixed64(place, Number(version));
  PutFixed32(place, index);
  return place;
}

std::string EndOf(Version version) {
  return PlaceOf(version, std::numeric_limits<std::uint32_t>::max());
}

// Where two files were merged, their shard roots may differ in shapes that change no hash.
bool Continues(const Boundary& end, const Boundary& start) {
  return start == end ||
         (start.header == end.header && start.frontier == end.frontier && start.MatchesHeader() &&
          std::ranges::equal(start.shard_roots, end.shard_roots, {}, &Subtree::hash,
                             &Subtree::hash));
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

constexpr std::array kLists{&BlockRecords::transactions, &BlockRecords::outcomes,
                            &BlockRecords::events, &BlockRecords::write_sets};

std::uint64_t BytesOf(const BlockRecords& records, std::size_t index) {
  std::uint64_t bytes = 0;
  for (const auto list : kLists) bytes += (records.*list)[index].size();
  return bytes;
}

void AppendFirst(const BlockRecords& from, std::size_t count, BlockRecords& to) {
  for (const auto list : kLists) {
    for (std::size_t i = 0; i < count; ++i) (to.*list).Add((from.*list)[i]);
  }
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
  if (!start.CanStartFile()) {
    return Error(Code::kMismatch, "the roots or the frontier of version {} do not match its header",
                 Number(start.header.version));
  }
  TF_ASSIGN(SectorWriter file, SectorWriter::Create(disk, address));
  return RecordsWriter(std::move(file), start, compressor, piece_bytes);
}

Status RecordsWriter::Flush() {
  std::vector<FullPiece> full = std::exchange(full_, {});
  TF_TRY(TryEach(workers_, full.size() + 1, [&](std::size_t index) {
    RecordsPieceEncoder& encoder = index < full.size() ? full[index].encoder : encoder_;
    encoder.EncodeQueued();
    if (index < full.size()) full[index].bytes = encoder.Finish(*compressor_);
    return Status();
  }));
  for (const FullPiece& piece : full) TF_TRY(pieces_.Add(piece.label, piece.bytes));
  return {};
}

Status RecordsWriter::NextPiece() {
  const bool is_large = encoder_.plain_bytes() > 2 * kRecordsPieceBytes;
  full_.push_back({std::exchange(label_, LabelOf(boundary_)),
                   std::exchange(encoder_, RecordsPieceEncoder(boundary_))});
  return workers_ == nullptr || is_large || full_.size() >= workers_->width() ? Flush() : Status();
}

Status RecordsWriter::AddTransactions(const BlockRecords& records) {
  // A large transaction begins a piece, which spares the readers of those before it.
  const auto begins_piece = [&](std::size_t index) {
    return IsFull() || (index < records.transactions.size() && encoder_.plain_bytes() > 0 &&
                        BytesOf(records, index) > kRecordsPieceBytes);
  };
  const bool begins_version = boundary_.is_between_versions();
  if (begins_version && begins_piece(0)) TF_TRY(NextPiece());
  const std::vector<Hash> leaves = VersionLeafHashes(boundary_.header, records);
  std::size_t appended = begins_version ? 0 : 1;
  if (begins_version) version_bytes_ = 0;
  for (std::size_t i = 0; i < records.transactions.size(); ++i) {
    if (begins_piece(i)) {
      nodes_.Add(boundary_.frontier.Append(std::span(leaves).first(1 + i).subspan(appended)));
      appended = 1 + i;
      TF_TRY(NextPiece());
    }
    encoder_.Queue(
        {records.transactions[i], records.outcomes[i], records.events[i], records.write_sets[i]});
    if (i + 1 == records.transactions.size()) TF_TRY(Flush());
    const std::uint64_t bytes = BytesOf(records, i);
    description_.largest_transaction_bytes =
        std::max(description_.largest_transaction_bytes, bytes);
    version_bytes_ += bytes;
  }
  description_.largest_version_bytes = std::max(description_.largest_version_bytes, version_bytes_);
  nodes_.Add(boundary_.frontier.Append(std::span(leaves).subspan(appended)));
  return {};
}

Status RecordsWriter::Add(const Slice& slice) {
  TF_CHECK(slice.version == boundary_.version() && slice.first_index == boundary_.index());
  TF_TRY(AddTransactions(slice.records));
  if (!slice.end) return {};
  boundary_.EndVersion(*slice.end);
  encoder_.EndVersion(*slice.end);
  return {};
}

Status RecordsWriter::Add(const Header& header, const ShardRoots& shard_roots,
                          const BlockRecords& records) {
  const auto differs = [&] {
    return Error(Code::kMismatch,
                 "the records of version {} do not give its header after version {}",
                 Number(header.version), Number(boundary_.header.version));
  };
  if (header.version != boundary_.version() || !IsWellFormed(records)) return differs();
  TF_TRY(AddTransactions(records));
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
  TF_TRY(Flush());
  TF_TRY(nodes_.WriteTo(pieces_));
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

Result<RecordsPiece> Records::DecodePiece(std::string_view label, std::string_view bytes,
                                          decltype(&RecordsPiece::Decode) decode) const {
  Result<RecordsPiece> piece = decode(bytes, *compressor_, PieceLimitBytes());
  TF_TRY(file_.Blame(piece.status()));
  if (LabelOf(piece->start) == label) return piece;
  return file_.Blame(Error(Code::kCorrupt, "a piece is not the one that the index names"));
}

Status Records::Prove(const Hash& last_header, const std::function<Status(const Slice&)>& take,
                      WorkerPool* workers, KeyedSum* sum) const {
  struct Part {
    std::string label;
    std::string bytes;
    Hash hash;
    Boundary start;
    Boundary end;
    HighNodes nodes;
  };
  const Description& claim = description();
  if (claim.last_header != last_header) {
    return file_.Blame(Error(Code::kMismatch, "the file is of another history"));
  }
  Status wrong = file_.Blame(Error(Code::kCorrupt, "the records do not give their header"));
  PieceCursor cursor(file_);
  std::optional<Boundary> at;
  HighNodes nodes;
  TF_ASSIGN(bool found, cursor.Next());
  const auto is_at_records = [&] { return found && !HighNodes::IsLabel(cursor.label()); };
  const auto read = [&](std::vector<Part>& parts) -> Status {
    while (is_at_records() &&
           parts.size() < (workers == nullptr ? 1 : kPiecesPerWorker * workers->width())) {
      Part& part = parts.emplace_back(Part{.label = std::string(cursor.label())});
      TF_ASSIGN(part.bytes, cursor.Read());
      TF_ASSIGN(found, cursor.Next());
    }
    return {};
  };
  for (std::vector<Part> next; is_at_records() || !next.empty();) {
    std::vector<Part> parts = std::exchange(next, {});
    TF_TRY(read(parts));
    const auto pass = [&](std::size_t task) -> Status {
      if (task == 0) return workers == nullptr ? Status() : read(next);
      Part& part = parts[task - 1];
      if (sum != nullptr) part.hash = Sha256(part.bytes);
      TF_ASSIGN(const RecordsPiece piece, DecodePiece(part.label, std::exchange(part.bytes, {})));
      part.start = part.end = piece.start;
      for (const Slice& slice : piece.slices) {
        part.nodes.Add(part.end.Pass(slice));
        TF_TRY(take(slice));
      }
      return {};
    };
    TF_TRY(TryEach(workers, 1 + parts.size(), pass));
    for (const Part& part : parts) {
      const Boundary& start = part.start;
      if (at ? !Continues(*at, start) : start.version() != claim.first || !start.CanStartFile()) {
        return wrong;
      }
      if (!at && (HeaderHash(start.header) != claim.parent_header ||
                  start.frontier.size() != claim.first_leaf)) {
        return wrong;
      }
      at = part.end;
      nodes.Add(part.nodes);
      if (sum != nullptr) sum->Add(KeyedSum::Item::kPiece, part.hash, part.label);
    }
  }
  if (found) {
    TF_ASSIGN(const bool are_stored, nodes.AreAt(cursor));
    if (!are_stored) return wrong;
  }
  // Each header holds its parent's hash, so the last proves them all.
  if (!at || !at->is_between_versions() || HeaderHash(at->header) != last_header ||
      at->header.version != claim.last || at->header.ledger != claim.ledger ||
      at->frontier.size() != claim.end_leaf) {
    return wrong;
  }
  if (sum != nullptr) nodes.AddTo(*sum);
  return {};
}

Status Records::AddUp(const HighNodes& nodes, KeyedSum& sum) const {
  PieceCursor cursor(file_);
  TF_ASSIGN(bool found, cursor.Next());
  while (found && !HighNodes::IsLabel(cursor.label())) {
    TF_ASSIGN(const Hash hash, cursor.Stream());
    sum.Add(KeyedSum::Item::kPiece, hash, cursor.label());
    TF_ASSIGN(found, cursor.Next());
  }
  if (!found) return {};
  nodes.AddTo(sum);
  TF_ASSIGN(const bool are_stored, nodes.AreAt(cursor));
  return are_stored ? Status() : file_.Blame(Error(Code::kCorrupt, "the high nodes are wrong"));
}

Result<bool> Records::StartsWithRoots() const {
  const Version before = Previous(description().first);
  bool has_roots = false;
  TF_TRY(VisitRoots(before, before,
                    [&](Version, const ShardRoots& roots) { has_roots = roots != ShardRoots{}; }));
  if (has_roots) return true;
  // The state may have been empty.
  TF_ASSIGN(const Boundary start, RecordsCursor(*this).Start());
  return start.MatchesHeader();
}

Status Records::CopyPieces(PieceWriter& out, HighNodes& nodes) const {
  PieceCursor cursor(file_);
  TF_ASSIGN(const bool stores_nodes, HighNodes::AreIn(file_));
  TF_ASSIGN(bool found, cursor.Next());
  while (found) {
    TF_ASSIGN(const std::string bytes, cursor.Read());
    if (HighNodes::IsLabel(cursor.label())) {
      nodes.AddPiece(cursor.label(), bytes);
    } else {
      TF_TRY(out.Add(cursor.label(), bytes));
    }
    if (!stores_nodes) {
      TF_ASSIGN(RecordsPiece piece, DecodePiece(cursor.label(), bytes));
      for (const Slice& slice : piece.slices) nodes.Add(piece.start.Pass(slice));
    }
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Result<PieceRun> Records::CopyExcerpt(const ExcerptRequest& request) const {
  PieceCursor cursor(file_);
  PieceRun run;
  TF_ASSIGN(bool found, cursor.SeekAtOrBefore(PlaceOf(request.first, request.index)));
  while (found && !HighNodes::IsLabel(cursor.label())) {
    Reader label(cursor.label());
    run.passes_last = Version{label.ReadFixed64()} > request.last;
    run.ends_version = label.ReadFixed32() == 0;
    run.end_leaf = label.ReadFixed64();
    const bool is_full = run.pieces.bytes().size() >= request.limit_bytes ||
                         run.pieces.size() == Excerpt::kMostPieces ||
                         cursor.stored_bytes() > 2 * kRecordsPieceBytes;
    if (!run.pieces.empty() && (run.passes_last || is_full)) return run;
    TF_ASSIGN(const std::string bytes, cursor.Read());
    run.pieces.Add(bytes);
    TF_ASSIGN(found, cursor.Next());
  }
  return PieceRun{.pieces = std::move(run.pieces),
                  .passes_last = description().last > request.last,
                  .end_leaf = description().end_leaf,
                  .ends_version = true};
}

Status Records::VisitRoots(Version first, Version last, const RootVisitor& visit) const {
  PieceCursor cursor(file_);
  Version next = first;
  Version sought = first;
  // Only the piece in which a version ends is needed. Those of long versions are read together.
  const Description& file = description();
  const bool are_long = (file.end_leaf - file.first_leaf) / kLongVersionLeaves >
                        Number(file.last) - Number(file.first);
  Version preloaded = first;
  const auto offer = [&](Version version, const ShardRoots& roots) {
    if (version == next && next <= last) visit(std::exchange(next, Next(next)), roots);
  };
  TF_ASSIGN(bool found, cursor.SeekAtOrBefore(PlaceOf(Next(first), 0)));
  while (found && !HighNodes::IsLabel(cursor.label())) {
    TF_ASSIGN(const std::string bytes, cursor.Read());
    TF_ASSIGN(const RecordsPiece piece,
              DecodePiece(cursor.label(), bytes, RecordsPiece::DecodeEnds));
    offer(piece.start.header.version, piece.start.shard_roots);
    for (const Slice& slice : piece.slices) {
      if (slice.end) offer(slice.version, slice.end->shard_roots);
    }
    if (next > last) return {};
    if (next == std::exchange(sought, next)) break;
    if (are_long && next >= preloaded) {
      std::vector<PieceCursor::Seek> seeks;
      for (preloaded = next; preloaded <= last && seeks.size() < kPreloadedEnds;
           preloaded = Next(preloaded)) {
        seeks.push_back({&cursor, EndOf(preloaded)});
      }
      PieceCursor::Preload(seeks);
    }
    TF_ASSIGN(found, cursor.SeekAtOrBefore(EndOf(next)));
  }
  return file_.Blame(Error(Code::kNotFound, "there are no roots of version {}", Number(next)));
}

Status RecordsCursor::Load() {
  if (const auto kept = std::ranges::find(kept_, pieces_.label(), &Piece::label);
      kept != kept_.end()) {
    kept_.splice(kept_.begin(), kept_, kept);
    return {};
  }
  if (kept_.size() == kKeptPieces) kept_.pop_back();
  std::unique_lock<BlockingMutex> turn;
  TF_ASSIGN(const std::string bytes, ReadPiece(turn));
  const auto decode = [&]() -> Result<std::shared_ptr<const Piece>> {
    TF_ASSIGN(RecordsPiece decoded, records_->DecodePiece(pieces_.label(), bytes));
    auto piece = std::make_shared<Piece>();
    piece->label = pieces_.label();
    piece->slices = std::move(decoded.slices);
    piece->completed.resize(piece->slices.size());
    piece->starts.resize(piece->slices.size() + 1);
    piece->starts[0] = std::move(decoded.start);
    DropLargeTransaction(*piece);
    return std::shared_ptr<const Piece>(std::move(piece));
  };
  TF_ASSIGN(std::shared_ptr<const Piece> piece, pieces_.Share<Piece>(decode));
  if (piece->dropped_bytes > 0) has_hashed_ = true;
  kept_.push_front(std::move(piece));
  return {};
}

Result<std::string> RecordsCursor::ReadPiece(std::unique_lock<BlockingMutex>& turn) {
  const auto expect = [&](std::uint64_t bytes) {
    if (bytes > 2 * kRecordsPieceBytes && large_turn_ != nullptr && !turn) {
      turn = std::unique_lock(*large_turn_);
    }
  };
  expect(pieces_.stored_bytes());
  TF_ASSIGN(std::string bytes, pieces_.Read());
  expect(PlainBytesOf(bytes));
  return bytes;
}

void RecordsCursor::DropLargeTransaction(Piece& piece) {
  Slice& last = piece.slices.back();
  const std::uint64_t bytes = last.size() == 0 ? 0 : BytesOf(last.records, last.size() - 1);
  if (bytes <= kRecordsPieceBytes) return;
  piece.StartOf(piece.slices.size());
  BlockRecords rest;
  AppendFirst(last.records, last.size() - 1, rest);
  for (const auto list : kLists) (rest.*list).Add("");
  // A string that is assigned a short one keeps its memory.
  std::swap(last.records, rest);
  piece.dropped_bytes = bytes;
}

Result<BlockRecords> RecordsCursor::Skim(Version version, std::uint32_t index) {
  std::unique_lock<BlockingMutex> turn;
  TF_ASSIGN(const std::string piece, ReadPiece(turn));
  return RecordsPiece::DecodeOne(piece, version, index, *records_->compressor_,
                                 records_->PieceLimitBytes());
}

const Boundary& RecordsCursor::Piece::StartOf(std::size_t slice) const {
  const std::lock_guard lock(mutex);
  for (; hashed_slices < slice; ++hashed_slices) {
    Boundary& next = starts[hashed_slices + 1] = starts[hashed_slices];
    completed[hashed_slices] = next.Pass(slices[hashed_slices]);
  }
  return starts[slice];
}

// As it will be once it is all hashed.
std::size_t RecordsCursor::Piece::memory_bytes() const {
  constexpr std::size_t kBytesPerSlice = sizeof(Slice) + sizeof(Boundary) + 48 * sizeof(Hash);
  constexpr std::size_t kBytesPerTransaction = 8 * sizeof(std::size_t) + 2 * sizeof(Hash);
  std::size_t bytes = 0;
  for (const Slice& slice : slices) {
    bytes += kBytesPerSlice + slice.size() * kBytesPerTransaction;
    // The lists have grown by doubling.
    for (const auto list : kLists) bytes += (slice.records.*list).bytes().size() * 3 / 2;
  }
  return bytes;
}

const Boundary& RecordsCursor::StartOf(std::size_t slice) {
  if (slice > 0) has_hashed_ = true;
  return piece().StartOf(slice);
}

Result<std::size_t> RecordsCursor::Seek(Version version, std::uint32_t index) {
  if (!records_->description().Holds(version)) {
    return Error(Code::kNotFound, "{} does not hold version {}", records_->sectors().path(),
                 Number(version));
  }
  TF_ASSIGN(const bool found, pieces_.SeekAtOrBefore(PlaceOf(version, index)));
  if (found) {
    TF_TRY(Load());
    const std::uint64_t number = Number(version) - Number(slices().front().version);
    if (number < slices().size()) {
      const Slice& slice = slices()[number];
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
  // A caller that has had a piece hashed will want this one hashed too.
  if (!has_hashed_ && records_->description().Holds(version)) {
    TF_ASSIGN(const bool found, pieces_.SeekAtOrBefore(PlaceOf(version, index)));
    if (found && std::ranges::count(kept_, pieces_.label(), &Piece::label) == 0 &&
        pieces_.label() != skimmed_label_) {
      skimmed_label_ = pieces_.label();
      const Result<BlockRecords> one = Skim(version, index);
      // Otherwise the whole piece tells what is wrong.
      if (one.ok()) return TransactionOf(*one, 0);
    }
  }
  TF_ASSIGN(const std::size_t number, Seek(version, index));
  const std::size_t i = index - slices()[number].first_index;
  if (i >= slices()[number].size()) {
    return Error(Code::kNotFound, "version {} has no transaction {}", Number(version), index);
  }
  if (i + 1 < slices()[number].size() || DroppedFrom(number) == 0) {
    return TransactionOf(slices()[number].records, i);
  }
  TF_ASSIGN(const BlockRecords large, Skim(version, index));
  return TransactionOf(large, 0);
}

Result<RecordsCursor::Summary> RecordsCursor::Summarise(Version version) {
  if (IsGenesis(version)) {
    TF_ASSIGN(Boundary start, Start());
    return Summary{.end = std::move(start)};
  }
  TF_ASSIGN(const std::size_t number, Seek(version, std::numeric_limits<std::uint32_t>::max()));
  const Header parent = StartOf(number).header;
  return Summary{.end = StartOf(number + 1),
                 .transaction_count = slices()[number].first_index + slices()[number].size(),
                 .parent = parent};
}

Result<std::size_t> RecordsCursor::SeekLeaf(std::uint64_t leaf_index) {
  std::string bound;
  PutFixed64(bound, leaf_index);
  TF_ASSIGN(const bool found, pieces_.SeekAtOrBefore(bound, kPlaceBytes));
  if (found) {
    TF_TRY(Load());
    for (std::size_t number = 0; number < slices().size(); ++number) {
      if (leaf_index < StartOf(number).frontier.size()) break;
      if (leaf_index < StartOf(number + 1).frontier.size()) return number;
    }
  }
  return Error(Code::kNotFound, "{} does not hold leaf {}", records_->sectors().path(), leaf_index);
}

Result<Hash> RecordsCursor::Node(AccumulatorNode node) {
  if (node.level >= 63 || node.index >> (63 - node.level) != 0) {
    return Error(Code::kNotFound, "no accumulator has node {} of level {}", node.index, node.level);
  }
  TF_ASSIGN(const std::optional<Hash> stored, HighNodes::Find(high_nodes_, node));
  if (stored) return *stored;
  TF_ASSIGN(const std::size_t number, SeekLeaf(((node.index + 1) << node.level) - 1));
  return *FindIn(piece().completed[number], node);
}

Result<Frontier> RecordsCursor::FrontierBefore(std::uint64_t leaf_index) {
  TF_ASSIGN(const std::size_t number, SeekLeaf(leaf_index));
  std::vector<Hash> peaks;
  // Those that the slice did not complete are the first of the peaks that it started from.
  for (const AccumulatorNode node : SubtreesOf(0, leaf_index)) {
    const std::optional<Hash> completed = FindIn(piece().completed[number], node);
    peaks.push_back(completed ? *completed : StartOf(number).frontier.peaks().at(peaks.size()));
  }
  return Frontier::FromPeaks(leaf_index, std::move(peaks));
}

Result<std::uint64_t> RecordsCursor::MostBytes(Version version) {
  if (IsGenesis(version)) return std::uint64_t{0};
  TF_ASSIGN(const std::size_t number, Seek(version, 0));
  const auto& [transactions, outcomes, events, write_sets] = slices()[number].records;
  std::uint64_t bytes = transactions.bytes().size() + outcomes.bytes().size() +
                        events.bytes().size() + write_sets.bytes().size() + DroppedFrom(number);
  const Description& file = records_->description();
  while (true) {
    TF_ASSIGN(const bool found, pieces_.Next());
    if (!found || Reader(pieces_.label()).ReadFixed64() != Number(version)) break;
    bytes += kRecordsPieceBytes + file.largest_transaction_bytes;
  }
  return std::min(bytes, file.largest_version_bytes);
}

Result<VersionRecords> RecordsCursor::Read(Version version) {
  if (IsGenesis(version)) {
    TF_ASSIGN(const Boundary start, Start());
    return VersionRecords{.header = start.header};
  }
  VersionRecords whole;
  BlockRecords& records = whole.records;
  while (true) {
    TF_ASSIGN(const std::size_t number, Seek(version, records.transactions.size()));
    const Slice& slice = slices()[number];
    if (slice.first_index != records.transactions.size()) {
      return records_->file_.Blame(
          Error(Code::kCorrupt, "the parts of version {} do not fit", Number(version)));
    }
    if (slice.first_index == 0) {
      whole.parent = StartOf(number).header;
      whole.parent_frontier = StartOf(number).frontier.peaks();
    }
    const bool lacks_last = DroppedFrom(number) > 0;
    AppendFirst(slice.records, slice.size() - (lacks_last ? 1 : 0), records);
    if (lacks_last) {
      TF_ASSIGN(const BlockRecords large, Skim(version, records.transactions.size()));
      AppendFirst(large, 1, records);
    }
    if (slice.end) {
      whole.header = StartOf(number + 1).header;
      return whole;
    }
  }
}

}  // namespace tallyfold::sealed
