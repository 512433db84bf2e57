#pragma once

// The orphan holds of the opening file. Finding them takes a sort of the whole file, so a member
// keeps the list in NAME.holds, beside its cards.

#include "node/config/member_setup.h"
#include "settlement/orphan_holds.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// A running ledger never needed its opening file, so if that is gone or changed, a node lists
// those that its oldest version shows.
Result<OpeningOrphans> LoadOrphans(const MemberSetup& setup, Runtime& runtime);

}  // namespace tallyfold
