#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/check.h"
#include "merkle/sha256.h"
#include "stores/state.h"
#include "tallyfold/block.h"

namespace tallyfold {

// Compares what one version's write sets say with what the shards logged.
class WriteCheck {
 public:
  void Expect(const ByteList& write_sets) {
    Result<std::vector<Update>> updates = UpdatesOf(write_sets);
    is_well_formed_ = updates.ok();
    if (is_well_formed_) updates_ = *std::move(updates);
    logged_.resize(updates_.size());
  }

  // Each shard may have its own thread.
  void AddLogged(std::size_t shard, const Write& change) {
    auto& [next, differs] = shards_[shard];
    // Changes mostly come in order, which spares hashing their keys.
    if (next == updates_.size() || updates_[next].key != change.key) {
      next = std::ranges::lower_bound(updates_, Sha256(change.key), {}, &Update::key_hash) -
             updates_.begin();
    }
    if (next < updates_.size() && ShardOf(updates_[next].key_hash) == shard &&
        updates_[next].key == change.key && updates_[next].value == change.value) {
      logged_[next++] = 1;
    } else {
      differs = true;
    }
  }

  // Only the deletion of a key that was absent goes unlogged. With no state, each was.
  Result<bool> Agrees(State* state, Version version) const {
    if (!is_well_formed_ || std::ranges::any_of(shards_, &Shard::differs)) return false;
    for (std::size_t i = 0; i < updates_.size(); ++i) {
      if (logged_[i] != 0) continue;
      if (updates_[i].value) return false;
      if (state == nullptr) continue;
      TF_ASSIGN(const std::vector<Value> held, state->Get(version, {&updates_[i].key_hash, 1}));
      if (held.front()) return false;
    }
    return true;
  }

 private:
  struct alignas(64) Shard {
    std::size_t next = 0;
    bool differs = false;
  };

  std::array<Shard, kShardCount> shards_;
  std::vector<Update> updates_;
  std::vector<std::uint8_t> logged_;
  bool is_well_formed_ = false;
};

}  // namespace tallyfold
