#pragma once

// The snapshots that a range starts from. A discard may be unable to write them, and the range is
// then not served until they have been made.

#include <cstdint>
#include <functional>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

// As IsSealedDamage, but a new file that does not read back is no damage to what it was made from.
bool IsOldDamage(const Status& status);
// Whether the bytes are damaged or gone, so that no later try would do better.
bool IsLostForGood(const Status& status);

std::vector<std::uint8_t> ShardsWithNoStart(const sealed::Catalog& catalog,
                                            const OlderRange& range);

// What one part's records say of a version, which may be the one before their first.
Result<sealed::Boundary> BoundaryIn(const sealed::Workshop& workshop, const sealed::Catalog& part,
                                    Version version);

// kMismatch unless the files give the shard this root. `base` lies below them if they have no
// snapshot, and is all of the shard if there are none.
Status ProveShard(const sealed::Workshop& workshop, std::size_t shard,
                  const sealed::StackFiles& files, const sealed::BaseReader& base, Version version,
                  const Subtree& root);

// One of them, from a shard's base and the part's tables.
Result<sealed::ListedFile> WriteStart(const sealed::Workshop& workshop, const sealed::Catalog& part,
                                      std::uint8_t shard, const BaseScan& base,
                                      const sealed::Boundary& start);
// Writes them as drafts from the bases of stores that cannot open, but for those that are damaged
// or of another history.
// A lost marker may leave the range's first version below a base, and they are then of that base's.
// If its first records are lost, they are of the first version that the rest can prove.
Result<std::vector<sealed::ListedFile>> SalvageStarts(const Site& site,
                                                      const sealed::Catalog& catalog,
                                                      const OlderRange& range);
// Drafts of the tables that lead on from them, and that were lost with the catalog, so that nothing
// would miss them.
Result<std::vector<sealed::ListedFile>> SalvageTables(const Site& site,
                                                      const sealed::Catalog& catalog,
                                                      const OlderRange& range);

// Makes them for the ranges that may start in this history, and have none or have lost one: from
// another range that has the same state, or else from peers, unless they have pruned that version.
Status FetchStarts(const Site& site, Gate& gate, std::uint64_t margin_bytes, RepairSource& peers,
                   const std::function<Status(const sealed::ListedFile&)>& publish);

}  // namespace tallyfold
