#pragma once

// Ledger times, which are milliseconds since 1970, as people write them.

#include <cstdint>
#include <optional>
#include <string>

#include "tallyfold/status.h"

namespace tallyfold {

// Takes the number, or an RFC 3339 time with its zone. It refuses a number that must have been
// meant as a date, or in another unit.
Result<std::uint64_t> ParseLedgerTime(const std::string& text);

// The whole milliseconds between two such moments, either of which may be empty.
struct TimeRange {
  std::uint64_t from = 0;
  std::optional<std::uint64_t> to;
};
Result<TimeRange> ParseTimeRange(const std::string& from, const std::string& to);

// Gives the number and the date.
std::string DescribeTime(std::uint64_t time);

}  // namespace tallyfold
