#include "stores/paged/tree/nodes.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kChainMemoryBytes = 64;
constexpr std::size_t kJoinsPerBatch = 128;

}  // namespace

Nodes::Nodes(ChunkPool& pool) : nodes_(pool), details_(pool) {
  nodes_.GrowTo(1);
  details_.GrowTo(1);
}

std::size_t Nodes::memory_bytes() const {
  return nodes_.memory_bytes() + details_.memory_bytes() + split_blocks_ * sizeof(SplitBlock) +
         chains_.size() * kChainMemoryBytes;
}

void Nodes::Grow(std::size_t size) {
  TF_CHECK(size <= UINT32_MAX);
  nodes_.GrowTo(size);
}

void Nodes::Shrink(std::size_t size) {
  for (NodeId id = size; id < nodes_.size(); ++id) Blank(nodes_[id]);
  nodes_.ShrinkTo(size);
}

Reached Nodes::FindBucket(std::uint64_t top) const {
  Reached found{top, kRootNode, kShardBits};
  for (; nodes_[found.id].inner; ++found.depth) {
    found.id = nodes_[found.id].child(found.place().GoesRight(top));
  }
  return found;
}

// All the keys go down a level together, so that their cache misses overlap.
std::vector<Reached> Nodes::FindBuckets(std::span<const Hash> key_hashes) const {
  std::vector<Reached> found(key_hashes.size(), {0, kRootNode, kShardBits});
  for (std::size_t i = 0; i < found.size(); ++i) found[i].top = key_hashes[i].top();
  for (bool moved = true; std::exchange(moved, false);) {
    for (Reached& one : found) {
      const Node& node = nodes_[one.id];
      if (!node.inner) continue;
      one.id = node.child(one.place().GoesRight(one.top));
      ++one.depth;
      PrefetchLine(&nodes_[one.id]);
      moved = true;
    }
  }
  return found;
}

Subtree Nodes::SubtreeOf(const Node& node) const {
  if (node.hashed() || !node.inner) return {details_[node.detail].hash, ShapeOf(node)};
  return Join(SubtreeOf(nodes_[node.child(false)]), SubtreeOf(nodes_[node.child(true)]));
}

HashPlan::Future Nodes::PlanSubtree(const Node& node, HashPlan& plan) const {
  if (node.hashed() || !node.inner) {
    const Hash& hash = details_[node.detail].hash;
    PrefetchLine(&hash.bytes.front());
    PrefetchLine(&hash.bytes.back());
    return HashPlan::Known(hash, ShapeOf(node));
  }
  const HashPlan::Future left = PlanSubtree(nodes_[node.child(false)], plan);
  return plan.Join(left, PlanSubtree(nodes_[node.child(true)], plan));
}

std::uint32_t Nodes::NewDetail() {
  if (free_details_.empty()) {
    TF_CHECK(details_.size() >> Node::kDetailBits == 0);
    details_.GrowTo(details_.size() + 1);
    return details_.size() - 1;
  }
  const std::uint32_t index = free_details_.back();
  free_details_.pop_back();
  details_[index] = {};
  return index;
}

void Nodes::SetSubtree(Node& node, const Subtree& subtree) {
  DetailOf(node).hash = subtree.hash;
  node.shape = static_cast<int>(subtree.shape);
}

void Nodes::Unhash(Node& node) {
  if (!node.hashed()) return;
  if (const std::uint64_t chain = details_[node.detail].location; node.inner && chain != 0) {
    chains_[chain].clear();
    free_chains_.push_back(chain);
  }
  free_details_.push_back(node.detail);
  node.detail = node.shape = 0;
}

void Nodes::Blank(Node& node) {
  Unhash(node);
  node = {.changed = node.changed};
}

void Nodes::Split(Node& bucket, std::size_t depth, std::uint64_t position) {
  Blank(bucket);
  bucket.inner = true;
  bucket.link = size();
  Grow(size() + 2);
  SetSplitPosition(bucket, position);
  if (region_depth_ != 0) SetChildrenUpper(bucket, depth < region_depth_);
}

void Nodes::SetSplitPosition(const Node& inner, std::uint64_t position) {
  if (position == 0) return;
  const std::size_t block = inner.link / 2 / kSplitsPerBlock;
  if (block >= splits_.size()) splits_.resize(block + 1);
  if (splits_[block] == nullptr) {
    splits_[block] = std::make_unique<SplitBlock>();
    ++split_blocks_;
  }
  (*splits_[block])[inner.link / 2 % kSplitsPerBlock] = position;
}

std::uint64_t Nodes::SplitPosition(const Node& inner) const {
  const std::size_t block = inner.link / 2 / kSplitsPerBlock;
  if (block >= splits_.size() || splits_[block] == nullptr) return 0;
  return (*splits_[block])[inner.link / 2 % kSplitsPerBlock];
}

std::string& Nodes::MutableChain(Node& tier) {
  Detail& detail = DetailOf(tier);
  if (detail.location == 0) {
    if (free_chains_.empty()) {
      free_chains_.push_back(chains_.size());
      chains_.emplace_back();
    }
    detail.location = free_chains_.back();
    free_chains_.pop_back();
  }
  return chains_[detail.location];
}

void Nodes::CopyHistory(NodeId id, const Nodes& other, NodeId other_id) {
  Node& node = nodes_[id];
  if (!node.inner) return;
  const Node& source = other[other_id];
  TF_CHECK(source.inner);
  SetSplitPosition(node, other.SplitPosition(source));
  if (!other.ChainOf(source).empty()) MutableChain(node) = other.ChainOf(source);
  for (const bool right : {false, true}) CopyHistory(node.child(right), other, source.child(right));
}

bool Nodes::KeepsHash(const Node& inner, std::size_t depth) const {
  const auto has_inner_child = [&](NodeId id) {
    const Node& node = nodes_[id];
    return node.inner &&
           (IsAbsent(id) || nodes_[node.child(false)].inner || nodes_[node.child(true)].inner);
  };
  return inner.hashed() || depth == kShardBits || IsTier(Place::Of(0, depth)) ||
         has_inner_child(inner.child(false)) || has_inner_child(inner.child(true));
}

Result<Nodes::Met> Nodes::Rehash(std::span<const NodeId> tops, std::size_t depth) {
  std::vector<std::vector<NodeId>> kept_levels;
  std::vector<NodeId> level;
  Met met{.count = tops.size()};
  const auto meet = [&](NodeId id) {
    const Node& node = nodes_[id];
    if (node.inner && !IsAbsent(id)) level.push_back(id);
    if (IsDirty(node) && !node.has_cells) met.has_blank = true;
  };
  std::ranges::for_each(tops, meet);
  for (; !level.empty(); ++depth) {
    met.count += 2 * level.size();
    if (met.count > size() || depth >= kMaxBucketDepth) {
      return Error(Code::kCorrupt, "a checkpoint's nodes do not form a tree");
    }
    std::vector<NodeId>& kept = kept_levels.emplace_back();
    for (const NodeId id : std::exchange(level, {})) {
      if (KeepsHash(nodes_[id], depth)) kept.push_back(id);
      for (const bool right : {false, true}) meet(nodes_[id].child(right));
    }
  }

  HashPlan plan;
  std::vector<HashPlan::Future> joined;
  for (; !kept_levels.empty(); kept_levels.pop_back()) {
    for (std::span<const NodeId> rest = kept_levels.back(); !rest.empty();) {
      const auto batch = rest.first(std::min(rest.size(), kJoinsPerBatch));
      rest = rest.subspan(batch.size());
      for (const NodeId id : batch) {
        const HashPlan::Future left = PlanSubtree(nodes_[nodes_[id].child(false)], plan);
        joined.push_back(plan.Join(left, PlanSubtree(nodes_[nodes_[id].child(true)], plan)));
      }
      plan.Run();
      for (std::size_t i = 0; i < batch.size(); ++i) SetSubtree(nodes_[batch[i]], joined[i].Get());
      plan.Clear();
      joined.clear();
    }
  }
  return met;
}

void Nodes::Encode(NodeId id, std::string_view delta, std::string& out) const {
  const Node& node = nodes_[id];
  if (!node.inner) {
    return PutNodeRecord(out,
                         {.id = id, .root = SubtreeOf(node), .page = PageOf(node), .delta = delta});
  }
  PutNodeRecord(out, {.id = id,
                      .left_child = node.link,
                      .root = IsRegion(id) ? std::optional(SubtreeOf(node)) : std::nullopt,
                      .split_position = SplitPosition(node),
                      .chain = ChainOf(node)});
}

// One write of the node: reading bits that were just written apart would stall.
void Nodes::RestoreBucket(Node& node, const NodeRecord& record) {
  const std::uint32_t detail = NewDetail();
  details_[detail] = {record.root->hash, record.page.word};
  node = {
      .link = node.link, .detail = detail, .shape = static_cast<std::uint32_t>(record.root->shape)};
}

void Nodes::RestoreInner(Node& node, const NodeRecord& record) {
  node.inner = true;
  node.link = record.left_child;
  SetSplitPosition(node, record.split_position);
  if (record.root) SetSubtree(node, *record.root);
  if (!record.chain.empty()) MutableChain(node) = record.chain;
}

}  // namespace tallyfold::paged
