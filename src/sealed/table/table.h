#pragma once

// A table: one shard's entries over a range of versions, as a sealed file of the pieces of
// table_piece.h. A piece's label is its first position: the key hash, the version (fixed64) and the
// index (fixed32). So a seek costs the same two reads however busy the key is. A table may have no
// entries.
//
// write_sum.h proves that a table was right when it was written, and its digest that it is still
// the same. A snapshot needs none, since its root vouches for all of it.

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "sealed/file/pieces.h"
#include "sealed/table/table_piece.h"

namespace tallyfold::sealed {

class TableCursor;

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
  // The same for a cursor's entry, which is copied as it is stored if the cursor has not read it.
  Status Add(const TableCursor& cursor);
  // The last call. On success the file and its ".new" name are durable.
  Status Finish();

 private:
  TableWriter(SectorWriter file, const Description& description, Compressor& compressor,
              std::size_t piece_bytes);
  Status MoveTo(const Position& position, std::size_t size_bytes);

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
  void KeepListsIn(PieceCache* cache) { file_.KeepListsIn(cache); }
  Status Expect(const Hash& digest) { return file_.Expect(digest); }

  const PieceFile& pieces() const { return file_; }
  Compressor& compressor() const { return *compressor_; }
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
  // On demand, a large value takes neither time nor memory until Read asks for it. To be copied,
  // nor does a large key, but the size of neither is known.
  enum class LargeValues : std::uint8_t { kAlways, kOnDemand, kCopied };
  explicit TableCursor(const Table& table, LargeValues large_values = LargeValues::kAlways,
                       PieceCache* decoded = nullptr)
      : table_(&table),
        large_values_(large_values),
        decoded_(decoded),
        pieces_(table.file_, decoded) {}

  Result<bool> SeekFirst();
  // To the last entry at or before the position, or to the first at or after it.
  Result<bool> SeekAtOrBefore(const Position& position);
  Result<bool> SeekAtOrAfter(const Position& position);
  // As SeekAtOrBefore, from an entry that is at or before the position.
  Result<bool> SkipThrough(const Position& position);
  // To the key's last write at or before the version.
  Result<bool> Find(const Hash& key_hash, Version version);
  Result<bool> Next() { return ++row_ < row_count() ? true : NextPiece(); }
  Result<bool> Previous();

  struct Seek {
    TableCursor* cursor;
    Position position;
  };
  // Reads in parallel what the cursors need for their next moves. Each one's positions ascend.
  static void Preload(std::span<const Seek> seeks);

  Position position() const { return piece_ ? piece_->position(row_) : unread_; }
  // Of the key and the value together. None for a deletion.
  std::optional<std::size_t> size_bytes() const;
  // An entry lasts until the next move.
  Result<Entry> Read();
  // The same, if large values are not on demand.
  Entry entry() const { return (*piece_)[row_]; }
  // The piece of a large entry that has not been read, and otherwise null.
  const PieceCursor* unread_piece() const { return piece_ ? nullptr : &pieces_; }
  // Frees the memory of a large entry that has been read on demand.
  void DropLargeValue();

 private:
  Result<bool> NextPiece();
  // Takes up the piece that pieces_ has moved to, if it has moved.
  Result<bool> Load(const Result<bool>& moved);
  // `start` is as much of the piece as has been read.
  Result<std::uint64_t> BytesToLeaveUnread(std::string_view start) const;
  Status ReadWhole();
  Status Decode(std::string_view bytes);
  std::size_t row_count() const { return piece_ ? piece_->size() : 1; }

  const Table* table_;
  LargeValues large_values_;
  PieceCache* decoded_;
  PieceCursor pieces_;
  std::string label_;  // Of piece_.
  std::shared_ptr<const TablePiece> piece_;
  Position unread_;  // These two are of the one large entry of a piece that has not been decoded.
  std::size_t unread_bytes_ = 0;
  std::size_t row_ = 0;
};

// The description of one table in place of these, which are oldest first. kInvalid unless they are
// of one ledger and shard, and each starts after the header that the last one ends with.
Result<Description> DescribeMerged(std::span<const Table* const> tables);
// Adds all their entries to `out` in order, in about half a MiB of memory for each table, however
// large the entries are.
Status MergeTables(std::span<const Table* const> tables, TableWriter& out);

}  // namespace tallyfold::sealed
