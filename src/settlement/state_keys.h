#pragma once

// How accounts, records, clients, holds and owners appear in the state.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "settlement/operations.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr std::string_view kLedgerKey = "m/ledger";
inline constexpr std::string_view kAccountPrefix = "a/";
inline constexpr std::string_view kRecordPrefix = "r/";
inline constexpr std::string_view kClientPrefix = "c/";
inline constexpr std::string_view kHoldPrefix = "h/";
inline constexpr std::string_view kOwnerPrefix = "o/";
inline constexpr std::string_view kTimeKey = "m/time";
inline constexpr std::string_view kRulesKey = "m/rules";
inline constexpr std::string_view kMembersKey = "m/members";  // Absent until the first change.

std::string AccountKey(std::string_view account);
std::string RecordKey(std::string_view key);
std::string ClientKey(std::string_view client);
std::string PrefixKey(std::string_view prefix);
std::string HoldKey(const HoldName& name);
// The result points into `key`.
Result<HoldName> DecodeHoldKey(std::string_view key);

// An account's asset follows its balance. The unnamed asset is empty.
struct AccountValue {
  std::uint64_t balance = 0;
  std::string_view asset;
};
std::string EncodeAccount(const AccountValue& account);
// The result points into `stored`.
Result<AccountValue> DecodeAccount(std::string_view stored);

struct HoldValue {
  std::uint64_t amount = 0;
  std::uint64_t expires = 0;
};
std::string EncodeHold(const HoldValue& hold);
Result<HoldValue> DecodeHold(std::string_view stored);

// Sequences and times are 8 bytes big-endian. An absent value decodes as nothing.
std::string EncodeNumber(std::uint64_t number);
Result<std::optional<std::uint64_t>> DecodeNumber(const Value& stored);

// A record's value follows the byte 0x01, because ICS-23 cannot prove an empty value.
std::string EncodeRecord(std::string_view value);
Result<Value> DecodeRecord(const Value& stored);

}  // namespace tallyfold
