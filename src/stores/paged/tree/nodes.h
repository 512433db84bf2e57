#pragma once

// The tree above a shard's buckets, which is all in memory: two nodes, 96 bytes, for each bucket.
// Buckets split and never merge, so a node keeps its id for good.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/coding.h"
#include "merkle/sparse_tree.h"
#include "stores/paged/cache/block_pool.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/place.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {

inline constexpr NodeId kRootNode = 0;

struct Node {
  // A tier node becomes kChained when its first record is logged.
  enum class Kind : std::uint8_t { kBucket, kInner, kChained };
  enum class Form : std::uint8_t { kWhole, kThin, kBare, kAbsent };
  static constexpr int kSlotBits = 30;

  Subtree subtree;
  Kind kind = Kind::kBucket;
  bool changed = false;   // Since the last checkpoint was captured.
  std::uint8_t heat = 0;  // How often a bucket has been used lately, whether cached or not.
  // An inner node's left child, which the right one follows. For a bucket that is in memory, its
  // form above one more than its slot among the buckets of that form.
  std::uint32_t link = 0;
  //   kBucket    the address of its page, or zero while it is dirty
  //   kInner     the position of the record that split it, or zero if the base has it split
  //   kChained   the index of where that position and its chain are kept
  std::uint64_t location = 0;

  bool inner() const { return kind != Kind::kBucket; }
  NodeId child(bool right) const { return link + (right ? 1 : 0); }
  PageAddress page() const { return {location}; }
  bool dirty() const { return !inner() && location == 0; }

  // Of a bucket.
  Form form() const { return link == 0 ? Form::kAbsent : static_cast<Form>(link >> kSlotBits); }
  std::size_t slot() const { return link % (1 << kSlotBits) - 1; }
  void SetSlot(Form form, std::size_t slot) {
    link = static_cast<std::uint32_t>(form) << kSlotBits | (slot + 1);
  }
};
static_assert(sizeof(Node) == 48);

struct Reached {
  NodeId id;
  std::uint8_t depth;
};

// Not thread-safe.
class Nodes {
 public:
  explicit Nodes(BlockPool& pool) : pool_(pool) { Grow(1); }
  Nodes(const Nodes&) = delete;
  Nodes& operator=(const Nodes&) = delete;
  ~Nodes();

  std::size_t size() const { return size_; }
  std::size_t memory_bytes() const;
  Node& operator[](NodeId id) { return blocks_[id / kBlockNodes][id % kBlockNodes]; }
  const Node& operator[](NodeId id) const { return blocks_[id / kBlockNodes][id % kBlockNodes]; }
  // Never moves a node.
  void Grow(std::size_t size);

  // The bucket of each top. It brings their paths and siblings into the processor's cache.
  std::vector<Reached> FindBuckets(std::span<const std::uint64_t> tops) const;

  std::uint64_t SplitPosition(const Node& inner) const {
    return inner.kind == Node::Kind::kChained ? chained_[inner.location].split_position
                                              : inner.location;
  }
  // Whether it was an inner node when the change log ended at `bound`.
  bool InnerAt(const Node& node, std::uint64_t bound) const {
    return node.inner() && SplitPosition(node) < bound;
  }
  // The chain of a tier node's records.
  std::string_view ChainOf(const Node& tier) const {
    return tier.kind == Node::Kind::kChained ? chained_[tier.location].chain : std::string_view();
  }
  void PrefetchChain(const Node& tier) const {
    if (tier.kind == Node::Kind::kChained) PrefetchLine(&chained_[tier.location].chain);
  }
  std::string& MutableChain(Node& tier);

  // Computes every inner hash at or under `top`. Returns how many nodes that is, or kCorrupt if
  // they are not a tree.
  Result<std::size_t> Rehash(NodeId top);

  // A checkpoint's record of one node. An inner node's hash is left for Rehash.
  void Encode(NodeId id, std::string_view delta, std::string& out) const;
  static void EncodeBucket(NodeId id, const Subtree& root, PageAddress page, std::string_view delta,
                           std::string& out);
  // Reads the rest of the record that starts with this id, and returns the delta.
  std::string_view Decode(NodeId id, Reader& reader);

 private:
  static constexpr std::size_t kBlockNodes = 128;
  static constexpr std::size_t kBlockBytes = kBlockNodes * sizeof(Node);

  struct Chained {
    std::string chain;
    std::uint64_t split_position;
  };

  BlockPool& pool_;
  std::vector<Node*> blocks_;
  std::size_t size_ = 0;
  std::deque<Chained> chained_;
};

// Takes a bucket's slot out of its list, and fills the gap with the last.
template <typename Slot>
Slot TakeSlot(std::vector<Slot>& slots, Nodes& nodes, Node& node) {
  Slot& slot = slots[node.slot()];
  std::swap(slot, slots.back());
  nodes[slot.node].link = node.link;
  node.link = 0;
  Slot taken = std::move(slots.back());
  slots.pop_back();
  return taken;
}

}  // namespace tallyfold::paged
