#pragma once

// Permits, by which an operator lets validators with blank disks go on (A9).

#include <string>
#include <vector>

#include "cli/common/command.h"
#include "node/config/network.h"
#include "node/host/local_files.h"

namespace tallyfold {

// Each of these works whether or not the validators are running. Unless the ledger is already going
// on, it writes nothing if some node knows of a later version, or if it cannot find out what some
// node holds.

using Names = std::vector<std::string>;
struct PermitOptions {
  Names without;         // These nodes are not consulted.
  bool go_back = false;  // It gives up later versions that nodes have only heard of.
  bool close = false;    // Rule M7.3.
};

Status PermitValidator(const Path& config_path, Version version, const PermitOptions& options);
// Permits the validators in a cluster directory to go on from the highest version that any node
// holds. It fails if none holds any.
Status PermitCluster(const Path& directory, Network network, const PermitOptions& options);

void AddPermitOptions(Command& command, PermitOptions& options);

}  // namespace tallyfold
