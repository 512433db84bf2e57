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

// Notes that the ledger is known to have reached a version, although no certificate of it is at
// hand. No permit is given for an earlier one, until an operator goes back on purpose.
Status NoteReached(Disk& disk, const std::string& directory, Version version);
Status ForgetReached(Disk& disk, const std::string& directory);
// kDenied if a permit for this version would take the ledger back.
Status CheckPermit(Disk& disk, const std::string& directory, Version version);

// Checks it, and replaces any earlier permit.
Status WritePermit(Disk& disk, const std::string& directory, Version version);
// Nothing if there is none. One that is damaged is kCorrupt.
Result<std::optional<Version>> ReadPermit(Disk& disk, const std::string& directory);
Status ClearPermit(Disk& disk, const std::string& directory);

}  // namespace tallyfold::replica
