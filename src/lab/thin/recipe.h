#pragma once

// A recipe says how to make some bytes again. It is a list of steps, each of them literal bytes and
// then a run of generated entries: a count and, unless that is zero, a slot of the index and a
// position in it. How an entry is spelt is left to the codec.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "lab/thin/key_index.h"

namespace tallyfold::thin {

struct Place {
  std::uint64_t slot = 0;
  std::uint64_t position = 0;
  friend bool operator==(const Place&, const Place&) = default;
};

// Looks in the index, and is quickest in the index's order. For one thread.
class Cursor {
 public:
  struct Found {
    Place place;
    std::uint32_t number = 0;
  };

  explicit Cursor(const KeyIndex& index) : index_(index) {}

  const GeneratedEntries& entries() const { return index_.entries(); }
  // Nothing unless the index lists the key.
  Result<std::optional<Found>> Find(std::string_view key);
  // The result lasts until the next call.
  Result<std::span<const std::uint32_t>> Numbers(Place first, std::uint64_t count);

 private:
  Status Load(std::uint64_t slot);

  const KeyIndex& index_;
  std::optional<std::uint64_t> slot_;
  KeyIndex::Slot numbers_;
  std::size_t next_ = 0;  // The position after the key that was found last.
  std::string next_key_;
};

class RecipeWriter {
 public:
  void AddLiteral(std::string_view bytes);
  void AddEntry(Place place);
  // Gives the recipe, and starts another.
  std::string Take();

 private:
  void EndStep();

  std::string steps_;
  std::string literal_;
  Place first_;
  std::uint64_t count_ = 0;
};

// Appends the entries of these numbers, as one kind of file has them.
using Spelling = void (*)(const GeneratedEntries& entries, std::span<const std::uint32_t> numbers,
                          ByteList& out);

Result<std::string> FollowRecipe(std::string_view recipe, Cursor& cursor, Spelling spell);

}  // namespace tallyfold::thin
