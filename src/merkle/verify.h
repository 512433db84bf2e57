#pragma once

// Pure checks of untrusted proofs against a trusted state root. A proof that fails is kCorrupt.

#include <string_view>

#include "merkle/sparse_tree.h"
#include "tallyfold/proof.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Returns what the proof shows of `key`: its value, or that it is absent.
Result<Value> VerifyStateProof(const Hash& root, std::string_view key, const StateProof& proof);

// Rule S1: succeeds only if the chunk holds every entry under its prefix and no other, in order
// and with the right key hashes. Returns the subtree at the prefix. The caller checks that the
// prefix is the one that it asked for.
Result<Subtree> VerifyChunk(const Hash& root, const Chunk& chunk);

}  // namespace tallyfold
