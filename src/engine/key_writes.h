#pragma once

#include <functional>
#include <string_view>

#include "engine/gate.h"

namespace tallyfold {

// Snapshot::Writes at the version of `newest`. `enter` gives a pass for that version.
Result<Snapshot::WritesPage> ReadKeyWrites(const std::function<Result<Gate::Pass>()>& enter,
                                           const Header& newest, std::string_view key,
                                           const Snapshot::WritesQuery& query);

}  // namespace tallyfold
