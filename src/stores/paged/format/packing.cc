// Each entry is cut into a head, which ends with its chain, and a tail.
//
//   packed   varint count, column of the heads' lengths, column of the tails', the heads, the tails
//   pieces   for each length, shortest first, the pieces of that length: as a column for each of
//            their bytes, or end to end if they are few
//   column   a width in bits, the least value unless the width is 8, then each value less the
//            least, from the low bits up and padded to a byte

#include "stores/paged/format/packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "stores/paged/format/entry.h"

namespace tallyfold::paged {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kLongestPiece = UINT8_MAX;
// Fewer rows than this would not pay for the columns' headers.
constexpr std::size_t kLeastRows = 4;
// Values move eight at a time, as one word.
constexpr std::size_t kWordBytes = 8;
// The ranges of this many columns are found together.
constexpr std::size_t kLanes = 16;
using Lanes [[gnu::vector_size(kLanes)]] = std::uint8_t;

// The values of one column, with room after them for a whole last word.
class Column {
 public:
  explicit Column(std::size_t most) : values_(most + kWordBytes) {}

  std::uint8_t* values() { return values_.data(); }

  // Needs room for `count` bytes, two more and a word. Returns the end of what it wrote.
  char* Put(std::size_t count, std::uint8_t least, std::uint8_t most, char* out) {
    const unsigned width = std::bit_width(static_cast<unsigned>(most - least));
    if (width == 8) least = 0;
    *out++ = static_cast<char>(width);
    if (width < 8) *out++ = static_cast<char>(least);
    if (width == 0) return out;
    std::memset(&values_[count], least, kWordBytes);
    for (std::size_t i = 0; i < count; i += kWordBytes) {
      const std::uint64_t word = Squeeze(WordAt(&values_[i]) - EachByte(least), width);
      std::memcpy(out + i / kWordBytes * width, &word, kWordBytes);
    }
    return out + (count * width + 7) / 8;
  }

  // Returns where the values are, of which whole vectors may be loaded: in the reader's own bytes
  // if they need no decoding, and otherwise at `values`. That needs room for a whole last word.
  static const std::uint8_t* Read(std::size_t count, Reader& reader, std::uint8_t* values) {
    const unsigned width = reader.ReadByte();
    if (width > 8) reader.Fail();
    const std::uint64_t least = width < 8 ? EachByte(reader.ReadByte()) : 0;
    const std::string_view bytes = reader.ReadRaw((count * width + 7) / 8);
    if (!reader.ok()) return values;
    if (width == 8) {
      if (reader.rest().size() >= kLanes)
        return reinterpret_cast<const std::uint8_t*>(bytes.data());
      bytes.copy(reinterpret_cast<char*>(values), count);
      return values;
    }
    if (width == 0) {
      for (std::size_t i = 0; i < count; i += kWordBytes)
        std::memcpy(&values[i], &least, kWordBytes);
      return values;
    }
    const std::size_t readable_bytes = bytes.size() + reader.rest().size();
    for (std::size_t i = 0, at = 0; i < count; i += kWordBytes, at += width) {
      std::uint64_t word = 0;
      if (at + kWordBytes <= readable_bytes) {
        word = WordAt(bytes.data() + at);
      } else {
        bytes.substr(at).copy(reinterpret_cast<char*>(&word), width);
      }
      word = Spread(word, width) + least;
      std::memcpy(&values[i], &word, kWordBytes);
    }
    return values;
  }

 private:
  static std::uint64_t EachByte(std::uint8_t byte) { return byte * 0x0101010101010101U; }
  static std::uint64_t LowBits(unsigned count) { return (std::uint64_t{1} << count) - 1; }
  static std::uint64_t WordAt(const void* bytes) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes, kWordBytes);
    return word;
  }
  // Closes the gaps between eight bytes of `width` bits: within pairs, then fours, then all eight.
  static std::uint64_t Squeeze(std::uint64_t word, unsigned width) {
    word = (word & 0x00ff00ff00ff00ff) | (word >> 8 & 0x00ff00ff00ff00ff) << width;
    word = (word & 0x0000ffff0000ffff) | (word >> 16 & 0x0000ffff0000ffff) << 2 * width;
    return (word & 0x00000000ffffffff) | (word >> 32) << 4 * width;
  }
  // Undoes that, and ignores any bits above the eight values.
  static std::uint64_t Spread(std::uint64_t word, unsigned width) {
    const std::uint64_t fours = LowBits(4 * width);
    const std::uint64_t pairs = LowBits(2 * width) * 0x0000000100000001;
    const std::uint64_t ones = LowBits(width) * 0x0001000100010001;
    word = (word & fours) | (word >> 4 * width & fours) << 32;
    word = (word & pairs) | (word >> 2 * width & pairs) << 16;
    return (word & ones) | (word >> width & ones) << 8;
  }

  std::vector<std::uint8_t> values_;
};

// All the heads, or all the tails.
struct Pieces {
  std::vector<std::uint8_t> lengths;
  std::vector<std::uint32_t> offsets;  // In the body.

  // Visits the offsets of the pieces of each length, shortest first.
  template <typename Visit>
  void ForEachLength(Visit visit) const {
    std::vector<std::uint32_t> rows(lengths.size());
    for (std::size_t length = 0, next = 0; length <= kLongestPiece; length = next) {
      std::size_t count = 0;
      next = kLongestPiece + 1;
      for (std::size_t i = 0; i < lengths.size(); ++i) {
        rows[count] = offsets[i];
        count += lengths[i] == length ? 1 : 0;
        next = std::min<std::size_t>(next, lengths[i] > length ? lengths[i] : next);
      }
      visit(length, std::span<const std::uint32_t>(rows).first(count));
    }
  }
};

std::array<Pieces, 2> Cut(std::string_view body) {
  constexpr std::size_t kUsualEntries = 64;
  std::array<Pieces, 2> sides;
  for (Pieces& side : sides) {
    side.lengths.reserve(kUsualEntries);
    side.offsets.reserve(kUsualEntries);
  }
  Reader reader(body);
  EntryView entry;
  for (std::size_t offset = 0; !reader.done();) {
    ReadEntry(reader, entry);
    TF_CHECK(reader.ok());
    const std::size_t head_end = entry.chain.data() + entry.chain.size() - body.data();
    const std::size_t end = offset + entry.encoded.size();
    // An entry that is too long for one head and tail takes several.
    while (offset < end) {
      for (const auto& [side, limit] :
           {std::pair(&sides[0], head_end), std::pair(&sides[1], end)}) {
        side->lengths.push_back(std::min(std::max(limit, offset) - offset, kLongestPiece));
        side->offsets.push_back(offset);
        offset += side->lengths.back();
      }
    }
  }
  return sides;
}

// The rows are offsets in `bytes`, which must go on for kLanes past each of them.
char* PutColumns(const char* bytes, std::span<const std::uint32_t> rows, std::size_t length,
                 Column& column, char* out) {
  Lanes least{};
  Lanes most{};
  for (std::size_t at = 0; at < length; ++at, ++bytes) {
    const std::size_t lane = at % kLanes;
    if (lane == 0) {
      most = Lanes{};
      least = ~most;
      for (const std::uint32_t row : rows) {
        Lanes values;
        std::memcpy(&values, &bytes[row], kLanes);
        least = values < least ? values : least;
        most = values > most ? values : most;
      }
    }
    if (least[lane] != most[lane]) {
      std::uint8_t* value = column.values();
      for (const std::uint32_t row : rows) *value++ = bytes[row];
    }
    out = column.Put(rows.size(), least[lane], most[lane], out);
  }
  return out;
}

using Square = std::array<Lanes, kLanes>;

// Weaving the two halves together four times over swaps rows for columns.
void Transpose(Square& square) {
#pragma GCC unroll 4
  for (int round = 0; round < 4; ++round) {
    Square woven;
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kLanes / 2; ++i) {
      const Lanes a = square[i];
      const Lanes b = square[i + kLanes / 2];
      woven[2 * i] =
          __builtin_shufflevector(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      woven[2 * i + 1] = __builtin_shufflevector(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29,
                                                 14, 30, 15, 31);
    }
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kLanes; ++i) square[i] = woven[i];
  }
}

}  // namespace

std::string PackBody(std::string_view body) {
  std::string padded;
  padded.reserve(body.size() + kLanes);
  padded.append(body).append(kLanes, '\0');
  const std::array<Pieces, 2> sides = Cut(body);
  const std::size_t count = sides[0].lengths.size();
  std::string packed;
  PutVarint(packed, count);
  const std::size_t count_bytes = packed.size();
  packed.resize(count_bytes + 2 * (count + 2) + body.size() + body.size() * 2 / kLeastRows +
                kWordBytes);
  char* out = &packed[count_bytes];

  Column column(count);
  for (const Pieces& side : sides) {
    std::ranges::copy(side.lengths, column.values());
    const auto [least, most] =
        std::ranges::minmax(std::span(column.values(), std::max<std::size_t>(count, 1)));
    out = column.Put(count, least, most, out);
  }
  for (const Pieces& side : sides) {
    side.ForEachLength([&](std::size_t length, std::span<const std::uint32_t> rows) {
      if (rows.size() >= kLeastRows) {
        out = PutColumns(padded.data(), rows, length, column, out);
      } else {
        for (const std::uint32_t row : rows) out += body.copy(out, length, row);
      }
    });
  }
  packed.resize(out - packed.data());
  return packed;
}

[[gnu::flatten]] void Unpacker::ReadRows(Reader& reader, std::span<const std::uint32_t> offsets,
                                         std::size_t length, char* body) {
  const std::size_t rows = offsets.size();
  if (rows < kLeastRows) {
    for (const std::uint32_t offset : offsets) reader.ReadRaw(length).copy(body + offset, length);
    return;
  }
  const std::size_t stride = RoundUp(rows, kLanes);
  if (columns_.size() < stride * length) columns_.resize(stride * length);
  std::array<const std::uint8_t*, kLongestPiece> columns;
  std::uint8_t* const decoded = columns_.data();
  Reader own = reader;  // A copy can stay in registers, whatever bytes are stored meanwhile.
  for (std::size_t at = 0; at < length; ++at) {
    columns[at] = Column::Read(rows, own, decoded + at * stride);
  }
  reader = own;

  if (length < kLanes) {
    for (std::size_t at = 0; at < length; ++at) {
      const std::uint8_t* value = columns[at];
      for (const std::uint32_t offset : offsets) body[offset + at] = static_cast<char>(*value++);
    }
    return;
  }
  for (std::size_t next = 0; next < length; next += kLanes) {
    // The last square overlaps the one before it.
    const std::size_t at = std::min(next, length - kLanes);
    for (std::size_t first = 0; first < rows; first += kLanes) {
      Square square;
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kLanes; ++i) {
        std::memcpy(&square[i], columns[at + i] + first, kLanes);
      }
      Transpose(square);
      for (std::size_t i = 0; i < std::min(kLanes, rows - first); ++i) {
        std::memcpy(body + offsets[first + i] + at, &square[i], kLanes);
      }
    }
  }
}

bool Unpacker::Unpack(std::string_view packed, std::size_t limit_bytes, std::string& body) {
  Reader reader(packed);
  return UnpackNext(reader, limit_bytes, body) && reader.done();
}

bool Unpacker::UnpackNext(Reader& reader, std::size_t limit_bytes, std::string& body) {
  const std::uint64_t count = reader.ReadVarint();
  if (count > limit_bytes) return false;
  lengths_.resize(2 * count + kWordBytes);
  const std::array lengths{std::span(lengths_).first(count),
                           std::span(lengths_).subspan(count, count)};
  for (const std::span<std::uint8_t> side : lengths) {
    std::memmove(side.data(), Column::Read(count, reader, side.data()), count);
  }
  if (!reader.ok()) return false;

  // A counting sort. Each length has first its count, then its start, and at last its end.
  std::array<std::array<std::uint32_t, kLongestPiece + 1>, 2> places{};
  std::array<std::size_t, 2> shortest{kLongestPiece, kLongestPiece};
  std::array<std::size_t, 2> longest{};
  std::uint32_t start = 0;
  for (const int side : {0, 1}) {
    for (const std::size_t length : lengths[side]) {
      ++places[side][length];
      shortest[side] = std::min(shortest[side], length);
      longest[side] = std::max(longest[side], length);
    }
    for (std::size_t length = shortest[side]; length <= longest[side]; ++length) {
      start += std::exchange(places[side][length], start);
    }
  }
  offsets_.resize(2 * count);
  std::size_t size_bytes = 0;
  for (std::size_t i = 0; i < count; ++i) {
    offsets_[places[0][lengths[0][i]]++] = size_bytes;
    offsets_[places[1][lengths[1][i]]++] = size_bytes + lengths[0][i];
    size_bytes += lengths[0][i] + lengths[1][i];
  }
  if (size_bytes > limit_bytes) return false;

  body.reserve(std::bit_ceil(size_bytes) - 1);
  body.resize(size_bytes);
  start = 0;
  for (const int side : {0, 1}) {
    for (std::size_t length = shortest[side]; length <= longest[side]; ++length) {
      const std::uint32_t end = places[side][length];
      if (end == start) continue;
      ReadRows(reader, std::span(offsets_).subspan(start, end - start), length, body.data());
      start = end;
    }
  }
  return reader.ok();
}

std::optional<std::string> UnpackBody(std::string_view packed, std::size_t limit_bytes) {
  std::string body;
  if (!Unpacker().Unpack(packed, limit_bytes, body)) return std::nullopt;
  return body;
}

}  // namespace tallyfold::paged
