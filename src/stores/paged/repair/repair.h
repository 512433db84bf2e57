#pragma once

#include <cstddef>
#include <vector>

#include "stores/paged/format/place.h"
#include "stores/state.h"

namespace tallyfold::paged {

// State::Repair. No other state may be writing to the same files.
Result<std::vector<Progress>> RepairState(const StateOptions& options, const StateRepair& repair);

// A lost shard is fetched from left to right. This is the part after one that held so many bytes.
Place NextPartToFetch(const Place& fetched, std::size_t bytes);

}  // namespace tallyfold::paged
