#include "sealed/table/table_piece.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

enum Column : std::size_t { kCounts = kSharedColumns, kVersions, kIndexes, kColumns };

// These are part of the format, and leave room for larger pieces than are written today.
constexpr std::size_t kMaxPlainBytes = (64 << 10) + kMaxRecordBytes;
constexpr std::size_t kMaxEntries = 32 << 10;

}  // namespace

TablePieceEncoder::TablePieceEncoder() : columns_(kColumns) {}

void TablePieceEncoder::Add(const Entry& entry) {
  const Position& position = entry.position;
  TF_CHECK(empty() || last_ < position);
  if (empty() || position.key_hash != last_.key_hash) {
    if (!empty()) columns_[kCounts].AppendVarint(count_);
    columns_.PutKey(entry.key);
    count_ = 0;
    last_ = {};
    number_.reset();
  }
  const bool same_version = count_ > 0 && position.version == last_.version;
  columns_[kVersions].AppendVarint(Number(position.version) - Number(last_.version));
  columns_[kIndexes].AppendVarint(same_version ? position.index - last_.index - 1 : position.index);
  columns_.PutValue(entry.value, number_);
  last_ = position;
  ++count_;
}

std::string TablePieceEncoder::Finish(Compressor& compressor) {
  TF_CHECK(!empty());
  columns_[kCounts].AppendVarint(std::exchange(count_, 0));
  return columns_.Finish(compressor);
}

Result<std::uint64_t> PlainBytesOfOnlyEntry(std::uint64_t stored_bytes, const PartReader& read) {
  constexpr std::uint64_t kTwoVarintsBytes = 20;
  std::uint64_t total_bytes = 0;
  for (std::uint64_t column = 0, offset = 0; offset < stored_bytes; ++column) {
    TF_ASSIGN(const std::string start,
              read(offset, std::min(kTwoVarintsBytes, stored_bytes - offset)));
    Reader reader(start);
    const std::uint64_t plain_bytes = reader.ReadVarint();
    const std::uint64_t length = reader.ReadVarint();
    if (!reader.ok() || length > stored_bytes) break;
    if (column == kCounts) return plain_bytes == 1 && reader.ReadByte() == 1 ? total_bytes : 0;
    total_bytes += plain_bytes;
    offset += start.size() - reader.rest().size() + length;
  }
  return std::uint64_t{0};
}

Result<TablePiece> TablePiece::Decode(std::string_view bytes, Compressor& compressor) {
  TF_ASSIGN(ColumnReader columns, ColumnReader::Open(bytes, kColumns, kMaxPlainBytes, compressor));
  Reader& counts = columns[kCounts];
  // Each entry takes a byte of this column.
  const std::size_t most_rows = columns[kVersions].rest().size();
  if (most_rows == 0 || most_rows > kMaxEntries) {
    return Error(Code::kCorrupt, "a piece of a table has no entries, or too many");
  }
  TablePiece piece;
  piece.rows_.reserve(most_rows);
  piece.keys_.reserve(std::min(most_rows, counts.rest().size()));
  // It is all that the columns can give, so nothing moves once it is pointed to.
  piece.bytes_ = ByteSink(columns[kKeyHeads].rest().size() + 2 * columns[kKeyDigits].rest().size() +
                          columns[kLiterals].rest().size() + most_rows * sizeof(std::uint64_t));
  for (std::uint32_t key = 0; !counts.done(); ++key) {
    const std::uint64_t count = counts.ReadVarint();
    if (count == 0 || count > most_rows - piece.rows_.size()) {
      counts.Fail();
      break;
    }
    piece.keys_.push_back(columns.ReadKey().AppendTo(piece.bytes_));
    LastNumber number;
    Row row{.key = key};
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::uint64_t step = columns[kVersions].ReadVarint();
      const std::uint64_t least_index = i > 0 && step == 0 ? std::uint64_t{row.index} + 1 : 0;
      std::uint64_t version = 0;
      if (__builtin_add_overflow(Number(row.version), step, &version) ||
          __builtin_add_overflow(least_index, columns[kIndexes].ReadVarint(), &row.index)) {
        counts.Fail();
      }
      const std::optional<std::string_view> value = columns.ReadValue(number);
      row.version = Version{version};
      row.value = value ? piece.bytes_.view().data() + piece.bytes_.size() : nullptr;
      row.value_bytes = value ? value->size() : 0;
      if (value) piece.bytes_.Append(*value);
      piece.rows_.push_back(row);
    }
  }
  TF_TRY(columns.Finish("a piece of a table"));
  piece.key_hashes_.resize(piece.keys_.size());
  Sha256Many(piece.keys_, piece.key_hashes_);
  if (std::ranges::adjacent_find(piece.key_hashes_, std::greater_equal()) !=
      piece.key_hashes_.end()) {
    return Error(Code::kCorrupt, "the keys in a piece of a table are out of order");
  }
  return piece;
}

std::size_t TablePiece::CountAtOrBefore(const Position& position) const {
  const auto end = std::ranges::partition_point(
      rows_, [&](const Row& row) { return PositionOf(row) <= position; });
  return end - rows_.begin();
}

}  // namespace tallyfold::sealed
