#pragma once

// A piece of a table: entries in ascending order of position. After the shared columns of
// columns.h, which hold each key once and each entry's value, it has three more, of varints:
//
//   counts    for each key, its number of entries
//   versions  for each entry, its version less that of the key's entry before it, if there is one
//   indexes   for each entry, its index; after an entry of the same key and version, the number of
//             indexes between the two
//
// Key hashes are not stored. The decoder computes them, so an entry cannot lie under a wrong one.
// A piece ends with the entry that brings its columns to 16 KiB, even within a key's entries. An
// entry of that size is given a piece of its own, though a reader must not rely on that.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "sealed/file/columns.h"
#include "sealed/table/entry.h"
#include "tallyfold/block.h"

namespace tallyfold::sealed {

inline constexpr std::size_t kTablePieceBytes = 16 << 10;

// One thread at a time may call it.
class TablePieceEncoder {
 public:
  TablePieceEncoder();

  // Positions ascend, and a key and value together are within kMaxRecordBytes.
  void Add(const Entry& entry);
  bool empty() const { return count_ == 0; }
  std::size_t plain_bytes() const { return columns_.plain_bytes(); }
  // Returns the piece, which must not be empty, and begins another.
  std::string Finish(Compressor& compressor);

 private:
  ColumnWriter columns_;
  Position last_;
  std::uint64_t count_ = 0;  // Of the last key's entries.
  LastNumber number_;
};

// The plain size of a piece that has one entry, and otherwise zero. It reads only a few bytes at
// the start of each column.
using PartReader = std::function<Result<std::string>(std::uint64_t offset, std::uint64_t length)>;
Result<std::uint64_t> PlainBytesOfOnlyEntry(std::uint64_t stored_bytes, const PartReader& read);

// It never changes, and any thread may call it.
class TablePiece {
 public:
  // kCorrupt unless there are entries and they ascend. It takes a small multiple of the memory
  // that the largest piece does, whatever the bytes say.
  static Result<TablePiece> Decode(std::string_view piece, Compressor& compressor);

  std::size_t size() const { return rows_.size(); }
  std::size_t memory_bytes() const {
    return bytes_.capacity() + rows_.capacity() * sizeof(Row) +
           keys_.capacity() * (sizeof(std::string_view) + sizeof(Hash));
  }
  Entry operator[](std::size_t index) const {
    const Row& row = rows_[index];
    Entry entry{PositionOf(row), keys_[row.key]};
    if (row.value != nullptr) entry.value = {row.value, row.value_bytes};
    return entry;
  }
  Position position(std::size_t index) const { return PositionOf(rows_[index]); }
  std::size_t CountAtOrBefore(const Position& position) const;

 private:
  struct Row {
    Version version{};
    std::uint32_t index = 0;
    std::uint32_t key = 0;
    const char* value = nullptr;  // Null for a deletion.
    std::size_t value_bytes = 0;
  };
  Position PositionOf(const Row& row) const {
    return {key_hashes_[row.key], row.version, row.index};
  }

  ByteSink bytes_;  // Of the keys and the values.
  std::vector<std::string_view> keys_;
  std::vector<Hash> key_hashes_;
  std::vector<Row> rows_;
};

}  // namespace tallyfold::sealed
