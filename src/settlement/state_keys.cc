#include "settlement/state_keys.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold {
namespace {

constexpr std::string_view kRecordTag = "\x01";

// No asset begins with this, since it is not UTF-8. The flags follow, then four varints, and any
// salt.
constexpr std::string_view kStandingTag = "\xff";
constexpr std::uint8_t kBlockedFlags = 3;
constexpr std::uint8_t kDeclaredFlag = 4;
constexpr std::uint8_t kClosedFlag = 8;
constexpr std::uint8_t kSaltFlag = 16;
constexpr std::string_view kOnlyDeclared{"\xff\x04\0\0\0\0", 6};

std::string Join(std::string_view head, std::string_view tail) {
  std::string joined;
  joined.reserve(head.size() + tail.size());
  joined.append(head).append(tail);
  return joined;
}

}  // namespace

std::string AccountKey(std::string_view account) { return Join(kAccountPrefix, account); }
std::string RecordKey(std::string_view key) { return Join(kRecordPrefix, key); }
std::string ClientKey(std::string_view client) { return Join(kClientPrefix, client); }
std::string PrefixKey(std::string_view prefix) { return Join(kOwnerPrefix, prefix); }
std::string PaymentKey(std::string_view id) { return Join(kPaymentPrefix, id); }
std::string SupplyKey(std::string_view asset) { return Join(kSupplyPrefix, asset); }

std::string HoldKey(const HoldName& name) {
  std::string key(kHoldPrefix);
  PutBytes(key, name.from);
  PutBytes(key, name.to);
  key += name.id;
  return key;
}

Result<HoldName> DecodeHoldKey(std::string_view key) {
  Reader reader(key);
  if (reader.ReadRaw(kHoldPrefix.size()) != kHoldPrefix) reader.Fail();
  HoldName name{.from = reader.ReadBytes(), .to = reader.ReadBytes()};
  name.id = reader.ReadRaw(reader.rest().size());
  TF_TRY(reader.Finish("a hold's key"));
  return name;
}

void AppendAccountTail(std::string& out, const AccountValue& account) {
  if (const Standing& standing = account.standing; standing != Standing{}) {
    const bool has_salt = standing.salt != Salt{};
    out += kStandingTag;
    PutByte(out, static_cast<std::uint8_t>(standing.block) |
                     (standing.is_declared ? kDeclaredFlag : 0) |
                     (standing.is_closed ? kClosedFlag : 0) | (has_salt ? kSaltFlag : 0));
    for (const std::uint64_t number :
         {standing.credit, standing.drawn, standing.held, standing.holds}) {
      PutVarint(out, number);
    }
    if (has_salt) out += ViewOf(standing.salt.bytes);
  }
  out += account.asset;
}

void ReadAccountTail(Reader& reader, AccountValue& account) {
  if (reader.rest().starts_with(kStandingTag)) {
    reader.ReadByte();
    const std::uint8_t flags = reader.ReadByte();
    account.standing = {.block = static_cast<Blocked>(flags & kBlockedFlags),
                        .is_declared = (flags & kDeclaredFlag) != 0,
                        .is_closed = (flags & kClosedFlag) != 0,
                        .credit = reader.ReadVarint(),
                        .drawn = reader.ReadVarint(),
                        .held = reader.ReadVarint(),
                        .holds = reader.ReadVarint()};
    if ((flags & kSaltFlag) != 0) {
      std::ranges::copy(reader.ReadRaw(sizeof(Salt)), account.standing.salt.bytes.begin());
      if (account.standing.salt == Salt{}) reader.Fail();
    }
    if (flags >= 2 * kSaltFlag || account.standing == Standing{}) reader.Fail();
  }
  account.asset = reader.ReadRaw(reader.rest().size());
}

bool HasTerms(std::string_view account_tail) {
  return account_tail.starts_with(kStandingTag) && !account_tail.starts_with(kOnlyDeclared);
}

std::string EncodeAccount(const AccountValue& account) {
  std::string stored = EncodeNumber(account.balance);
  AppendAccountTail(stored, account);
  return stored;
}

Result<AccountValue> DecodeAccount(std::string_view stored) {
  Reader reader(stored);
  AccountValue account{reader.ReadFixed64()};
  ReadAccountTail(reader, account);
  TF_TRY(reader.Finish("an account"));
  return account;
}

std::string EncodeHold(const HoldValue& hold) {
  return EncodeNumber(hold.amount) + EncodeNumber(hold.expires) + (hold.is_counted ? "\x01" : "");
}

Result<HoldValue> DecodeHold(std::string_view stored) {
  Reader reader(stored);
  const HoldValue hold{reader.ReadFixed64(), reader.ReadFixed64(), !reader.done()};
  if (hold.is_counted && reader.ReadByte() != 1) reader.Fail();
  TF_TRY(reader.Finish("a hold"));
  return hold;
}

void AppendPaymentTail(std::string& out, const PaymentValue& payment) {
  PutHash(out, payment.content);
  for (const std::uint64_t number : {Number(payment.version), payment.index, payment.time}) {
    PutVarint(out, number);
  }
  AppendVerdict(out, payment.verdict);
}

Status ReadPaymentTail(std::string_view tail, PaymentValue& payment) {
  Reader reader(tail);
  payment.content = reader.ReadHash();
  payment.version = Version{reader.ReadVarint()};
  payment.index = reader.ReadVarint();
  payment.time = reader.ReadVarint();
  TF_ASSIGN(payment.verdict, DecodeVerdict(reader.ReadRaw(reader.rest().size())));
  if (payment.verdict.first) reader.Fail();
  return reader.Finish("a payment");
}

std::string EncodePayment(const PaymentValue& payment) {
  std::string stored = EncodeNumber(payment.keep_until);
  AppendPaymentTail(stored, payment);
  return stored;
}

Result<PaymentValue> DecodePayment(std::string_view stored) {
  Reader reader(stored);
  PaymentValue payment{reader.ReadFixed64()};
  TF_TRY(ReadPaymentTail(reader.ok() ? reader.rest() : "", payment));
  return payment;
}

std::string EncodeSupply(const SupplyValue& supply) {
  return EncodeNumber(supply.supply) + static_cast<char>(supply.scale);
}

Result<SupplyValue> DecodeSupply(std::string_view stored) {
  Reader reader(stored);
  const SupplyValue supply{reader.ReadFixed64(), reader.ReadByte()};
  TF_TRY(reader.Finish("a supply"));
  return supply;
}

std::string EncodeNumber(std::uint64_t number) {
  std::string out;
  PutFixed64(out, number);
  return out;
}

Result<std::optional<std::uint64_t>> DecodeNumber(const Value& stored) {
  if (!stored) return std::nullopt;
  Reader reader(*stored);
  const std::uint64_t number = reader.ReadFixed64();
  TF_TRY(reader.Finish("a balance or sequence"));
  return number;
}

std::string EncodeRecord(std::string_view value) { return Join(kRecordTag, value); }

Result<Value> DecodeRecord(const Value& stored) {
  if (!stored) return std::nullopt;
  if (!stored->starts_with(kRecordTag)) return Error(Code::kCorrupt, "a record lacks its tag");
  return stored->substr(kRecordTag.size());
}

}  // namespace tallyfold
