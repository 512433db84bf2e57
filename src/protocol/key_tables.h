#pragma once

// Checks the signatures of keys that seldom change about twice as fast as IsSignedBy does, from a
// table of multiples of each. libdecaf does all the arithmetic.
//
// The tables never refuse. They confirm a signature (R, s) only if its key A is of prime order, s
// is reduced, and R is, byte for byte, the encoding of sB - hA and not of the identity. IsSignedBy
// accepts every such signature, and judges all others. So nodes agree whatever tables they have.

#include <cstddef>
#include <map>
#include <memory>
#include <span>
#include <string_view>

#include "protocol/signing.h"

namespace tallyfold {

// Any thread may call its const methods. Its time depends on its inputs, which are all public.
class KeyTables {
 public:
  static constexpr std::size_t kBytesPerTable = 64 << 10;

  // Makes a table for the base point, and for as many of the first keys as fit in the memory.
  KeyTables(std::span<const PublicKey> keys, std::size_t memory_bytes);
  ~KeyTables();

  // Keeps the tables of the keys that stay.
  void Replace(std::span<const PublicKey> keys);

  // False means only that IsSignedBy must be asked.
  bool Confirms(const PublicKey& key, std::string_view message, const Signature& signature) const;

 private:
  class Table;

  const std::size_t memory_bytes_;
  std::unique_ptr<const Table> base_;
  std::map<PublicKey, std::unique_ptr<const Table>> keys_;
};

}  // namespace tallyfold
