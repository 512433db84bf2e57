#pragma once

// Mends the commonest damage to the ledger stores while commits and reads go on: frames that fail
// their checksums, between whole and committed ones. Each is noted in the overall marker and
// written where it was, as in repair.h, so a recovery takes up whatever a crash leaves.

#include "engine/commit.h"
#include "engine/gate.h"

namespace tallyfold {

// Says whether it has mended anything. All other damage stays known, for a full repair. `peers` may
// be null.
Result<bool> RepairLive(Gate& gate, Committer& committer, RepairSource* peers);

}  // namespace tallyfold
