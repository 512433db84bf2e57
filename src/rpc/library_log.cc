#include "rpc/library_log.h"

#include <google/protobuf/stubs/logging.h>
#include <grpc/support/log.h>

#include "base/text.h"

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

void RouteGrpcLog(LogSink sink) {
  GrpcLogSink() = std::move(sink);
  gpr_set_log_function([](gpr_log_func_args* entry) { LogFromLibrary(entry->message); });
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel /*level*/, const char* /*file*/,
                                     int /*line*/,
                                     const std::string& message) { LogFromLibrary(message); });
}

}  // namespace tallyfold
