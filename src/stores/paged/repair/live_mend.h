#pragma once

#include "stores/paged/checkpoint/checkpointer.h"
#include "stores/paged/shard.h"
#include "stores/state.h"

namespace tallyfold::paged {

// The parts of a state that is running.
struct LiveState {
  Log& merkle;
  Shards shards;
  Checkpointer& checkpointer;
};

// State::Mend.
Result<bool> MendLive(const LiveState& state, const Location& damage, const LiveMending& mending);

}  // namespace tallyfold::paged
