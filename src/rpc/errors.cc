#include "rpc/errors.h"

#include <algorithm>
#include <array>
#include <string>

#include "base/check.h"

namespace tallyfold {
namespace {

struct Mapping {
  Code code;
  grpc::StatusCode grpc_code;
};

// An error that gRPC raised itself gets the first cause that is listed for its code.
constexpr auto kMappings = std::to_array<Mapping>({
    {Code::kInternal, grpc::INTERNAL},
    {Code::kInvalid, grpc::INVALID_ARGUMENT},
    {Code::kNotFound, grpc::NOT_FOUND},
    {Code::kNotYetCommitted, grpc::OUT_OF_RANGE},
    {Code::kPruned, grpc::FAILED_PRECONDITION},
    {Code::kHalted, grpc::ABORTED},
    {Code::kUnavailable, grpc::UNAVAILABLE},
    {Code::kUnavailable, grpc::DEADLINE_EXCEEDED},
    {Code::kNotReady, grpc::UNAVAILABLE},
    {Code::kOverloaded, grpc::RESOURCE_EXHAUSTED},
    {Code::kDiskFull, grpc::RESOURCE_EXHAUSTED},
    {Code::kCorrupt, grpc::DATA_LOSS},
    {Code::kCancelled, grpc::CANCELLED},
    {Code::kDenied, grpc::PERMISSION_DENIED},
    {Code::kExists, grpc::ALREADY_EXISTS},
    {Code::kIo, grpc::INTERNAL},
    {Code::kMismatch, grpc::FAILED_PRECONDITION},
    {Code::kNewerFormat, grpc::INTERNAL},
    {Code::kLocked, grpc::INTERNAL},
});

// The message travels in a trailer, and clients refuse trailers past 8 KiB once escaped.
constexpr std::size_t kMaxErrorBytes = 2'000;

std::string CausePrefix(Code code) { return fmt::format("{}: ", CodeName(code)); }

}  // namespace

grpc::Status ToGrpc(const Status& status) {
  if (status.ok()) return grpc::Status::OK;
  const auto* mapping = std::ranges::find(kMappings, status.code(), &Mapping::code);
  return {mapping == kMappings.end() ? grpc::INTERNAL : mapping->grpc_code,
          CausePrefix(status.code()) + status.message().substr(0, kMaxErrorBytes)};
}

Status FromGrpc(const grpc::Status& status) {
  if (status.ok()) return {};
  const std::string message = status.error_message();
  for (const Mapping& mapping : kMappings) {
    const std::string prefix = CausePrefix(mapping.code);
    if (message.starts_with(prefix)) return {mapping.code, message.substr(prefix.size())};
  }
  const auto* mapping = std::ranges::find(kMappings, status.error_code(), &Mapping::grpc_code);
  return {mapping == kMappings.end() ? Code::kInternal : mapping->code, message};
}

bool IsFromNode(const grpc::Status& status) {
  return status.error_message().starts_with(CausePrefix(FromGrpc(status).code()));
}

}  // namespace tallyfold
