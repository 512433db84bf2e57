#include "settlement/public_key.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"

namespace tallyfold {

Result<PublicKey> PublicKey::FromBytes(std::string_view bytes) {
  PublicKey key;
  if (bytes.size() != key.bytes.size()) {
    return Error(Code::kInvalid, "a public key has {} bytes, not {}", key.bytes.size(),
                 bytes.size());
  }
  std::ranges::copy(bytes, key.bytes.begin());
  if (crypto_core_ed25519_is_valid_point(key.bytes.data()) != 1) {
    return Error(Code::kInvalid, "the bytes are not an Ed25519 public key");
  }
  return key;
}

bool IsSignedBy(const PublicKey& key, std::string_view message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.bytes.data(),
                                     reinterpret_cast<const std::uint8_t*>(message.data()),
                                     message.size(), key.bytes.data()) == 0;
}

}  // namespace tallyfold
