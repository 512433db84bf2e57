#pragma once

#include <cstdint>

#include "stores/paged/shard.h"

namespace tallyfold::paged {

// Shares a loan of memory among the shards' caches. What a smaller one frees goes back to the
// kernel. Commits go on meanwhile. One thread at a time may call it.
void SetLoans(Shards shards, std::uint64_t total_bytes);

}  // namespace tallyfold::paged
