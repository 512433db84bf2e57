#pragma once

// Mends the damage that is known while commits and reads go on. The state mends its own files.
// Frames that fail their checksums, between whole and committed ones, are encoded again. Each is
// noted in the overall marker and written where it was, as in repair.h, so a recovery takes up
// whatever a crash leaves.

#include "engine/commit.h"
#include "engine/gate.h"

namespace tallyfold {

struct LiveRepaired {
  bool has_mended = false;
  Status obstacle;  // The first error. All that was not mended stays known, for a full repair.
};

// `peers` may be null.
LiveRepaired RepairLive(Gate& gate, Committer& committer, RepairSource* peers);

}  // namespace tallyfold
