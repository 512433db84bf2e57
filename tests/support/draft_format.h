#pragma once

#include <cstdlib>

namespace tallyfold {

// Whether the rigs make their directories in the draft format. The build lists the crash sweeps and
// the simulation a second time, with this set.
inline bool TestsUseDraftFormat() { return std::getenv("TALLYFOLD_TEST_DRAFT_FORMAT") != nullptr; }

}  // namespace tallyfold
