#pragma once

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
    std::uint32_t height = 0;
    Subtree::Shape shape = Subtree::Shape::kEmpty;

    Subtree Get() const { return {*hash, shape}; }
  };
  struct Leaf {
    const Hash* key_hash;
    const Hash* value_hash;
  };

  // Makes room for about this many nodes of each height.
  explicit HashPlan(std::size_t width) : width_(width) {}

  static Future Known(const Subtree& subtree) { return {&subtree.hash, 0, subtree.shape}; }
  Future Join(Future left, Future right);
  // The subtree `depth` levels down that holds these leaves, which are in order and distinct.
  Future Over(std::span<const Leaf> leaves, std::size_t depth);

  void Run();
  // Forgets every future, and keeps the memory for the next plan.
  void Clear() { used_results_ = 0; }

 private:
  static constexpr Hash kZero{};
  static constexpr std::size_t kBlockResults = 128;

  // Adds a job, and returns where its result will be.
  const Hash* Add(std::vector<NodeJob>& jobs, const Hash* left, const Hash* right);

  const std::size_t width_;
  std::vector<std::unique_ptr<std::array<Hash, kBlockResults>>> results_;
  std::size_t used_results_ = 0;
  std::vector<NodeJob> leaves_;
  std::vector<std::vector<NodeJob>> joins_by_height_;
};

}  // namespace tallyfold::paged
