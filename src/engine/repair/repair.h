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
// store is written again from its horizon. The overall marker says where a repair is writing, so
// that after a crash or an error the next one writes those frames again and goes on from them.

#include <functional>
#include <vector>

#include "engine/recovery.h"

namespace tallyfold {

struct RepairJob {
  const RecoveryPlan& plan;
  KnownDamage known;
  RecoveryRequest request;
  // Makes a note durable in the overall marker.
  std::function<Status(std::size_t store, const RepairNote&)> write_note;
  // Does the same for the hash of a catalog.
  std::function<Status(const Hash&)> write_catalog;
};

struct Repaired {
  std::vector<Progress> progress;  // What the overall marker must now hold.
  // Damage that nothing within reach can mend, and that does not keep the stores from opening.
  KnownDamage left;
  // Why, unless it is only that the peers have pruned those records.
  Status obstacle;
};

// The stores have been examined and not cut, and must be opened again afterwards. kCorrupt means
// that what is lost cannot be had.
Result<Repaired> RepairStores(const Site& site, StoreSet& stores, const RepairJob& job,
                              RecoveryReport& report);

}  // namespace tallyfold
