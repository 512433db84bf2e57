#pragma once

#include <cstdint>

namespace tallyfold {

inline constexpr std::uint64_t kGoldenGamma = 0x9e3779b97f4a7c15;

// The mixer of SplitMix64, which maps words to words one to one. Stored data depends on it.
constexpr std::uint64_t Mix(std::uint64_t word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

// The multipliers are the inverses of those above.
constexpr std::uint64_t Unmix(std::uint64_t word) {
  word = (word ^ (word >> 31) ^ (word >> 62)) * 0x319642b2d24d8ec3;
  word = (word ^ (word >> 27) ^ (word >> 54)) * 0x96de1b173f119089;
  return word ^ (word >> 30) ^ (word >> 60);
}
static_assert(Unmix(Mix(kGoldenGamma)) == kGoldenGamma);

}  // namespace tallyfold
