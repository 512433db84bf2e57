#include "stores/paged/tree/hash_plan.h"

namespace tallyfold::paged {

void HashPlan::TakeResultBlock() {
  if (used_blocks_ == result_blocks_.size()) {
    result_blocks_.push_back(std::make_unique<std::array<Hash, kBlockResults>>());
  }
  next_result_ = result_blocks_[used_blocks_++]->data();
  results_end_ = next_result_ + kBlockResults;
}

void HashPlan::AddRanksThrough(std::size_t rank) {
  constexpr std::size_t kUsualRanks = 32;
  jobs_by_rank_.reserve(kUsualRanks);
  jobs_by_rank_.resize(rank + 1);
  jobs_by_rank_[rank].reserve(width_);
}

HashPlan::Future HashPlan::Over(std::span<const Leaf> leaves, std::size_t depth) {
  if (leaves.size() <= 1)
    return leaves.empty()
               ? Future()
               : Future{Add(kLeafRank, leaves[0].key_hash, leaves[0].value_hash), kLeafRank};
  // Counting has no branch to mispredict, and the runs are short.
  std::size_t left_count = 0;
  for (const Leaf& leaf : leaves) left_count += leaf.key_hash->Bit(depth) ? 0 : 1;
  const Future left = Over(leaves.first(left_count), depth + 1);
  return Join(left, Over(leaves.subspan(left_count), depth + 1));
}

void HashPlan::Run() {
  for (std::size_t rank = 0; rank < jobs_by_rank_.size(); ++rank) {
    if (jobs_by_rank_[rank].empty()) continue;
    Sha256Nodes(rank == kLeafRank ? kLeafTag : kInnerTag, jobs_by_rank_[rank]);
    jobs_by_rank_[rank].clear();
  }
}

}  // namespace tallyfold::paged
