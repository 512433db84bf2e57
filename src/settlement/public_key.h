#pragma once

// Checking Ed25519 signatures (RFC 8032). Any thread may call these.

#include <array>
#include <cstdint>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

struct PublicKey {
  std::array<std::uint8_t, 32> bytes{};

  // kInvalid unless the bytes are a valid point of the curve.
  static Result<PublicKey> FromBytes(std::string_view bytes);
  std::string_view view() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  friend auto operator<=>(const PublicKey&, const PublicKey&) = default;
};

struct Signature {
  std::array<std::uint8_t, 64> bytes{};

  std::string_view view() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  friend bool operator==(const Signature&, const Signature&) = default;
};

// Roots depend on exactly which signatures are good, so this keeps to libsodium's rules.
bool IsSignedBy(const PublicKey& key, std::string_view message, const Signature& signature);

}  // namespace tallyfold
