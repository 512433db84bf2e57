#pragma once

// The two header values of gRPC over HTTP/2 that have a syntax of their own.

#include <optional>
#include <string>
#include <string_view>

#include "tallyfold/runtime.h"

namespace tallyfold {

// Takes a grpc-timeout, such as "250m". One that is malformed, or over a year, is none.
std::optional<Duration> ParseGrpcTimeout(std::string_view text);

// Gives a grpc-message, in which all but printable ASCII is percent-encoded.
std::string EncodeGrpcMessage(std::string_view message);

}  // namespace tallyfold
