#include "settlement/json_fields.h"

#include <charconv>

namespace tallyfold::json_fields {

Status FindFields(Element element, std::string_view what, std::span<const std::string_view> known,
                  std::span<Field> fields) {
  simdjson::dom::object object;
  if (element.get(object) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "{} must be an object", what);
  }
  for (const auto [name, value] : object) {
    const auto place = std::ranges::find_if(known, [wanted = name](std::string_view one) {
      return one.size() == wanted.size() && one[0] == wanted[0] && one == wanted;
    });
    if (place == known.end()) {
      return Error(Code::kInvalid, "{} has the unknown field {}", what, Quote(name));
    }
    Field& field = fields[place - known.begin()];
    if (field) return Error(Code::kInvalid, "{} has the field {} twice", what, Quote(name));
    field = value;
  }
  return {};
}

Result<std::string_view> AsText(const Field& field, std::string_view name) {
  if (!field) return Error(Code::kInvalid, "\"{}\" is missing", name);
  std::string_view text;
  if (field->get(text) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "\"{}\" must be a string", name);
  }
  return text;
}

Result<std::uint64_t> AsInteger(const Field& field, std::string_view name) {
  if (!field) return Error(Code::kInvalid, "\"{}\" is missing", name);
  std::uint64_t number = 0;
  if (field->get(number) == simdjson::SUCCESS) return number;
  if (std::string_view text; field->get(text) == simdjson::SUCCESS) {
    const auto parsed = std::from_chars(text.begin(), text.end(), number);
    if (parsed.ec == std::errc() && parsed.ptr == text.end()) return number;
  }
  return Error(Code::kInvalid, "\"{}\" must be a whole number from 0 to 2^64-1, in plain digits",
               name);
}

Result<bool> AsFlag(const Field& field, std::string_view name) {
  bool flag = false;
  if (!field || field->get(flag) == simdjson::SUCCESS) return flag;
  return Error(Code::kInvalid, "\"{}\" must be true or false", name);
}

Result<Blocked> AsBlocked(const Field& field, std::string_view name) {
  TF_ASSIGN(const std::string_view text, AsText(field, name));
  const auto* const found = std::ranges::find(kBlockedNames, text);
  if (found != kBlockedNames.end()) return static_cast<Blocked>(found - kBlockedNames.begin());
  return Error(Code::kInvalid, "\"{}\" must be none, debits, credits or both, not {}", name,
               Quote(text));
}

Result<std::vector<Element>> AsList(const Field& field, std::string_view name) {
  std::vector<Element> items;
  if (!field) return items;
  simdjson::dom::array array;
  if (field->get(array) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "\"{}\" must be a list", name);
  }
  for (const Element item : array) items.push_back(item);
  return items;
}

Result<PrefixOwner> AsOwner(const Field& threshold, const Field& keys) {
  PrefixOwner owner;
  TF_ASSIGN(owner.threshold, AsInteger(threshold, "threshold"));
  TF_TRY(ReadHexList(keys, "keys", owner.keys));
  TF_TRY(CheckPrefixOwner(owner));
  return owner;
}

Result<Rules> AsRules(const Field& number, const Field& registrar) {
  Rules rules;
  TF_ASSIGN(rules.number, AsInteger(number, "rules"));
  if (registrar) {
    TF_ASSIGN(const auto fields, Fields(*registrar, "the registrar", "threshold", "keys"));
    TF_ASSIGN(rules.registrar, AsOwner(fields[0], fields[1]));
  }
  return rules;
}

Status NotUtf8() { return Error(Code::kInvalid, "the text is not UTF-8: save the file as UTF-8"); }

Status SyntaxError(simdjson::error_code error, std::string_view text) {
  // Bytes of another encoding may also break the syntax, which is then not the cause.
  if (!simdjson::validate_utf8(text)) return NotUtf8();
  if (error == simdjson::NUMBER_ERROR) {
    return Error(Code::kInvalid, "a number is malformed or does not fit in 64 bits");
  }
  if (text.find("}\r{") != std::string_view::npos) {
    return Error(Code::kInvalid, "lines must end with a line feed, not only a carriage return");
  }
  return Error(Code::kInvalid,
               "each line must be one whole JSON object, with no comment, NaN or trailing comma, "
               "and {} is not",
               Quote(text));
}

}  // namespace tallyfold::json_fields
