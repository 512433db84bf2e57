#include "lab/bench/stand_in.h"

#include <sodium.h>

#include <string>

#include "base/check.h"

namespace tallyfold::bench {
namespace {

std::array<std::uint8_t, 64> Sha512(std::string_view bytes) {
  std::array<std::uint8_t, 64> digest;
  crypto_hash_sha512(digest.data(), reinterpret_cast<const std::uint8_t*>(bytes.data()),
                     bytes.size());
  return digest;
}

}  // namespace

StandIn::StandIn(std::string_view label) {
  const SigningKey key = SigningKey::Insecure(label);
  public_key_ = key.public_key();
  // The Curve25519 form of a key is its secret scalar.
  TF_CHECK(crypto_sign_ed25519_sk_to_curve25519(
               secret_.data(), reinterpret_cast<const std::uint8_t*>(key.seed().data())) == 0);
  crypto_core_ed25519_scalar_reduce(nonce_.data(), Sha512(label).data());
  TF_CHECK(crypto_scalarmult_ed25519_base_noclamp(start_.bytes.data(), nonce_.data()) == 0);
}

Signature StandIn::Sign(std::string_view message) const {
  std::string hashed(start_.view().substr(0, sizeof(Scalar)));
  hashed.append(public_key_.view()).append(message);
  Scalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), Sha512(hashed).data());
  crypto_core_ed25519_scalar_mul(scalar.data(), scalar.data(), secret_.data());
  Signature signature = start_;
  crypto_core_ed25519_scalar_add(&signature.bytes[sizeof(Scalar)], scalar.data(), nonce_.data());
  return signature;
}

}  // namespace tallyfold::bench
