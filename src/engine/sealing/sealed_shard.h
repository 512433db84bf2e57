#pragma once

#include "engine/store_set.h"

namespace tallyfold {

// For StateOptions::sealed_shard. The result pins a catalog.
SealedShard SealedShardAt(StoreSet& stores, std::size_t shard, Version version);
bool AnyBaseHoldsLogsBack(StoreSet& stores, Version floor);

}  // namespace tallyfold
