// Sizes and indexes come from peers too. No proof may pass for a root that it never saw.

#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/accumulator.h"
#include "merkle/sha256.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  Reader reader({reinterpret_cast<const char*>(data), size});
  const std::uint64_t position = reader.ReadVarint();
  const TreeHead tree{reader.ReadVarint(), Sha256("no tree's root")};
  std::vector<Hash> proof(reader.ReadByte());
  for (Hash& hash : proof) hash = reader.ReadHash();

  TF_CHECK(!VerifyInclusion(tree, position, Hash{}, proof).ok());
  TF_CHECK(!VerifyConsistency({position, Hash{}}, tree, proof).ok());

  const NodeSource source = [&](AccumulatorNode node) {
    TF_CHECK(node.index < tree.size >> node.level);
    return Hash{};
  };
  TF_CHECK(ProveInclusion(position, tree.size, source).ok() == (position < tree.size));
  TF_CHECK(ProveConsistency(position, tree.size, source).ok() == (position <= tree.size));
  return 0;
}
