#pragma once

// A table: one shard's entries over a range of versions, as a sealed file of the pieces of
// table_piece.h. A piece's label is its first position: the key hash, the version (fixed64) and the
// index (fixed32). So a seek costs the same two reads however busy the key is. A table may have no
// entries.
//
// Checksums show only that a table is as it was written. write_sum.h proves that it was right.

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "sealed/file/pieces.h"
#include "sealed/table/table_piece.h"

namespace tallyfold::sealed {

// Streams a table to its ".new" name. After an error the file can only be abandoned. One thread at
// a time may call it.
class TableWriter {
 public:
  // Tests and benchmarks may ask for pieces smaller than the usual.
  static Result<TableWriter> Create(Disk& disk, const Address& address,
                                    const Description& description, Compressor& compressor,
                                    std::size_t piece_bytes = kTablePieceBytes);

  // kInvalid unless the entry follows the last, and is of the description's shard and versions.
  Status Add(const Entry& entry);
  // The last call. On success the file and its ".new" name are durable.
  Status Finish();

 private:
  TableWriter(SectorWriter file, const Description& description, Compressor& compressor,
              std::size_t piece_bytes);

  PieceWriter pieces_;
  Description description_;
  Compressor* compressor_;
  std::size_t piece_bytes_;
  TablePieceEncoder encoder_;
  std::string label_;  // Of the encoder's piece.
  std::optional<Position> last_;
};

// An open table, which is read through cursors. It never changes, and any thread may use it.
class Table {
 public:
  static Result<Table> Open(Disk& disk, const Address& address, Compressor& compressor);

  const SectorReader& sectors() const { return file_.sectors(); }
  const Description& description() const { return sectors().description(); }

 private:
  friend class TableCursor;
  Table(PieceFile file, Compressor& compressor)
      : file_(std::move(file)), compressor_(&compressor) {}

  PieceFile file_;
  Compressor* compressor_;
};

// Stands at one entry of a table, which must outlive it and stay in place. It keeps one index list
// and one piece, so nearby moves read nothing. A move returns whether there is such an entry. After
// false or an error, only a seek may follow. One thread at a time may call it.
class TableCursor {
 public:
  // A move to a piece that is over the limit, as it is stored or unpacked, is kOverloaded.
  explicit TableCursor(const Table& table, std::size_t largest_piece_bytes = SIZE_MAX)
      : table_(&table), pieces_(table.file_, largest_piece_bytes) {}

  Result<bool> SeekFirst();
  // To the last entry at or before the position, or to the first entry after it. No entry is of
  // version 0, so SeekAfter({hash}) finds the first from that hash on.
  Result<bool> SeekAtOrBefore(const Position& position);
  Result<bool> SeekAfter(const Position& position);
  // As SeekAtOrBefore, from an entry that is at or before the position.
  Result<bool> SkipThrough(const Position& position);
  // To the key's last write at or before the version.
  Result<bool> Find(const Hash& key_hash, Version version);
  Result<bool> Next();
  Result<bool> Previous();

  // Reads in parallel what each cursor needs to seek to the position, which must be its next move.
  static void Preload(std::span<TableCursor> cursors, const Position& position);

  // It lasts until the next move.
  Entry entry() const { return (*piece_)[row_]; }

 private:
  // Decodes the piece that pieces_ has moved to, if it has moved.
  Result<bool> Load(const Result<bool>& moved);

  const Table* table_;
  PieceCursor pieces_;
  std::string label_;  // Of piece_.
  std::optional<TablePiece> piece_;
  std::size_t row_ = 0;
};

// The description of one table in place of these, which are oldest first. kInvalid unless they are
// of one ledger and shard, and each starts after the header that the last one ends with.
Result<Description> DescribeMerged(std::span<const Table* const> tables);
// Adds all their entries to `out` in order, in about half a MiB of memory for each table.
Status MergeTables(std::span<const Table* const> tables, TableWriter& out);

}  // namespace tallyfold::sealed
