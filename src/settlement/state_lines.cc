#include "settlement/state_lines.h"

#include "merkle/sha256_lanes.h"
#include "settlement/json_fields.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using namespace json_fields;  // NOLINT(google-build-using-namespace)

Result<std::string_view> AsName(const Field& field, std::string_view what) {
  TF_ASSIGN(const std::string_view name, AsText(field, what));
  TF_TRY(CheckName(what, name));
  return name;
}

Status Add(EntryList& entries, std::string_view key, std::string_view value) {
  entries.keys.Add(key);
  entries.values.Add(value);
  return {};
}

Status AddAccount(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "an account", "account", "balance"));
  TF_ASSIGN(const std::string_view name, AsName(fields[0], "account"));
  TF_ASSIGN(const std::uint64_t balance, AsInteger(fields[1], "balance"));
  return Add(entries, AccountKey(name), EncodeNumber(balance));
}

Status AddClient(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "a client", "client", "sequence"));
  TF_ASSIGN(const std::string_view name, AsName(fields[0], "client"));
  TF_ASSIGN(const std::uint64_t sequence, AsInteger(fields[1], "sequence"));
  return Add(entries, ClientKey(name), EncodeNumber(sequence));
}

Status AddRecord(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "a record", "record", "value"));
  TF_ASSIGN(const std::string_view key, AsName(fields[0], "record"));
  TF_ASSIGN(const std::string_view base64, AsText(fields[1], "value"));
  TF_ASSIGN(const std::string value, FromBase64(base64));
  if (value.size() > kMaxValueBytes) {
    return Error(Code::kInvalid, "a record has {} bytes, over the limit of 4 MiB", value.size());
  }
  return Add(entries, RecordKey(key), EncodeRecord(value));
}

Status AddLine(simdjson::dom::parser& json, std::string_view text, EntryList& entries) {
  TF_TRY(CheckStateLine(text));
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.find_first_not_of(" \t\r") == std::string_view::npos) return {};
  Element line;
  if (const auto error = json.parse(text.data(), text.size()).get(line)) {
    return SyntaxError(error, text);
  }
  const auto has = [&](std::string_view name) { return line[name].error() == simdjson::SUCCESS; };
  if (has("account")) return AddAccount(line, entries);
  if (has("record")) return AddRecord(line, entries);
  if (has("client")) return AddClient(line, entries);
  return Error(Code::kInvalid, "{} is no kind of line that `export` prints", Quote(text));
}

}  // namespace

Status CheckStateLine(std::string_view line) {
  // JSON in UTF-8 never holds a zero byte. In wider encodings half of it is, or more.
  if (line.find('\0') != std::string_view::npos) return NotUtf8();
  // Parsing takes memory for each comma, and a name holds no more of them than it has bytes.
  const bool has_too_many = line.size() > 4 * kMaxNameBytes &&
                            std::cmp_greater(std::ranges::count(line, ','), 4 * kMaxNameBytes);
  if (line.size() <= kMaxStateLineBytes && !has_too_many) return {};
  return Error(Code::kInvalid,
               "it is too long: each line is one JSON object, and ends with a line feed");
}

Result<EntryList> ParseStateLines(std::string_view text, std::uint64_t first_line) {
  simdjson::dom::parser json;
  EntryList entries;
  for (std::uint64_t number = first_line; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (const Status added = AddLine(json, line, entries); !added.ok()) {
      return added.During(fmt::format("line {}", number));
    }
  }
  entries.key_hashes.resize(entries.keys.size());
  Sha256Many(entries.keys, entries.key_hashes);
  return entries;
}

}  // namespace tallyfold
