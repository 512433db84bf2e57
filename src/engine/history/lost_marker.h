#pragma once

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

// For a discard of a directory with no valid marker. Sets aside, in this Empty one, every range of
// its ledger that the newest catalog shows, or failing that the sealed files themselves. It writes
// nothing.
Status FindUnmarkedHistory(const Site& site, OverallMarker& empty);

}  // namespace tallyfold
