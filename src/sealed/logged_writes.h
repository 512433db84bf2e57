#pragma once

// Finds what a shard's log held at positions that it has dropped. The catalog has each table's span
// of the log, so a position names one file: that table, or else the snapshot.

#include <span>

#include "sealed/sealing.h"
#include "stores/state.h"

namespace tallyfold::sealed {

// Offers each key's last value at or before the version in the file that its position names. Only
// if that is refused does it open the other files, and offer the last value in all of them. The
// hashes ascend, and their reads are made together.
Status FindLogged(const StackFiles& files, const TableOpener& open, Version version,
                  std::span<const LoggedWrite> writes, const ValueOffer& offer);

}  // namespace tallyfold::sealed
