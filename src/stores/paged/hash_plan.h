#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "merkle/sha256_lanes.h"
#include "merkle/sparse_tree.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// Lets plain recursive code describe many subtrees, and then hashes all their nodes of one height
// together, which keeps the lanes full. For one thread.
class HashPlan {
 public:
  // A subtree whose shape is known, and whose hash will be after Run. The default one is empty.
  struct Future {
    std::uint32_t slot = 0;
    std::uint16_t height = 0;
    Subtree::Shape shape = Subtree::Shape::kEmpty;
  };
  // The hashes must stay in place until Run.
  struct Leaf {
    const Hash* key_hash;
    const Hash* value_hash;
  };

  Future Known(const Subtree& subtree);
  Future Join(Future left, Future right);
  // The subtree `depth` levels down that holds these leaves, which are in order and distinct.
  Future Over(std::span<const Leaf> leaves, std::size_t depth);

  void Run();
  Subtree operator[](Future future) const { return {slots_[future.slot], future.shape}; }
  // Forgets every future, and keeps the memory for the next plan.
  void Clear() { slots_.resize(1); }

 private:
  struct Step {
    std::uint32_t left;
    std::uint32_t right;
    std::uint32_t out;
  };

  std::uint32_t AddSlot(const Hash& hash);

  std::vector<Hash> slots_{1};  // The first is the empty subtree's.
  std::vector<NodeJob> jobs_;   // Until Run, those of the leaves.
  std::vector<std::uint32_t> leaf_slots_;
  std::vector<std::vector<Step>> steps_by_height_;
};

}  // namespace tallyfold::paged
