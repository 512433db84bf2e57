#pragma once

// Sixteen bytes at a time, in the compiler's own vectors, which every processor that we run on has.

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

namespace tallyfold::sealed {

static_assert(std::endian::native == std::endian::little);

using ByteLanes [[gnu::vector_size(16)]] = std::uint8_t;

inline ByteLanes LoadLanes(const char* bytes) {
  ByteLanes lanes;
  std::memcpy(&lanes, bytes, sizeof(lanes));
  return lanes;
}

// The first lane in which a comparison holds, or else their number.
template <typename Comparison>
std::size_t FirstTrue(Comparison lanes) {
  const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(lanes);
  return (low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high)) / 8;
}

}  // namespace tallyfold::sealed
