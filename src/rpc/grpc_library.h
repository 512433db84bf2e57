#pragma once

// Settings of the gRPC library that hold for the whole process.

#include "tallyfold/runtime.h"

namespace tallyfold {

// Sends gRPC's own messages to the sink at debug severity, in place of standard error. This holds
// for the whole process, so call it once, before any channel or server is made.
void RouteGrpcLog(LogSink sink);

}  // namespace tallyfold
