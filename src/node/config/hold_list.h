#pragma once

// The unsound holds of the opening file, which a stub must know (orderer/barred_holds.h). Finding
// them takes a sort of the whole file, so the stub keeps the list in NAME.holds, beside its cards.

#include <set>
#include <string>

#include "node/config/member_setup.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Their state keys. A running ledger never needed its opening file, so it is only logged if that is
// gone or changed.
Result<std::set<std::string>> LoadUnsoundHolds(const MemberSetup& setup, Runtime& runtime);

}  // namespace tallyfold
