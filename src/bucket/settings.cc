#include "bucket/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/check.h"

namespace tallyfold::bucket {
namespace {

struct Field {
  const char* name;
  std::string Settings::* value;
  bool is_needed = false;
};

constexpr std::array kFields = {Field{"AWS_ENDPOINT_URL", &Settings::endpoint, true},
                                Field{"AWS_ACCESS_KEY_ID", &Settings::key, true},
                                Field{"AWS_SECRET_ACCESS_KEY", &Settings::secret, true},
                                Field{"AWS_SESSION_TOKEN", &Settings::token},
                                Field{"AWS_REGION", &Settings::region},
                                Field{"AWS_CA_BUNDLE", &Settings::authority}};

bool IsOneWord(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char c) { return absl::ascii_isgraph(c); });
}

std::string Unquoted(std::string text) {
  absl::StripAsciiWhitespace(&text);
  const bool is_quoted =
      text.size() >= 2 && text.front() == text.back() && (text[0] == '"' || text[0] == '\'');
  return is_quoted ? text.substr(1, text.size() - 2) : text;
}

}  // namespace

Result<Settings> ParseSettings(std::string_view text) {
  Settings settings;
  std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  for (std::size_t index = 0; index < lines.size(); ++index) {
    std::string& line = lines[index];
    absl::StripAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#')) continue;
    const std::size_t equals = line.find('=');
    if (equals == std::string::npos)
      return Error(Code::kInvalid, "line {} is not NAME=VALUE", index + 1);
    for (const Field& field : kFields) {
      if (Unquoted(line.substr(0, equals)) == field.name)
        settings.*field.value = Unquoted(line.substr(equals + 1));
    }
  }
  return settings;
}

Settings SettingsOfEnvironment() {
  Settings settings;
  for (const Field& field : kFields) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
    if (const char* const value = std::getenv(field.name)) settings.*field.value = value;
  }
  return settings;
}

Status CheckForBucket(const Settings& settings) {
  for (const Field& field : kFields) {
    const std::string& value = settings.*field.value;
    if (field.is_needed && value.empty()) {
      return Error(Code::kInvalid, "a bucket needs {}, from --credentials or the environment",
                   field.name);
    }
    if (field.value != &Settings::authority && !IsOneWord(value))
      return Error(Code::kInvalid, "{} has a space or a control character", field.name);
  }
  return CheckWebAddress(settings.endpoint).During("AWS_ENDPOINT_URL");
}

Status CheckWebAddress(std::string_view url) {
  if (!url.starts_with("https://") && !url.starts_with("http://"))
    return Error(Code::kInvalid, "the URL must begin with https:// or http://");
  const std::string_view rest = url.substr(url.find("//") + 2);
  if (rest.empty() || rest.starts_with('/') || !IsOneWord(rest) ||
      rest.find_first_of("@?#") != std::string_view::npos) {
    return Error(Code::kInvalid, "the URL needs a host, and may have no password, query or space");
  }
  return {};
}

}  // namespace tallyfold::bucket
