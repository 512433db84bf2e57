#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "merkle/sparse_tree.h"

namespace tallyfold::sealed {

// The bits of `hash` from `begin` to `end`, as a number.
std::size_t BitsOf(const Hash& hash, std::size_t begin, std::size_t end);

// Some whole levels of the state's tree, below one node.
struct TreePart {
  TreePart(const Prefix& place, std::span<const Subtree> lowest);
  // Empty unless it has a node with this hash at this place, and its children.
  std::span<const Subtree> ChildrenOf(const Prefix& place, const Hash& hash) const;
  std::size_t memory_bytes() const { return nodes.size() * sizeof(Subtree); }

  Prefix top;
  std::vector<Subtree> nodes;  // The children of node N are 2N and 2N + 1.
};

// Keeps the parts that were used last. A part is found by a node's hash, so it serves any version
// that has that node, and can never be out of date. Any thread may call it.
class PartCache {
 public:
  // It takes no part that is larger than 1 / `least_parts` of its memory.
  PartCache(std::size_t memory_bytes, std::size_t least_parts)
      : memory_bytes_(memory_bytes), largest_bytes_(memory_bytes / least_parts) {}

  // A part that has the node's children, or null.
  std::shared_ptr<const TreePart> Find(const Prefix& place, const Hash& hash);
  void Add(std::shared_ptr<const TreePart> part);

 private:
  const std::size_t memory_bytes_;
  const std::size_t largest_bytes_;
  std::mutex mutex_;                                  // Guards the rest.
  std::list<std::shared_ptr<const TreePart>> parts_;  // The last one used comes first.
  std::size_t held_bytes_ = 0;
};

}  // namespace tallyfold::sealed
