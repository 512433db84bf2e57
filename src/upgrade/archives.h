#pragma once

// An archive is a second engine, in the folder `archive` of the first, in which releases before
// 0.4.0 kept the history below a restored engine's floor. It may have one of its own. An attached
// one ends with the floor of the one that it lies in. This file finds them, and tells them from
// whatever else may have that name. A discard of the directory leaves them all.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/marker.h"

namespace tallyfold {

struct FoundArchive {
  std::string holder;  // The directory that it lies in.
  std::string directory;
  bool attached = false;
  // It is attached, but ends above its holder's floor: a newer copy of the holder has extended it.
  bool overtaken = false;
  // Empty if it cannot be read. The archive may then hold any version.
  std::optional<OverallMarker> marker;
};

// These write nothing, and take no lock.

// Each lies in the one before it, so the attached ones come first.
Result<std::vector<FoundArchive>> FindArchives(Disk& disk, const std::string& directory);
// The same without the attached ones.
Result<std::vector<FoundArchive>> FindUnattachedArchives(Disk& disk, const std::string& directory);
// With the archives inside it.
Result<std::uint64_t> ArchiveBytes(Disk& disk, const std::string& archive_directory);

// False only if none of its stores has a file, nor those of any archive within it.
bool ArchiveHoldsData(EngineOptions archive_options, Disk& disk);
// Whether its name is there with nothing behind it, like a link or a mount point with no volume.
bool ArchiveMayBeAway(const EngineOptions& archive_options, Disk& disk);

// kLocked if what lies there is a data directory, or has a store that any data directory uses, its
// holder included (H6). The name `archive` alone does not make it an archive.
Status CheckArchiveIsUnused(const EngineOptions& archive_options, Disk& disk);
// kMismatch if one holds what this directory never committed, and so may not be dropped from here.
Status CheckArchivesAreOwn(std::span<const FoundArchive> archives, const Identity& own);

// kNotFound if an attached archive is away: its files would come back with their volume, and hide
// the next archive. A container makes a volume of the bare folder too, so only the operator can say
// that an empty one is new.
enum class EmptyVolume : std::uint8_t { kMayBeAway, kIsNew };
Status CheckArchivesArePresent(Disk& disk, const std::string& directory, EmptyVolume empty_volume);

// An engine of 0.4.0 or later builds no archive. So a folder with its marker is one only while it
// is attached, or if it has this empty file.
inline constexpr std::string_view kArchiveNoteName = "is-archive";
// For an archive that is about to get such a marker.
Status NoteAsArchive(Disk& disk, const std::string& archive_directory);
// For those that have one, before a discard can end their attachment.
Status NoteArchives(Disk& disk, const std::string& directory);

}  // namespace tallyfold
