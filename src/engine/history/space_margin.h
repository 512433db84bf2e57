#pragma once

// The disk space that fetching history leaves to commits (H4).

#include <cstdint>
#include <span>
#include <string>

#include "engine/store_set.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// A tenth of the space that the ledger can use, or room for the state of these stores to
// double if that is more. `usable_bytes` counts the ledger's own bytes as well as the free ones,
// so the margin does not shrink as it grows.
std::uint64_t MarginBytes(std::uint64_t usable_bytes, std::span<const StoreStatistics> stores);

// For putting back a lost file, which only takes the space that the file had. It need not leave the
// state room to double, but a lost cold volume must not fill the disk.
std::uint64_t MendingMarginBytes(const EngineStatistics& statistics);

// kDiskFull, naming the free space that would do.
Status LacksRoom(std::uint64_t needed_bytes);
Status CheckMargin(Disk& disk, const std::string& volume, std::uint64_t margin_bytes);

}  // namespace tallyfold
