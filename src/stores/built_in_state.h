#pragma once

#include <memory>

#include "stores/paged/paged_state.h"

namespace tallyfold {

// The layout that an engine uses unless its options name another.
inline Result<std::unique_ptr<State>> OpenBuiltInState(const StateOptions& options) {
  return OpenPagedState(options);
}

}  // namespace tallyfold
