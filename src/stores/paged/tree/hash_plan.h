#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "merkle/sha256_lanes.h"
#include "merkle/sparse_tree.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// Lets plain recursive code describe many subtrees, and then hashes all their nodes of one height
// together, which keeps the lanes full. Every hash that it is given must stay in place until its
// futures have been read. For one thread.
class HashPlan {
 public:
  // A subtree whose shape is known, and whose hash will be after Run. The default one is empty.
  struct Future {
    const Hash* hash = &kZero;
    // Up to kInnerRank this is the shape. Beyond it, the excess is the height of the joins that the
    // hash waits for. Futures are copied all the time, and two whole words copy without a stall.
    std::size_t rank = 0;

    Subtree::Shape shape() const { return static_cast<Subtree::Shape>(std::min(rank, kInnerRank)); }
    Subtree Get() const { return {*hash, shape()}; }
  };
  struct Leaf {
    const Hash* key_hash;
    const Hash* value_hash;
  };

  // Makes room for about this many nodes of each height.
  explicit HashPlan(std::size_t width) : width_(width) {}

  static Future Known(const Subtree& subtree) {
    return {&subtree.hash, static_cast<std::size_t>(subtree.shape)};
  }
  Future Join(Future left, Future right) {
    if (!JoinIsInner(left.shape(), right.shape())) return left.rank == 0 ? right : left;
    const std::size_t rank = std::max({left.rank, right.rank, kInnerRank}) + 1;
    return {Add(rank, left.hash, right.hash), rank};
  }
  // The subtree `depth` levels down that holds these leaves, which are in order and distinct.
  Future Over(std::span<const Leaf> leaves, std::size_t depth);

  void Run();
  // Forgets every future, and keeps the memory for the next plan.
  void Clear() {
    used_blocks_ = 0;
    next_result_ = results_end_ = nullptr;
  }

 private:
  static constexpr Hash kZero{};
  static constexpr auto kLeafRank = static_cast<std::size_t>(Subtree::Shape::kLeaf);
  static constexpr auto kInnerRank = static_cast<std::size_t>(Subtree::Shape::kInner);
  static constexpr std::size_t kBlockResults = 128;

  // Adds a job, and returns where its result will be.
  const Hash* Add(std::size_t rank, const Hash* left, const Hash* right) {
    if (next_result_ == results_end_) [[unlikely]]
      TakeResultBlock();
    if (rank >= jobs_by_rank_.size()) [[unlikely]]
      AddRanksThrough(rank);
    // Filling it in place avoids a copy that would stall on the three stores before it.
    NodeJob& job = jobs_by_rank_[rank].emplace_back();
    job.left = left;
    job.right = right;
    job.out = next_result_;
    return next_result_++;
  }
  void TakeResultBlock();
  void AddRanksThrough(std::size_t rank);

  const std::size_t width_;
  std::vector<std::unique_ptr<std::array<Hash, kBlockResults>>> result_blocks_;
  std::size_t used_blocks_ = 0;
  Hash* next_result_ = nullptr;
  Hash* results_end_ = nullptr;
  std::vector<std::vector<NodeJob>> jobs_by_rank_;
};

}  // namespace tallyfold::paged
