#pragma once

// A shard's entries at one version: those of a snapshot or of the base, with the tables' writes
// laid over them. A snapshot is a table with one entry for each key, at its one version and index
// 0.

#include <functional>

#include "merkle/sparse_tree.h"
#include "sealed/stack.h"

namespace tallyfold::sealed {

// Gives the next of the base's entries under a prefix, and none once they have run out.
using BaseReader = std::function<Result<EntryList>()>;

// Visits the entries that are present under the prefix, in order of hash. The stack is null at the
// base's own version. `base` is null if the stack has a snapshot, and otherwise the stack reaches
// it.
Status ScanShard(const Stack* stack, const BaseReader& base, const Prefix& prefix, Version version,
                 const Stack::Visitor& visit);

// Reads the whole snapshot through its index. kCorrupt unless it gives exactly this root.
Status ProveSnapshot(const Table& snapshot, const Subtree& shard_root);

}  // namespace tallyfold::sealed
