#pragma once

// Seeded traffic over generated accounts, for benchmarks and load tests.

#include <cstdint>
#include <random>
#include <utility>

namespace tallyfold {

enum class Skew : std::uint8_t { kZipf, kUniform };

// Picks among `count` items. Zipf has the exponent 0.99, with the ranks scattered over the items.
// With a drift, each rank moves to another item once in that much time, at a moment of its own, so
// the popular items are replaced steadily. Time is in whatever unit the caller counts.
// It is immutable, so any thread may call it with a generator of its own.
class KeyPicker {
 public:
  KeyPicker(std::uint64_t count, Skew skew, std::uint64_t drift_period = 0);

  std::uint64_t Pick(std::mt19937_64& random, std::uint64_t time = 0) const {
    return ItemOfRank(PickRank(random), time);
  }
  // Two different items. The count must be two or more.
  std::pair<std::uint64_t, std::uint64_t> PickPair(std::mt19937_64& random,
                                                   std::uint64_t time = 0) const;

  // Rank 0 is the most popular.
  std::uint64_t ItemOfRank(std::uint64_t rank, std::uint64_t time = 0) const;

 private:
  std::uint64_t PickRank(std::mt19937_64& random) const;

  std::uint64_t count_;
  Skew skew_;
  std::uint64_t drift_period_;
  std::uint64_t stride_;  // Shares no factor with count_, so ranks map to items one to one.
  double lowest_area_;
  double highest_area_;
};

}  // namespace tallyfold
