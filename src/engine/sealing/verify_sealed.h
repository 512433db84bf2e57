#pragma once

#include <cstdint>

#include "engine/store_set.h"

namespace tallyfold {

struct VerifiedFiles {
  std::uint64_t transactions = 0;  // Of the retained versions that the logs no longer hold.
  // Files that cost no version, and a catalog, that are missing or fail their checksums.
  std::uint64_t damaged = 0;
};

// Hashes the records again, ties them to the headers in the logs, and proves every other file by
// them. kCorrupt if a file is wrong, or if the only copy of anything is lost. The catalog has been
// loaded, and the logs verified.
Result<VerifiedFiles> VerifySealed(StoreSet& stores);
// A part of that, which needs no commit point. Such files may be of another history, so only their
// own checksums vouch for them.
Status VerifySetAside(StoreSet& stores);

}  // namespace tallyfold
