#pragma once

// A table has one entry for each key that a transaction wrote, deletions included. If a transaction
// wrote a key twice, only the second write counts, so no two entries share a position.

#include <compare>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <string_view>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::sealed {

// Entries sort by these fields, in this order.
struct Position {
  Hash key_hash;
  Version version{};
  std::uint32_t index = 0;  // Of the transaction, within its version.

  // After every write of that key up to that version, and before every later one.
  static Position EndOf(const Hash& key_hash, Version version) {
    return {key_hash, version, std::numeric_limits<std::uint32_t>::max()};
  }
  friend bool operator==(const Position&, const Position&) = default;
  // Neighbours are often of one key, and equal hashes are quicker to tell than to order.
  friend std::strong_ordering operator<=>(const Position& a, const Position& b) {
    if (a.key_hash != b.key_hash) return a.key_hash <=> b.key_hash;
    return a.version != b.version ? a.version <=> b.version : a.index <=> b.index;
  }
};

// It points into whatever gave it.
struct Entry {
  Position position;
  std::string_view key;
  std::optional<std::string_view> value;  // Empty for a deletion.

  friend bool operator==(const Entry&, const Entry&) = default;
};

// Gives the entries of a version's transactions from `first_index` on, in order of transaction.
// They point into `write_sets`. If a write set is malformed, it gives none and returns kCorrupt.
Status ForEachEntry(Version version, std::uint32_t first_index, const ByteList& write_sets,
                    const std::function<void(const Entry&)>& take);

}  // namespace tallyfold::sealed
