#include "upgrade/imported_folder.h"

#include "disk/files.h"
#include "engine/cold/cold_folder.h"
#include "upgrade/archives.h"

namespace tallyfold {

std::string ImportedFolderOf(const EngineOptions& options) {
  return JoinPath(ArchiveOptions(options).directory, "imported");
}

void UseImportedFolder(EngineOptions& options) {
  options.cold_directory = ImportedFolderOf(options);
  options.hot_versions = UINT64_MAX;
}

bool NeedsImportedFolder(const EngineOptions& options, Disk& disk) {
  const EngineOptions archive = ArchiveOptions(options);
  if (!options.cold_directory.empty() || !disk.Stat(archive.directory).ok()) return false;
  if (const Result<MarkerFiles> own = MarkerFiles::Read(disk, options.directory);
      own.ok() && own->found()) {
    // The data directory may have had another path then.
    return ParentOf(own->found()->cold.path).ends_with(ImportedFolderOf({.directory = "/"}));
  }
  return disk.List(ImportedFolderOf(options)).ok() ||
         (disk.Stat(JoinPath(options.directory, kColdTokenName)).ok() &&
          ArchiveMayBeAway(archive, disk));
}

}  // namespace tallyfold
