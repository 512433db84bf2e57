#include "protocol/key_tables.h"

#include <sodium.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using Bytes = std::array<std::uint8_t, 32>;  // A point or a scalar.

constexpr Bytes kIdentity{1};

Bytes BytesOf(std::string_view hex) {
  Bytes bytes;
  std::ranges::copy(*FromHex(hex), bytes.begin());
  return bytes;
}

Bytes ScalarOf(std::string_view text) {
  std::array<std::uint8_t, 64> digest;
  crypto_hash_sha512(digest.data(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size());
  Bytes scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), digest.data());
  return scalar;
}

Bytes Sum(const Bytes& left, const Bytes& right) {
  Bytes sum;
  TF_CHECK(crypto_core_ed25519_add(sum.data(), left.data(), right.data()) == 0);
  return sum;
}

Bytes TimesBase(const Bytes& scalar) {
  Bytes point;
  return crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()) == 0 ? point
                                                                                  : kIdentity;
}

// All eight, with the identity first.
std::vector<Bytes> PointsOfSmallOrder() {
  const Bytes step = BytesOf("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
  std::vector<Bytes> points{kIdentity};
  while (points.size() < 8) points.push_back(Sum(points.back(), step));
  TF_CHECK(points[4] != kIdentity && Sum(points.back(), step) == kIdentity);
  return points;
}

// What a signer makes who chooses its nonce, and may add any point to R.
Signature Craft(const Bytes& secret, const PublicKey& key, const Bytes& nonce, const Bytes& added,
                std::string_view message) {
  Signature signature;
  std::ranges::copy(Sum(TimesBase(nonce), added), signature.bytes.begin());
  Bytes scalar =
      ScalarOf(fmt::format("{}{}{}", signature.view().substr(0, 32), key.view(), message));
  crypto_core_ed25519_scalar_mul(scalar.data(), scalar.data(), secret.data());
  crypto_core_ed25519_scalar_add(&signature.bytes[32], scalar.data(), nonce.data());
  return signature;
}

KeyTables TablesOf(const PublicKey& key) { return {{&key, 1}, 2 * KeyTables::kBytesPerTable}; }

TEST(KeyTables, ConfirmEveryHonestSignatureAndNoneWithABitFlipped) {
  for (std::size_t bit = 0; bit < 8 * sizeof(Signature); ++bit) {
    const SigningKey signer = SigningKey::Insecure(std::to_string(bit));
    const PublicKey key = signer.public_key();
    const KeyTables tables = TablesOf(key);
    const std::string message(bit, 'm');
    Signature signature = signer.Sign(message);
    ASSERT_TRUE(tables.Confirms(key, message, signature)) << bit;
    ASSERT_FALSE(tables.Confirms(key, message + "m", signature)) << bit;
    signature.bytes[bit / 8] ^= 1 << (bit % 8);
    ASSERT_FALSE(tables.Confirms(key, message, signature)) << bit;
  }
}

// These are the cases on which Ed25519's libraries differ.
TEST(KeyTables, ConfirmNothingWithAPartOfSmallOrderInTheKeyOrInR) {
  std::size_t confirmed = 0;
  std::size_t left_to_libsodium = 0;
  for (const Bytes& secret : {ScalarOf("secret"), Bytes{}}) {
    for (const Bytes& in_key : PointsOfSmallOrder()) {
      const PublicKey key{Sum(TimesBase(secret), in_key)};
      const KeyTables tables = TablesOf(key);
      for (const Bytes& nonce : {ScalarOf("nonce"), Bytes{}}) {
        for (const Bytes& in_r : PointsOfSmallOrder()) {
          const Signature signature = Craft(secret, key, nonce, in_r, "vote");
          const bool is_good = IsSignedBy(key, "vote", signature);
          const bool confirms = tables.Confirms(key, "vote", signature);
          EXPECT_TRUE(is_good || !confirms) << ToHex(key.view()) << ' ' << ToHex(signature.view());
          if (is_good) ++(confirms ? confirmed : left_to_libsodium);
        }
      }
    }
  }
  EXPECT_EQ(confirmed, 1);
  EXPECT_GT(left_to_libsodium, 0);
}

TEST(KeyTables, ConfirmNoScalarThatIsNotReduced) {
  const Bytes order = BytesOf("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
  const SigningKey signer = SigningKey::Insecure("signer");
  const KeyTables tables = TablesOf(signer.public_key());
  Signature signature = signer.Sign("vote");
  for (int multiple = 1; multiple < 15; ++multiple) {
    sodium_add(&signature.bytes[32], order.data(), order.size());
    EXPECT_FALSE(IsSignedBy(signer.public_key(), "vote", signature));
    EXPECT_FALSE(tables.Confirms(signer.public_key(), "vote", signature));
  }
}

TEST(KeyTables, CoverTheFirstKeysOfPrimeOrderThatFit) {
  // Off the curve, of order 4, and not canonical.
  std::vector<PublicKey> keys{{{2}}, {}, {BytesOf(std::string(64, 'f'))}};
  const std::array signers{SigningKey::Insecure("first"), SigningKey::Insecure("second")};
  for (const SigningKey& signer : signers) keys.push_back(signer.public_key());
  for (std::size_t room = 0; room <= 3; ++room) {
    const KeyTables tables(keys, room * KeyTables::kBytesPerTable);
    for (std::size_t i = 0; i < signers.size(); ++i) {
      EXPECT_EQ(tables.Confirms(signers[i].public_key(), "vote", signers[i].Sign("vote")),
                i + 2 <= room);
    }
  }
}

}  // namespace
}  // namespace tallyfold
