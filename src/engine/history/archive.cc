#include "engine/history/archive.h"

#include "base/check.h"
#include "engine/directory/folders.h"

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

}  // namespace tallyfold
