#pragma once

// Makes a catalog again from the files in the stores' folders. A file gets its final name only
// after it has been proved, and names the headers at both its ends. So it is enough to show that
// its last header is of this history: the logs hold it, or a file that has been taken does.
// Where pruning has left no such header, the state's root must vouch for a table.

#include "engine/store_set.h"

namespace tallyfold {

// This ledger's files in the stores' folders, as their own first sectors describe them.
Result<std::vector<sealed::ListedFile>> FindHotFiles(const Site& site, const Hash& ledger);
Result<std::vector<sealed::ListedFile>> FindColdFiles(const Site& site, const Hash& ledger,
                                                      const std::string& folder);

// Writes nothing. The stores have been examined. Files that are not needed are left as strays.
Result<sealed::Catalog> RebuildCatalog(StoreSet& stores);
// The same when files are gone too. Each gap from the floor to the horizon is listed as a file that
// is missing, and so is made again like any other. Where the records that are left cannot give a
// header, it comes from `peers`, which may be null.
Result<sealed::Catalog> RebuildCatalogOverGaps(StoreSet& stores, RepairSource* peers);

}  // namespace tallyfold
