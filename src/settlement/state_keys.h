#pragma once

// How accounts, records, clients, holds, owners, payments and assets appear in the state.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "settlement/transaction.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr std::string_view kLedgerKey = "m/ledger";
inline constexpr std::string_view kAccountPrefix = "a/";
inline constexpr std::string_view kRecordPrefix = "r/";
inline constexpr std::string_view kClientPrefix = "c/";
inline constexpr std::string_view kHoldPrefix = "h/";
inline constexpr std::string_view kOwnerPrefix = "o/";
inline constexpr std::string_view kPaymentPrefix = "p/";
inline constexpr std::string_view kSupplyPrefix = "s/";
inline constexpr std::string_view kTimeKey = "m/time";
inline constexpr std::string_view kRulesKey = "m/rules";
inline constexpr std::string_view kMembersKey = "m/members";  // Absent until the first change.

std::string AccountKey(std::string_view account);
std::string RecordKey(std::string_view key);
std::string ClientKey(std::string_view client);
std::string PrefixKey(std::string_view prefix);
std::string PaymentKey(std::string_view id);
std::string SupplyKey(std::string_view asset);
std::string HoldKey(const HoldName& name);
// The result points into `key`.
Result<HoldName> DecodeHoldKey(std::string_view key);

// A balance less the credit that is drawn, or a sum of those.
using NetAmount = __int128_t;

// It keeps a scoped reader from finding a balance by testing guesses against a proof's hashes.
// Zeros are no salt.
struct Salt {
  std::array<char, 16> bytes{};

  friend bool operator==(const Salt&, const Salt&) = default;
};

// What rules 2 add to an account. While all of it is zero, the account is stored as under rules 1.
struct Standing {
  Blocked block = Blocked::kNone;
  bool is_declared = false;  // It was opened in a declared asset, and counts towards its supply.
  bool is_closed = false;
  std::uint64_t credit = 0;
  std::uint64_t drawn = 0;  // The balance is zero unless this is.
  std::uint64_t held = 0;   // By the counted holds from it.
  std::uint64_t holds = 0;  // How many counted holds are from it or to it.
  Salt salt;                // Only a declared account that was opened under a cover has one.

  friend bool operator==(const Standing&, const Standing&) = default;
};

// The unnamed asset is empty.
struct AccountValue {
  std::uint64_t balance = 0;
  std::string_view asset;
  Standing standing;

  NetAmount net() const { return NetAmount{balance} - standing.drawn; }
};
// An account is stored as its balance and then a tail, which has its standing and its asset.
void AppendAccountTail(std::string& out, const AccountValue& account);
void ReadAccountTail(Reader& reader, AccountValue& account);
// Whether it has more standing than `is_declared`.
bool HasTerms(std::string_view account_tail);
std::string EncodeAccount(const AccountValue& account);
// The result points into `stored`.
Result<AccountValue> DecodeAccount(std::string_view stored);

struct HoldValue {
  std::uint64_t amount = 0;
  std::uint64_t expires = 0;
  bool is_counted = false;  // It was placed under rules 2, and is in its accounts' standing.
};
std::string EncodeHold(const HoldValue& hold);
Result<HoldValue> DecodeHold(std::string_view stored);

// What is kept of a payment that has run.
struct PaymentValue {
  std::uint64_t keep_until = 0;
  Hash content;
  Version version{};
  std::uint64_t index = 0;
  std::uint64_t time = 0;
  Verdict verdict;
};
// It is stored as `keep_until` and then this.
void AppendPaymentTail(std::string& out, const PaymentValue& payment);
Status ReadPaymentTail(std::string_view tail, PaymentValue& payment);
std::string EncodePayment(const PaymentValue& payment);
Result<PaymentValue> DecodePayment(std::string_view stored);

struct SupplyValue {
  std::uint64_t supply = 0;
  std::uint8_t scale = 0;
};
std::string EncodeSupply(const SupplyValue& supply);
Result<SupplyValue> DecodeSupply(std::string_view stored);

// Sequences and times are 8 bytes big-endian. An absent value decodes as nothing.
std::string EncodeNumber(std::uint64_t number);
Result<std::optional<std::uint64_t>> DecodeNumber(const Value& stored);

// A record's value follows the byte 0x01, because ICS-23 cannot prove an empty value.
std::string EncodeRecord(std::string_view value);
Result<Value> DecodeRecord(const Value& stored);

}  // namespace tallyfold
