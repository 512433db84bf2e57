#pragma once

// Values as people read and write them.

#include <cstdint>
#include <string>
#include <string_view>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

std::string ToHex(std::string_view bytes);
inline std::string ToHex(const Hash& hash) { return ToHex(hash.view()); }
Result<std::string> FromHex(std::string_view hex);

std::string ToBase64(std::string_view bytes);
Result<std::string> FromBase64(std::string_view text);

// Decimal digits only: no sign, and "010" is ten.
Result<std::uint64_t> ParseWholeNumber(std::string_view text);

// "4096", "256MiB" or "1.5 GB".
Result<std::uint64_t> ParseSize(std::string_view text);
std::string FormatSize(std::uint64_t bytes);

// "250ms", "2s" or "1h30m".
Result<Duration> ParseDuration(std::string_view text);

// Text from outside, made safe for a log line or a terminal: control characters become \xNN.
std::string Escape(std::string_view text);
// A name from outside: quoted, escaped as in C, and cut short if it is long.
std::string Quote(std::string_view text);

}  // namespace tallyfold
