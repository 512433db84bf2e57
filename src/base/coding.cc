#include "base/coding.h"

#include "base/check.h"

namespace tallyfold {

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
