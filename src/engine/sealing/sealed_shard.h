#pragma once

#include "engine/store_set.h"

namespace tallyfold {

// As sealed::StateSource::MarksOf. Damaged ones count as none.
Result<std::vector<Hash>> SealedMarksAt(SealedFiles& files, const sealed::Catalog& part,
                                        std::size_t shard, Version version);

// For StateOptions::sealed_shard. The result pins a catalog.
SealedShard SealedShardAt(StoreSet& stores, std::size_t shard, Version version);
bool AnyBaseHoldsLogsBack(StoreSet& stores, Version floor);
bool AnyBaseHasEarlierFormat(StoreSet& stores);

}  // namespace tallyfold
