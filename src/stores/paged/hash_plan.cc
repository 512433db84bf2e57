#include "stores/paged/hash_plan.h"

#include <algorithm>

namespace tallyfold::paged {

inline const Hash* HashPlan::Add(std::vector<NodeJob>& jobs, const Hash* left, const Hash* right) {
  if (used_results_ == results_.size() * kBlockResults) [[unlikely]] {
    results_.push_back(std::make_unique<std::array<Hash, kBlockResults>>());
  }
  if (jobs.capacity() == 0) [[unlikely]]
    jobs.reserve(width_);
  const std::size_t index = used_results_++;
  // Filling it in place avoids a copy that would stall on the three stores before it.
  NodeJob& job = jobs.emplace_back();
  job.left = left;
  job.right = right;
  job.out = &(*results_[index / kBlockResults])[index % kBlockResults];
  return job.out;
}

HashPlan::Future HashPlan::Join(Future left, Future right) {
  if (!JoinIsInner(left.shape, right.shape)) {
    return left.shape == Subtree::Shape::kEmpty ? right : left;
  }
  const std::uint32_t below = std::max(left.height, right.height);
  if (below >= joins_by_height_.size()) joins_by_height_.resize(below + 8);
  return {Add(joins_by_height_[below], left.hash, right.hash), below + 1, Subtree::Shape::kInner};
}

HashPlan::Future HashPlan::Over(std::span<const Leaf> leaves, std::size_t depth) {
  if (leaves.empty()) return {};
  if (leaves.size() == 1) {
    return {Add(leaves_, leaves[0].key_hash, leaves[0].value_hash), 0, Subtree::Shape::kLeaf};
  }
  // Counting has no branch to mispredict, and the runs are short.
  std::size_t left_count = 0;
  for (const Leaf& leaf : leaves) left_count += leaf.key_hash->Bit(depth) ? 0 : 1;
  const Future left = Over(leaves.first(left_count), depth + 1);
  return Join(left, Over(leaves.subspan(left_count), depth + 1));
}

void HashPlan::Run() {
  Sha256Nodes(kLeafTag, leaves_);
  leaves_.clear();
  for (std::vector<NodeJob>& joins : joins_by_height_) {
    if (joins.empty()) break;
    Sha256Nodes(kInnerTag, joins);
    joins.clear();
  }
}

}  // namespace tallyfold::paged
