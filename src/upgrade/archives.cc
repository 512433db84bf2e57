#include "upgrade/archives.h"

#include "base/check.h"
#include "disk/files.h"
#include "disk/quota_meter.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"

namespace tallyfold {
namespace {

// A sandbox may bind the bare folder of a volume that is away, which is no other volume.
bool IsOwnVolume(Disk& disk, const std::string& directory) {
  const Result<PathFacts> facts = disk.Stat(directory);
  if (!facts.ok() || !facts->is_mount_point) return false;
  const Result<PathFacts> parent = disk.Stat(JoinPath(directory, ".."));
  return parent.ok() && parent->volume() != facts->volume();
}

bool IsBare(Disk& disk, const FoundArchive& archive) {
  if (archive.attached || archive.marker) return false;
  const auto stores = ListStoresWithData({.directory = archive.directory}, disk);
  return stores.ok() && stores->empty();
}

Result<bool> NeedsArchiveNote(Disk& disk, const std::string& archive_directory) {
  if (disk.Stat(JoinPath(archive_directory, kArchiveNoteName)).ok()) return false;
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, archive_directory));
  return (files.features() & kRangesFeature) != 0;
}

}  // namespace

bool ArchiveHoldsData(EngineOptions archive_options, Disk& disk) {
  for (;; archive_options = ArchiveOptions(archive_options)) {
    const auto stores = ListStoresWithData(archive_options, disk);
    if (!stores.ok() || !stores->empty()) return true;
    const Status listed = disk.List(archive_options.directory).status();
    if (!listed.ok()) return listed.code() != Code::kNotFound && listed.code() != Code::kInvalid;
  }
}

bool ArchiveMayBeAway(const EngineOptions& archive_options, Disk& disk) {
  const std::string& directory = archive_options.directory;
  if (disk.Stat(directory).status().code() == Code::kNotFound) return false;
  const Result<MarkerFiles> files = MarkerFiles::Read(disk, directory);
  return !(files.ok() && files->found()) && !ArchiveHoldsData(archive_options, disk);
}

Status NoteAsArchive(Disk& disk, const std::string& archive_directory) {
  TF_TRY(disk.Open(JoinPath(archive_directory, kArchiveNoteName), OpenMode::kCreate).status());
  return disk.SyncDirectory(archive_directory);
}

Status CheckArchiveIsUnused(const EngineOptions& archive_options, Disk& disk) {
  const std::string& directory = archive_options.directory;
  TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
  for (const std::string& name : names) {
    // Only a node writes these, and no release has put them in an archive.
    if (name == "votes" || name == "halt.spare" || name == "halted")
      return Error(Code::kLocked, "{} is the data directory of a node", directory);
  }
  TF_ASSIGN(const bool must_be_attached, NeedsArchiveNote(disk, directory));
  if (must_be_attached) {
    TF_ASSIGN(const MarkerFiles holder, MarkerFiles::Read(disk, ParentOf(directory)));
    if (!holder.found() || holder.found()->archive == ArchiveState::kNone)
      return Error(Code::kLocked, "{} is the data directory of an engine", directory);
  }
  Status own = CheckFoldersAreOwn(archive_options, disk, std::nullopt, FolderUse::kReading);
  if (own.code() != Code::kLocked) return own.code() == Code::kNotFound ? Status() : own;
  return Error(Code::kLocked, "{} holds a store that a data directory uses", directory);
}

Result<std::vector<FoundArchive>> FindArchives(Disk& disk, const std::string& directory) {
  std::vector<FoundArchive> archives;
  TF_ASSIGN(const MarkerFiles own, MarkerFiles::Read(disk, directory));
  if (!own.found() || own.found()->archive == ArchiveState::kDropped) return archives;
  bool attached = own.found()->archive == ArchiveState::kAttached;
  for (EngineOptions holder{.directory = directory};; holder = ArchiveOptions(holder)) {
    const EngineOptions level = ArchiveOptions(holder);
    FoundArchive found{holder.directory, level.directory, attached};
    const Status listed = disk.List(level.directory).status();
    if (listed.ok()) {
      if (!attached && CheckArchiveIsUnused(level, disk).code() == Code::kLocked) {
        // A folder that only leads to it is no archive either.
        while (!archives.empty() && IsBare(disk, archives.back())) archives.pop_back();
        return archives;
      }
      const Result<MarkerFiles> files = MarkerFiles::Read(disk, level.directory);
      if (files.status().code() == Code::kOverloaded) return files.status();
      if (files.ok()) found.marker = files->found();
    }
    const std::optional<OverallMarker>& above =
        archives.empty() ? own.found() : archives.back().marker;
    found.overtaken =
        attached && above && found.marker && found.marker->commit_point() > above->floor;
    const bool is_absent = listed.code() == Code::kNotFound || listed.code() == Code::kInvalid;
    const bool has_files = found.marker || (!is_absent && ArchiveHoldsData(level, disk));
    const bool is_expected = attached && (archives.empty() || archives.back().marker);
    if (has_files || is_expected) archives.push_back(found);
    if (!has_files || !listed.ok()) return archives;
    if (found.marker) attached = attached && found.marker->archive == ArchiveState::kAttached;
  }
}

Result<std::vector<FoundArchive>> FindUnattachedArchives(Disk& disk, const std::string& directory) {
  TF_ASSIGN(std::vector<FoundArchive> archives, FindArchives(disk, directory));
  std::erase_if(archives, [](const FoundArchive& archive) { return archive.attached; });
  return archives;
}

Result<std::uint64_t> ArchiveBytes(Disk& disk, const std::string& archive_directory) {
  TF_ASSIGN(const auto paths, ListEnginePaths({.directory = archive_directory}, disk));
  std::uint64_t total_bytes = 0;
  for (const std::string& path : paths) {
    if (disk.List(path).ok()) continue;
    TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
    TF_ASSIGN(const std::uint64_t size_bytes, ChargedBytes(*file));
    total_bytes += size_bytes;
  }
  return total_bytes;
}

Status CheckArchivesAreOwn(std::span<const FoundArchive> archives, const Identity& own) {
  for (const FoundArchive& archive : archives) {
    if (archive.marker && archive.marker->identity != own) {
      const bool same_ledger = archive.marker->identity.ledger == own.ledger;
      return Error(Code::kMismatch, "{} belongs to another {}: move it", archive.directory,
                   same_ledger ? "validator set" : "ledger");
    }
    if (archive.overtaken) {
      return Error(
          Code::kMismatch,
          "{} ends at version {}, above the floor of {}, so a newer copy of that directory "
          "has used it: drop it there, or remove the link or move it, and drop again",
          archive.directory, Number(archive.marker->version()), archive.holder);
    }
  }
  return {};
}

Status CheckArchivesArePresent(Disk& disk, const std::string& directory, EmptyVolume empty_volume) {
  // A marker that cannot be read is what a discard is for.
  const Result<std::vector<FoundArchive>> archives = FindArchives(disk, directory);
  if (!archives.ok() || archives->empty()) return {};
  const FoundArchive& last = archives->back();
  if (!last.attached || !ArchiveMayBeAway({.directory = last.directory}, disk)) return {};
  if (!IsOwnVolume(disk, last.directory)) {
    return Error(Code::kNotFound,
                 "the archive in {} would be cut off, and is away: mount its volume, or remove "
                 "that folder if it is lost",
                 last.directory);
  }
  if (empty_volume == EmptyVolume::kIsNew) return {};
  return Error(Code::kNotFound,
               "the archive in {} is not on the volume that is there: mount its own, or give "
               "--last-copy if that is lost",
               last.directory);
}

Status NoteArchives(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<FoundArchive> archives, FindArchives(disk, directory));
  for (const FoundArchive& archive : archives) {
    TF_ASSIGN(const bool needs_note, NeedsArchiveNote(disk, archive.directory));
    if (needs_note && archive.attached) TF_TRY(NoteAsArchive(disk, archive.directory));
  }
  return {};
}

}  // namespace tallyfold
