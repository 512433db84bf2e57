#pragma once

#include <string_view>
#include <vector>

#include "merkle/sparse_tree.h"

namespace tallyfold {

// Hashes a subtree of any size from its entries, in a few hundred KiB. For one thread.
class SubtreeHasher {
 public:
  explicit SubtreeHasher(const Prefix& top) : at_(top) {}

  // The hashes ascend, and lie under the top.
  void Add(const Hash& key_hash, std::string_view value);
  // The last call.
  Subtree Finish();

 private:
  void HashValues();
  // Hashes and forgets the first leaves, which are all those of a node at this depth.
  Subtree Take(std::size_t count, std::size_t depth);
  // Finishes the node that is being filled, and those above it as far as `depth`.
  Subtree RiseTo(std::size_t depth);

  Prefix at_;                   // The node that is being filled.
  std::vector<Subtree> lefts_;  // For each step down to it, what lies to the left.
  std::vector<Hash> key_hashes_;
  std::vector<Hash> leaves_;
  ByteList values_;  // Of the last keys, which have no leaves yet.
};

}  // namespace tallyfold
