#pragma once

#include <memory>

#include "stores/paged/shard.h"

namespace tallyfold::paged {

// A shard's base and log, as sealing reads them.
std::unique_ptr<ShardHistory> NewShardHistory(Shard& shard);

BaseScan ScanBase(const Shard& shard, const std::shared_ptr<const Base>& base,
                  const Prefix& prefix);

}  // namespace tallyfold::paged
