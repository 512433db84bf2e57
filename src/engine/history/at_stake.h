#pragma once

// The archives of a data directory, and the only two ways in which one is deleted (H1): a retention
// window has passed it, or an operator drops it. A discard of the directory leaves them all.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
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

// kMismatch if one holds what this directory never committed, and so may not be dropped from here.
Status CheckArchivesAreOwn(std::span<const FoundArchive> archives, const Identity& own);

// kNotFound if an attached archive is away: its files would come back with their volume, and hide
// the next archive. A container makes a volume of the bare folder too, so only the operator can say
// that an empty one is new.
enum class EmptyVolume : std::uint8_t { kMayBeAway, kIsNew };
Status CheckArchivesArePresent(Disk& disk, const std::string& directory, EmptyVolume empty_volume);

// Keeps them known as archives once a discard has ended their attachment.
Status NoteArchives(Disk& disk, const std::string& directory);

// Deletes the unattached archives once the options' retention window, which ends at `newest`, has
// passed all their versions. The caller holds the directory, and builds no archive meanwhile.
Status ExpireUnattachedArchives(const EngineOptions& options, Disk& disk, Version newest);

}  // namespace tallyfold
