#pragma once

// How accounts, records and clients appear in the state.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr std::string_view kDefaultLedgerId = "tallyfold-dev";
inline constexpr std::string_view kLedgerKey = "m/ledger";
inline constexpr std::string_view kAccountPrefix = "a/";
inline constexpr std::string_view kRecordPrefix = "r/";
inline constexpr std::string_view kClientPrefix = "c/";

std::string AccountKey(std::string_view account);
std::string RecordKey(std::string_view key);
std::string ClientKey(std::string_view client);

// Balances and sequences are 8 bytes big-endian. An absent value decodes as nothing.
std::string EncodeNumber(std::uint64_t number);
Result<std::optional<std::uint64_t>> DecodeNumber(const Value& stored);

// A record's value follows the byte 0x01, because ICS-23 cannot prove an empty value.
std::string EncodeRecord(std::string_view value);
Result<Value> DecodeRecord(const Value& stored);

}  // namespace tallyfold
