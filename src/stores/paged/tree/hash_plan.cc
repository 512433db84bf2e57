#include "stores/paged/tree/hash_plan.h"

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
  key_hashes_.reserve(count);
  leaf_hashes_.reserve(count);
  leaves_.reserve(kBlockResults);
}

HashPlan::Future HashPlan::EndLeaves(std::size_t depth) {
  const std::size_t count = key_hashes_.size() - (leaves_.empty() ? 0 : leaves_.back().end);
  if (count == 0) return {};
  Leaves& leaves = leaves_.emplace_back();
  leaves.end = key_hashes_.size();
  leaves.depth = depth;
  leaves.root = NewResult();
  return {leaves.root, std::min(count, kInnerRank)};
}

void HashPlan::HashLeaves() {
  Sha256Nodes(kLeafTag, key_hashes_, leaf_hashes_, leaf_hashes_);
  std::vector<LeafRun> runs(leaves_.size());
  for (std::size_t i = 0, begin = 0; i < runs.size(); begin = leaves_[i++].end) {
    runs[i].key_hashes = std::span(key_hashes_).subspan(begin, leaves_[i].end - begin);
    runs[i].leaf_hashes = std::span(leaf_hashes_).subspan(begin, leaves_[i].end - begin);
    runs[i].depth = leaves_[i].depth;
  }
  std::vector<Subtree> roots(runs.size());
  RootsOf(runs, roots);
  for (std::size_t i = 0; i < roots.size(); ++i) *leaves_[i].root = roots[i].hash;
  key_hashes_.clear();
  leaf_hashes_.clear();
  leaves_.clear();
}

void HashPlan::Run() {
  if (!leaves_.empty()) HashLeaves();
  for (std::vector<NodeJob>& joins : joins_by_height_) {
    if (!joins.empty()) Sha256Nodes(kInnerTag, joins);
    joins.clear();
  }
}

}  // namespace tallyfold::paged
