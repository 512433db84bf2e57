#include "replica/signature_checker.h"

#include <sodium.h>

#include <algorithm>
#include <random>

#include "support/expect.h"

namespace tallyfold {
namespace {

using Claim = SignatureChecker::Claim;
using curve::Bytes;

constexpr Bytes kIdentity{1};

Claim ClaimOf(std::size_t signer, std::string_view message) {
  const SigningKey key = SigningKey::Insecure(std::to_string(signer));
  return {key.public_key(), key.Sign(message)};
}

Bytes TimesBase(const Bytes& scalar) {
  Bytes point = kIdentity;
  if (scalar == Bytes{}) return point;
  EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()), 0);
  return point;
}

// Signs as RFC 8032 does, but with any nonce, and under any name for the key.
Claim SignByHand(const Bytes& secret, const Bytes& key, const Bytes& nonce) {
  Claim claim{.key = {key}};
  std::ranges::copy(TimesBase(nonce), claim.signature.bytes.begin());
  std::array<std::uint8_t, 64> wide = claim.signature.bytes;
  std::ranges::copy(key, wide.begin() + 32);
  crypto_hash_sha512(wide.data(), wide.data(), wide.size());
  Bytes scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  crypto_core_ed25519_scalar_mul(scalar.data(), scalar.data(), secret.data());
  crypto_core_ed25519_scalar_add(&claim.signature.bytes[32], scalar.data(), nonce.data());
  return claim;
}

TEST(Curve, ProductsMatchLibsodium) {
  std::mt19937_64 random(1);
  // Long runs of ones and of zeros make the longest carries.
  const auto any_scalar = [&] {
    Bytes scalar;
    const std::uint64_t kind = random() % 3;
    for (std::uint8_t& byte : scalar)
      byte = kind == 0 || random() % 16 == 0 ? random() : -(kind % 2);
    scalar.back() &= 0x1f;
    return scalar;
  };
  const curve::Multiples base(curve::kBasePoint);
  for (int keys = 0; keys < 50; ++keys) {
    Bytes secret = any_scalar();
    secret[0] |= 1;
    const curve::Multiples key(TimesBase(secret));
    for (int products = 0; products < 50; ++products) {
      const Bytes s = any_scalar();
      const Bytes h = any_scalar();
      Bytes scalar;
      crypto_core_ed25519_scalar_mul(scalar.data(), h.data(), secret.data());
      crypto_core_ed25519_scalar_sub(scalar.data(), s.data(), scalar.data());
      const curve::Point point = Difference(s, base, h, key);
      ASSERT_EQ(curve::Encode({&point, 1}).front().value_or(kIdentity), TimesBase(scalar));
    }
  }
}

TEST(SignatureChecker, RecognizesEveryGoodSignatureByItself) {
  SignatureChecker checker;
  for (std::size_t count = 0; count < 70; ++count) {
    const std::string message(7 * count, 'm');
    std::vector<Claim> claims;
    while (claims.size() < count) claims.push_back(ClaimOf(claims.size(), message));
    ASSERT_EQ(checker.Recognize(message, claims), std::vector(count, true));
    ASSERT_EQ(checker.Check(message + "!", claims), std::vector(count, false));
  }
}

TEST(SignatureChecker, RefusesEveryFlippedBitAndNothingBesideIt) {
  SignatureChecker checker;
  const Claim good = ClaimOf(0, "message");
  for (std::size_t bit = 0; bit < 8 * (64 + 32); ++bit) {
    Claim bad = good;
    (bit < 512 ? bad.signature.bytes[bit / 8] : bad.key.bytes[bit / 8 - 64]) ^= 1 << (bit % 8);
    const std::array claims{good, bad, good};
    ASSERT_EQ(checker.Recognize("message", claims), std::vector({true, false, true})) << bit;
    ASSERT_EQ(checker.Check("message", claims), std::vector({true, false, true})) << bit;
  }
}

TEST(SignatureChecker, LeavesSpecialCasesToLibsodium) {
  const Bytes secret{7, 7, 7};
  const Bytes key = TimesBase(secret);
  const Claim plain = SignByHand(secret, key, {9});
  ASSERT_EQ(SignatureChecker().Recognize("", {&plain, 1}), std::vector{true});

  // The equation holds for each of these.
  std::vector<Claim> claims{SignByHand(secret, key, {}), SignByHand({}, kIdentity, {9}), plain};
  Bytes order{1};
  crypto_core_ed25519_scalar_negate(order.data(), order.data());
  ++order[0];
  sodium_add(&claims.back().signature.bytes[32], order.data(), order.size());
  const std::size_t refused = claims.size();

  // It holds for about half of these, whose key has a part of order two.
  Bytes order_two;
  order_two.fill(0xff);
  order_two.front() = 0xec;
  order_two.back() = 0x7f;
  Bytes mixed;
  ASSERT_EQ(crypto_core_ed25519_add(mixed.data(), key.data(), order_two.data()), 0);
  for (std::uint8_t nonce = 1; nonce < 20; ++nonce) {
    claims.push_back(SignByHand(secret, mixed, {nonce}));
  }

  SignatureChecker checker;
  const std::vector<bool> good = checker.Check("", claims);
  for (std::size_t i = 0; i < claims.size(); ++i) {
    EXPECT_EQ(good[i], i >= refused && IsSignedBy(claims[i].key, "", claims[i].signature)) << i;
  }
  EXPECT_GT(std::ranges::count(good, true), 0);
}

}  // namespace
}  // namespace tallyfold
