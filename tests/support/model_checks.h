#pragma once

// Comparing what an engine answers with the model.

#include <cstdint>

#include "support/model.h"
#include "tallyfold/engine.h"

namespace tallyfold {

enum class Refusals : std::uint8_t { kForbidden, kAllowed };

// Checks the header, every key the model knows, a scan of all shards, the records, and some proofs
// and statements. Returns how many reads were refused.
std::size_t ExpectSnapshotMatches(const Snapshot& snapshot, const Model& model,
                                  Refusals refusals = Refusals::kForbidden);

// The same for every version from the floor to the commit point. Later versions must be refused.
std::size_t ExpectEngineMatches(const Engine& engine, const Model& model,
                                Refusals refusals = Refusals::kForbidden);

}  // namespace tallyfold
