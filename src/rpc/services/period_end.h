#pragma once

// A block may commit long after it was given its time. So whatever the clocks say, a period can
// gain lines until a version with a later time has committed.

#include <cstdint>

#include "rpc/services/caller.h"

namespace tallyfold {

// Gives `fresh`, or a later version, whose ledger time is past `time_ms`. It has an idle ledger
// tick, and fails with kUnavailable after a few seconds. A ledger without rules has no time to wait
// for.
Result<SnapshotPointer> ReadPast(std::uint64_t time_ms, SnapshotPointer fresh,
                                 const ServerCall& call, Replica& replica);

}  // namespace tallyfold
