#pragma once

// Repair: putting back committed bytes that a store has lost, and no more than those (R3).
//
//   store                              rebuilt from
//   metadata                           the accumulator's copy of each header, or else peers
//   accumulator                        the metadata and the records, or else peers
//   transactions, events, write sets   peers
//   state shards, Merkle tree          their other files and the write sets, or else peers
//
// A ledger store's frames depend only on the blocks (C5), so a damaged frame is encoded again and
// written where it was, and a store that is behind is appended to until it has the checksum that
// the marker holds. If the frames come out differently, say from another release of zstd, the
// store is written again from the floor. A crash at any point leaves a store that is still behind
// or damaged, and the next recovery takes it up.

#include <vector>

#include "engine/recovery.h"

namespace tallyfold {

// The stores have been examined and not cut. Returns the progress that the overall marker must now
// hold, after which they must be opened again. kCorrupt means that what is lost cannot be had.
Result<std::vector<Progress>> RepairStores(StoreSet& stores, const RecoveryPlan& plan,
                                           const KnownDamage& known, const RecoveryRequest& request,
                                           RecoveryReport& report);

}  // namespace tallyfold
