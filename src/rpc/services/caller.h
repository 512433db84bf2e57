#pragma once

// What a read may wait for on its caller's behalf. Every wait here ends with kCancelled soon after
// the caller has left. Any thread may call these.

#include <memory>

#include "replica/replica.h"
#include "rpc/calls/server_call.h"

namespace tallyfold {

using SnapshotPointer = std::shared_ptr<const Snapshot>;

// A little less than the caller will wait, so that it hears the node's reason for giving up.
Duration TimeLeft(const ServerCall& call);

// kCancelled once the caller has left or its deadline has passed, and kDenied once its certificate
// has expired. Long work asks between steps.
Status CheckCaller(const ServerCall& call);

// As Replica::ReadFresh.
Result<SnapshotPointer> ReadFreshFor(const ServerCall& call, Replica& replica, Duration timeout);

// The version that a request names, or a fresh one if it names none. It waits a moment for a
// version that the node knows to be ordered.
Result<SnapshotPointer> ReadFor(const ServerCall& call, Replica& replica, CommitPoint version);
// It waits for nothing, and takes a version for uncommitted until a quorum's pins hold it.
Result<std::shared_ptr<const Snapshot>> ReadPinned(const Replica& replica, Version version);

}  // namespace tallyfold
