#pragma once

// The accumulator is an RFC 6962 tree. A leaf's hash is SHA-256(0x00 || leaf), an inner node is
// SHA-256(0x01 || left || right), and the root of no leaves is SHA-256 of nothing. Proofs list
// their hashes from the bottom up, as the RFC does.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/worker_pool.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr char kAccumulatorLeafTag = 0x00;
Hash AccumulatorLeafHash(std::string_view leaf);

// The complete subtree over the leaves [index << level, (index + 1) << level). Once it exists it
// never changes.
struct AccumulatorNode {
  std::uint32_t level = 0;
  std::uint64_t index = 0;

  friend auto operator<=>(const AccumulatorNode&, const AccumulatorNode&) = default;
};

// The nodes that one append completed, by level. Level 0 is the new leaves.
struct CompletedNodes {
  struct Level {
    std::uint64_t first_index = 0;
    std::vector<Hash> hashes;
  };
  std::vector<Level> levels;
};

// All that is needed to go on appending: the roots of the largest complete subtrees, left to
// right, which is one for each set bit of the size. One thread at a time may use it.
class Frontier {
 public:
  Frontier() = default;
  // kCorrupt unless the number of peaks fits the size.
  static Result<Frontier> FromPeaks(std::uint64_t size, std::vector<Hash> peaks);

  std::uint64_t size() const { return size_; }
  const std::vector<Hash>& peaks() const { return peaks_; }
  Hash Root() const;

  // Takes leaf hashes. With `workers`, a large batch is hashed in parallel.
  CompletedNodes Append(std::span<const Hash> leaf_hashes, WorkerPool* workers = nullptr);

  friend bool operator==(const Frontier&, const Frontier&) = default;

 private:
  std::uint64_t size_ = 0;
  std::vector<Hash> peaks_;
};

// The root of a tree with exactly these leaf hashes. Given all the nodes of one level under a
// complete subtree, it is that subtree's root.
Hash AccumulatorRoot(std::span<const Hash> leaf_hashes);

// Fetches the root of a complete subtree that lies within the tree.
using NodeSource = std::function<Result<Hash>(AccumulatorNode)>;

// The frontier as it was at `size` leaves.
Result<Frontier> FrontierAt(std::uint64_t size, const NodeSource& source);

// kInvalid unless index < size.
Result<std::vector<Hash>> ProveInclusion(std::uint64_t index, std::uint64_t size,
                                         const NodeSource& source);

// Leaves that follow one another, with what lies on either side of them.
struct ProvedLeaves {
  const Frontier& start;
  std::span<const Hash> leaf_hashes;  // Not empty.
  std::span<const Hash> last_proof;   // The inclusion proof of the last of them.
};
// The inclusion proofs of some of the run's leaves, in the same tree of `size` leaves. It fetches
// nothing.
Result<std::vector<std::vector<Hash>>> ProveFromLastLeaf(const ProvedLeaves& run,
                                                         std::span<const std::uint64_t> indexes,
                                                         std::uint64_t size);

// The leaf that came next after some older tree, with its inclusion proof in a later one.
struct NextLeaf {
  std::uint64_t index = 0;  // So also the older tree's size.
  Hash hash;
  std::span<const Hash> proof;
};
// Turns a leaf's proof in the older tree into its proof in the later one, of `size` leaves. It
// fetches nothing.
Result<std::vector<Hash>> ExtendInclusion(std::uint64_t index, std::span<const Hash> older_proof,
                                          const NextLeaf& next, std::uint64_t size);

// kInvalid unless old_size <= new_size. Empty when they are equal or the old one is zero.
Result<std::vector<Hash>> ProveConsistency(std::uint64_t old_size, std::uint64_t new_size,
                                           const NodeSource& source);

// A tree as a header names it.
struct TreeHead {
  std::uint64_t size = 0;
  Hash root;
};

// A proof that fails is kCorrupt.
Status VerifyInclusion(const TreeHead& tree, std::uint64_t index, const Hash& leaf_hash,
                       std::span<const Hash> proof);
Status VerifyConsistency(const TreeHead& older, const TreeHead& newer, std::span<const Hash> proof);

// The largest complete subtrees that make up the leaves [begin, end), from left to right.
std::vector<AccumulatorNode> SubtreesOf(std::uint64_t begin, std::uint64_t end);

struct PlacedLeaf {
  std::uint64_t index = 0;
  Hash hash;
};
// Checks many leaves at once. They must ascend, and `between` has the roots of SubtreesOf each gap
// before, between and after them.
Status VerifyLeaves(const TreeHead& tree, std::span<const PlacedLeaf> leaves,
                    std::span<const Hash> between);

}  // namespace tallyfold
