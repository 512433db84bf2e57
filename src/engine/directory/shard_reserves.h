#pragma once

// Pruning frees records at once, but a shard frees nothing until it has written a checkpoint and a
// new base. So a volume that holds shards and no records keeps room for those of its largest shard,
// in a file of zeros. That file is lent to pruning, and to nothing else: commits wait meanwhile. An
// empty file says that it is lent, so a restart goes on from there.

#include <atomic>

#include "engine/store_set.h"

namespace tallyfold {

// Any thread may call lent, and one at a time the rest.
class ShardReserves {
 public:
  bool lent() const { return lent_; }
  // Empties those whose volumes are short of space.
  static Status Lend(StoreSet& stores);
  // Makes and grows the files. It takes a lent one back once pruning has ended or has room enough.
  Status Keep(StoreSet& stores, bool is_pruning);
  // The stores have closed.
  void Forget() { lent_ = false; }

 private:
  std::atomic<bool> lent_ = false;
};

}  // namespace tallyfold
