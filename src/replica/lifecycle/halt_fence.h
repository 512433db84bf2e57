#pragma once

// A contradicted node's halt record carries its fence, since a disk may take that record and refuse
// the fence's own file (A11). So whoever asks what a node has given up reads both.
//
// These take the data directory, and the second place for a halt, which is empty if it is not
// known.

#include <string>

#include "protocol/fence.h"

namespace tallyfold::replica {

// As ReadFence, with what a halt adds, even if a resync has lifted that.
Result<FenceRecord> ReadFenceWithHalts(Disk& disk, const std::string& directory,
                                       const std::string& second);
// For whoever is about to remove such a record, and holds the directory's lock. Durable on return.
Status SaveFenceOfHalt(Disk& disk, const std::string& directory, const std::string& second);

}  // namespace tallyfold::replica
