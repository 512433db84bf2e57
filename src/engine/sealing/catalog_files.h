#pragma once

// The stored catalog: DIR/catalog-HASH.0 and DIR/catalog-HASH.1, where HASH is the first 16 digits
// of the SHA-256 of its encoding. The overall marker holds the whole hash. A new catalog never
// overwrites an old one, so whichever marker a crash leaves finds its own.

#include <string>
#include <string_view>

#include "sealed/catalog.h"
#include "tallyfold/disk.h"

namespace tallyfold {

bool IsCatalogFileName(std::string_view name);

// From either copy. kCorrupt means that both are missing or wrong, and any other error may pass.
Result<sealed::Catalog> ReadCatalog(Disk& disk, const std::string& directory, const Hash& hash);
// For a directory with no marker: the latest that is whole, or else an empty one.
Result<sealed::Catalog> ReadNewestCatalog(Disk& disk, const std::string& directory);
// Makes both copies durable, and gives the hash for the marker.
Result<Hash> WriteCatalog(Disk& disk, const std::string& directory, const sealed::Catalog& catalog);
// Writes again any copy that does not hold the catalog.
Status MendCatalog(Disk& disk, const std::string& directory, const sealed::Catalog& catalog);
// Both copies of the marker must durably hold `kept`.
Status RemoveOtherCatalogs(Disk& disk, const std::string& directory, const Hash& kept);

}  // namespace tallyfold
