#include "sealed/file/columns.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr int kCompressionLevel = 1;
// A shorter run is more likely part of a word or a counter, which zstd does better with.
constexpr std::size_t kLeastPackedDigits = 16;

enum ValueTag : std::uint64_t { kDeletionTag, kDifferenceTag, kNumberTag, kLiteralTag };

constexpr std::string_view kDigits = "0123456789abcdef";
constexpr std::uint8_t kNoDigit = 0xff;
constexpr auto kValueOfDigit = [] {
  std::array<std::uint8_t, 256> values{};
  values.fill(kNoDigit);
  for (std::uint8_t value = 0; value < 16; ++value) values[kDigits[value]] = value;
  return values;
}();
constexpr auto kDigitsOfByte = [] {
  std::array<std::array<char, 2>, 256> pairs{};
  for (std::size_t byte = 0; byte < 256; ++byte) {
    pairs[byte] = {kDigits[byte / 16], kDigits[byte % 16]};
  }
  return pairs;
}();

std::uint8_t ValueOf(char digit) { return kValueOfDigit[static_cast<std::uint8_t>(digit)]; }

std::uint64_t VarintBytes(std::uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }

// Small differences of either sign become small numbers.
std::uint64_t Zigzag(std::uint64_t difference) { return (difference << 1) ^ -(difference >> 63); }
std::uint64_t Unzigzag(std::uint64_t number) { return (number >> 1) ^ -(number & 1); }

}  // namespace

void PackKey(std::string_view key, std::string& heads, std::string& digits) {
  std::size_t count = 0;
  while (count < key.size() && ValueOf(key[key.size() - 1 - count]) != kNoDigit) ++count;
  const std::size_t packed_bytes = count < kLeastPackedDigits ? 0 : count / 2;
  const std::size_t head_bytes = key.size() - 2 * packed_bytes;
  PutBytes(heads, key.substr(0, head_bytes));
  PutVarint(heads, packed_bytes);
  digits.resize(digits.size() + packed_bytes);
  char* next = digits.data() + digits.size() - packed_bytes;
  for (std::size_t i = head_bytes; i < key.size(); i += 2) {
    *next++ = static_cast<char>(ValueOf(key[i]) << 4 | ValueOf(key[i + 1]));
  }
}

void ColumnWriter::PutValue(std::optional<std::string_view> value, LastNumber& last) {
  if (!value) return PutVarint(columns_[kValueTags], kDeletionTag);
  if (value->size() != sizeof(std::uint64_t)) {
    PutVarint(columns_[kValueTags], kLiteralTag + value->size());
    columns_[kLiterals] += *value;
    return;
  }
  const std::uint64_t number = Reader(*value).ReadFixed64();
  PutVarint(columns_[kValueTags], last ? kDifferenceTag : kNumberTag);
  PutVarint(columns_[last ? kDifferences : kNumbers], last ? Zigzag(number - *last) : number);
  last = number;
}

std::size_t ColumnWriter::plain_bytes() const {
  std::size_t bytes = 0;
  for (const std::string& column : columns_) bytes += column.size();
  return bytes;
}

std::string ColumnWriter::Finish(Compressor& compressor) {
  std::string piece;
  for (std::string& column : columns_) {
    PutVarint(piece, column.size());
    PutBytes(piece, compressor.Compress(std::exchange(column, {}), kCompressionLevel));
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

void PackedKey::AppendTo(std::string& out) const {
  out += head;
  out.resize(out.size() + 2 * digits.size());
  char* next = out.data() + out.size() - 2 * digits.size();
  for (const char byte : digits) {
    std::memcpy(next, kDigitsOfByte[static_cast<std::uint8_t>(byte)].data(), 2);
    next += 2;
  }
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
