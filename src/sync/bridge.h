#pragma once

#include "engine/history/annexes.h"
#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// For each range that a live engine has set aside and that ends in a gap, fetches the proof that it
// is an ancestor, so that it is served again. It succeeds too if the sources have pruned that
// version, or hold another. The range then stays set aside, though one that they have pruned is
// served from there if it passes `is_ancestor`.
Status FetchBridges(SyncSession& session, Engine& engine, const AncestorTest& is_ancestor = {});

}  // namespace tallyfold
