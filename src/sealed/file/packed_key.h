#pragma once

// A key in half its bytes, if it ends with a long run of lower-case hex digits, as most names do:
//
//   among the heads   its head (bytes), and half the length of its tail (varint)
//   among the digits  the tail, which is an even run of such digits, as two a byte

#include <cstddef>
#include <string_view>

#include "base/coding.h"
#include "sealed/file/byte_sink.h"

namespace tallyfold::sealed {

// The two outputs may be one.
void PackKey(std::string_view key, ByteSink& heads, ByteSink& digits);

struct PackedKey {
  std::string_view head;
  std::string_view digits;

  static PackedKey Read(Reader& heads, Reader& digits) {
    return {.head = heads.ReadBytes(), .digits = digits.ReadRaw(heads.ReadVarint())};
  }
  // Of the key.
  std::size_t size() const { return head.size() + 2 * digits.size(); }
  // Appends the key, and gives it as it lies there.
  std::string_view AppendTo(ByteSink& out) const;
  friend bool operator==(const PackedKey&, const PackedKey&) = default;
};

}  // namespace tallyfold::sealed
