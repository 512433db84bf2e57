#pragma once

#include <span>
#include <string_view>

#include "sync/source.h"

namespace tallyfold {

// Rule S4: executes proved versions in order on top of the engine's commit point, with the code of
// a live commit, and commits them under one marker with `certificate`. Fails with kMismatch if a
// header comes out differently. After an error the engine needs an Abort.
Status ReplayHistory(Engine& engine, std::span<const HistoryVersion> versions,
                     std::string_view certificate);

}  // namespace tallyfold
