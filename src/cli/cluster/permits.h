#pragma once

// Permits, by which an operator lets validators with blank disks go on (A9).

#include "cli/config/network.h"
#include "cli/local_files.h"

namespace tallyfold {

// Marks a validator's empty data directory as the start of a new ledger.
Status DeclareNewLedger(const Path& data_dir);

// Each of these works whether or not the validators are running.

// kDenied if a member that answers holds a later version, from which the ledger is not going on.
Status PermitValidator(const Path& config_path, Version version);
// Permits the validators in a cluster directory to go on from the highest version that any node
// holds. It fails if none holds any, or if a node on another host does not say what it holds.
Status PermitCluster(const Path& directory, const Network& network);

}  // namespace tallyfold
