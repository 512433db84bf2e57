#pragma once

// The arithmetic of the state tree, which is ICS-23's SmtSpec. A key's path is SHA-256(key), top
// bit first, with 0 to the left.
//
//   leaf  = SHA-256(0x00 || SHA-256(key) || SHA-256(value))
//   inner = SHA-256(0x01 || left || right)
//
// An empty subtree is the zero hash at any depth, and a subtree of one leaf is that leaf's hash:
// a leaf floats up until it meets another. These are pure functions.

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "merkle/sha256.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr std::uint8_t kLeafTag = 0x00;
inline constexpr std::uint8_t kInnerTag = 0x01;
inline constexpr std::size_t kMaxTreeDepth = 256;

inline Hash LeafHash(const Hash& key_hash, const Hash& value_hash) {
  return Sha256Node(kLeafTag, key_hash, value_hash);
}
inline Hash InnerHash(const Hash& left, const Hash& right) {
  return Sha256Node(kInnerTag, left, right);
}

// The leaf hash of each key hash and value, across lanes.
void LeafHashes(std::span<const Hash> key_hashes, std::span<const std::string_view> values,
                std::span<Hash> out);
std::vector<Hash> LeafHashes(const EntryList& entries);

// A subtree's hash does not tell whether it floats, so its shape goes with it.
struct Subtree {
  enum class Shape : std::uint8_t { kEmpty, kLeaf, kInner };

  Hash hash;
  Shape shape = Shape::kEmpty;

  static Subtree Leaf(const Hash& hash) { return {hash, Shape::kLeaf}; }
  static Subtree Inner(const Hash& hash) { return {hash, Shape::kInner}; }
  bool empty() const { return shape == Shape::kEmpty; }

  friend bool operator==(const Subtree&, const Subtree&) = default;
};

// Whether two sibling subtrees hold two leaves or more, so that their parent is an inner node.
inline bool JoinIsInner(Subtree::Shape left, Subtree::Shape right) {
  return static_cast<int>(left) + static_cast<int>(right) >= 2;
}

// The parent of two sibling subtrees.
inline Subtree Join(const Subtree& left, const Subtree& right) {
  if (JoinIsInner(left.shape, right.shape)) return Subtree::Inner(InnerHash(left.hash, right.hash));
  return left.empty() ? right : left;
}

// out[i] = Join(children[2 * i], children[2 * i + 1]), across lanes. `out` may start where
// `children` does.
void JoinPairs(std::span<const Subtree> children, std::span<Subtree> out);

// The subtree over a whole level, left to right. Its size is a power of two.
Subtree JoinLevel(std::span<const Subtree> level);

// All the leaves of one subtree, whose root is `depth` levels down. The key hashes are ascending
// and distinct, and share their first `depth` bits.
struct LeafRun {
  std::span<const Hash> key_hashes;
  std::span<const Hash> leaf_hashes;
  std::size_t depth = 0;
};

Subtree RootOf(const LeafRun& run);
// Hashes the runs together, which keeps the lanes full when each is small.
void RootsOf(std::span<const LeafRun> runs, std::span<Subtree> out);
// The subtree `depth` levels down that holds exactly these entries.
Subtree RootOf(const EntryList& entries, std::size_t depth);

// A leaf floats past empty siblings, so a path that was collected down to a fixed depth must
// drop those at its end before it is a proof.
void TrimSiblings(std::vector<Hash>& siblings);

// The root above `node`, which lies siblings.size() levels down `path`. Siblings are top first.
Hash RootAbove(Hash node, const Hash& path, std::span<const Hash> siblings);

// How many leading bits two hashes share: 256 if they are equal.
std::size_t SharedBits(const Hash& a, const Hash& b);

}  // namespace tallyfold
