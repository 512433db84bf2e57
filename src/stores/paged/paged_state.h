#pragma once

#include <memory>

#include "stores/state.h"

namespace tallyfold {

// The built-in layout of the state shards and the Merkle store. docs/state-layout.md describes it.
Result<std::unique_ptr<State>> OpenPagedState(const StateOptions& options);

}  // namespace tallyfold
