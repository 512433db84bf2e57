#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

namespace tallyfold::backup {

// Encrypts to one public key. Any thread may call it.
class Cipher {
 public:
  // What decrypting needs beside the secret key.
  static constexpr std::size_t kEnvelopeBytes = 96;

  virtual ~Cipher() = default;

  virtual std::string_view public_key() const = 0;
  virtual bool has_secret_key() const = 0;

  // Both work in place. The label is not hidden, but the bytes decrypt only with it. The first
  // gives the envelope. The second needs the secret key, and says whether all three were whole.
  virtual std::string Encrypt(std::span<char> bytes, std::string_view label) const = 0;
  virtual bool Decrypt(std::span<char> bytes, std::string_view label,
                       std::string_view envelope) const = 0;
};

}  // namespace tallyfold::backup
