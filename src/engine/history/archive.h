#pragma once

// The archive is a second engine, in a folder of the first, that holds the history below a
// restored engine's floor. Someone else builds it with the ordinary commit code. Once its last
// header is the floor's, one write of the overall marker attaches it, and its versions never change
// again.
//
// An archive that does not reach version 0 may later be given an archive of its own in the same
// way. So history is extended downwards without deleting or rewriting any.

#include <memory>

#include "engine/gate.h"
#include "engine/recovery.h"

namespace tallyfold {

// The archive's marker. kMismatch unless it ends with `floor_header`.
Result<OverallMarker> ReadArchiveMarker(const Site& archive_site, const Header& floor_header);
// Opens such an archive for reading.
Result<std::shared_ptr<StoreSet>> OpenArchive(const Site& archive_site, const Header& floor_header);

// Recovers the archive, which must not be open, and closes it again.
Status RecoverArchive(const Site& archive_site, const RecoveryRequest& request);

// The same with a repair, which draws on any older archive and then on `peers`, which may be null.
Status RepairArchive(const Site& archive_site, RepairSource* peers);

// Answers a repair of the main stores. The archive ends with their floor, which no peer may hold
// any more, so it is asked first for that version. `peers` may be null. The archive must not be
// open.
std::unique_ptr<RepairSource> NewArchiveSource(const Site& archive_site, RepairSource* peers);

// Durably says in an archive's marker whether it has an archive of its own.
Status MarkOlderArchive(const Site& archive_site, ArchiveState state);
// Writes an open archive's marker again if a copy is torn or damaged, or both are.
Status MendArchiveMarker(StoreSet& archive, bool has_older);

// False only if none of its stores has a file, nor those of any archive within it.
bool ArchiveHoldsData(EngineOptions archive_options, Disk& disk);
inline bool ArchiveHoldsData(const Site& archive_site) {
  return ArchiveHoldsData(archive_site.options, archive_site.disk);
}

// Whether its name is there with nothing behind it, like a link or a mount point with no volume.
bool ArchiveMayBeAway(const EngineOptions& archive_options, Disk& disk);
inline bool ArchiveMayBeAway(const Site& archive_site) {
  return ArchiveMayBeAway(archive_site.options, archive_site.disk);
}

// Whether an error from those says that the archive is unusable, and not that it might be retried.
bool ArchiveIsLost(const Status& status);

// The header of the view's floor. If the records that hold it are lost, the catalog still has its
// hash, by which the archive's own copy can be believed.
Result<Header> HeaderAtSeam(const View& above, const Site& archive_site);

// An archive has no sealer, so its lost sealed files count as damage, for a repair to mend.
void NoteLostArchiveFiles(const StoreSet& archive);

}  // namespace tallyfold
