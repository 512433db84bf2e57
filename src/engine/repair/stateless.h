#pragma once

#include "engine/gate.h"

namespace tallyfold {

// SealedStatistics::stateless, for the view of a live engine. Does no I/O.
std::vector<VersionSpan> StatelessSpans(const View& view, std::span<const Damage> damage);

}  // namespace tallyfold
