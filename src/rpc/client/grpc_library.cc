#include "rpc/client/grpc_library.h"

#include <absl/synchronization/mutex.h>
#include <google/protobuf/stubs/common.h>

#include <cstdlib>

#if GOOGLE_PROTOBUF_VERSION < 4022000
#include <google/protobuf/stubs/logging.h>
#else
#include <absl/log/globals.h>
#include <absl/log/initialize.h>
#endif

namespace tallyfold {

void ConfigureGrpc() {
  // Debian builds Abseil with its deadlock detector on, which takes a global lock for every mutex.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // gRPC's own resolver waits seconds for a DNS server, even for a name that /etc/hosts lists.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  setenv("GRPC_VERBOSITY", "NONE", /*replace=*/0);
#if GOOGLE_PROTOBUF_VERSION < 4022000
  google::protobuf::SetLogHandler(nullptr);
#else
  [[maybe_unused]] static const bool kInitialized = (absl::InitializeLog(), true);
  absl::SetStderrThreshold(absl::LogSeverityAtLeast::kFatal);
#endif
}

}  // namespace tallyfold
