#include "cli/common/ledger_time.h"

#include <absl/time/time.h>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

struct Moment {
  std::uint64_t milliseconds = 0;
  absl::Duration rest;
};

// Seconds, microseconds or nanoseconds since 1970, and dates from YYYYMM to YYYYMMDDhhmmss. As
// milliseconds they are all before 1977, or after 2600. Other large numbers may stand for "never".
bool IsOfAnotherUnit(std::uint64_t number) {
  const auto is_of_this_century = [](std::uint64_t milliseconds) {
    return milliseconds >= 1'200'000'000'000 && milliseconds < 4'200'000'000'000;
  };
  return (number >= 200'000 && number < 210'000'000'000) ||
         (number >= 20'000'000'000'000 && number < 21'000'000'000'000) ||
         is_of_this_century(number / 1'000) || is_of_this_century(number / 1'000'000);
}

Result<Moment> ParseMoment(const std::string& text) {
  if (const Result<std::uint64_t> number = ParseWholeNumber(text); number.ok()) {
    if (!IsOfAnotherUnit(*number)) return Moment{*number};
    return Error(Code::kInvalid,
                 "a number counts milliseconds, so this time would be {}: give a form like "
                 "2030-01-31T17:00:00Z",
                 DescribeTime(*number));
  }
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time >= absl::UnixEpoch() &&
      time != absl::InfiniteFuture()) {
    const std::int64_t whole = absl::ToUnixMillis(time);
    return Moment{static_cast<std::uint64_t>(whole), time - absl::FromUnixMillis(whole)};
  }
  return Error(
      Code::kInvalid,
      "{} is not a time: give milliseconds since 1970, or a form like 2030-01-31T17:00:00Z",
      Quote(text));
}

}  // namespace

Result<std::uint64_t> ParseLedgerTime(const std::string& text) {
  TF_ASSIGN(const Moment moment, ParseMoment(text));
  return moment.milliseconds;
}

Result<TimeRange> ParseTimeRange(const std::string& from, const std::string& to) {
  TF_ASSIGN(const Moment start, from.empty() ? Moment{} : ParseMoment(from));
  TimeRange range{.from = start.milliseconds + (start.rest > absl::ZeroDuration() ? 1 : 0)};
  if (to.empty()) return range;
  TF_ASSIGN(const Moment end, ParseMoment(to));
  if (std::pair(end.milliseconds, end.rest) < std::pair(start.milliseconds, start.rest)) {
    return Error(Code::kInvalid, "--to-time is before --from-time");
  }
  range.to = end.milliseconds;
  return range;
}

std::string DescribeTime(std::uint64_t time) {
  if (time > INT64_MAX) return std::to_string(time);
  const absl::Time moment = absl::FromUnixMillis(static_cast<std::int64_t>(time));
  return fmt::format("{} ({})", time,
                     absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", moment, absl::UTCTimeZone()));
}

}  // namespace tallyfold
