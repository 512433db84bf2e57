#pragma once

// Key files. No error here ever quotes a key's contents.

#include <string>
#include <string_view>

#include "node/config/network.h"
#include "node/host/local_files.h"
#include "protocol/signing.h"
#include "rpc/identity.h"

namespace tallyfold {

inline constexpr std::string_view kSigningKeyFile = "signing.key";
inline constexpr std::string_view kTlsKeyFile = "tls.key";
inline constexpr std::string_view kTlsCertificateFile = "tls.crt";

// A member's secrets, and the public entry that goes with them.
struct MemberKeys {
  Member member;
  TlsIdentity identity;
  SigningKey signing_key = SigningKey::Generate();
};
Result<MemberKeys> GenerateMemberKeys(Role role, const std::string& name,
                                      const std::string& address);

std::string FormatSigningKey(const SigningKey& key);
// These create the directory if need be, and never replace a key.
Status SaveMemberKeys(const Path& directory, const MemberKeys& keys);
Status SaveSigningKey(const Path& directory, const SigningKey& key);
Status SaveTlsIdentity(const Path& directory, const TlsIdentity& identity);

Result<SigningKey> LoadSigningKey(const Path& path);
// Both give certificates in their canonical form. An identity shows the first in its file.
Result<TlsIdentity> LoadTlsIdentity(const Path& certificate, const Path& key);
Result<std::vector<std::string>> LoadCertificates(const Path& path);

// A renewal replaces three files, in an order that leaves a member able to start:
//
//   power cut after      the member uses
//   the next key         its old files
//   the card             the card's certificate, and the next key
//   tls.crt or tls.key   the same, until the next key is removed
Path NextKeyPath(const Path& key);
// `own` is as the member's entry or its own card has it. The result may have another certificate.
Result<TlsIdentity> LoadOwnIdentity(const Member& own, const Path& certificate, const Path& key);

}  // namespace tallyfold
