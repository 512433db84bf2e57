#pragma once

// Ed25519 keys and signatures (RFC 8032). Any thread may call these.

#include <array>
#include <cstdint>
#include <string_view>

#include "settlement/public_key.h"
#include "tallyfold/status.h"

namespace tallyfold {

// A private key, which is wiped from memory when it is destroyed.
class SigningKey {
 public:
  static constexpr std::size_t kSeedBytes = 32;

  // From the operating system's randomness.
  static SigningKey Generate();
  static Result<SigningKey> FromSeed(std::string_view seed);
  // A key that anyone who knows the label can make. For benchmarks and tests.
  static SigningKey Insecure(std::string_view label);

  SigningKey(const SigningKey&) = default;
  SigningKey& operator=(const SigningKey&) = default;
  ~SigningKey();

  // The secret, as a key file holds it.
  std::string_view seed() const;
  PublicKey public_key() const;
  Signature Sign(std::string_view message) const;

 private:
  SigningKey() = default;

  std::array<std::uint8_t, 64> seed_and_public_key_{};
};

}  // namespace tallyfold
