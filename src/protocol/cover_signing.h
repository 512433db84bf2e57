#pragma once

// The client's side of a cover.

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/signing.h"
#include "settlement/cover.h"

namespace tallyfold {

OwnerKey OwnerKeyOf(const SigningKey& key);

// Fills in the key's signature, for the batch that begins at `transactions[first]`. The cover has a
// signature, if only a blank one, for each key. Returns false if it does not list this key.
bool SignCover(const Hash& ledger, const SigningKey& key, Cover& cover,
               const ByteList& transactions, std::size_t first);

// The batch, after a cover that `signers` have signed. The signatures of `cosigners` are blank.
ByteList WithCover(const Hash& ledger, const ByteList& batch, std::uint64_t expires,
                   std::span<const SigningKey> signers, std::span<const OwnerKey> cosigners = {});

}  // namespace tallyfold
