#pragma once

// Where a member learns its ledger's orphan holds. Finding them takes a sort of the whole opening
// file, so it keeps the list in NAME.holds, beside its cards.

#include "node/config/member_setup.h"
#include "settlement/orphan_holds.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// From the genesis's own list, or else that note, or else the file. Failing all three, it warns,
// and they are unknown.
OrphanHolds LoadOrphans(const MemberSetup& setup, Runtime& runtime);
// The same with no note, so it may read the whole opening file.
Result<OrphanHolds> FindOrphans(const Network& network);

}  // namespace tallyfold
