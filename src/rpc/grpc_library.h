#pragma once

#include "tallyfold/runtime.h"

namespace tallyfold {

// Applies the settings of the gRPC library that hold for the whole process, so call it before any
// channel or server is made. gRPC's own messages go to the sink at debug severity, or nowhere, in
// place of standard error.
void ConfigureGrpc(LogSink sink = {});

}  // namespace tallyfold
