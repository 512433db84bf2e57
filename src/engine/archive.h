#pragma once

// The archive is a second engine, in a folder of the first, that holds the history below a
// restored engine's floor. Someone else builds it with the ordinary commit code. Once its last
// header is the floor's, one write of the overall marker attaches it, and it never changes again.

#include <memory>

#include "engine/recovery.h"

namespace tallyfold {

// Opens the archive for reading. kMismatch unless it ends with `floor_header`.
Result<std::shared_ptr<StoreSet>> OpenArchive(const Site& archive_site, const Header& floor_header);

// Recovers the archive, which must not be open, and closes it again.
Status RecoverArchive(const Site& archive_site, const RecoveryRequest& request);

// Answers a repair of the main stores. The archive ends with their floor, which no peer may hold
// any more, so it is asked first for that version. `peers` may be null. The archive must not be
// open.
std::unique_ptr<RepairSource> NewArchiveSource(const Site& archive_site, RepairSource* peers);

// False only if none of its stores has a file.
bool ArchiveHoldsData(const Site& archive_site);

// Whether its name is there with nothing behind it, like a link or a mount point with no volume.
bool ArchiveMayBeAway(const Site& archive_site);

// Whether an error from those says that the archive is unusable, and not that it might be retried.
bool ArchiveIsLost(const Status& status);

}  // namespace tallyfold
