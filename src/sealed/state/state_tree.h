#pragma once

// The state's tree at a sealed version, rebuilt as far as it is asked for. The records give its
// top, marks the levels below that, and the rest is hashed from the entries under one mark. Each
// part must give the node that it hangs from, so nothing is believed that the shards' roots do not
// prove.

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sealed/records/boundary.h"
#include "sealed/stack.h"
#include "sealed/state/tree_part.h"
#include "tallyfold/proof.h"

namespace tallyfold::sealed {

// One version of the shards.
class StateSource {
 public:
  virtual ~StateSource() = default;

  // Empty if the version has none.
  virtual Result<std::vector<Hash>> MarksOf(std::size_t shard) = 0;
  // The entries that are present under a prefix of one shard, in order of hash.
  virtual Status Scan(const Prefix& prefix, const Stack::Visitor& visit) = 0;
};

// As the source claims them. The caller compares them with a header.
Result<ShardRoots> ShardRootsOf(StateSource& source);

// It takes a few MiB, however large the state is, and neighbouring keys share their work. For one
// thread.
class StateTree {
 public:
  // With `shared`, it uses the parts that other trees have proved, and leaves its own for them.
  StateTree(const ShardRoots& roots, StateSource& source, PartCache* shared = nullptr);

  // These are as in Snapshot. kCorrupt if the source does not give the roots.
  Result<StateProof> Prove(const Hash& key_hash);
  Result<std::optional<Chunk>> Export(const Prefix& prefix, std::size_t limit_bytes);
  // The keys ascend, and those under one mark share one scan.
  Result<std::vector<Value>> Get(std::span<const Hash> key_hashes);
  // The hash of the subtree of the entries under a prefix of one shard.
  Result<Hash> NodeAt(const Prefix& prefix);

 private:
  struct Path {
    Prefix end;
    Subtree node;
    std::vector<Hash> siblings;
  };

  // The path ends at an inner node. The result lasts until the next call.
  Result<std::span<const Subtree>> ChildrenAt(const Path& path);
  // Goes towards the target as far as there are inner nodes. Given a side, it goes on from there to
  // the outermost leaf.
  Result<Path> Descend(const Prefix& target, std::optional<bool> then_right = std::nullopt);
  // As far towards the key as the records and marks lead.
  Result<Path> DescendToMark(const Hash& key_hash);
  // The path ends at a leaf.
  Result<LeafProof> LeafAt(const Path& path);
  // The nearest leaf on one side of the path's end.
  Result<std::optional<LeafProof>> Beside(const Path& path, bool right);
  // As the source's, for any prefix.
  Status Scan(const Prefix& prefix, const Stack::Visitor& visit);

  StateSource& source_;
  const TreePart crown_;
  PartCache own_;
  PartCache* const shared_;
  std::shared_ptr<const TreePart> last_;
};

}  // namespace tallyfold::sealed
