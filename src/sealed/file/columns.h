#pragma once

// What the pieces of tables and of records share. A piece is a fixed number of columns, each of
// like fields, which compress far better apart than together:
//
//   piece  = for each column: plain length (varint), stored bytes (bytes)
//
// A column that is stored shorter than its plain length is one zstd frame. The first columns of
// every piece hold keys and values:
//
//   key    in kKeyHeads and kKeyDigits, as in packed_key.h
//   value  in kValueTags, a varint:
//            0      a deletion
//            1      eight bytes: in kDifferences, the zigzag varint of their big-endian number less
//                   the key's last such number in this piece
//            2      eight bytes: in kNumbers, that number as a varint
//            3 + n  n bytes, in kLiterals
//
// Only Compressor is shared between threads.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "sealed/file/packed_key.h"
#include "stores/ledger/zstd_contexts.h"
#include "tallyfold/status.h"

namespace tallyfold::sealed {

// Lends zstd's contexts. It must outlive the readers and writers that are given it, and any thread
// may use it.
using Compressor = ZstdContexts;

enum SharedColumn : std::size_t {
  kKeyHeads,
  kKeyDigits,
  kValueTags,
  kDifferences,
  kNumbers,
  kLiterals,
  kSharedColumns,
};

// A key's last eight-byte value in the piece so far.
using LastNumber = std::optional<std::uint64_t>;

class ColumnWriter {
 public:
  explicit ColumnWriter(std::size_t count) : columns_(count) {}

  ByteSink& operator[](std::size_t column) { return columns_[column]; }
  void PutKey(std::string_view key) { PackKey(key, columns_[kKeyHeads], columns_[kKeyDigits]); }
  void PutValue(std::optional<std::string_view> value, LastNumber& last);

  std::size_t plain_bytes() const {
    std::size_t bytes = 0;
    for (const ByteSink& column : columns_) bytes += column.size();
    return bytes;
  }
  // Returns the piece, and empties the columns.
  std::string Finish(Compressor& compressor);

 private:
  std::vector<ByteSink> columns_;
};

// The bytes that a piece says its columns have, found without unpacking any.
std::uint64_t PlainBytesOf(std::string_view piece);
// The bytes of a key and its value together, if the start of a piece shows that it has no others.
std::optional<std::size_t> SizeOfOnlyValue(std::string_view start);

// Like Reader, it latches failures, and is checked once at the end.
class ColumnReader {
 public:
  // kCorrupt if the columns would take more than `limit_bytes`. The piece must outlive the result.
  static Result<ColumnReader> Open(std::string_view piece, std::size_t count,
                                   std::size_t limit_bytes, Compressor& compressor);

  Reader& operator[](std::size_t column) { return columns_[column]; }
  // The result lasts as long as the reader.
  PackedKey ReadKey() { return PackedKey::Read(columns_[kKeyHeads], columns_[kKeyDigits]); }
  // The result lasts until the next call. It is empty for a deletion.
  std::optional<std::string_view> ReadValue(LastNumber& last);

  bool ok() const;
  // kCorrupt, naming `what`, unless every read succeeded and every column is used up.
  Status Finish(std::string_view what) const;

 private:
  std::vector<std::unique_ptr<char[]>> buffers_;
  std::vector<Reader> columns_;
  std::uint64_t big_endian_number_ = 0;
};

}  // namespace tallyfold::sealed
