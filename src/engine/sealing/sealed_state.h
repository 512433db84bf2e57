#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

// Proofs and chunks of sealed versions, from their records, marks and stacks. For one call on one
// thread, while it holds the view's pass. It waits for a turn, and holds that.
class SealedState {
 public:
  // Hashing a whole shard may take minutes, so it gives up when the gate is being closed.
  SealedState(const Gate& gate, const View& view)
      : gate_(gate), view_(view), turn_(view.stores->sealed().tree_turns()) {}

  // These are as in State.
  Result<std::vector<StateProof>> ProveKnownKeys(Version version, std::span<const Hash> key_hashes);
  Result<std::optional<Chunk>> Export(Version version, const Prefix& prefix,
                                      std::size_t limit_bytes);
  // It needs no records of that version, whose header the caller has proved.
  Result<sealed::ShardRoots> RootsOf(const Header& header);

 private:
  const Gate& gate_;
  const View& view_;
  const std::lock_guard<BlockingMutex> turn_;
};

// The same for values that are checked against their roots. They have turns of their own, so that
// no sync or backup holds them up.
class SealedValues {
 public:
  SealedValues(const Gate& gate, const View& view)
      : gate_(gate), view_(view), turn_(view.stores->sealed().value_turns()) {}

  // As in State.
  Result<std::vector<Value>> GetChecked(Version version, std::span<const Hash> key_hashes);
  // Whether that failed though every file could be read.
  bool has_met_denial() const { return has_met_denial_; }

 private:
  const Gate& gate_;
  const View& view_;
  const std::lock_guard<BlockingMutex> turn_;
  bool has_met_denial_ = false;
};

}  // namespace tallyfold
