#include "stores/paged/hash_plan.h"

#include <algorithm>

namespace tallyfold::paged {

std::uint32_t HashPlan::AddSlot(const Hash& hash) {
  slots_.push_back(hash);
  return slots_.size() - 1;
}

HashPlan::Future HashPlan::Known(const Subtree& subtree) {
  return {.slot = AddSlot(subtree.hash), .shape = subtree.shape};
}

HashPlan::Future HashPlan::Join(Future left, Future right) {
  if (!JoinIsInner(left.shape, right.shape)) {
    return left.shape == Subtree::Shape::kEmpty ? right : left;
  }
  const std::uint16_t below = std::max(left.height, right.height);
  if (below >= steps_by_height_.size()) steps_by_height_.resize(below + 1);
  const std::uint32_t slot = AddSlot({});
  steps_by_height_[below].push_back({left.slot, right.slot, slot});
  return {slot, static_cast<std::uint16_t>(below + 1), Subtree::Shape::kInner};
}

HashPlan::Future HashPlan::Over(std::span<const Leaf> leaves, std::size_t depth) {
  if (leaves.empty()) return {};
  if (leaves.size() == 1) {
    jobs_.push_back({leaves[0].key_hash, leaves[0].value_hash});
    leaf_slots_.push_back(AddSlot({}));
    return {.slot = leaf_slots_.back(), .shape = Subtree::Shape::kLeaf};
  }
  // Counting has no branch to mispredict, and the runs are short.
  std::size_t left_count = 0;
  for (const Leaf& leaf : leaves) left_count += leaf.key_hash->Bit(depth) ? 0 : 1;
  const Future left = Over(leaves.first(left_count), depth + 1);
  return Join(left, Over(leaves.subspan(left_count), depth + 1));
}

void HashPlan::Run() {
  for (std::size_t i = 0; i < leaf_slots_.size(); ++i) jobs_[i].out = &slots_[leaf_slots_[i]];
  Sha256Nodes(kLeafTag, jobs_);
  leaf_slots_.clear();

  for (std::vector<Step>& steps : steps_by_height_) {
    if (steps.empty()) break;
    jobs_.clear();
    for (const Step& step : steps) {
      jobs_.push_back({&slots_[step.left], &slots_[step.right], &slots_[step.out]});
    }
    Sha256Nodes(kInnerTag, jobs_);
    steps.clear();
  }
  jobs_.clear();
}

}  // namespace tallyfold::paged
