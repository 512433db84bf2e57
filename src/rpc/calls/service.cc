#include "rpc/calls/service.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <string_view>

#include "rpc/calls/wire_fields.h"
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

// The parser takes a field that comes in another type's form for an unknown one.
bool IsKnown(const WireField& found, const FieldDescriptor* field) {
  using Format = google::protobuf::internal::WireFormatLite;
  return field != nullptr && (found.type == Format::WireTypeForFieldType(
                                                static_cast<Format::FieldType>(field->type())) ||
                              (found.bytes && field->is_packable()));
}

Status AddItems(std::string_view bytes, const Descriptor& type, bool is_outer, Items& items) {
  while (!bytes.empty()) {
    TF_ASSIGN(const WireField found, TakeField(bytes));
    const FieldDescriptor* field = type.FindFieldByNumber(found.number);
    // The protocols of health and reflection may grow, and mean nothing to the ledger.
    if (!IsKnown(found, field) && type.file()->package() == "tallyfold.v1") {
      return UnknownField(type.name(), found.number);
    }
    // The parser keeps unknown fields too.
    if (field == nullptr || field->is_repeated()) {
      ++items.all;
      if (is_outer) ++items.outer;
    }
    const Descriptor* inner = field == nullptr ? nullptr : field->message_type();
    if (inner != nullptr && found.bytes) TF_TRY(AddItems(*found.bytes, *inner, false, items));
  }
  return {};
}

}  // namespace

Result<std::size_t> CountItems(std::string_view bytes, const google::protobuf::Descriptor& type,
                               std::size_t most_items) {
  Items items;
  TF_TRY(AddItems(bytes, type, true, items));
  if (items.outer <= kMostOuterItems && items.all <= most_items) return items.all;
  return Error(Code::kInvalid, "a request holds at most {} items in a list, and {} in all",
               std::min(kMostOuterItems, most_items), most_items);
}

Status ParseRequest(std::string& bytes, google::protobuf::Message& request) {
  return request.ParseFromString(std::exchange(bytes, {})) ? Status() : Unparseable();
}

}  // namespace tallyfold
