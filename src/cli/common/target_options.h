#pragma once

#include "cli/common/command.h"
#include "node/config/target.h"

namespace tallyfold {

// Adds --cluster, --config, --node, --identity and --timeout.
void AddTargetOptions(Command& command, TargetArguments& arguments);

}  // namespace tallyfold
