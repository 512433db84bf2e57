#include "node/config/keys.h"

#include <absl/strings/ascii.h>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {

Result<MemberKeys> GenerateMemberKeys(Role role, const std::string& name,
                                      const std::string& address) {
  TF_TRY(CheckMemberName(name));
  TF_TRY(ParseAddress(address).status());
  MemberKeys keys;
  TF_ASSIGN(keys.identity, GenerateTlsIdentity(name));
  keys.member = {.role = role, .endpoint = {name, address, keys.identity.certificate}};
  keys.member.key = keys.signing_key.public_key();
  keys.member.signs_cards = true;
  return keys;
}

std::string FormatSigningKey(const SigningKey& key) { return ToHex(key.seed()) + '\n'; }

Status SaveSigningKey(const Path& directory, const SigningKey& key) {
  TF_TRY(MakeDirectories(directory));
  return WriteNewFile(directory / kSigningKeyFile, FormatSigningKey(key), Secrecy::kPrivate);
}

Status SaveMemberKeys(const Path& directory, const MemberKeys& keys) {
  TF_TRY(SaveSigningKey(directory, keys.signing_key));
  return SaveTlsIdentity(directory, keys.identity);
}

Status SaveTlsIdentity(const Path& directory, const TlsIdentity& identity) {
  TF_TRY(MakeDirectories(directory));
  TF_TRY(WriteNewFile(directory / kTlsKeyFile, identity.private_key, Secrecy::kPrivate));
  return WriteNewFile(directory / kTlsCertificateFile, identity.certificate);
}

Result<SigningKey> LoadSigningKey(const Path& path) {
  TF_ASSIGN(std::string hex, ReadLocalFile(path, Secrecy::kPrivate));
  absl::StripAsciiWhitespace(&hex);
  const Result<std::string> seed = FromHex(hex);
  if (seed.ok() && seed->size() == SigningKey::kSeedBytes) return SigningKey::FromSeed(*seed);
  return Error(Code::kInvalid, "{} is not a signing key, which is {} hex digits", path.string(),
               2 * SigningKey::kSeedBytes);
}

Result<TlsIdentity> LoadTlsIdentity(const Path& certificate, const Path& key) {
  TlsIdentity identity;
  TF_ASSIGN(const std::vector<std::string> certificates, LoadCertificates(certificate));
  identity.certificate = certificates.front();
  TF_ASSIGN(identity.private_key, ReadLocalFile(key, Secrecy::kPrivate));
  TF_TRY(CheckTlsIdentity(identity).During(key.string()));
  return identity;
}

Path NextKeyPath(const Path& key) { return key.string() + ".next"; }

Result<TlsIdentity> LoadOwnIdentity(const Member& own, const Path& certificate, const Path& key) {
  if (const auto next_key = ReadLocalFile(NextKeyPath(key), Secrecy::kPrivate); next_key.ok()) {
    TlsIdentity next{own.endpoint.certificate, *next_key};
    if (CheckTlsIdentity(next).ok()) return next;
  }
  return LoadTlsIdentity(certificate, key);
}

Result<std::vector<std::string>> LoadCertificates(const Path& path) {
  TF_ASSIGN(const std::string pem, ReadLocalFile(path));
  Result<std::vector<std::string>> certificates = CanonicalCertificates(pem);
  TF_TRY(certificates.status().During(path.string()));
  for (const std::string& certificate : *certificates) {
    TF_TRY(ValidityOf(certificate).status().During(path.string()));
  }
  return certificates;
}

}  // namespace tallyfold
