#include "rpc/calls/service.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>

#include <string_view>

#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

// Above every legal request. No request's messages nest within themselves, so the depth is bounded.
constexpr std::size_t kMostOuterItems = kMaxBlockTransactions;

struct Items {
  std::size_t outer = 0;  // In the request's own lists.
  std::size_t all = 0;
};

// Gives false for what is not protobuf, or has groups, which no request uses.
bool CountItems(std::string_view bytes, const Descriptor& type, bool is_outer, Items& items) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  enum WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };
  while (const std::uint32_t tag = input.ReadTag()) {
    const FieldDescriptor* field = type.FindFieldByNumber(static_cast<int>(tag >> 3));
    // The parser keeps unknown fields too.
    if (field == nullptr || field->is_repeated()) {
      ++items.all;
      if (is_outer) ++items.outer;
    }
    const std::uint32_t wire_type = tag & 7;
    std::uint64_t number = 0;
    if (wire_type == kFixed64 || wire_type == kFixed32) {
      if (!input.Skip(wire_type == kFixed64 ? 8 : 4)) return false;
    } else if ((wire_type != kVarint && wire_type != kDelimited) || !input.ReadVarint64(&number)) {
      return false;
    }
    if (wire_type != kDelimited) continue;
    const std::string_view value = bytes.substr(input.CurrentPosition(), number);
    if (value.size() != number || !input.Skip(static_cast<int>(number))) return false;
    const Descriptor* inner = field == nullptr ? nullptr : field->message_type();
    if (inner != nullptr && !CountItems(value, *inner, false, items)) return false;
  }
  return true;
}

Status CheckItems(std::string_view bytes, const Descriptor& type, std::size_t most_items,
                  const BeforeParsing& before) {
  Items items;
  if (bytes.size() <= kSmallRequestBytes) return {};
  if (!CountItems(bytes, type, true, items)) {
    return Error(Code::kInvalid, "the request cannot be parsed");
  }
  if (items.outer <= kMostOuterItems && items.all <= most_items) {
    if (before) before(items.all, bytes.size());
    return {};
  }
  return Error(Code::kInvalid, "a request holds at most {} items in a list, and {} in all",
               kMostOuterItems, most_items);
}

}  // namespace

Status ParseRequest(std::string& bytes, google::protobuf::Message& request, std::size_t most_items,
                    const BeforeParsing& before) {
  const std::string taken = std::exchange(bytes, {});
  TF_TRY(CheckItems(taken, *request.GetDescriptor(), most_items, before));
  if (request.ParseFromString(taken)) return {};
  return Error(Code::kInvalid, "the request cannot be parsed");
}

}  // namespace tallyfold
