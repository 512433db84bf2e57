#pragma once

#include <memory>
#include <string_view>

#include "stores/paged/paged_state.h"

namespace tallyfold {

// The layout that an engine uses unless its options name another.
inline Result<std::unique_ptr<State>> OpenBuiltInState(const StateOptions& options) {
  return OpenPagedState(options);
}

inline bool IsBuiltInStateFileName(std::string_view name) { return IsPagedStateFileName(name); }

}  // namespace tallyfold
