#pragma once

// What a discard does with sealed history (H1, H3). It sets the older ranges aside, and the live
// range too if it is asked to. Such a range keeps its files and its part of the catalog, under any
// marker, but is never read until it has proved to be an ancestor (sealing/range_keeper.h).
//
// The Empty marker alone does all this, so a discard needs no free space. The stored catalog is
// corrected each time that it is read, until the next live engine has published another.

#include <cstdint>

#include "engine/gate.h"

namespace tallyfold {

// The marker's catalog, with that correction.
Result<sealed::Catalog> ReadCatalogOf(const Site& site, const OverallMarker& marker);
Result<sealed::Catalog> Corrected(const sealed::Catalog& catalog, const OverallMarker& marker);
std::uint64_t UnusedRange(const sealed::Catalog& catalog, const OverallMarker& marker);

// As ReadCatalogOf, but one that is lost is made again. It is empty if that cannot be done.
Result<sealed::Catalog> FindCatalog(const Site& site, const OverallMarker& marker);

// Gives an Empty marker the history that stays of the one `before`, whose catalog this is.
Status CarryHistory(const OverallMarker& before, const sealed::Catalog& catalog, Keeping keeping,
                    OverallMarker& empty);

}  // namespace tallyfold
