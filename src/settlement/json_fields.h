#pragma once

// Strict reading of the JSON in files of lines.

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "settlement/operations.h"

namespace tallyfold::json_fields {

using Element = simdjson::dom::element;
using Field = std::optional<Element>;

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Finds the object's fields, in the order of `known`. An unknown or repeated field is an error.
Status FindFields(Element element, std::string_view what, std::span<const std::string_view> known,
                  std::span<Field> fields);

template <typename... Names>
Result<std::array<Field, sizeof...(Names)>> Fields(Element element, std::string_view what,
                                                   Names... names) {
  const std::array<std::string_view, sizeof...(Names)> known{names...};
  std::array<Field, sizeof...(Names)> fields;
  TF_TRY(FindFields(element, what, known, fields));
  return fields;
}

Result<std::string_view> AsText(const Field& field, std::string_view name);
Result<std::uint64_t> AsInteger(const Field& field, std::string_view name);
// An absent flag is false.
Result<bool> AsFlag(const Field& field, std::string_view name);
Result<Blocked> AsBlocked(const Field& field, std::string_view name);
// An absent list is an empty one.
Result<std::vector<Element>> AsList(const Field& field, std::string_view name);
// A key, a signature or a hash.
Status ReadHex(const Field& field, std::string_view name, auto& raw) {
  TF_ASSIGN(const std::string_view hex, AsText(field, name));
  TF_ASSIGN(const std::string bytes, FromHex(hex));
  if (bytes.size() != raw.bytes.size()) {
    return Error(Code::kInvalid, "\"{}\" takes {} bytes in hex, not {}", name, raw.bytes.size(),
                 bytes.size());
  }
  std::ranges::copy(bytes, raw.bytes.begin());
  return {};
}

// Of keys or signatures.
Status ReadHexList(const Field& field, std::string_view name, auto& list) {
  TF_ASSIGN(const auto items, AsList(field, name));
  for (const Element item : items) {
    TF_ASSIGN(const std::string_view hex, AsText(item, name));
    TF_ASSIGN(const std::string bytes, FromHex(hex));
    TF_TRY(AddRaw(name, bytes, list));
  }
  return {};
}

Result<PrefixOwner> AsOwner(const Field& threshold, const Field& keys);
// The fields "rules" and "registrar", which is optional.
Result<Rules> AsRules(const Field& number, const Field& registrar);

Status NotUtf8();
// `text` is the line, or the part of it that is at fault.
Status SyntaxError(simdjson::error_code error, std::string_view text);

}  // namespace tallyfold::json_fields
