#pragma once

// The frames of the transactions, events and write sets stores. A frame holds one or more lists
// with an item for each transaction. It is compressed in pieces, so that pieces can be packed in
// parallel and one transaction can be read without the rest:
//
//   frame  = fixed32 index length, index, pieces
//   index  = for each piece: varint transactions, varint plain length, varint stored length
//   piece  = one byte list for each list, as a zstd frame unless that is no shorter

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/worker_pool.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

class ZstdContexts;

// Gives exactly `length` bytes from `offset` in a frame's payload, or an error.
using PayloadReader = std::function<Result<std::string>(std::uint64_t offset, std::size_t length)>;

// The payload must outlive the result.
PayloadReader ReaderOf(std::string_view payload);

// Any thread may call it.
class RecordCodec {
 public:
  explicit RecordCodec(WorkerPool& workers);
  ~RecordCodec();

  // The lists have one size. The result depends only on them.
  std::string Encode(std::span<const ByteList* const> lists);
  Result<std::vector<ByteList>> Decode(std::string_view payload, std::size_t list_count);
  // About how much memory Decode would give back.
  static Result<std::uint64_t> PlainBytes(std::string_view payload);
  // The same without the pieces themselves, and for the largest piece alone.
  struct Sizes {
    std::uint64_t all_bytes = 0;
    std::uint64_t largest_piece_bytes = 0;
  };
  static Result<Sizes> PlainSizes(const PayloadReader& read);
  // One transaction's item from each list.
  Result<std::vector<std::string>> DecodeItems(const PayloadReader& read, std::size_t list_count,
                                               std::size_t index);
  class Cursor;

 private:
  struct Piece {
    std::uint64_t items = 0;
    std::uint64_t plain_bytes = 0;
    std::uint64_t stored_bytes = 0;
    std::uint64_t offset = 0;
  };

  static Result<std::vector<Piece>> ReadIndex(const PayloadReader& read);
  Result<std::vector<ByteList>> DecodePiece(const Piece& piece, std::string_view stored,
                                            std::size_t list_count);

  WorkerPool& workers_;
  const std::unique_ptr<ZstdContexts> contexts_;
};

// Reads a frame's items in any order, and holds one piece. For one thread.
class RecordCodec::Cursor {
 public:
  static Result<Cursor> Open(RecordCodec& codec, PayloadReader read, std::size_t list_count);

  std::uint64_t largest_piece_bytes() const;
  // The view lasts until a call with another index.
  Result<std::string_view> Item(std::size_t list, std::size_t index);

 private:
  Status Load(std::size_t index);

  RecordCodec* codec_ = nullptr;
  PayloadReader read_;
  std::vector<Piece> pieces_;
  std::size_t first_index_ = 0;  // Of the piece in `lists_`.
  std::vector<ByteList> lists_;
};

}  // namespace tallyfold
