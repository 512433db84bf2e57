#include "node/config/toml_file.h"

#include <toml++/toml.h>

#include <set>
#include <sstream>
#include <utility>

#include "base/check.h"
#include "base/local_path.h"
#include "base/text.h"

namespace tallyfold {

struct TomlTable::File {
  Status MistakeAt(const toml::source_region& where, std::string_view message) const {
    return Error(Code::kInvalid, "{}, line {}: {}", path.string(), where.begin.line, message);
  }

  Status FindUnread(const toml::node& node) const {
    if (const toml::array* items = node.as_array()) {
      for (const toml::node& item : *items) TF_TRY(FindUnread(item));
    } else if (const toml::table* table = node.as_table()) {
      for (const auto& [key, value] : *table) {
        if (!read.contains(&value)) {
          return MistakeAt(key.source(), "unknown key " + Quote(key.str()));
        }
        TF_TRY(FindUnread(value));
      }
    }
    return {};
  }

  Path path;
  toml::table root;
  const toml::table empty;
  std::set<const toml::node*> read;
  Status bad_value;
  Status missing_key;
};

struct TomlTable::Place {
  const toml::node* Take(std::string_view key) const {
    const toml::node* node = table->get(key);
    if (node != nullptr) file->read.insert(node);
    return node;
  }

  void Fail(std::string_view key, std::string_view cause) const {
    if (!file->bad_value.ok()) return;
    const toml::node* node = table->contains(key) ? table->get(key) : table;
    file->bad_value = file->MistakeAt(node->source(), fmt::format("{}{}: {}", prefix, key, cause));
  }

  template <typename T, typename Convert>
  void ReadWith(std::string_view key, T& value, Convert convert) const {
    const toml::node* node = Take(key);
    if (node == nullptr) return;
    auto converted = convert(*node);
    if (!converted.ok()) return Fail(key, converted.status().message());
    value = *std::move(converted);
  }

  TomlTable Child(const toml::table& child, std::string_view key) const {
    return TomlTable(std::make_shared<Place>(Place{file, &child, prefix + std::string(key) + "."}));
  }

  std::shared_ptr<File> file;
  const toml::table* table;
  std::string prefix;  // Such as "storage.".
};

namespace {

Result<std::string> ToText(const toml::node& node) {
  if (!node.is_string()) return Error(Code::kInvalid, "expected text in quotes");
  return node.as_string()->get();
}

Result<bool> ToFlag(const toml::node& node) {
  if (!node.is_boolean()) return Error(Code::kInvalid, "expected true or false");
  return node.as_boolean()->get();
}

// TOML's integers are signed, so the largest numbers are written in quotes.
Result<std::uint64_t> ToNumber(const toml::node& node) {
  if (node.is_integer() && node.as_integer()->get() >= 0) {
    return static_cast<std::uint64_t>(node.as_integer()->get());
  }
  if (node.is_string()) return ParseWholeNumber(node.as_string()->get());
  return Error(Code::kInvalid, "expected a whole number, zero or more");
}

Result<std::uint64_t> ToSize(const toml::node& node) {
  return node.is_string() ? ParseSize(node.as_string()->get()) : ToNumber(node);
}

Result<Duration> ToDuration(const toml::node& node) {
  if (!node.is_string()) return Error(Code::kInvalid, "expected a time with its unit, as \"10ms\"");
  return ParseDuration(node.as_string()->get());
}

Result<Path> ToUnresolvedPath(const toml::node& node, const Path& file) {
  TF_ASSIGN(const std::string text, ToText(node));
  if (text.empty() || text.find('\0') != std::string::npos) {
    return Error(Code::kInvalid, "expected a path");
  }
  TF_TRY(CheckLocalPath(text));
  return (AbsolutePath(file.parent_path() / ".") / text / "").parent_path();
}

Result<Path> ToPath(const toml::node& node, const Path& file) {
  TF_ASSIGN(const Path path, ToUnresolvedPath(node, file));
  return AbsolutePath(path);
}

// The parser recurses once for each part of a dotted key, and does not bound them. No name or path
// has so many dots.
std::optional<toml::source_region> FindTooManyDots(std::string_view text) {
  constexpr std::size_t kMostDots = 8192;
  toml::source_region where{.begin = {.line = 1, .column = 1}};
  std::size_t dots = 0;
  for (const char letter : text) {
    if (letter == '\n') ++where.begin.line;
    if (letter == '\n' || letter == '=' || letter == ',') dots = 0;
    if (letter == '.' && ++dots > kMostDots) return where;
  }
  return std::nullopt;
}

}  // namespace

Result<TomlTable> TomlTable::Load(const Path& path) {
  TF_ASSIGN(const std::string text, ReadLocalFile(path));
  return Parse(text, path);
}

Result<TomlTable> TomlTable::Parse(std::string_view text, const Path& path) {
  const auto file = std::make_shared<File>();
  file->path = path;
  if (const auto where = FindTooManyDots(text))
    return file->MistakeAt(*where, "a key has too many parts");
  try {
    file->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return file->MistakeAt(error.source(), error.description());
  }
  return TomlTable(std::make_shared<Place>(Place{file, &file->root, ""}));
}

void TomlTable::Read(std::string_view key, std::string& value) {
  place_->ReadWith(key, value, ToText);
}

void TomlTable::Read(std::string_view key, bool& value) { place_->ReadWith(key, value, ToFlag); }

void TomlTable::Read(std::string_view key, std::uint64_t& value) {
  place_->ReadWith(key, value, ToNumber);
}

void TomlTable::Read(std::string_view key, std::optional<std::uint64_t>& value) {
  place_->ReadWith(key, value, ToNumber);
}

void TomlTable::Read(std::string_view key, Duration& value) {
  place_->ReadWith(key, value, ToDuration);
}

void TomlTable::Read(std::string_view key, Path& value) {
  place_->ReadWith(key, value,
                   [this](const toml::node& node) { return ToPath(node, place_->file->path); });
}

void TomlTable::ReadUnresolved(std::string_view key, Path& value) {
  place_->ReadWith(key, value, [this](const toml::node& node) {
    return ToUnresolvedPath(node, place_->file->path);
  });
}

void TomlTable::Read(std::string_view key, std::vector<Path>& values) {
  place_->ReadWith(key, values, [this](const toml::node& node) -> Result<std::vector<Path>> {
    if (!node.is_array()) return Error(Code::kInvalid, "expected a list of paths");
    std::vector<Path> paths;
    for (const toml::node& item : *node.as_array()) {
      TF_ASSIGN(paths.emplace_back(), ToPath(item, place_->file->path));
    }
    return paths;
  });
}

void TomlTable::Read(std::string_view key, std::vector<std::string>& values) {
  place_->ReadWith(key, values, [](const toml::node& node) -> Result<std::vector<std::string>> {
    if (!node.is_array() || !node.is_homogeneous(toml::node_type::string)) {
      return Error(Code::kInvalid, "expected a list of one or more strings");
    }
    std::vector<std::string> texts;
    for (const toml::node& item : *node.as_array()) texts.push_back(item.as_string()->get());
    return texts;
  });
}

void TomlTable::ReadSize(std::string_view key, std::uint64_t& bytes) {
  place_->ReadWith(key, bytes, ToSize);
}

TomlTable TomlTable::Table(std::string_view key) {
  const toml::node* node = place_->Take(key);
  if (node != nullptr && node->is_table()) return place_->Child(*node->as_table(), key);
  if (node != nullptr) place_->Fail(key, fmt::format("expected a table, as [{}]", key));
  return place_->Child(place_->file->empty, key);
}

std::vector<TomlTable> TomlTable::Tables(std::string_view key) {
  std::vector<TomlTable> tables;
  const toml::node* node = place_->Take(key);
  if (node != nullptr && node->is_array_of_tables()) {
    for (const toml::node& item : *node->as_array()) {
      tables.push_back(place_->Child(*item.as_table(), key));
    }
  } else if (node != nullptr && !(node->is_array() && node->as_array()->empty())) {
    place_->Fail(key, fmt::format("expected a list of tables, as [[{}]]", key));
  }
  return tables;
}

bool TomlTable::Has(std::string_view key) const { return place_->table->contains(key); }

bool TomlTable::HasText(std::string_view key) const { return (*place_->table)[key].is_string(); }

std::vector<std::string> TomlTable::Keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *place_->table) keys.emplace_back(key.str());
  return keys;
}

void TomlTable::Check(std::string_view key, const Status& status) {
  if (!status.ok() && Has(key)) place_->Fail(key, status.message());
}

void TomlTable::Missing(std::string_view key) {
  File& file = *place_->file;
  if (!file.missing_key.ok()) return;
  const std::string message = fmt::format("{}{} is missing", place_->prefix, key);
  file.missing_key = place_->table == &file.empty || place_->table == &file.root
                         ? Error(Code::kInvalid, "{}: {}", file.path.string(), message)
                         : file.MistakeAt(place_->table->source(), message);
}

Status TomlTable::Finish() const {
  const File& file = *place_->file;
  TF_TRY(file.bad_value);
  // A misspelt key is both unknown and missing, and its own line says more.
  TF_TRY(file.FindUnread(file.root));
  return file.missing_key;
}

std::string SizeText(std::uint64_t bytes) {
  if (bytes % (1 << 30) == 0) return fmt::format("\"{}GiB\"", bytes >> 30);
  if (bytes % (1 << 20) == 0) return fmt::format("\"{}MiB\"", bytes >> 20);
  return std::to_string(bytes);
}

std::string TomlString(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(std::string(text)),
                              toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace tallyfold
