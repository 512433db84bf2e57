#include "cli/common/ledger_time.h"

#include <absl/time/time.h>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {

Result<std::uint64_t> ParseLedgerTime(const std::string& text) {
  if (Result<std::uint64_t> number = ParseWholeNumber(text); number.ok()) return number;
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time >= absl::UnixEpoch() &&
      time != absl::InfiniteFuture()) {
    return static_cast<std::uint64_t>(absl::ToUnixMillis(time));
  }
  return Error(
      Code::kInvalid,
      "{} is not a time: give milliseconds since 1970, or a form like 2030-01-31T17:00:00Z",
      Quote(text));
}

std::string DescribeTime(std::uint64_t time) {
  if (time > INT64_MAX) return std::to_string(time);
  const absl::Time moment = absl::FromUnixMillis(static_cast<std::int64_t>(time));
  return fmt::format("{} ({})", time,
                     absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", moment, absl::UTCTimeZone()));
}

}  // namespace tallyfold
