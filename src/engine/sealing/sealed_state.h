#pragma once

#include <optional>
#include <span>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

// Proofs and chunks of sealed versions, from their records, marks and stacks. For one call on one
// thread, while it holds the view's pass and a turn (last_resort.h).
class SealedState {
 public:
  // Hashing a whole shard may take minutes, so it gives up when the gate is being closed.
  SealedState(const Gate& gate, const View& view) : gate_(gate), view_(view) {}

  // These are as in State.
  Result<std::vector<StateProof>> ProveKnownKeys(Version version, std::span<const Hash> key_hashes);
  Result<std::optional<Chunk>> Export(Version version, const Prefix& prefix,
                                      std::size_t limit_bytes);
  Result<std::vector<Snapshot::EntrySize>> Sizes(Version version, std::span<const Hash> key_hashes);

 private:
  Result<sealed::ShardRoots> RootsAt(Version version) const;

  const Gate& gate_;
  const View& view_;
};

}  // namespace tallyfold
