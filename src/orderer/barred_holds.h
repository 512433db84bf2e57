#pragma once

// An earlier release could found a ledger with a hold that lacks its accounts. Whoever opened them
// would choose the asset that it pays out. Execution cannot tell, and must keep its roots, so the
// stub orders nothing that names such a hold.

#include <set>
#include <string>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::orderer {

// kInvalid if a transaction or a step names a hold whose state key is among `barred`.
Status CheckNoBarredHold(const ByteList& transactions, const std::set<std::string>& barred);

}  // namespace tallyfold::orderer
