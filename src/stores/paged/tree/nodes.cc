#include "stores/paged/tree/nodes.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kChainMemoryBytes = 64;
constexpr std::size_t kJoinsPerBatch = 512;
// In the shape of a bucket's root.
constexpr std::uint8_t kDeltaFollowsFlag = 1 << 7;

}  // namespace

Nodes::~Nodes() {
  for (Node* block : blocks_) pool_.Free(block, kBlockBytes);
}

std::size_t Nodes::memory_bytes() const {
  return blocks_.size() * BlockPool::Footprint(kBlockBytes) + chained_.size() * kChainMemoryBytes;
}

void Nodes::Grow(std::size_t size) {
  TF_CHECK(size <= UINT32_MAX);
  size_ = std::max(size_, size);
  while (blocks_.size() * kBlockNodes < size_) {
    blocks_.push_back(static_cast<Node*>(pool_.Allocate(kBlockBytes)));
    std::uninitialized_default_construct_n(blocks_.back(), kBlockNodes);
  }
}

// All the keys go down a level together, so that their cache misses overlap.
std::vector<Reached> Nodes::FindBuckets(std::span<const std::uint64_t> tops) const {
  const Nodes& nodes = *this;
  std::vector<Reached> found(tops.size(), {kRootNode, kShardBits});
  for (bool moved = true; moved;) {
    moved = false;
    for (std::size_t i = 0; i < tops.size(); ++i) {
      const Node& node = nodes[found[i].id];
      if (!node.inner()) continue;
      found[i].id = node.child(Place{.depth = found[i].depth++}.GoesRight(tops[i]));
      __builtin_prefetch(&nodes[node.child(false)]);
      __builtin_prefetch(&nodes[node.child(false)].location);
      __builtin_prefetch(&nodes[node.child(true)].location);
      moved = true;
    }
  }
  return found;
}

std::string& Nodes::MutableChain(Node& tier) {
  if (tier.kind == Node::Kind::kInner) {
    chained_.push_back({.split_position = std::exchange(tier.location, chained_.size())});
    tier.kind = Node::Kind::kChained;
  }
  return chained_[tier.location].chain;
}

Result<std::size_t> Nodes::Rehash(NodeId top) {
  Nodes& nodes = *this;
  std::vector<std::vector<NodeId>> inner_levels;
  std::vector<NodeId> level;
  if (nodes[top].inner()) level.push_back(top);
  std::size_t count = 1;
  while (!level.empty()) {
    count += 2 * level.size();
    if (count > size_ || kShardBits + inner_levels.size() >= kMaxBucketDepth) {
      return Error(Code::kCorrupt, "a checkpoint's nodes do not form a tree");
    }
    std::vector<NodeId> below;
    for (const NodeId id : level) {
      for (const bool right : {false, true}) {
        if (nodes[nodes[id].child(right)].inner()) below.push_back(nodes[id].child(right));
      }
    }
    inner_levels.push_back(std::move(level));
    level = std::move(below);
  }

  std::vector<Subtree> pairs;
  for (; !inner_levels.empty(); inner_levels.pop_back()) {
    for (std::span<const NodeId> rest = inner_levels.back(); !rest.empty();) {
      const auto batch = rest.first(std::min(rest.size(), kJoinsPerBatch));
      rest = rest.subspan(batch.size());
      pairs.clear();
      for (const NodeId id : batch) {
        pairs.push_back(nodes[nodes[id].child(false)].subtree);
        pairs.push_back(nodes[nodes[id].child(true)].subtree);
      }
      JoinPairs(pairs, std::span(pairs).first(batch.size()));
      for (std::size_t i = 0; i < batch.size(); ++i) nodes[batch[i]].subtree = pairs[i];
    }
  }
  return count;
}

void Nodes::Encode(NodeId id, std::string_view delta, std::string& out) const {
  const Node& node = (*this)[id];
  if (!node.inner()) return EncodeBucket(id, node.subtree, node.page(), delta, out);
  PutVarint(out, id);
  PutVarint(out, node.link - id);
  PutVarint(out, SplitPosition(node));
  PutBytes(out, ChainOf(node));
}

void Nodes::EncodeBucket(NodeId id, const Subtree& root, PageAddress page, std::string_view delta,
                         std::string& out) {
  PutVarint(out, id);
  PutVarint(out, 0);
  PutFixed64(out, page.word);
  PutByte(out, static_cast<std::uint8_t>(root.shape) | (delta.empty() ? 0 : kDeltaFollowsFlag));
  PutHash(out, root.hash);
  if (!delta.empty()) PutBytes(out, delta);
}

std::string_view Nodes::Decode(NodeId id, Reader& reader) {
  const std::uint64_t distance_to_children = reader.ReadVarint();
  Node& node = (*this)[id];
  if (distance_to_children == 0) {
    node = {.location = reader.ReadFixed64()};
    const std::uint8_t shape = reader.ReadByte();
    node.subtree = {reader.ReadHash(), static_cast<Subtree::Shape>(shape % kDeltaFollowsFlag)};
    if (node.subtree.shape > Subtree::Shape::kInner) reader.Fail();
    return shape >= kDeltaFollowsFlag ? reader.ReadBytes() : "";
  }
  if (distance_to_children >= size_ - id - 1) {
    reader.Fail();
    return {};
  }
  // A later file repeats a node, whose split never changes.
  const std::uint64_t split_position = reader.ReadVarint();
  if (!node.inner()) node = {.kind = Node::Kind::kInner, .location = split_position};
  node.link = id + distance_to_children;
  if (const std::string_view chain = reader.ReadBytes(); !chain.empty()) MutableChain(node) = chain;
  return {};
}

}  // namespace tallyfold::paged
