#pragma once

#include <cstdint>
#include <functional>

#include "tallyfold/types.h"

namespace tallyfold {

// What a block passes through before its marker, in order. Each includes the wait for its turn.
enum class BlockStage : std::uint8_t {
  kQueue,
  kRead,     // Hashing its keys, and reading and checking the pages that hold them.
  kExecute,  // With the computing of its roots.
  kSync,     // Of the 22 stores.
  kCertificate,
};

// Told that this version has ended a stage. A certificate ends that stage for all earlier versions
// too. Any thread may call it, and it must not block.
using StageObserver = std::function<void(BlockStage, Version)>;

}  // namespace tallyfold
