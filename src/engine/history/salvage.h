#pragma once

// What a discard does with the logs of stores that cannot open, and so have no sealer. A version is
// sealed straight from them if it can be proved against its header, which needs:
//
//   its records        from their three logs
//   its header         from the accumulator, or else the metadata
//   the shards' roots  from the Merkle log, or else their own
//
// With no marker the commit point is unknown, so the last of them may never have been committed.
// Like all that is set aside, they are served only once they have proved to be ancestors.

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

// `before` is the live marker, or any other if that is lost. Extends the ranges that `empty` has
// set aside, or adds some, and returns their new files, which are drafts. If all that is whole must
// stay, it also keeps the records that it cannot prove (unproved.h).
Result<std::vector<sealed::ListedFile>> SalvageLogs(const Site& site, const OverallMarker& before,
                                                    const sealed::Catalog& catalog, Keeping keeping,
                                                    OverallMarker& empty);

}  // namespace tallyfold
