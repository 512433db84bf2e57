#pragma once

// An archive is a second engine, in a folder of the first, in which releases before 0.4.0 kept the
// history below a restored engine's floor. It may have one of its own. An attached one ends with
// the floor of the one that it lies in. Today it is only read, imported and deleted.

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

// The archive's marker. kMismatch unless it ends with `floor_header`.
Result<OverallMarker> ReadArchiveMarker(const Site& archive_site, const Header& floor_header);

// False only if none of its stores has a file, nor those of any archive within it.
bool ArchiveHoldsData(EngineOptions archive_options, Disk& disk);

// Whether its name is there with nothing behind it, like a link or a mount point with no volume.
bool ArchiveMayBeAway(const EngineOptions& archive_options, Disk& disk);

// An engine of 0.4.0 or later builds no archive. So a folder with its marker is one only while it
// is attached, or if it has this empty file.
inline constexpr std::string_view kArchiveNoteName = "is-archive";
// For an archive that is about to get such a marker, or has one and will no longer be attached.
Status NoteAsArchive(Disk& disk, const std::string& archive_directory);
Result<bool> NeedsArchiveNote(Disk& disk, const std::string& archive_directory);

// kLocked if what lies there is a data directory, or has a store that any data directory uses, its
// holder included (H6). The name `archive` alone does not make it an archive.
Status CheckArchiveIsUnused(const EngineOptions& archive_options, Disk& disk);

}  // namespace tallyfold
