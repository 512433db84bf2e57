#pragma once

// The records of one key, or of one tier node, form a skip list that runs back through the change
// log. Each record has a level, and each level is a quarter as common as the one below.
//
// A chain is the list's way in: the newest record, and each older one whose level is higher than
// that of every record after it. It lives with the key, so logging a change reads nothing. The
// records that a new one displaces from the chain become its links. Positions grow with versions,
// so a search compares positions, and reads only records that are newer than the version it wants.

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "tallyfold/types.h"

namespace tallyfold::paged {

inline constexpr std::size_t kChainLevels = 16;

// Positions of records, newest first. Zero is no record's position.
struct Links {
  std::array<std::uint64_t, kChainLevels> positions;
  std::size_t size = 0;

  void Add(std::uint64_t position) { positions[size++] = position; }
  std::uint64_t newest() const { return size == 0 ? 0 : positions[0]; }
  // The oldest at or after `bound`, or zero.
  std::uint64_t OldestFrom(std::uint64_t bound) const;
};

// A key's chain may start with a byte of heat. No real log has a record at so low a position
// that its first byte could be taken for that, and any other chain is given a heat of zero.
inline constexpr std::uint8_t kMostHeat = 127;
inline bool HasHeat(std::string_view chain) {
  return !chain.empty() && static_cast<std::uint8_t>(chain[0]) <= kMostHeat;
}

// A record's level is a function of its owner and version, so replay arrives at the same chain.
std::size_t LevelOf(std::uint64_t owner, Version version);

Links LinksOf(std::string_view chain);
// The position of the newest record, or zero.
std::uint64_t HeadOf(std::string_view chain);

// Adds a record to the chain, and returns the links that the record must hold. Records before
// `horizon` are forgotten, and so is the heat.
Links ExtendChain(std::string& chain, std::uint64_t position, std::size_t level,
                  std::uint64_t horizon);

}  // namespace tallyfold::paged
