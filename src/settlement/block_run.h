#pragma once

#include <span>
#include <vector>

#include "settlement/block.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Executes consecutive blocks on top of the engine's newest prepared version, and prepares them as
// one run. They are prefetched together, so that the reads of small ones keep the disk busy.
Result<std::vector<Header>> ExecuteRun(Engine& engine, std::span<const BlockPointer> blocks);

}  // namespace tallyfold
