#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "merkle/forest.h"
#include "merkle/sha256_lanes.h"
#include "merkle/sparse_tree.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// Lets plain recursive code describe many subtrees, and then hashes all their nodes of one height
// together, which keeps the lanes full. Every hash and value that it is given must stay in place
// until its futures have been read. For one thread.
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

  static Future Known(const Hash& hash, Subtree::Shape shape) {
    return {&hash, static_cast<std::size_t>(shape)};
  }

  Future Join(Future left, Future right) {
    if (!JoinIsInner(left.shape(), right.shape())) return left.rank == 0 ? right : left;
    const std::size_t height = std::max({left.rank, right.rank, kInnerRank}) - kInnerRank;
    if (height == joins_by_height_.size()) [[unlikely]] {
      AddHeight();
    }
    // Filling it in place avoids a copy that would stall on the three stores before it.
    NodeJob& job = joins_by_height_[height].emplace_back();
    job.left = left.hash;
    job.right = right.hash;
    job.out = NewResult();
    return {job.out, kInnerRank + height + 1};
  }

  // The leaves of one subtree come in order, and are distinct.
  void AddLeaf(const Hash& key_hash, const Hash& value_hash) {
    NodeJob& job = leaves_.emplace_back();
    job.left = &key_hash;
    job.right = &value_hash;
  }
  void AddLeaf(const Hash& key_hash, std::string_view value) {
    leaves_.emplace_back().left = &key_hash;
    values_.emplace_back(value.data(), value.size());
  }
  // The subtree `depth` levels down that holds the leaves since the last call.
  Future EndLeaves(std::size_t depth);

  void ReserveLeaves(std::size_t count);
  void Run();
  // Forgets every future, and keeps the memory for the next plan.
  void Clear() {
    used_blocks_ = 0;
    next_result_ = results_end_ = nullptr;
  }

 private:
  static constexpr Hash kZero{};
  static constexpr auto kInnerRank = static_cast<std::size_t>(Subtree::Shape::kInner);
  static constexpr std::size_t kBlockResults = 128;

  struct LeafSubtree {
    std::size_t end;  // In leaves_.
    std::size_t depth;
    Hash* root;
  };

  Hash* NewResult() {
    if (next_result_ == results_end_) [[unlikely]] {
      TakeResultBlock();
    }
    return next_result_++;
  }
  void TakeResultBlock();
  void AddHeight();
  void HashLeaves();

  std::vector<std::unique_ptr<std::array<Hash, kBlockResults>>> result_blocks_;
  std::size_t used_blocks_ = 0;
  Hash* next_result_ = nullptr;
  Hash* results_end_ = nullptr;

  std::vector<NodeJob> leaves_;
  std::vector<std::string_view> values_;  // Of the leaves that have no value hash yet.
  std::vector<LeafSubtree> leaf_subtrees_;
  std::vector<Hash> hashes_;  // Of those values, and then of the leaves. It never shrinks.
  Forest forest_;
  std::vector<std::vector<NodeJob>> joins_by_height_;
};

}  // namespace tallyfold::paged
