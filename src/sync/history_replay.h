#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "sync/source.h"

namespace tallyfold {

// Executes consecutive blocks on top of the engine's newest prepared version, and prepares them.
using RunExecutor =
    std::function<Result<std::vector<Header>>(Engine&, std::span<const BlockPointer>)>;

struct ReplayPolicy {
  // Versions that come with their records need none.
  RunExecutor execute;
  // The engine's. It sets how much may be prepared and not yet committed.
  std::uint64_t memory_bytes = 0;
  // What a marker at this version holds as its evidence. If unset, that is nothing.
  std::function<Result<std::string>(const HistoryVersion&)> certificate_of;
};

// Rule S4: executes proved versions in order on top of the engine's commit point, with the code of
// a live commit, and commits them a run at a time. Fails with kMismatch if a header comes out
// differently. After an error the engine needs an Abort.
Status ReplayHistory(Engine& engine, std::span<const HistoryVersion> versions,
                     const ReplayPolicy& policy);

}  // namespace tallyfold
