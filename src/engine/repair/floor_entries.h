#pragma once

#include "engine/gate.h"

namespace tallyfold {

// The entries under a prefix within one shard, as they were at the floor of a running engine.
//
// Peers that prune as this node does have often just passed that version. A later one of theirs
// serves as well if this node's own history shows no write under the prefix in between.
Result<EntryList> FetchAtFloor(const View& view, RepairSource* peers, const Prefix& prefix);

}  // namespace tallyfold
