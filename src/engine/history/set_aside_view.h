#pragma once

// How a reader sees history that is set aside, as if it were a ledger of its own.

#include "engine/store_set.h"

namespace tallyfold {

// The marker to open the stores at, so that they answer for no version, and may be damaged.
OverallMarker WithNoCommitPoint(const OverallMarker& marker);

// A marker with what is set aside up to this version and the ranges that lead up to it, and whose
// floor lies above them. Its certificate is empty if none of that version was kept.
Result<OverallMarker> MarkerOfSetAside(StoreSet& stores, Version last);

}  // namespace tallyfold
