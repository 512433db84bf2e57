#pragma once

#include <memory>
#include <string_view>

#include "stores/state.h"

namespace tallyfold {

// The built-in layout of the state shards and the Merkle store. docs/design/state-layout.md
// describes it, and README.md here has its bytes.
Result<std::unique_ptr<State>> OpenPagedState(const StateOptions& options);

// Whether it gives this name to one of its files, other than the segments of its logs.
bool IsPagedStateFileName(std::string_view name);

}  // namespace tallyfold
