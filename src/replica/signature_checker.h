#pragma once

// Checks the signatures of keys that sign again and again, as validators do, several times faster
// than IsSignedBy and with the same answers.
//
// It keeps multiples of each key, and with them recomputes a signature's first half exactly as
// RFC 8032 says. A signature passes here only if all 32 bytes come out equal. Every other one, and
// every special case, is left for libsodium to judge, so a slip in the arithmetic would cost time.

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "replica/curve.h"
#include "replica/signing.h"

namespace tallyfold {

// Any thread may call it. It never forgets a key, so the keys must come from a fixed set.
class SignatureChecker {
 public:
  struct Claim {
    PublicKey key;
    Signature signature;
  };

  // Whether each is a good signature of `message`.
  std::vector<bool> Check(std::string_view message, std::span<const Claim> claims);
  // The quick part of Check alone, for which false means only that it cannot tell.
  std::vector<bool> Recognize(std::string_view message, std::span<const Claim> claims);

 private:
  // Null unless the point lies in the curve's main subgroup.
  const curve::Multiples* MultiplesOf(const curve::Bytes& point);

  std::mutex mutex_;
  std::map<curve::Bytes, std::unique_ptr<const curve::Multiples>> multiples_;  // Guarded by mutex_.
};

}  // namespace tallyfold
