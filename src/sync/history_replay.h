#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "sync/source.h"

namespace tallyfold {

// Executes a block on the engine's tip and prepares it, as a live commit does.
using BlockPreparer = std::function<Result<Header>(Engine&, const Block&)>;

// Prepares proved versions in order on top of the engine's commit point, and commits them under
// one marker with `certificate`. Fails with kMismatch if a header comes out differently.
Status ReplayHistory(Engine& engine, const BlockPreparer& prepare,
                     std::span<const HistoryVersion> versions, std::string_view certificate);

}  // namespace tallyfold
