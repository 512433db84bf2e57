#pragma once

// Checks of a snapshot's answers against a header that the caller trusts. They do no I/O, and a
// proof that fails is kCorrupt.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "tallyfold/block.h"
#include "tallyfold/proof.h"

namespace tallyfold {

// SHA-256, which is how the engine hashes keys.
Hash HashOf(std::string_view bytes);

// Returns what the proof shows of `key`: its value, or that it is absent.
Result<Value> VerifyValue(const Header& trusted, std::string_view key, const StateProof& proof);

// The proof as a serialized cosmos.ics23.v1.CommitmentProof, which stock ICS-23 libraries check
// against the state root under SmtSpec. `key` is the one that was asked for.
std::string EncodeIcs23(std::string_view key, const StateProof& proof);

// Succeeds only if the chunk holds every entry under its prefix, and no other. The caller checks
// that the prefix is the one that it asked for.
Status VerifyChunk(const Header& trusted, const Chunk& chunk);

// The accumulator leaf of transaction `index` of the version after `parent`.
constexpr std::uint64_t TransactionLeafIndex(const Header& parent, std::size_t index) {
  return parent.accumulator_size + 1 + index;
}
Status VerifyTransaction(const Header& trusted, std::uint64_t leaf_index,
                         const StoredTransaction& transaction, std::span<const Hash> proof);

// The proof is that of the leaf whose index is the earlier header's own accumulator_size.
Status VerifyEarlierHeader(const Header& trusted, const Header& earlier,
                           std::span<const Hash> proof);

}  // namespace tallyfold
