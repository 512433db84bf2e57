#include "rpc/calls/wire_fields.h"

#include <google/protobuf/io/coded_stream.h>

#include "base/check.h"

namespace tallyfold {

Status Unparseable() { return Error(Code::kInvalid, "the request cannot be parsed"); }

Status UnknownField(std::string_view message, int number) {
  return Error(Code::kInvalid, "the request cannot be parsed: {} has the unknown field {}", message,
               number);
}

Result<WireField> TakeField(std::string_view& message) {
  enum WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  const std::uint32_t tag = input.ReadTag();
  const std::uint32_t type = tag & 7;
  WireField field{.number = static_cast<int>(tag >> 3), .type = static_cast<int>(type)};
  std::uint64_t value = 0;
  std::uint64_t length = 0;
  if (field.number == 0) return Unparseable();
  if (type == kFixed64 || type == kFixed32) {
    length = type == kFixed64 ? 8 : 4;
  } else if ((type != kVarint && type != kDelimited) || !input.ReadVarint64(&value)) {
    return Unparseable();
  }
  message.remove_prefix(input.CurrentPosition());
  if (type == kVarint) field.varint = value;
  if (type == kDelimited) length = value;
  if (length > message.size()) return Unparseable();
  if (type == kDelimited) field.bytes = message.substr(0, length);
  message.remove_prefix(length);
  return field;
}

}  // namespace tallyfold
