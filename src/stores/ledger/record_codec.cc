#include "stores/ledger/record_codec.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "stores/ledger/zstd_contexts.h"
#include "tallyfold/block.h"

namespace tallyfold {
namespace {

constexpr std::size_t kPieceBytes = 64 << 10;
// A piece ends with the transaction that fills it, and no store has more than two lists.
constexpr std::size_t kMaxPieceBytes = 2 * (kPieceBytes + kMaxRecordBytes);
constexpr std::size_t kRoundBytes = 2 << 20;
// The lengths that a piece adds for one transaction.
constexpr std::size_t kMostFramingBytes = 8;
constexpr std::size_t kIndexLengthBytes = 4;
constexpr int kCompressionLevel = 1;

// Where a piece starts.
struct Bound {
  std::size_t item = 0;
  std::size_t bytes = 0;  // Of the items before it, and one more for each.
};

// Each piece's start, and then the end of the last.
std::vector<Bound> PieceBounds(std::span<const ByteList* const> lists) {
  const std::size_t count = lists.front()->size();
  std::vector<Bound> bounds(1);
  std::size_t bytes = 0;
  for (std::size_t index = 0; index < count; ++index) {
    for (const ByteList* list : lists) bytes += (*list)[index].size() + 1;
    if (bytes - bounds.back().bytes >= kPieceBytes || index + 1 == count) {
      bounds.push_back({.item = index + 1, .bytes = bytes});
    }
  }
  return bounds;
}

Status TooShort() { return Error(Code::kCorrupt, "a frame is shorter than its contents say"); }

// As PutByteList, for the items from `begin` up to `end`, of which there is at least one.
void PutItems(std::string& out, const ByteList& list, std::size_t begin, std::size_t end) {
  PutVarint(out, end - begin);
  for (std::size_t index = begin; index < end; ++index) PutVarint(out, list[index].size());
  out.append(list[begin].begin(), list[end - 1].end());
}

}  // namespace

PayloadReader ReaderOf(std::string_view payload) {
  return [payload](std::uint64_t offset, std::size_t length) -> Result<std::string> {
    if (offset > payload.size() || length > payload.size() - offset) return TooShort();
    return std::string(payload.substr(offset, length));
  };
}

RecordCodec::RecordCodec(WorkerPool& workers)
    : workers_(workers), contexts_(std::make_unique<ZstdContexts>()) {}

RecordCodec::~RecordCodec() = default;

// The pieces are packed in rounds, so that a large block is not held a second time as pieces.
std::string RecordCodec::Encode(std::span<const ByteList* const> lists) {
  const std::vector<Bound> bounds = PieceBounds(lists);
  std::string index;
  std::string payload;
  for (std::size_t first = 0, end = 0; first + 1 < bounds.size(); first = end) {
    end = first + 1;
    while (end + 1 < bounds.size() && bounds[end + 1].bytes - bounds[first].bytes <= kRoundBytes) {
      ++end;
    }
    std::vector<std::string> stored(end - first);
    std::vector<std::size_t> plain_bytes(stored.size());
    workers_.ForEach(stored.size(), [&](std::size_t i) {
      const Bound& from = bounds[first + i];
      const Bound& to = bounds[first + i + 1];
      std::string plain;
      plain.reserve(to.bytes - from.bytes + kMostFramingBytes * (to.item - from.item + 1));
      for (const ByteList* list : lists) PutItems(plain, *list, from.item, to.item);
      plain_bytes[i] = plain.size();
      stored[i] = contexts_->Compress(std::move(plain), kCompressionLevel);
    });

    std::size_t round_bytes = 0;
    for (std::size_t i = 0; i < stored.size(); ++i) {
      PutVarint(index, bounds[first + i + 1].item - bounds[first + i].item);
      PutVarint(index, plain_bytes[i]);
      PutVarint(index, stored[i].size());
      round_bytes += stored[i].size();
    }
    if (first == 0) {
      // Room for the rest at its worst, which costs no memory until it is used.
      const std::size_t later_bytes = bounds.back().bytes - bounds[end].bytes;
      payload.reserve(round_bytes + later_bytes + later_bytes / 16 + 16 * bounds.size());
    }
    for (const std::string& piece : stored) payload += piece;
  }
  std::string head;
  PutFixed32(head, static_cast<std::uint32_t>(index.size()));
  payload.insert(0, head + index);
  return payload;
}

Result<std::vector<ByteList>> RecordCodec::Decode(std::string_view payload,
                                                  std::size_t list_count) {
  TF_ASSIGN(const std::vector<Piece> pieces, ReadIndex(ReaderOf(payload)));
  std::vector<ByteList> lists(list_count);
  TF_ASSIGN(const std::uint64_t plain_bytes, PlainBytes(payload));
  // The last list is the long one. Growing it by steps would hold it twice.
  lists.back().Reserve(0, std::min<std::uint64_t>(plain_bytes, kMaxBlockRecordsBytes));
  for (const Piece& piece : pieces) {
    if (piece.offset + piece.stored_bytes > payload.size()) return TooShort();
    const std::string_view stored = payload.substr(piece.offset, piece.stored_bytes);
    TF_ASSIGN(const std::vector<ByteList> parts, DecodePiece(piece, stored, list_count));
    for (std::size_t list = 0; list < list_count; ++list) lists[list].Append(parts[list]);
  }
  return lists;
}

Result<std::uint64_t> RecordCodec::PlainBytes(std::string_view payload) {
  TF_ASSIGN(const Sizes sizes, PlainSizes(ReaderOf(payload)));
  return sizes.all_bytes;
}

Result<RecordCodec::Sizes> RecordCodec::PlainSizes(const PayloadReader& read) {
  TF_ASSIGN(const std::vector<Piece> pieces, ReadIndex(read));
  Sizes sizes;
  for (const Piece& piece : pieces) {
    sizes.all_bytes += piece.plain_bytes;
    sizes.largest_piece_bytes = std::max(sizes.largest_piece_bytes, piece.plain_bytes);
  }
  return sizes;
}

Result<std::vector<std::string>> RecordCodec::DecodeItems(const PayloadReader& read,
                                                          std::size_t list_count,
                                                          std::size_t index) {
  TF_ASSIGN(Cursor cursor, Cursor::Open(*this, std::cref(read), list_count));
  std::vector<std::string> items(list_count);
  for (std::size_t list = 0; list < list_count; ++list) {
    TF_ASSIGN(items[list], cursor.Item(list, index));
  }
  return items;
}

Result<RecordCodec::Cursor> RecordCodec::Cursor::Open(RecordCodec& codec, PayloadReader read,
                                                      std::size_t list_count) {
  Cursor cursor;
  TF_ASSIGN(cursor.pieces_, ReadIndex(read));
  cursor.codec_ = &codec;
  cursor.read_ = std::move(read);
  cursor.lists_.resize(list_count);
  return cursor;
}

std::uint64_t RecordCodec::Cursor::largest_piece_bytes() const {
  return pieces_.empty() ? 0 : std::ranges::max(pieces_, {}, &Piece::plain_bytes).plain_bytes;
}

Result<std::string_view> RecordCodec::Cursor::Item(std::size_t list, std::size_t index) {
  if (index < first_index_ || index - first_index_ >= lists_[list].size()) TF_TRY(Load(index));
  return lists_[list][index - first_index_];
}

Status RecordCodec::Cursor::Load(std::size_t index) {
  std::size_t first = 0;
  for (const Piece& piece : pieces_) {
    if (index - first >= piece.items) {
      first += piece.items;
      continue;
    }
    std::ranges::generate(lists_, [] { return ByteList(); });
    TF_ASSIGN(const std::string stored, read_(piece.offset, piece.stored_bytes));
    TF_ASSIGN(lists_, codec_->DecodePiece(piece, stored, lists_.size()));
    first_index_ = first;
    return {};
  }
  return Error(Code::kCorrupt, "a frame holds too few transactions");
}

Result<std::vector<RecordCodec::Piece>> RecordCodec::ReadIndex(const PayloadReader& read) {
  TF_ASSIGN(const std::string length, read(0, kIndexLengthBytes));
  TF_ASSIGN(const std::string index, read(kIndexLengthBytes, Reader(length).ReadFixed32()));
  std::vector<Piece> pieces;
  std::uint64_t offset = kIndexLengthBytes + index.size();
  Reader reader(index);
  while (!reader.done()) {
    const Piece piece{.items = reader.ReadVarint(),
                      .plain_bytes = reader.ReadVarint(),
                      .stored_bytes = reader.ReadVarint(),
                      .offset = offset};
    if (piece.plain_bytes > kMaxPieceBytes || piece.stored_bytes > piece.plain_bytes) reader.Fail();
    offset += piece.stored_bytes;
    pieces.push_back(piece);
  }
  TF_TRY(reader.Finish("a frame's index"));
  return pieces;
}

Result<std::vector<ByteList>> RecordCodec::DecodePiece(const Piece& piece, std::string_view stored,
                                                       std::size_t list_count) {
  std::unique_ptr<char[]> buffer;
  std::string_view plain = stored;
  if (piece.stored_bytes < piece.plain_bytes) {
    TF_ASSIGN(buffer, contexts_->Decompress(stored, piece.plain_bytes));
    plain = {buffer.get(), piece.plain_bytes};
  }
  Reader reader(plain);
  std::vector<ByteList> lists(list_count);
  for (ByteList& list : lists) {
    list = reader.ReadByteList();
    if (list.size() != piece.items) reader.Fail();
  }
  TF_TRY(reader.Finish("a piece of a frame"));
  return lists;
}

}  // namespace tallyfold
