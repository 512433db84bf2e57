#include "merkle/sha256.h"

// OpenSSL 3 deprecates these calls, but its replacements look up a provider and allocate on every
// use, which costs four times as much as hashing a tree node.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <bit>
#include <cstring>

namespace tallyfold {

Hash Sha256(std::string_view bytes) {
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  Hash hash;
  SHA256_Final(hash.bytes.data(), &context);
  return hash;
}

Hash Sha256Node(std::uint8_t tag, const Hash& left, const Hash& right) {
  std::array<char, 1 + 2 * sizeof(Hash)> node;
  node[0] = static_cast<char>(tag);
  std::memcpy(&node[1], left.bytes.data(), sizeof(Hash));
  std::memcpy(&node[1 + sizeof(Hash)], right.bytes.data(), sizeof(Hash));
  return Sha256({node.data(), node.size()});
}

Sha256Stream::Sha256Stream() {
  SHA256_CTX context;
  SHA256_Init(&context);
  context_ = std::bit_cast<decltype(context_)>(context);
}

Sha256Stream& Sha256Stream::Add(std::string_view bytes) {
  auto context = std::bit_cast<SHA256_CTX>(context_);
  SHA256_Update(&context, bytes.data(), bytes.size());
  context_ = std::bit_cast<decltype(context_)>(context);
  return *this;
}

Hash Sha256Stream::Finish() const {
  auto context = std::bit_cast<SHA256_CTX>(context_);
  Hash hash;
  SHA256_Final(hash.bytes.data(), &context);
  return hash;
}

}  // namespace tallyfold
