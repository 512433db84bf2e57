#pragma once

// The snapshots that a range starts from. A discard may be unable to write them, and the range is
// then not served until they have been made.

#include <cstdint>
#include <functional>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

std::vector<std::uint8_t> ShardsWithNoStart(const sealed::Catalog& catalog,
                                            const OlderRange& range);

// What one part's records say of a version, which may be the one before their first.
Result<sealed::Boundary> BoundaryIn(const sealed::Workshop& workshop, const sealed::Catalog& part,
                                    Version version);

// Makes them for the ranges that reach into a gap: from another range that has the same state, or
// else from peers, unless they have pruned that version.
Status FetchStarts(const Site& site, Gate& gate, std::uint64_t margin_bytes, RepairSource& peers,
                   const std::function<Status(const sealed::ListedFile&)>& publish);

}  // namespace tallyfold
