#include "settlement/rules.h"

#include <sodium.h>

#include "base/text.h"

namespace tallyfold {

bool PrefixOwner::IsMetBy(std::span<const OwnerKey> signers) const {
  const auto has_signed = [&](const OwnerKey& key) {
    return std::ranges::find(signers, key) != signers.end();
  };
  return static_cast<std::uint64_t>(std::ranges::count_if(keys, has_signed)) >= threshold;
}

Status CheckOwnerKeys(std::span<const OwnerKey> keys) {
  if (keys.empty() || keys.size() > kMaxOwnerKeys) {
    return Error(Code::kInvalid, "\"keys\" must list 1 to {} keys, not {}", kMaxOwnerKeys,
                 keys.size());
  }
  for (const OwnerKey& key : keys) {
    if (std::ranges::count(keys, key) == 1) continue;
    return Error(Code::kInvalid, "\"keys\" lists {} twice", ToHex(ViewOf(key)));
  }
  return {};
}

Status CheckPrefixOwner(const PrefixOwner& owner) {
  TF_TRY(CheckOwnerKeys(owner.keys));
  if (owner.threshold >= 1 && owner.threshold <= owner.keys.size()) return {};
  return Error(Code::kInvalid, "\"threshold\" must be from 1 to the {} keys, not {}",
               owner.keys.size(), owner.threshold);
}

std::string EncodeOwner(const PrefixOwner& owner) {
  std::string out;
  PutVarint(out, owner.threshold);
  PutRawList(out, owner.keys);
  return out;
}

Result<PrefixOwner> DecodeOwner(std::string_view stored) {
  Reader reader(stored);
  PrefixOwner owner{.threshold = reader.ReadVarint()};
  ReadRawList(reader, owner.keys);
  TF_TRY(reader.Finish("an owner"));
  return owner;
}

Status CheckRules(const Rules& rules) {
  if (rules.number > kNewestRules) {
    return Error(Code::kInvalid, "this release has settlement rules up to {}, and not {}",
                 kNewestRules, rules.number);
  }
  if (!rules.registrar) return {};
  if (rules.number == 0) return Error(Code::kInvalid, "a registrar needs settlement rules 1");
  // Nobody could replace a mistyped registrar.
  for (const OwnerKey& key : rules.registrar->keys) {
    if (crypto_core_ed25519_is_valid_point(reinterpret_cast<const std::uint8_t*>(key.data())) !=
        1) {
      return Error(Code::kInvalid, "the registrar's key {} is not an Ed25519 public key",
                   ToHex(ViewOf(key)));
    }
  }
  return CheckPrefixOwner(*rules.registrar).During("the registrar");
}

Result<Rules> MakeRules(std::uint64_t number, std::span<const std::string> registrar_keys,
                        std::uint64_t threshold) {
  Rules rules{.number = number};
  if (!registrar_keys.empty()) rules.registrar = PrefixOwner{.threshold = threshold};
  for (const std::string& hex : registrar_keys) {
    const Result<std::string> bytes = FromHex(hex);
    const Status added =
        bytes.ok() ? AddRaw("keys", *bytes, rules.registrar->keys) : bytes.status();
    TF_TRY(added.During("the registrar"));
  }
  TF_TRY(CheckRules(rules));
  return rules;
}

std::string EncodeRules(const Rules& rules) {
  std::string out;
  PutVarint(out, rules.number);
  return out + EncodeOwner(rules.registrar.value_or(PrefixOwner{}));
}

Result<Rules> DecodeRules(const Value& stored) {
  if (!stored) return Rules{};
  Reader reader(*stored);
  Rules rules{.number = reader.ReadVarint()};
  if (rules.number > kNewestRules) {
    return Error(Code::kNewerFormat,
                 "the ledger follows settlement rules {}, and this release has them only up to {}: "
                 "upgrade it",
                 rules.number, kNewestRules);
  }
  TF_ASSIGN(PrefixOwner registrar, DecodeOwner(reader.rest()));
  if (registrar.threshold > 0) rules.registrar = std::move(registrar);
  return rules;
}

}  // namespace tallyfold
