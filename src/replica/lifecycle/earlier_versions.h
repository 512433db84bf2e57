#pragma once

// What a marker's certificate says of the versions before it, for a restore that stops at one.

#include <span>
#include <string>

#include "tallyfold/engine.h"

namespace tallyfold {

// False for version 0, and for a version that only a later one's certificate confirms.
bool HasOwnCertificate(const Committed& committed);

// The marker's certificate for `earlier`, from its path in the anchor's accumulator.
Result<std::string> ConfirmEarlier(const Committed& anchor, const Header& earlier,
                                   std::span<const Hash> path);

}  // namespace tallyfold
