#pragma once

// The tree above a shard's buckets, which is all in memory: two nodes, 96 bytes, for each bucket.
// Buckets split and never merge, so a node keeps its id for good.

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/coding.h"
#include "merkle/sparse_tree.h"
#include "stores/paged/page_files.h"
#include "stores/paged/place.h"

namespace tallyfold::paged {

inline constexpr NodeId kRootNode = 0;

struct Node {
  Subtree subtree;
  bool inner = false;
  bool changed = false;   // Since the last checkpoint was captured.
  std::uint8_t heat = 0;  // How often a bucket has been used lately, whether cached or not.
  // An inner node's left child, which the right one follows. For a bucket, one more than its slot
  // in the cache, or zero.
  std::uint32_t link = 0;
  // The position of the record that split an inner node, or zero if the base has it split. For a
  // bucket, the address of its page, or zero while it is dirty.
  std::uint64_t location = 0;

  NodeId child(bool right) const { return link + (right ? 1 : 0); }
  PageAddress page() const { return {location}; }
  bool dirty() const { return !inner && location == 0; }
  // Whether it was an inner node when the change log ended at `bound`.
  bool InnerAt(std::uint64_t bound) const { return inner && location < bound; }
};
static_assert(sizeof(Node) == 48);

// Not thread-safe.
class Nodes {
 public:
  Nodes() { Grow(1); }

  std::size_t size() const { return size_; }
  std::size_t memory_bytes() const;
  Node& operator[](NodeId id) { return (*blocks_[id / kBlockNodes])[id % kBlockNodes]; }
  const Node& operator[](NodeId id) const { return (*blocks_[id / kBlockNodes])[id % kBlockNodes]; }
  // Never moves a node.
  void Grow(std::size_t size);

  // The chain of a tier node's records.
  std::string_view chain(NodeId id) const;
  std::string& MutableChain(NodeId id) { return chains_[id]; }

  // Computes every inner hash at or under `top`. Returns how many nodes that is, or kCorrupt if
  // they are not a tree.
  Result<std::size_t> Rehash(NodeId top);

  // A checkpoint's record of one node. An inner node's hash is left for Rehash.
  void Encode(NodeId id, std::string& out) const;
  static void EncodeBucket(NodeId id, const Subtree& root, PageAddress page, std::string& out);
  void Decode(Reader& reader);

 private:
  static constexpr std::size_t kBlockNodes = 256;

  std::vector<std::unique_ptr<std::array<Node, kBlockNodes>>> blocks_;
  std::size_t size_ = 0;
  std::unordered_map<NodeId, std::string> chains_;  // Never iterated.
};

}  // namespace tallyfold::paged
