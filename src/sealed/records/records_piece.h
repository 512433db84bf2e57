#pragma once

// A piece of records: a boundary, and the slices that follow it. It stands alone, and gives back
// exactly the bytes that it was given, whatever they are. After the shared columns of columns.h it
// has four more:
//
//   hashes  the boundary's header, index (varint), peaks, and roots as changed from all empty; then
//           for each version that ends, its block hash and changed roots. Changed roots are a
//           varint with a bit for each shard that changed, and for each of those its shape (byte)
//           and, unless it is empty, its hash. With bit 16, the new `validators` come first.
//   slices  for each slice, a varint: twice its transactions, plus one if it ends its version
//   writes  for each transaction, one more than its number of writes. For each write, the number
//           of its key in this piece from 1, or 0 for a new key, and then the key and the value as
//           in columns.h. A write set that does not parse is 0 instead, and goes first in `cuts`.
//   cuts    for the transaction, its outcome and its events: a length of bytes in kLiterals, and
//           then 0 if that is the end. Otherwise a name follows, and the same again. The number
//           says how many writes on from the last name's its own write is. All are varints.
//
// A write's name is what follows the first '/' of its key, or the whole key if there is none. The
// encoder looks for each name once, in order and nearby, so its time is linear. Values that are not
// numbers share kLiterals with the rest, where zstd finds a record's second copy.
//
// A piece ends with the transaction or version that brings it to 128 KiB of plain bytes, and
// the decoder refuses one that goes on.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "merkle/ledger_leaves.h"
#include "sealed/file/columns.h"
#include "sealed/records/boundary.h"
#include "sealed/records/key_numbers.h"

namespace tallyfold::sealed {

inline constexpr std::size_t kRecordsPieceBytes = 128 << 10;
// No piece has more plain bytes, since the engine refuses larger records.
inline constexpr std::size_t kMaxRecordsPieceBytes = 2 * kRecordsPieceBytes + 4 * kMaxRecordBytes;

// Encodes one piece. One thread at a time may call it.
class RecordsPieceEncoder {
 public:
  explicit RecordsPieceEncoder(const Boundary& start);

  // Both need plain_bytes() to be below kRecordsPieceBytes, but for the end of a version just after
  // its last transaction.
  void Add(const TransactionRecords& transaction);
  void EndVersion(const VersionEnd& end);
  // Add in two steps. The first only counts, and its bytes must last until the second.
  void Queue(const TransactionRecords& transaction);
  void EncodeQueued();
  // What it costs a reader to hash the piece: its records, and a fixed amount for each version.
  std::size_t plain_bytes() const { return plain_bytes_; }
  // The last call. Something must have been added.
  std::string Finish(Compressor& compressor);

 private:
  void Encode(const TransactionRecords& transaction);
  void PutText(std::string_view text, std::span<const Write> writes);

  std::vector<TransactionRecords> queued_;
  ColumnWriter columns_;
  KeyNumbers keys_;
  std::vector<LastNumber> last_numbers_;  // For each key.
  std::vector<Write> writes_;             // Scratch for one transaction.
  ShardRoots shard_roots_;
  std::uint64_t slice_size_ = 0;
  std::size_t plain_bytes_ = 0;
};

struct RecordsPiece {
  Boundary start;
  std::vector<Slice> slices;  // At least one. Only the last may leave its version open.

  // It hashes nothing, so a piece that decodes is not yet known to be true. kCorrupt if it is
  // malformed, or has more than `limit_bytes` of plain bytes. Memory is in proportion to
  // that, whatever the bytes say. Any thread may call it.
  static Result<RecordsPiece> Decode(std::string_view piece, Compressor& compressor,
                                     std::size_t limit_bytes = kMaxRecordsPieceBytes);
  // The same for a piece that anyone may have made. kOverloaded if it and its decoding would take
  // more than `memory_bytes`, which is found before they do.
  static Result<RecordsPiece> DecodeWithin(std::string_view piece, Compressor& compressor,
                                           std::uint64_t memory_bytes);
  // The same, but the slices have no transactions, and those are not checked.
  static Result<RecordsPiece> DecodeEnds(std::string_view piece, Compressor& compressor,
                                         std::size_t limit_bytes);
  // Lists of just that transaction, in a fraction of the time, or kNotFound. It checks only as much
  // of the piece as it needs.
  static Result<BlockRecords> DecodeOne(std::string_view piece, Version version,
                                        std::uint32_t index, Compressor& compressor,
                                        std::size_t limit_bytes = kMaxRecordsPieceBytes);
};

}  // namespace tallyfold::sealed
