#pragma once

#include <vector>

#include "stores/state.h"

namespace tallyfold::paged {

// State::Repair. No other state may be writing to the same files.
Result<std::vector<Progress>> RepairState(const StateOptions& options, const StateRepair& repair);

}  // namespace tallyfold::paged
