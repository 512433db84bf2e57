#include "replica/signature_checker.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <optional>

namespace tallyfold {
namespace {

using WideScalar = std::array<std::uint8_t, 64>;

curve::Bytes Reduced(const WideScalar& wide) {
  curve::Bytes scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  return scalar;
}

std::span<const std::uint8_t> FirstHalf(const Signature& signature) {
  return std::span(signature.bytes).first(sizeof(curve::Bytes));
}

// Nothing if it is not below the group's order, since each signature has only one spelling.
std::optional<curve::Bytes> SecondHalf(const Signature& signature) {
  const auto half = std::span(signature.bytes).last(sizeof(curve::Bytes));
  WideScalar wide{};
  std::ranges::copy(half, wide.begin());
  const curve::Bytes scalar = Reduced(wide);
  return std::ranges::equal(scalar, half) ? std::optional(scalar) : std::nullopt;
}

curve::Bytes Challenge(std::string_view message, const SignatureChecker::Claim& claim) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  crypto_hash_sha512_update(&state, FirstHalf(claim.signature).data(), sizeof(curve::Bytes));
  crypto_hash_sha512_update(&state, claim.key.bytes.data(), claim.key.bytes.size());
  crypto_hash_sha512_update(&state, reinterpret_cast<const std::uint8_t*>(message.data()),
                            message.size());
  WideScalar digest;
  crypto_hash_sha512_final(&state, digest.data());
  return Reduced(digest);
}

}  // namespace

std::vector<bool> SignatureChecker::Check(std::string_view message, std::span<const Claim> claims) {
  std::vector<bool> good = Recognize(message, claims);
  for (std::size_t i = 0; i < claims.size(); ++i) {
    if (!good[i]) good[i] = IsSignedBy(claims[i].key, message, claims[i].signature);
  }
  return good;
}

std::vector<bool> SignatureChecker::Recognize(std::string_view message,
                                              std::span<const Claim> claims) {
  const curve::Multiples& base = *MultiplesOf(curve::kBasePoint);
  // A special case stays the identity, which has no encoding here. That is also the only point of
  // small order that a key of the main subgroup can lead to.
  std::vector<curve::Point> points(claims.size());
  for (std::size_t i = 0; i < claims.size(); ++i) {
    const curve::Multiples* const key = MultiplesOf(claims[i].key.bytes);
    const std::optional<curve::Bytes> scalar = SecondHalf(claims[i].signature);
    if (key != nullptr && scalar) {
      points[i] = Difference(*scalar, base, Challenge(message, claims[i]), *key);
    }
  }
  std::vector<bool> recognized;
  for (const std::optional<curve::Bytes>& encoded : curve::Encode(points)) {
    const Signature& signature = claims[recognized.size()].signature;
    recognized.push_back(encoded && std::ranges::equal(*encoded, FirstHalf(signature)));
  }
  return recognized;
}

const curve::Multiples* SignatureChecker::MultiplesOf(const curve::Bytes& point) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = multiples_.try_emplace(point);
  if (is_new && crypto_core_ed25519_is_valid_point(point.data()) == 1) {
    entry->second = std::make_unique<const curve::Multiples>(point);
  }
  return entry->second.get();
}

}  // namespace tallyfold
