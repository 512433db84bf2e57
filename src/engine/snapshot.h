#pragma once

#include <memory>

#include "engine/gate.h"

namespace tallyfold {

// A snapshot holds only its header. Each call passes the gate and names its version to the stores,
// so it pins nothing between calls and can never see another version (C3).
Result<std::shared_ptr<const Snapshot>> OpenSnapshot(std::shared_ptr<Gate> gate, Version version);

}  // namespace tallyfold
