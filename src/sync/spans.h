#pragma once

#include <vector>

#include "tallyfold/report.h"

namespace tallyfold {

// The versions that an engine can give to a peer or a backup, oldest first: those that it holds,
// less those whose records it knows to be lost. The last span ends at its commit point.
std::vector<VersionSpan> ReadableSpans(const EngineStatistics& statistics);

}  // namespace tallyfold
