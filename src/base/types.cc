#include "tallyfold/types.h"

#include "base/check.h"

namespace tallyfold {

Prefix Prefix::Of(const Hash& hash, std::size_t length) {
  TF_CHECK(length <= 256);
  Prefix prefix{.bits = {}, .length = static_cast<std::uint16_t>(length)};
  const std::size_t whole_bytes = length / 8;
  std::memcpy(prefix.bits.bytes.data(), hash.bytes.data(), whole_bytes);
  if (length % 8 != 0) {
    prefix.bits.bytes[whole_bytes] = hash.bytes[whole_bytes] & (0xff00 >> (length % 8));
  }
  return prefix;
}

Prefix Prefix::Nth(std::uint64_t index, std::size_t length) {
  TF_CHECK(length <= 64);
  Prefix prefix{.bits = {}, .length = static_cast<std::uint16_t>(length)};
  const std::uint64_t word = length == 0 ? 0 : __builtin_bswap64(index << (64 - length));
  std::memcpy(prefix.bits.bytes.data(), &word, sizeof(word));
  return prefix;
}

Prefix Prefix::Child(bool right) const {
  TF_CHECK(length < 256);
  Prefix child = *this;
  if (right) child.bits.bytes[length / 8] |= 0x80 >> (length % 8);
  ++child.length;
  return child;
}

void ByteList::Append(const ByteList& other) {
  const std::size_t shift = bytes_.size();
  bytes_.append(other.bytes_);
  for (const std::size_t end : other.ends_) ends_.push_back(shift + end);
}

}  // namespace tallyfold
