#pragma once

// Walks over an encoded protobuf message without building it.

#include <cstdint>
#include <optional>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

// A field of a fixed size has neither value.
struct WireField {
  int number = 0;
  int type = 0;  // Its wire type.
  std::optional<std::uint64_t> varint;
  std::optional<std::string_view> bytes;
};

Status Unparseable();
Status UnknownField(std::string_view message, int number);

// Takes the first field off `message`. Groups, which no request uses, are unparseable.
Result<WireField> TakeField(std::string_view& message);

}  // namespace tallyfold
