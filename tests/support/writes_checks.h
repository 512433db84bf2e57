#pragma once

#include "support/model.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Pages through every key's writes, and compares them and their proofs with the model. `first` is
// the version at which they should end.
void ExpectWritesMatch(const Snapshot& snapshot, const Model& model,
                       const Snapshot::WritesQuery& query, Version first);

}  // namespace tallyfold
