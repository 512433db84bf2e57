#include "engine/history/archive.h"

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"

namespace tallyfold {

Result<OverallMarker> ReadArchiveMarker(const Site& archive_site, const Header& floor_header) {
  TF_ASSIGN(const MarkerFiles files,
            MarkerFiles::Read(archive_site.disk, archive_site.options.directory));
  const std::optional<OverallMarker>& marker = files.found();
  if (!marker || marker->phase != Phase::kLive || marker->committed.header != floor_header) {
    return Error(Code::kMismatch, "the archive does not end with the header of version {}",
                 Number(floor_header.version));
  }
  return *marker;
}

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

Result<bool> NeedsArchiveNote(Disk& disk, const std::string& archive_directory) {
  if (disk.Stat(JoinPath(archive_directory, kArchiveNoteName)).ok()) return false;
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, archive_directory));
  return (files.features() & kRangesFeature) != 0;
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

}  // namespace tallyfold
