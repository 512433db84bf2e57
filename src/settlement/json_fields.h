#pragma once

// Strict reading of the JSON in files of lines.

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold::json_fields {

using Element = simdjson::dom::element;
using Field = std::optional<Element>;

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// The object's fields in the order of `names`. An unknown or repeated field is an error.
template <typename... Names>
Result<std::array<Field, sizeof...(Names)>> Fields(Element element, std::string_view what,
                                                   Names... names) {
  simdjson::dom::object object;
  if (element.get(object) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "{} must be an object", what);
  }
  const std::array<std::string_view, sizeof...(Names)> known{names...};
  std::array<Field, sizeof...(Names)> fields;
  for (const auto [name, value] : object) {
    const auto place = std::ranges::find(known, name);
    if (place == known.end()) {
      return Error(Code::kInvalid, "{} has the unknown field {}", what, Quote(name));
    }
    Field& field = fields[place - known.begin()];
    if (field) return Error(Code::kInvalid, "{} has the field {} twice", what, Quote(name));
    field = value;
  }
  return fields;
}

Result<std::string_view> AsText(const Field& field, std::string_view name);
Result<std::uint64_t> AsInteger(const Field& field, std::string_view name);
// An absent list is an empty one.
Result<std::vector<Element>> AsList(const Field& field, std::string_view name);

Status NotUtf8();
// `text` is the line, or the part of it that is at fault.
Status SyntaxError(simdjson::error_code error, std::string_view text);

}  // namespace tallyfold::json_fields
