#include "cli/client/signers.h"

#include "base/check.h"
#include "base/text.h"
#include "node/config/keys.h"

namespace tallyfold {
namespace {

std::vector<OwnerKey> KeysOf(std::span<const SigningKey> signers) {
  std::vector<OwnerKey> keys(signers.size());
  std::ranges::transform(signers, keys.begin(), OwnerKeyOf);
  return keys;
}

Status CheckSignersAt(ProvedLedger& ledger, Version version, std::string_view client,
                      std::span<const SigningKey> signers) {
  const std::optional<std::string_view> prefix = PrefixOfName(client);
  if (!prefix)
    return Error(Code::kInvalid, "--sign needs a --client under an owned prefix, as in A/pay");
  v1::Key key;
  prefix->empty() ? key.set_rules(true) : key.set_owner(std::string(*prefix));
  TF_ASSIGN(const ProvedLedger::ProvedEntry proved, ledger.EntryAt(version, key));
  const v1::Entry::Owner& found =
      prefix->empty() ? proved.entry.rules().registrar() : proved.entry.owner();
  if (found.threshold() == 0) {
    return Error(Code::kDenied, "the client {} has no owner, so nobody can sign for it",
                 Quote(client));
  }
  PrefixOwner owner{.threshold = found.threshold()};
  for (const std::string& bytes : found.keys()) TF_TRY(AddRaw("keys", bytes, owner.keys));
  if (owner.IsMetBy(KeysOf(signers))) return {};
  return Error(Code::kDenied, "the client {} needs {} of its owner's keys, and --sign gives fewer",
               Quote(client), owner.threshold);
}

}  // namespace

Result<std::vector<SigningKey>> LoadSigners(std::span<const std::string> key_files) {
  std::vector<SigningKey> signers;
  for (const std::string& file : key_files) {
    TF_ASSIGN(const SigningKey key, LoadSigningKey(file));
    signers.push_back(key);
  }
  if (!signers.empty()) TF_TRY(CheckOwnerKeys(KeysOf(signers)));
  return signers;
}

Status CheckSigners(ProvedLedger& ledger, std::string_view client,
                    std::span<const SigningKey> signers) {
  return ledger.JudgeNewest({}, [&](const ProvedLedger::Sequences& newest) {
    return CheckSignersAt(ledger, newest.version, client, signers);
  });
}

}  // namespace tallyfold
