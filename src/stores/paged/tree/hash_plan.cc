#include "stores/paged/tree/hash_plan.h"

#include <bit>

namespace tallyfold::paged {

void HashPlan::TakeResultBlock() {
  if (used_blocks_ == result_blocks_.size()) {
    result_blocks_.push_back(std::make_unique<std::array<Hash, kBlockResults>>());
  }
  next_result_ = result_blocks_[used_blocks_++]->data();
  results_end_ = next_result_ + kBlockResults;
}

void HashPlan::AddHeight() {
  constexpr std::size_t kUsualHeights = 8;
  joins_by_height_.reserve(kUsualHeights);
  joins_by_height_.emplace_back().reserve(kBlockResults);
}

void HashPlan::ReserveLeaves(std::size_t count) {
  count = std::bit_ceil(std::min(count, Forest::kGoodLeafCount)) - 1;
  leaves_.reserve(count);
  values_.reserve(count);
  leaf_subtrees_.reserve(kBlockResults);
  forest_.Reserve(count);
}

HashPlan::Future HashPlan::EndLeaves(std::size_t depth) {
  const std::size_t count =
      leaves_.size() - (leaf_subtrees_.empty() ? 0 : leaf_subtrees_.back().end);
  if (count == 0) return {};
  Hash* const root = NewResult();
  LeafSubtree& subtree = leaf_subtrees_.emplace_back();
  subtree.end = leaves_.size();
  subtree.depth = depth;
  subtree.root = root;
  if (leaves_.size() >= Forest::kGoodLeafCount) HashLeaves();
  return {root, std::min(count, kInnerRank)};
}

void HashPlan::HashLeaves() {
  if (hashes_.size() < values_.size() + leaves_.size()) hashes_.resize(2 * leaves_.size());
  Sha256Many(values_, std::span(hashes_).first(values_.size()));
  const Hash* value_hash = hashes_.data();
  Hash* leaf_hash = hashes_.data() + values_.size();
  for (std::size_t next = 0; const LeafSubtree& subtree : leaf_subtrees_) {
    const bool is_alone = subtree.end == next + 1;
    if (!is_alone) forest_.Begin(subtree.depth, *subtree.root);
    for (; next < subtree.end; ++next) {
      NodeJob& leaf = leaves_[next];
      if (leaf.right == nullptr) leaf.right = value_hash++;
      leaf.out = is_alone ? subtree.root : leaf_hash++;
      if (!is_alone) forest_.Add(*leaf.left, *leaf.out);
    }
  }
  Sha256Nodes(kLeafTag, leaves_);
  forest_.Flush();
  leaves_.clear();
  values_.clear();
  leaf_subtrees_.clear();
}

void HashPlan::Run() {
  if (!leaves_.empty()) HashLeaves();
  for (std::vector<NodeJob>& joins : joins_by_height_) {
    if (!joins.empty()) Sha256Nodes(kInnerTag, joins);
    joins.clear();
  }
}

}  // namespace tallyfold::paged
