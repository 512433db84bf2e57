#include "sealed/table/table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kLabelBytes = sizeof(Hash) + sizeof(Version) + sizeof(std::uint32_t);
// Enough for the columns that come before the values, unless the key is large too.
constexpr std::size_t kStartBytes = 2 << 10;

std::string LabelOf(const Position& position) {
  std::string label;
  label.reserve(kLabelBytes);
  PutHash(label, position.key_hash);
  PutFixed64(label, Number(position.version));
  PutFixed32(label, position.index);
  return label;
}

}  // namespace

TableWriter::TableWriter(SectorWriter file, const Description& description, Compressor& compressor,
                         std::size_t piece_bytes)
    : pieces_(std::move(file), description.kind == Kind::kTable ? PieceWriter::Digest::kKept
                                                                : PieceWriter::Digest::kNone),
      description_(description),
      compressor_(&compressor),
      piece_bytes_(piece_bytes) {}

Result<TableWriter> TableWriter::Create(Disk& disk, const Address& address,
                                        const Description& description, Compressor& compressor,
                                        std::size_t piece_bytes) {
  TF_CHECK(FormOf(description.kind) == Kind::kTable && description.IsValid());
  TF_CHECK(piece_bytes <= kTablePieceBytes);
  TF_ASSIGN(SectorWriter file, SectorWriter::Create(disk, address));
  return TableWriter(std::move(file), description, compressor, piece_bytes);
}

Status TableWriter::MoveTo(const Position& position, std::size_t size_bytes) {
  if ((last_ && position <= *last_) || ShardOf(position.key_hash) != description_.shard ||
      !description_.Holds(position.version) || size_bytes > kMaxRecordBytes) {
    return Error(Code::kInvalid, "a write of version {} is out of place in a table of shard {}",
                 Number(position.version), description_.shard);
  }
  last_ = position;
  if (size_bytes < kTablePieceBytes || encoder_.empty()) return {};
  return pieces_.Add(label_, encoder_.Finish(*compressor_));
}

Status TableWriter::Add(const TableCursor& cursor) {
  const PieceCursor* const piece = cursor.unread_piece();
  if (piece == nullptr) return Add(cursor.entry());
  TF_TRY(MoveTo(cursor.position(), kLargePieceBytes));
  return pieces_.Copy(*piece);
}

Status TableWriter::Add(const Entry& entry) {
  TF_TRY(MoveTo(entry.position, entry.key.size() + entry.value.value_or("").size()));
  if (encoder_.empty()) label_ = LabelOf(entry.position);
  encoder_.Add(entry);
  if (encoder_.plain_bytes() < piece_bytes_) return {};
  return pieces_.Add(label_, encoder_.Finish(*compressor_));
}

Status TableWriter::Finish() {
  if (!encoder_.empty()) TF_TRY(pieces_.Add(label_, encoder_.Finish(*compressor_)));
  return pieces_.Finish(description_);
}

Result<Table> Table::Open(Disk& disk, const Address& address, Compressor& compressor) {
  TF_ASSIGN(PieceFile file, PieceFile::Open(disk, address, Kind::kTable, kLabelBytes));
  return Table(std::move(file), compressor);
}

Result<bool> TableCursor::Load(const Result<bool>& moved) {
  if (!moved.ok() || !*moved || pieces_.label() == label_) return moved;
  piece_.reset();
  label_.clear();
  const bool is_long =
      large_values_ != LargeValues::kAlways && pieces_.stored_bytes() > kLargePieceBytes;
  TF_ASSIGN(const std::string bytes, is_long ? pieces_.ReadPart({0, kStartBytes}) : pieces_.Read());
  TF_ASSIGN(unread_bytes_, BytesToLeaveUnread(bytes));
  if (unread_bytes_ > kLargePieceBytes) {
    Reader label(pieces_.label());
    unread_ = {label.ReadHash(), Version{label.ReadFixed64()}, label.ReadFixed32()};
  } else {
    TF_TRY(is_long ? ReadWhole() : Decode(bytes));
  }
  label_ = pieces_.label();
  return true;
}

Result<std::uint64_t> TableCursor::BytesToLeaveUnread(std::string_view start) const {
  if (large_values_ == LargeValues::kAlways) return std::uint64_t{0};
  if (large_values_ == LargeValues::kOnDemand) return SizeOfOnlyValue(start).value_or(0);
  const auto read = [&](std::uint64_t offset, std::uint64_t length) -> Result<std::string> {
    if (offset + length > start.size()) return pieces_.ReadPart({offset, length});
    return std::string(start.substr(offset, length));
  };
  return PlainBytesOfOnlyEntry(pieces_.stored_bytes(), read);
}

Status TableCursor::ReadWhole() {
  TF_ASSIGN(const std::string bytes, pieces_.Read());
  return Decode(bytes);
}

Result<Entry> TableCursor::Read() {
  if (!piece_) TF_TRY(ReadWhole());
  return entry();
}

void TableCursor::DropLargeValue() {
  if (unread_bytes_ <= kLargePieceBytes) return;
  piece_.reset();
  row_ = 0;
}

std::optional<std::size_t> TableCursor::size_bytes() const {
  if (!piece_) return unread_bytes_;
  const Entry held = entry();
  return held.value ? std::optional(held.key.size() + held.value->size()) : std::nullopt;
}

Status TableCursor::Decode(std::string_view bytes) {
  const auto decode = [&]() -> Result<std::shared_ptr<const TablePiece>> {
    Result<TablePiece> piece = TablePiece::Decode(bytes, *table_->compressor_);
    TF_TRY(table_->file_.Blame(piece.status()));
    if (LabelOf((*piece)[0].position) != pieces_.label()) {
      return table_->file_.Blame(
          Error(Code::kCorrupt, "a piece is not the one that the index names"));
    }
    return std::make_shared<const TablePiece>(*std::move(piece));
  };
  const bool is_large = std::max(unread_bytes_, bytes.size()) > kLargePieceBytes;
  TF_ASSIGN(piece_, is_large ? decode() : pieces_.Share<TablePiece>(decode));
  return {};
}

void TableCursor::Preload(std::span<const Seek> seeks) {
  std::vector<PieceCursor::Seek> pieces;
  pieces.reserve(seeks.size());
  for (const auto& [cursor, position] : seeks)
    pieces.push_back({&cursor->pieces_, LabelOf(position)});
  PieceCursor::Preload(pieces);
}

Result<bool> TableCursor::SeekAtOrBefore(const Position& position) {
  TF_ASSIGN(const bool found, Load(pieces_.SeekAtOrBefore(LabelOf(position))));
  if (found) row_ = piece_ ? piece_->CountAtOrBefore(position) - 1 : 0;
  return found;
}

Result<bool> TableCursor::SkipThrough(const Position& position) {
  // Most keys have one entry.
  if (row_ + 1 < row_count() && position < piece_->position(row_ + 1)) return true;
  return SeekAtOrBefore(position);
}

Result<bool> TableCursor::SeekAtOrAfter(const Position& position) {
  TF_ASSIGN(const bool found, SeekAtOrBefore(position));
  if (!found) return SeekFirst();
  return this->position() == position ? true : Next();
}

Result<bool> TableCursor::SeekFirst() {
  pieces_ = PieceCursor(table_->file_, decoded_);
  row_ = 0;
  return Load(pieces_.Next());
}

Result<bool> TableCursor::Find(const Hash& key_hash, Version version) {
  TF_ASSIGN(const bool found, SeekAtOrBefore(Position::EndOf(key_hash, version)));
  return found && position().key_hash == key_hash;
}

Result<bool> TableCursor::NextPiece() {
  row_ = 0;
  return Load(pieces_.Next());
}

Result<bool> TableCursor::Previous() {
  if (row_ == 0) {
    TF_ASSIGN(const bool found, Load(pieces_.Previous()));
    if (!found) return false;
    row_ = row_count();
  }
  --row_;
  return true;
}

Result<Description> DescribeMerged(std::span<const Table* const> tables) {
  if (tables.empty()) return Error(Code::kInvalid, "there are no tables to join");
  Description merged = tables.front()->description();
  for (const Table* table : tables.subspan(1)) {
    if (merged.Extend(table->description())) continue;
    return Error(Code::kInvalid, "{} does not follow version {} of shard {}",
                 table->sectors().path(), Number(merged.last), merged.shard);
  }
  return merged;
}

Status MergeTables(std::span<const Table* const> tables, TableWriter& out) {
  struct Head {
    Position position;
    TableCursor* cursor = nullptr;
  };
  std::vector<TableCursor> cursors;
  cursors.reserve(tables.size());
  std::vector<Head> heap;
  const auto push = [&](TableCursor& cursor, const Result<bool>& moved) {
    if (moved.ok() && *moved) {
      heap.push_back({cursor.position(), &cursor});
      std::ranges::push_heap(heap, std::greater(), &Head::position);
    }
    return moved.status();
  };
  for (const Table* table : tables) {
    TableCursor& cursor = cursors.emplace_back(*table, TableCursor::LargeValues::kCopied);
    TF_TRY(push(cursor, cursor.SeekFirst()));
  }
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, std::greater(), &Head::position);
    const auto [first, cursor] = heap.back();
    heap.pop_back();
    // The next table's entries of this key all come after this table's.
    Result<bool> moved = true;
    while (moved.ok() && *moved && cursor->position().key_hash == first.key_hash) {
      TF_TRY(out.Add(*cursor));
      moved = cursor->Next();
    }
    TF_TRY(push(*cursor, moved));
  }
  return {};
}

}  // namespace tallyfold::sealed
