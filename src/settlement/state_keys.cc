#include "settlement/state_keys.h"

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold {
namespace {

constexpr std::string_view kRecordTag = "\x01";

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

std::string EncodeAccount(const AccountValue& account) {
  return Join(EncodeNumber(account.balance), account.asset);
}

Result<AccountValue> DecodeAccount(std::string_view stored) {
  Reader reader(stored);
  const AccountValue account{reader.ReadFixed64(), reader.ReadRaw(reader.rest().size())};
  TF_TRY(reader.Finish("an account"));
  return account;
}

std::string EncodeHold(const HoldValue& hold) {
  return EncodeNumber(hold.amount) + EncodeNumber(hold.expires);
}

Result<HoldValue> DecodeHold(std::string_view stored) {
  Reader reader(stored);
  const HoldValue hold{reader.ReadFixed64(), reader.ReadFixed64()};
  TF_TRY(reader.Finish("a hold"));
  return hold;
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
