#pragma once

// Copies committed versions from the logs into new, proved files.
//
// Tables are built from write sets, which no header ties to the state's root: an embedder gives the
// engine both, and they may disagree. So a version is sealed only if its write sets make exactly
// the changes that the shards logged. Any other stays with the logs.

#include <vector>

#include "engine/sealing/pace.h"

namespace tallyfold {

struct SealedRange {
  std::vector<sealed::ListedFile> files;  // Empty if the first version could not be sealed.
  Status obstacle;  // Why the next version cannot be: kMismatch if it never can.
};

// Seals from `first`, which is above the floor, until `last` or until `memory_bytes` are used.
Result<SealedRange> SealRange(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace,
                              Version first, Version last, std::uint64_t memory_bytes);

}  // namespace tallyfold
