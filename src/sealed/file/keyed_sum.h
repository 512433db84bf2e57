#pragma once

// A sum of keyed hashes, which tells whether two collections are the same, in whatever order they
// come. Nobody who lacks the key can choose items whose hashes cancel. Sums are never stored, so
// they are no part of the format.

#include <array>
#include <cstdint>
#include <string_view>

#include "tallyfold/runtime.h"
#include "tallyfold/types.h"

namespace tallyfold::sealed {

// One thread at a time may call it.
class KeyedSum {
 public:
  using Total = std::array<std::uint64_t, 4>;

  // Draws a key.
  explicit KeyedSum(Runtime& runtime);
  // Nothing, under the same key.
  KeyedSum Zero() const { return KeyedSum(key_); }
  bool SharesKeyWith(const KeyedSum& other) const { return key_ == other.key_; }

  // An item is a hash, and a little or a lot that goes with it. With up to 22 more bytes it takes
  // one block of SHA-256.
  enum class Item : std::uint8_t { kWrite, kDeletion, kPiece, kNode };
  void Add(Item item, const Hash& hash, std::string_view place, std::string_view rest = {});
  // What was summed under the same key.
  void Add(const Total& total);
  // Does the hashing that was put off, and frees its memory.
  const Total& Settle();

 private:
  explicit KeyedSum(const Hash& key) : key_(key) {}

  Hash key_;
  ByteList pending_;
  Total total_{};
};

}  // namespace tallyfold::sealed
