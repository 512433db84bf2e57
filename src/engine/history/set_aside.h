#pragma once

// What a discard does with sealed history (H1, H3). It sets the older ranges aside, and the live
// range too if it is asked to. Such a range keeps its files and its part of the catalog, under any
// marker, but is never read until it has proved to be an ancestor (sealing/range_keeper.h).
//
// The Empty marker alone does all this, so a discard needs no free space. The stored catalog is
// corrected each time that it is read, until the next live engine has published another.

#include <cstdint>
#include <functional>
#include <vector>

#include "engine/gate.h"

namespace tallyfold {

// The marker's catalog, with that correction.
Result<sealed::Catalog> ReadCatalogOf(const Site& site, const OverallMarker& marker);
std::uint64_t UnusedRange(const sealed::Catalog& catalog, const OverallMarker& marker);

// A discard may be unable to write the snapshots that a range starts from, which is then not
// served.
std::vector<std::uint8_t> ShardsWithNoStart(const sealed::Catalog& catalog,
                                            const OlderRange& range);
// Fetches them for the ranges that reach into a gap, unless the peers have pruned that version.
Status FetchStarts(const Site& site, Gate& gate, std::uint64_t margin_bytes, RepairSource& peers,
                   const std::function<Status(const sealed::ListedFile&)>& publish);

// For readers only: a marker with the range that is set aside up to this version and those joined
// to it, and whose floor lies above them.
Result<OverallMarker> MarkerOfSetAside(StoreSet& stores, Version last);

// Gives an Empty marker the history that stays of the one `before`, and writes nothing. If any
// stays, the result has the paths of the sealed files that go. Otherwise they all do.
Result<std::vector<std::string>> CarryHistory(const Site& site, const OverallMarker& before,
                                              Keeping keeping, OverallMarker& empty);

}  // namespace tallyfold
