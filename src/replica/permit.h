#pragma once

// An operator's word that the ledger goes on from a version (A9). It clears one validator's blank
// mark once that validator holds the version, and is then removed, so that it cannot excuse a later
// loss. A permit for version 0 is how a disk is told that its ledger is new.

#include <optional>
#include <string>

#include "tallyfold/disk.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::replica {

// Each takes the data directory, and needs no lock on it: a blank validator looks for a permit
// until it has one. A change is durable on return.

// Replaces any earlier permit.
Status WritePermit(Disk& disk, const std::string& directory, Version version);
// Nothing if there is none. One that is damaged is kCorrupt.
Result<std::optional<Version>> ReadPermit(Disk& disk, const std::string& directory);
Status ClearPermit(Disk& disk, const std::string& directory);

}  // namespace tallyfold::replica
