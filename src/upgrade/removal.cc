#include "upgrade/removal.h"

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"

namespace tallyfold {

Status RemoveArchive(const EngineOptions& options, Disk& disk, const Identity& own) {
  const EngineOptions archive = ArchiveOptions(options);
  const std::string note = JoinPath(archive.directory, kArchiveNoteName);
  TF_ASSIGN(const bool archived, HasArchiveFiles(options, disk));
  if (!archived) {
    // An earlier run may have died before its last removal was durable.
    const Status listed = disk.List(archive.directory).status();
    if (listed.code() == Code::kNotFound || listed.code() == Code::kInvalid) return {};
    if (disk.Stat(note).ok()) TF_TRY(RemoveFile(disk, note));
    return disk.SyncDirectory(archive.directory);
  }
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(disk, archive.directory));
  if (files.found() && files.found()->identity != own) return {};

  TF_ASSIGN(std::unique_ptr<DirectoryLock> lock, disk.Lock(archive.directory));
  TF_TRY(CheckArchiveIsUnused(archive, disk));
  TF_TRY(RemoveArchive(archive, disk, own));
  TF_TRY(RemoveEngineFiles(archive, disk));
  TF_TRY(RemoveFile(disk, note));
  lock.reset();
  return RemoveIfEmpty(disk, archive.directory);
}

Status DropAttachedArchive(Engine& engine, const EngineOptions& options, Disk& disk) {
  TF_ASSIGN(const auto archives, FindArchives(disk, options.directory));
  TF_TRY(CheckArchivesAreOwn(archives, {options.ledger, options.validators}));
  // Calling one dropped that is not there would delete it if it came back in time.
  const bool is_there = (!archives.empty() && archives.front().marker) ||
                        ArchiveHoldsData(ArchiveOptions(options), disk);
  TF_TRY(engine.MarkArchive(ArchiveState::kAttached,
                            is_there ? ArchiveState::kDropped : ArchiveState::kNone));
  return RemoveDroppedArchive(engine, options, disk);
}

Status RemoveDroppedArchive(Engine& engine, const EngineOptions& options, Disk& disk) {
  TF_ASSIGN(const MarkerFiles own, MarkerFiles::Read(disk, options.directory));
  if (!own.found() || own.found()->archive != ArchiveState::kDropped) return {};
  // This directory's own archive ends at or below its floor. A later one is on a volume that a
  // newer copy of the directory has used, and the window has not passed it.
  const Result<MarkerFiles> files = MarkerFiles::Read(disk, ArchiveOptions(options).directory);
  if (!files.ok() || !files->found() || files->found()->commit_point() <= own.found()->floor) {
    TF_TRY(RemoveArchive(options, disk, own.found()->identity)
               .During("deleting an archive that was given up"));
  }
  return engine.MarkArchive(ArchiveState::kDropped, ArchiveState::kNone);
}

Status ExpireUnattachedArchives(const EngineOptions& options, Disk& disk, Version newest) {
  if (!options.retained_versions) return {};
  TF_ASSIGN(const auto archives, FindUnattachedArchives(disk, options.directory));
  const auto has_expired = [&](const FoundArchive& archive) {
    if (!archive.marker) return false;
    const CommitPoint last = archive.marker->commit_point();
    return !last || (*last < newest && Number(newest) - Number(*last) >= options.retained_versions);
  };
  if (archives.empty() || !std::ranges::all_of(archives, has_expired)) return {};
  return RemoveArchive({.directory = archives.front().holder}, disk,
                       {options.ledger, options.validators});
}

}  // namespace tallyfold
