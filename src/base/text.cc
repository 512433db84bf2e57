#include "base/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

// Debian builds Abseil with a string_view of its own.
absl::string_view AbslView(std::string_view text) { return {text.data(), text.size()}; }

constexpr auto kSizeUnits = std::to_array<std::pair<std::string_view, double>>({{"", 1},
                                                                                {"b", 1},
                                                                                {"kib", 0x1p10},
                                                                                {"mib", 0x1p20},
                                                                                {"gib", 0x1p30},
                                                                                {"tib", 0x1p40},
                                                                                {"kb", 1e3},
                                                                                {"mb", 1e6},
                                                                                {"gb", 1e9},
                                                                                {"tb", 1e12}});

}  // namespace

std::string ToHex(std::string_view bytes) { return absl::BytesToHexString(AbslView(bytes)); }

Result<std::string> FromHex(std::string_view hex) {
  if (hex.size() % 2 != 0 || !std::ranges::all_of(hex, absl::ascii_isxdigit)) {
    return Error(Code::kInvalid, "{} is not hexadecimal", Quote(hex));
  }
  return absl::HexStringToBytes(AbslView(hex));
}

std::string ToBase64(std::string_view bytes) { return absl::Base64Escape(AbslView(bytes)); }

Result<std::string> FromBase64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape(AbslView(text), &bytes)) {
    return Error(Code::kInvalid, "{} is not base64", Quote(text));
  }
  return bytes;
}

Result<std::uint64_t> ParseSize(std::string_view text) {
  const std::size_t split = std::min(text.find_first_not_of("0123456789."), text.size());
  const std::string unit =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(AbslView(text.substr(split))));
  double number = 0;
  if (absl::SimpleAtod(AbslView(text.substr(0, split)), &number)) {
    for (const auto& [name, scale] : kSizeUnits) {
      if (name == unit && number * scale < 0x1p63)
        return static_cast<std::uint64_t>(number * scale);
    }
  }
  return Error(Code::kInvalid, "{} is not a size such as 256MiB or 8GiB", Quote(text));
}

std::string FormatSize(std::uint64_t bytes) {
  static constexpr auto kUnits = std::to_array({"B", "KiB", "MiB", "GiB", "TiB"});
  auto value = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; value >= 1024 && unit + 1 < kUnits.size(); ++unit) value /= 1024;
  return fmt::format("{:.{}f} {}", value, unit == 0 ? 0 : 1, kUnits[unit]);
}

Result<Duration> ParseDuration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(AbslView(text), &duration) || duration < absl::ZeroDuration() ||
      duration > absl::Hours(24 * 365 * 100)) {
    return Error(Code::kInvalid, "{} is not a duration such as 250ms, 2s or 1h", Quote(text));
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string Escape(std::string_view text) {
  std::string escaped;
  for (const char byte : text) {
    escaped += absl::ascii_iscntrl(byte) ? "\\x" + ToHex({&byte, 1}) : std::string(1, byte);
  }
  return escaped;
}

std::string Quote(std::string_view text) {
  std::size_t shown = std::min<std::size_t>(text.size(), 80);
  // The bytes that continue a UTF-8 character start with the bits 10.
  while (shown > 0 && shown < text.size() && (text[shown] & 0xc0) == 0x80) --shown;
  return fmt::format("\"{}\"{}", absl::Utf8SafeCHexEscape(AbslView(text.substr(0, shown))),
                     shown < text.size() ? "..." : "");
}

Result<std::uint64_t> ParseWholeNumber(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end()) {
    return Error(Code::kInvalid, "{} is not a whole number from 0 to 2^64 - 1", Quote(text));
  }
  return number;
}

}  // namespace tallyfold
