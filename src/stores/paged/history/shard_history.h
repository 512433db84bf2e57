#pragma once

#include <memory>

#include "stores/paged/shard.h"

namespace tallyfold::paged {

// A shard's base and log, as sealing reads them.
std::unique_ptr<ShardHistory> NewShardHistory(Shard& shard);

}  // namespace tallyfold::paged
