#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "protocol/signing.h"

namespace tallyfold::bench {

// Signs for a validator that would run on another machine, at a twentieth of the usual cost. Its
// signatures are valid, and take as long to check as any. It uses one nonce for all of them, so any
// two give its key away.
class StandIn {
 public:
  // Has the key of SigningKey::Insecure(label).
  explicit StandIn(std::string_view label);

  const PublicKey& public_key() const { return public_key_; }
  Signature Sign(std::string_view message) const;

 private:
  using Scalar = std::array<std::uint8_t, 32>;

  PublicKey public_key_;
  Scalar secret_{};
  Scalar nonce_{};
  Signature start_;  // Its first half is the nonce's point.
};

}  // namespace tallyfold::bench
