#include "base/coding.h"

#include <bit>

#include "base/check.h"

namespace tallyfold {

static_assert(std::endian::native == std::endian::little);

void PutLengths(std::string& out, const ByteList& list) {
  PutVarint(out, list.size());
  for (std::size_t i = 0; i < list.size(); ++i) PutVarint(out, list[i].size());
}

void PutByteList(std::string& out, const ByteList& list) {
  PutLengths(out, list);
  out.append(list.bytes());
}

Status Reader::Finish(std::string_view what) const {
  if (!ok_) return Error(Code::kCorrupt, "{} is short or malformed", what);
  if (!done()) return Error(Code::kCorrupt, "{} has {} stray bytes", what, rest_.size());
  return {};
}

std::uint64_t Reader::ReadLongVarint(std::uint8_t first) {
  std::uint64_t value = first & 0x7f;
  // Lengths vary, so a loop would mispredict its end. Up to eight more bytes are taken as one word.
  if (std::uint64_t word = 0; rest_.size() >= sizeof(word)) {
    std::memcpy(&word, rest_.data(), sizeof(word));
    const std::uint64_t ends = ~word & 0x8080808080808080;
    const std::size_t last = std::countr_zero(ends) / 8;
    if (ends != 0 && rest_[last] != 0) {
      rest_.remove_prefix(last + 1);
      word &= ends ^ (ends - 1);
      word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
      word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
      word = (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
      return value | word << 7;
    }
  }
  for (int shift = 7; shift < 64; shift += 7) {
    const std::uint64_t byte = ReadByte();
    // A last byte of zero is a longer spelling of a shorter number.
    if (byte == 0 || (shift == 63 && byte > 1)) break;
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  Fail();
  return 0;
}

ByteList Reader::ReadByteList() {
  const std::size_t count = ReadCount();
  Reader lengths = *this;
  std::uint64_t total_bytes = 0;
  for (std::size_t i = 0; i < count; ++i) total_bytes += ReadCount();
  Reader items(ReadRaw(total_bytes));
  if (!ok_) return {};
  ByteList list;
  list.Reserve(count, total_bytes);
  for (std::size_t i = 0; i < count; ++i) list.Add(items.ReadRaw(lengths.ReadVarint()));
  return list;
}

}  // namespace tallyfold
