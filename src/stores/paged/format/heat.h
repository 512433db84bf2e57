#pragma once

// A key's heat is a count of its changes, which halves whenever its shard's log grows by a
// half-life. It is kept at the start of the key's chain, so it is known for keys that are not
// cached, and after a restart. It decides only what stays in memory.
//
// Warmth is the logarithm of the heat, plus the position in half-lives. It does not change while a
// key rests, so the warmths of keys that were seen at different times can be compared.

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

namespace tallyfold::paged {

using Warmth = float;
inline constexpr Warmth kNeverChanged = -std::numeric_limits<Warmth>::infinity();

class HeatScale {
 public:
  explicit HeatScale(std::uint64_t half_life_bytes)
      : half_lives_per_byte_(1 / static_cast<double>(half_life_bytes)) {}

  // Of a key that has changed once, at this position.
  Warmth At(std::uint64_t position) const {
    return static_cast<Warmth>(static_cast<double>(position) * half_lives_per_byte_);
  }
  Warmth Of(std::string_view chain) const;
  // Counts the change that has just extended the chain, which left it with no heat.
  void Count(std::string& chain, Warmth before) const;

 private:
  double half_lives_per_byte_;
};

}  // namespace tallyfold::paged
