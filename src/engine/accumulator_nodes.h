#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "engine/sealing/sealed_ledger.h"

namespace tallyfold {

// Finds the accumulator's nodes for some proofs. One that is not sealed is in the frame of the
// version that holds its last leaf, and the headers say which version that is. One thread may use
// it, while it holds the view's pass.
class AccumulatorNodes {
 public:
  // For proofs against the root in `header`.
  AccumulatorNodes(const View& view, const Header& header);

  // Opens the frame that holds a leaf, which has every node to the left of the leaf's path.
  Status StartAt(std::uint64_t leaf_index);
  // The same for a version's frame. The result lasts until that is forgotten.
  Result<const AccumulatorLead*> Open(Version version);
  // Bounds the memory of a walk from newer leaves to older ones.
  void ForgetAbove(Version version);
  // kPruned if the node is only in versions below the floor.
  Result<Hash> Node(AccumulatorNode node);
  // Reads through it share their pieces with the nodes.
  SealedLedger& sealed() { return sealed_; }

 private:
  Result<Hash> Read(AccumulatorNode node);
  Status OpenLogged(std::uint64_t leaf_index);
  // The lowest readable version whose accumulator has the leaf.
  Result<Version> VersionOf(std::uint64_t leaf_index);
  Status Probe(Version version);
  Status Learn(Version version, std::uint64_t size);

  const View& view_;
  SealedLedger sealed_{view_};
  std::map<std::uint64_t, Version> versions_by_size_;  // Those whose headers have been read.
  std::map<Version, AccumulatorFrame> frames_;
  std::map<std::pair<std::uint32_t, std::uint64_t>, Hash> known_;  // By level and index.
};

}  // namespace tallyfold
