#pragma once

#include <string_view>

#include "engine/gate.h"

namespace tallyfold {

// Snapshot::Writes at the version of `newest`. The caller holds the view's pass.
Result<Snapshot::WritesPage> ReadKeyWrites(const View& view, const Header& newest,
                                           std::string_view key,
                                           const Snapshot::WritesQuery& query);

// It points into the encoded write set.
Result<std::optional<Write>> LastWriteTo(std::string_view key, std::string_view write_set);

}  // namespace tallyfold
