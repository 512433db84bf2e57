#pragma once

#include "stores/state.h"

namespace tallyfold::paged {

// State::Repair. No other state may be writing to the same files.
Result<StateRepaired> RepairState(const StateOptions& options, const StateRepair& repair);

}  // namespace tallyfold::paged
