#include "sealed/file/columns.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr int kCompressionLevel = 1;
// A frame has nine bytes of its own.
constexpr std::size_t kLeastCompressedBytes = 16;
// A longer column gives its memory back after its piece.
constexpr std::size_t kMostKeptBytes = 32 << 10;

enum ValueTag : std::uint64_t { kDeletionTag, kDifferenceTag, kNumberTag, kLiteralTag };

std::uint64_t VarintBytes(std::uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }

// Small differences of either sign become small numbers.
std::uint64_t Zigzag(std::uint64_t difference) { return (difference << 1) ^ -(difference >> 63); }
std::uint64_t Unzigzag(std::uint64_t number) { return (number >> 1) ^ -(number & 1); }

}  // namespace

void ColumnWriter::PutValue(std::optional<std::string_view> value, LastNumber& last) {
  if (!value) return columns_[kValueTags].AppendVarint(kDeletionTag);
  if (value->size() != sizeof(std::uint64_t)) {
    columns_[kValueTags].AppendVarint(kLiteralTag + value->size());
    return columns_[kLiterals].Append(*value);
  }
  const std::uint64_t number = Reader(*value).ReadFixed64();
  columns_[kValueTags].AppendVarint(last ? kDifferenceTag : kNumberTag);
  columns_[last ? kDifferences : kNumbers].AppendVarint(last ? Zigzag(number - *last) : number);
  last = number;
}

std::string ColumnWriter::Finish(Compressor& compressor) {
  std::string piece;
  piece.reserve(std::min(plain_bytes(), kMostKeptBytes));
  for (ByteSink& column : columns_) {
    std::string_view stored = column.view();
    PutVarint(piece, stored.size());
    ByteSink room;
    if (const std::size_t bytes = stored.size(); bytes >= kLeastCompressedBytes) {
      stored = compressor.CompressInto(room.Extend(ZSTD_compressBound(bytes)), stored,
                                       kCompressionLevel);
      // Only one form of a large value is held beside its piece.
      if (bytes > kMostKeptBytes) (stored.size() < bytes ? column : room) = {};
    }
    PutBytes(piece, stored);
    if (column.size() > kMostKeptBytes) column = {};
    column.Clear();
  }
  return piece;
}

std::uint64_t PlainBytesOf(std::string_view piece) {
  std::uint64_t bytes = 0;
  for (Reader reader(piece); !reader.done(); reader.ReadBytes()) bytes += reader.ReadVarint();
  return bytes;
}

std::optional<std::size_t> SizeOfOnlyValue(std::string_view start) {
  Reader columns(start);
  std::array<std::uint64_t, kValueTags + 1> plain_bytes{};
  std::string_view stored;
  for (std::uint64_t& bytes : plain_bytes) {
    bytes = columns.ReadVarint();
    stored = columns.ReadBytes();
  }
  Reader tags(stored);
  const std::uint64_t tag = tags.ReadVarint();
  if (!columns.ok() || stored.size() != plain_bytes[kValueTags] || !tags.done() ||
      tag < kLiteralTag) {
    return std::nullopt;
  }
  // The key's head lies between two varints: its own length, and that of the digits.
  const std::uint64_t with_length = plain_bytes[kKeyHeads] - VarintBytes(plain_bytes[kKeyDigits]);
  const std::uint64_t head_bytes =
      with_length - VarintBytes(with_length - VarintBytes(with_length));
  return head_bytes + 2 * plain_bytes[kKeyDigits] + (tag - kLiteralTag);
}

Result<ColumnReader> ColumnReader::Open(std::string_view piece, std::size_t count,
                                        std::size_t limit_bytes, Compressor& compressor) {
  ColumnReader result;
  result.buffers_.reserve(count);
  result.columns_.reserve(count);
  Reader reader(piece);
  for (std::size_t column = 0; column < count; ++column) {
    const std::uint64_t plain_bytes = reader.ReadVarint();
    std::string_view bytes = reader.ReadBytes();
    if (plain_bytes > limit_bytes || bytes.size() > plain_bytes) reader.Fail();
    if (!reader.ok()) break;
    limit_bytes -= plain_bytes;
    if (bytes.size() < plain_bytes) {
      TF_ASSIGN(auto buffer, compressor.Decompress(bytes, plain_bytes));
      bytes = {buffer.get(), plain_bytes};
      result.buffers_.push_back(std::move(buffer));
    }
    result.columns_.emplace_back(bytes);
  }
  TF_TRY(reader.Finish("a piece"));
  return result;
}

std::optional<std::string_view> ColumnReader::ReadValue(LastNumber& last) {
  const std::uint64_t tag = columns_[kValueTags].ReadVarint();
  if (tag == kDeletionTag) return std::nullopt;
  if (tag >= kLiteralTag) return columns_[kLiterals].ReadRaw(tag - kLiteralTag);
  if (tag == kNumberTag) {
    last = columns_[kNumbers].ReadVarint();
  } else {
    if (!last) columns_[kValueTags].Fail();
    last = last.value_or(0) + Unzigzag(columns_[kDifferences].ReadVarint());
  }
  big_endian_number_ = __builtin_bswap64(*last);
  return std::string_view(reinterpret_cast<const char*>(&big_endian_number_), sizeof(*last));
}

bool ColumnReader::ok() const { return std::ranges::all_of(columns_, &Reader::ok); }

Status ColumnReader::Finish(std::string_view what) const {
  for (const Reader& column : columns_) TF_TRY(column.Finish(what));
  return {};
}

}  // namespace tallyfold::sealed
