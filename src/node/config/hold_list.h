#pragma once

// The orphan holds of the opening file. Finding them takes a sort of the whole file, so a member
// keeps the list in NAME.holds, beside its cards.

#include <functional>

#include "node/config/member_setup.h"
#include "settlement/orphan_holds.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

struct LoadedOrphans {
  OpeningOrphans orphans;
  // The node's old versions may show an orphan that is noted nowhere, so it must not prune them.
  bool needs_history = false;
};

// A running ledger never needed its opening file, so if that is gone or changed, a node lists
// those that its oldest version shows. That ends with kCancelled once `should_stop` gives true.
Result<LoadedOrphans> LoadOrphans(const MemberSetup& setup, Runtime& runtime,
                                  const std::function<bool()>& should_stop);

}  // namespace tallyfold
