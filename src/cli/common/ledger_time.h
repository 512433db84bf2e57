#pragma once

// Ledger times, which are milliseconds since 1970, as people write them.

#include <cstdint>
#include <string>

#include "tallyfold/status.h"

namespace tallyfold {

// Takes the number, or an RFC 3339 time with its zone.
Result<std::uint64_t> ParseLedgerTime(const std::string& text);
// Gives both.
std::string DescribeTime(std::uint64_t time);

}  // namespace tallyfold
