#include "stores/paged/nodes.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "stores/paged/record.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kChainMemoryBytes = 96;
constexpr std::size_t kJoinsPerBatch = 512;

}  // namespace

std::size_t Nodes::memory_bytes() const {
  return size_ * sizeof(Node) + chains_.size() * kChainMemoryBytes;
}

void Nodes::Grow(std::size_t size) {
  TF_CHECK(size <= UINT32_MAX);
  size_ = std::max(size_, size);
  while (blocks_.size() * kBlockNodes < size_) {
    blocks_.push_back(std::make_unique<std::array<Node, kBlockNodes>>());
  }
}

std::string_view Nodes::chain(NodeId id) const {
  const auto found = chains_.find(id);
  return found == chains_.end() ? std::string_view() : found->second;
}

Result<std::size_t> Nodes::Rehash(NodeId top) {
  Nodes& nodes = *this;
  std::vector<std::vector<NodeId>> inner_levels;
  std::vector<NodeId> level;
  if (nodes[top].inner) level.push_back(top);
  std::size_t count = 1;
  while (!level.empty()) {
    count += 2 * level.size();
    if (count > size_ || kShardBits + inner_levels.size() >= kMaxBucketDepth) {
      return Error(Code::kCorrupt, "a checkpoint's nodes do not form a tree");
    }
    std::vector<NodeId> below;
    for (const NodeId id : level) {
      for (const bool right : {false, true}) {
        if (nodes[nodes[id].child(right)].inner) below.push_back(nodes[id].child(right));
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

void Nodes::Encode(NodeId id, std::string& out) const {
  const Node& node = (*this)[id];
  if (!node.inner) return EncodeBucket(id, node.subtree, node.page(), out);
  PutVarint(out, id);
  PutVarint(out, node.link - id);
  PutVarint(out, node.location);
  PutBytes(out, chain(id));
}

void Nodes::EncodeBucket(NodeId id, const Subtree& root, PageAddress page, std::string& out) {
  PutVarint(out, id);
  PutVarint(out, 0);
  PutFixed64(out, page.word);
  PutSubtree(out, root);
}

void Nodes::Decode(Reader& reader) {
  const std::uint64_t id = reader.ReadVarint();
  const std::uint64_t distance_to_children = reader.ReadVarint();
  if (id >= size_) return reader.Fail();
  Node& node = (*this)[id];
  if (distance_to_children == 0) {
    node = {.location = reader.ReadFixed64()};
    node.subtree = ReadSubtree(reader);
    return;
  }
  if (distance_to_children >= size_ - id - 1) return reader.Fail();
  node = {.inner = true,
          .link = static_cast<NodeId>(id + distance_to_children),
          .location = reader.ReadVarint()};
  if (const std::string_view chain = reader.ReadBytes(); !chain.empty()) chains_[id] = chain;
}

}  // namespace tallyfold::paged
