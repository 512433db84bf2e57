#include "stores/paged/hash_plan.h"

#include <algorithm>

namespace tallyfold::paged {

Hash* HashPlan::NewResult() {
  if (used_results_ == results_.size() * kBlockResults) {
    results_.push_back(std::make_unique<std::array<Hash, kBlockResults>>());
  }
  const std::size_t index = used_results_++;
  return &(*results_[index / kBlockResults])[index % kBlockResults];
}

HashPlan::Future HashPlan::Join(Future left, Future right) {
  if (!JoinIsInner(left.shape, right.shape)) {
    return left.shape == Subtree::Shape::kEmpty ? right : left;
  }
  const std::uint32_t below = std::max(left.height, right.height);
  if (below >= joins_by_height_.size()) joins_by_height_.resize(below + 8);
  Hash* const result = NewResult();
  joins_by_height_[below].push_back({left.hash, right.hash, result});
  return {result, below + 1, Subtree::Shape::kInner};
}

HashPlan::Future HashPlan::Over(std::span<const Leaf> leaves, std::size_t depth) {
  if (leaves.empty()) return {};
  if (leaves.size() == 1) {
    Hash* const result = NewResult();
    leaves_.push_back({leaves[0].key_hash, leaves[0].value_hash, result});
    return {result, 0, Subtree::Shape::kLeaf};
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
