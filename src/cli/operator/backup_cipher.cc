#include "cli/operator/backup_cipher.h"

#include <sodium.h>

#include <array>
#include <optional>

#include "base/check.h"
#include "base/text.h"
#include "node/config/keys.h"

namespace tallyfold {
namespace {

template <std::size_t kBytes>
struct Secret : std::array<unsigned char, kBytes> {
  ~Secret() { sodium_memzero(this->data(), kBytes); }
};

using FileKey = Secret<crypto_aead_chacha20poly1305_ietf_KEYBYTES>;
constexpr std::size_t kSealedKeyBytes = crypto_box_SEALBYTES + sizeof(FileKey);
static_assert(kSealedKeyBytes + crypto_aead_chacha20poly1305_ietf_ABYTES ==
              backup::Cipher::kEnvelopeBytes);
// No key is used twice.
constexpr std::array<unsigned char, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> kNonce{};

unsigned char* Raw(std::span<char> bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }
const unsigned char* RawView(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

class SodiumCipher final : public backup::Cipher {
 public:
  SodiumCipher(const PublicKey& key, const std::optional<SigningKey>& secret) : key_(key) {
    TF_CHECK(sodium_init() >= 0);
    TF_CHECK(crypto_sign_ed25519_pk_to_curve25519(public_.data(), key.bytes.data()) == 0);
    if (!secret) return;
    std::array<unsigned char, crypto_sign_PUBLICKEYBYTES> unused{};
    Secret<crypto_sign_SECRETKEYBYTES> expanded{};
    crypto_sign_seed_keypair(unused.data(), expanded.data(), RawView(secret->seed()));
    crypto_sign_ed25519_sk_to_curve25519(secret_.emplace().data(), expanded.data());
  }

  std::string_view public_key() const override { return key_.view(); }
  bool has_secret_key() const override { return secret_.has_value(); }

  std::string Encrypt(std::span<char> bytes, std::string_view label) const override {
    FileKey key{};
    crypto_aead_chacha20poly1305_ietf_keygen(key.data());
    std::string envelope(kEnvelopeBytes, '\0');
    TF_CHECK(crypto_box_seal(Raw(envelope), key.data(), key.size(), public_.data()) == 0);
    crypto_aead_chacha20poly1305_ietf_encrypt_detached(
        Raw(bytes), Raw(envelope) + kSealedKeyBytes, nullptr, Raw(bytes), bytes.size(),
        RawView(label), label.size(), nullptr, kNonce.data(), key.data());
    return envelope;
  }

  bool Decrypt(std::span<char> bytes, std::string_view label,
               std::string_view envelope) const override {
    TF_CHECK(secret_ && envelope.size() == kEnvelopeBytes);
    FileKey key{};
    return crypto_box_seal_open(key.data(), RawView(envelope), kSealedKeyBytes, public_.data(),
                                secret_->data()) == 0 &&
           crypto_aead_chacha20poly1305_ietf_decrypt_detached(
               Raw(bytes), nullptr, Raw(bytes), bytes.size(), RawView(envelope) + kSealedKeyBytes,
               RawView(label), label.size(), kNonce.data(), key.data()) == 0;
  }

 private:
  const PublicKey key_;
  std::array<unsigned char, crypto_box_PUBLICKEYBYTES> public_{};
  std::optional<Secret<crypto_box_SECRETKEYBYTES>> secret_;
};

// The error does not repeat the text, which may be a secret key given by mistake.
Result<PublicKey> ParseKey(const std::string& hex) {
  if (const Result<std::string> bytes = FromHex(hex); bytes.ok()) {
    if (Result<PublicKey> key = PublicKey::FromBytes(*bytes); key.ok()) return key;
  }
  return Error(Code::kInvalid, "--encrypt-to takes the public key that `keygen` printed");
}

}  // namespace

Result<std::unique_ptr<backup::Cipher>> LoadBackupCipher(const std::string& public_key,
                                                         const std::string& key_file) {
  if (public_key.empty() && key_file.empty()) return std::unique_ptr<backup::Cipher>();
  std::optional<SigningKey> secret;
  if (!key_file.empty()) {
    TF_ASSIGN(secret, LoadSigningKey(key_file));
  }
  TF_ASSIGN(const PublicKey key, public_key.empty() ? secret->public_key() : ParseKey(public_key));
  if (secret && secret->public_key() != key)
    return Error(Code::kInvalid, "{} is not the secret key of --encrypt-to", key_file);
  return std::make_unique<SodiumCipher>(key, secret);
}

}  // namespace tallyfold
