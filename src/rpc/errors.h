#pragma once

// An error crosses gRPC as the nearest standard code, with a message that starts with the exact
// cause, such as "not_yet_committed: ". Any gRPC client can read both.

#include <grpcpp/support/status.h>

#include "tallyfold/status.h"

namespace tallyfold {

grpc::Status ToGrpc(const Status& status);
Status FromGrpc(const grpc::Status& status);
// Whether the node named the cause. gRPC's own errors say nothing of what the node did.
bool IsFromNode(const grpc::Status& status);

}  // namespace tallyfold
