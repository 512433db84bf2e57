#pragma once

#include <cstdint>
#include <random>

#include "tallyfold/runtime.h"

namespace tallyfold::chaos {

// One thread at a time may throw them.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  std::uint64_t Below(std::uint64_t bound) { return random_() % bound; }
  bool OneIn(std::uint64_t times) { return Below(times) == 0; }
  Duration Between(Duration least, Duration most) {
    return least + Duration(Below((most - least).count() + 1));
  }
  template <typename Items>
  auto Pick(const Items& items) {
    return items[Below(std::size(items))];
  }
  // Other dice, whose throws do not depend on when these are thrown.
  Dice Fork() { return Dice(random_()); }
  std::mt19937_64& generator() { return random_; }

 private:
  std::mt19937_64 random_;
};

}  // namespace tallyfold::chaos
