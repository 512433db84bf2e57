#pragma once

#include <optional>
#include <span>

#include "tallyfold/proof.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// A leaf of the state tree by its two hashes, which is all that a proof of absence needs of it.
struct HashedLeaf {
  Hash key_hash;
  Hash value_hash;
  std::span<const Hash> siblings;  // As in a LeafProof.
};

// The result points into the proof.
std::optional<HashedLeaf> Hashed(const std::optional<LeafProof>& leaf);

// kCorrupt unless the leaves are the neighbours of a key with that hash, under the trusted root.
Status VerifyAbsence(const Hash& root, const Hash& key_hash, const std::optional<HashedLeaf>& left,
                     const std::optional<HashedLeaf>& right);

}  // namespace tallyfold
