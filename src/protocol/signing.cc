#include "protocol/signing.h"

#include <sodium.h>

#include "base/check.h"
#include "tallyfold/types.h"

namespace tallyfold {
namespace {

const std::uint8_t* Bytes(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

}  // namespace

SigningKey SigningKey::Generate() {
  TF_CHECK(sodium_init() >= 0);
  SigningKey key;
  PublicKey unused;
  TF_CHECK(crypto_sign_keypair(unused.bytes.data(), key.seed_and_public_key_.data()) == 0);
  return key;
}

Result<SigningKey> SigningKey::FromSeed(std::string_view seed) {
  if (seed.size() != kSeedBytes) {
    return Error(Code::kInvalid, "a signing key has {} bytes, not {}", kSeedBytes, seed.size());
  }
  SigningKey key;
  PublicKey unused;
  TF_CHECK(crypto_sign_seed_keypair(unused.bytes.data(), key.seed_and_public_key_.data(),
                                    Bytes(seed)) == 0);
  return key;
}

SigningKey SigningKey::Insecure(std::string_view label) {
  Hash seed;
  TF_CHECK(crypto_hash_sha256(seed.bytes.data(), Bytes(label), label.size()) == 0);
  return *FromSeed(seed.view());
}

SigningKey::~SigningKey() {
  sodium_memzero(seed_and_public_key_.data(), seed_and_public_key_.size());
}

std::string_view SigningKey::seed() const {
  return {reinterpret_cast<const char*>(seed_and_public_key_.data()), kSeedBytes};
}

PublicKey SigningKey::public_key() const {
  PublicKey key;
  TF_CHECK(crypto_sign_ed25519_sk_to_pk(key.bytes.data(), seed_and_public_key_.data()) == 0);
  return key;
}

Signature SigningKey::Sign(std::string_view message) const {
  Signature signature;
  TF_CHECK(crypto_sign_detached(signature.bytes.data(), nullptr, Bytes(message), message.size(),
                                seed_and_public_key_.data()) == 0);
  return signature;
}

}  // namespace tallyfold
