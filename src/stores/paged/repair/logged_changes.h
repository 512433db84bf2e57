#pragma once

// Finds the changes to a few buckets in a long log. A commit may be waiting for one of them, so
// several threads each search a stretch.

#include <functional>
#include <span>

#include "stores/paged/checkpoint/replay_batch.h"
#include "stores/state.h"

namespace tallyfold::paged {

// Visits the changes under some places, which ascend, in the frames that ScanFrames would give. The
// batches come oldest first, and have only their updates.
Status ScanChangesUnder(const StateOptions& options, const Log& log, std::span<const Place> places,
                        Tip from, Version last,
                        const std::function<Status(const ReplayBatch&)>& visit);

}  // namespace tallyfold::paged
