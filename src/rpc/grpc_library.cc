#include "rpc/grpc_library.h"

#include <absl/synchronization/mutex.h>
#include <google/protobuf/stubs/logging.h>
#include <grpc/support/cpu.h>
#include <grpc/support/log.h>
#include <sched.h>

#include <cstdlib>

#include "base/text.h"

// gRPC keeps an idle thread for each core of the machine, up to 32, and has no setting for that.
// Hundreds of nodes on one machine would run out of process ids. These two take the place of its
// own functions, and show it a small machine. The threads that serve calls are not affected.
extern "C" unsigned gpr_cpu_num_cores() { return 2; }
extern "C" unsigned gpr_cpu_current_cpu() {
  return static_cast<unsigned>(sched_getcpu()) % gpr_cpu_num_cores();
}

namespace tallyfold {
namespace {

// Never destroyed, since gRPC's threads may log while the process exits.
LogSink& GrpcLogSink() {
  static auto* const sink = new LogSink();
  return *sink;
}

void LogFromLibrary(std::string_view message) {
  if (GrpcLogSink()) GrpcLogSink()(Severity::kDebug, "gRPC: " + Quote(message));
}

}  // namespace

void ConfigureGrpc(LogSink sink) {
  // Debian builds Abseil with its deadlock detector on, which takes a global lock for every mutex.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // gRPC's own resolver waits seconds for a DNS server, even for a name that /etc/hosts lists.
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/0);
  // With this experiment on, gRPC ignores the server's limit on a connection's read buffer.
  setenv("GRPC_EXPERIMENTS", "-tcp_read_chunks", /*replace=*/0);
  GrpcLogSink() = std::move(sink);
  gpr_set_log_function([](gpr_log_func_args* entry) { LogFromLibrary(entry->message); });
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel /*level*/, const char* /*file*/,
                                     int /*line*/,
                                     const std::string& message) { LogFromLibrary(message); });
}

}  // namespace tallyfold
