#pragma once

#include "engine/history/landmarks.h"
#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// For each range that a live engine has set aside and that ends in a gap, fetches the proof that it
// is an ancestor, so that it is served again. If the sources have pruned its last version, their
// landmarks prove as much of it as they can. It succeeds too if some of it stays set aside.
Status FetchBridges(SyncSession& session, Engine& engine);

// Of the sources that answer at once, the landmarks under this anchor that go furthest back. A node
// that takes a snapshot cannot carry its own across the gap.
Landmarks FetchLandmarksUnder(SyncSession& session, const Header& anchor);

}  // namespace tallyfold
