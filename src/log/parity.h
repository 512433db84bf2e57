#pragma once

// Parity of a log's sectors, kept in memory. A change log's frames hold positions that only this
// node knows, so nobody else can supply them, and they live for minutes, so the process that meets
// a bad sector is nearly always the one that wrote it.
//
// A stripe is a run of sectors, folded by XOR into kWidth columns. It gives back any sector that is
// the only bad one of its column, and so any patch of up to kWidth. What it gives must pass that
// sector's own checksum, so wrong parity is merely useless.

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "log/format.h"

namespace tallyfold::logs {

class Segments;

// Any thread may call it.
class Parity {
 public:
  static constexpr std::uint64_t kWidth = 64;

  explicit Parity(Segments& segments) : segments_(segments) {}

  // The disk holds these whole sectors. Those that are covered already are passed over.
  void Add(std::uint64_t first, std::span<const char> bytes);
  void Clear();
  // Comes before the sectors below this one leave the disk, since it reads some. For one thread.
  void DropBelow(std::uint64_t sector);

  // Overwrites `bytes` with the sector as it was written, if it can.
  bool Rebuild(std::uint64_t sector, char* bytes);
  // The first sector from this one on that was rebuilt, and has not been written back since.
  std::optional<std::uint64_t> NextRebuilt(std::uint64_t sector) const;
  void OnWrittenBack(std::uint64_t first, std::uint64_t end);

 private:
  using SectorBytes = std::array<char, kSectorBytes>;
  struct Stripe {
    std::uint64_t end = 0;
    std::vector<char> columns = std::vector<char>(kWidth * kSectorBytes);
    std::bitset<kWidth> lost;  // The columns that have turned out to hold several bad sectors.
  };
  using Stripes = std::map<std::uint64_t, Stripe>;  // By their first sectors.

  // These need mutex_.
  Stripes::iterator StripeOf(std::uint64_t sector);
  std::uint64_t LongestStripe() const;

  // Folds the other sectors of its column, from `first` to `end`, into `sum`.
  Status FoldColumn(std::uint64_t sector, std::uint64_t first, std::uint64_t end, SectorBytes& sum);
  Status FoldRun(std::uint64_t first, std::uint64_t end, std::vector<char>& columns);

  Segments& segments_;
  mutable std::mutex mutex_;  // Guards the rest.
  Stripes stripes_;
  std::uint64_t begin_ = 0;
  std::map<std::uint64_t, SectorBytes> rebuilt_;
};

}  // namespace tallyfold::logs
