#pragma once

// A mark is the hash of a node at one depth of a shard's tree. A piece has every mark after its
// last version, and for each version the marks that it replaced, so a reader rewinds it.
//
//   piece   = depth (byte), versions (varint), each version, then every mark from left to right
//   version = a varint count, and for each mark that it replaced the number of marks passed over
//             (varint) and the hash
//
// No hash covers a subtree's shape, and false leaves among empty subtrees can give a true root. So
// marks are all inner nodes, and carry no shape. Versions that cannot have such marks get a piece
// of the shard's own depth, which has none.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::sealed {

inline constexpr std::size_t kMarksPieceBytes = 2 << 20;

enum class MarksDepth : std::uint8_t { kNone = kShardBits, kShallow = 10, kDeep = 16 };
constexpr std::size_t MarkCount(MarksDepth depth) {
  return depth == MarksDepth::kNone ? 0 : std::size_t{1} << (static_cast<int>(depth) - kShardBits);
}

// Asks for an encoded piece that starts with `first`, and ends by `last`.
struct MarksRequest {
  static constexpr std::uint64_t kMostVersions = 1 << 16;

  std::uint8_t shard = 0;
  Version first{1};
  Version last{1};
  std::size_t limit_bytes = 0;
};

// A plain value.
struct MarksPiece {
  struct Replaced {
    std::uint16_t slot = 0;
    Hash before;

    friend bool operator==(const Replaced&, const Replaced&) = default;
  };

  MarksDepth depth = MarksDepth::kNone;
  Version first{1};
  std::vector<Replaced> replaced;   // By version, and then by slot.
  std::vector<std::uint32_t> ends;  // For each version, in `replaced`.
  std::vector<Hash> marks;          // After the last version.

  // It hashes nothing, and takes at most a few times the memory of its bytes.
  static Result<MarksPiece> Decode(Version first, std::string_view bytes);
  std::string Encode() const;

  Version last() const { return Version{Number(first) + ends.size() - 1}; }
  // About what it takes to hold and prove the versions, apart from `marks`.
  std::size_t plain_bytes() const { return (replaced.size() + ends.size()) * sizeof(Replaced); }
  std::size_t memory_bytes() const { return plain_bytes() + marks.size() * sizeof(Hash); }
  // `later` is of the same depth, and starts just after this ends.
  void Append(const MarksPiece& later);
  // The versions from `from`, which is one of its own, up to `to` or until the limit is reached.
  MarksPiece Within(Version from, Version to, std::size_t limit_bytes) const;

  // For any of its versions, and for the one before them.
  std::vector<Hash> MarksAt(Version version) const;
  // The shard's root before the first version, and after each. There must be marks.
  std::vector<Hash> Roots() const;

  std::span<const Replaced> ReplacedBy(std::size_t number) const;
  friend bool operator==(const MarksPiece&, const MarksPiece&) = default;
};

}  // namespace tallyfold::sealed
