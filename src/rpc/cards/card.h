#pragma once

// A card is a member's signed word on how to reach it. It proves itself, so it may come from
// anyone. docs/reference/links.md has the bytes.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/signing.h"
#include "rpc/identity.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr std::size_t kMaxCardBytes = 9 << 10;

struct Card {
  enum class Kind : std::uint8_t {
    kOwn,        // `content` is the member's certificate.
    kFollowers,  // `content` is the SHA-256 of the certificate of each follower that it lists.
  };

  static Result<Card> Decode(std::string_view bytes);
  std::string Encode() const;
  bool IsGenuine(const Hash& ledger) const;
  bool Introduces(const Hash& certificate) const;

  Kind kind = Kind::kOwn;
  PublicKey key;
  std::uint64_t serial = 0;
  std::string address;
  std::string content;
  // By the certificate's key, so that no member can claim another's certificate.
  std::string holder_signature;
  // What to call a validator that is in no file. The cards of others have none.
  std::string name;
  Signature signature;
};

struct CardSigner {
  Hash ledger;
  const SigningKey& key;
  // The highest serial that is known. The next is also no lower than the clock's milliseconds, so
  // that it outranks any that has been forgotten.
  std::uint64_t last_serial = 0;
  std::string name;
};
Result<Card> SignOwnCard(const CardSigner& signer, std::string address,
                         const TlsIdentity& identity);
Card SignFollowersCard(const CardSigner& signer, std::string hashes);

}  // namespace tallyfold
