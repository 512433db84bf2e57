#pragma once

// A validator that is removed is shut out with all that it holds, so a removal can drop a last copy
// as a resync can (H1).

#include "cli/operator/proposal.h"
#include "node/config/target.h"

namespace tallyfold {

// kDenied if the change would leave some versions with no member that keeps them. A validator whose
// key is only replaced stays. With no node in reach it passes, since nothing can be submitted.
Status CheckHistoryStays(const Target& target, const Proposal& proposal);

}  // namespace tallyfold
