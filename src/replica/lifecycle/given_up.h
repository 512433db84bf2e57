#pragma once

// The commit point that a node gave up for a snapshot. Its stores keep no trace of it once they are
// discarded, so it is noted first. From then on the node neither builds version 0 nor takes a lower
// snapshot, and its commit point cannot fall (P1). Only a resync removes the note.
//
// The note is the name of an empty file, since a snapshot may be the way out of a full disk.

#include <string>

#include "tallyfold/disk.h"
#include "tallyfold/types.h"

namespace tallyfold::replica {

// These take the node's data directory.

// Version 0 if there is no note.
Result<Version> ReadGivenUp(Disk& disk, const std::string& directory);
// Durable on return. The version must be no lower than the one noted.
Status WriteGivenUp(Disk& disk, const std::string& directory, Version version);
Status ClearGivenUp(Disk& disk, const std::string& directory);

}  // namespace tallyfold::replica
