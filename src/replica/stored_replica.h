#pragma once

#include <memory>

#include "replica/replica.h"

namespace tallyfold {

// A replica that only shows what a read-only engine holds, and talks to nobody. It gives the stored
// commit point where a live one gives a fresh version. kNotFound if nothing is committed, or if no
// certificate confirms it.
Result<std::unique_ptr<Replica>> NewStoredReplica(std::unique_ptr<Engine> engine,
                                                  MemberChain members);

}  // namespace tallyfold
