#pragma once

#include <memory>

#include "stores/state.h"

namespace tallyfold {

// The usual layout of an authenticated state: 16 RocksDB databases of versioned keys, and one of
// versioned 16-way tree nodes. RocksDB does its own I/O on its own threads, so this layout needs
// real directories, and neither counts its I/O in the disk nor meets the disk's injected faults.
// It keeps every version: pruning never reaches a new floor.
Result<std::unique_ptr<State>> OpenRocksState(const StateOptions& options);

}  // namespace tallyfold
