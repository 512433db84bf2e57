#pragma once

namespace tallyfold {

// Applies the settings of gRPC and protobuf that hold for the whole process, so call it before any
// channel or server is made. Their own messages are kept off standard error.
void ConfigureGrpc();

}  // namespace tallyfold
