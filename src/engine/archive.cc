#include "engine/archive.h"

#include "base/check.h"
#include "engine/folders.h"

namespace tallyfold {

Result<std::shared_ptr<StoreSet>> OpenArchive(const Site& archive_site,
                                              const Header& floor_header) {
  TF_ASSIGN(const MarkerFiles files,
            MarkerFiles::Read(archive_site.disk, archive_site.options.directory));
  const std::optional<OverallMarker>& marker = files.found();
  if (!marker || marker->phase != Phase::kLive || marker->committed.header != floor_header) {
    return Error(Code::kMismatch, "the archive does not end with the header of version {}",
                 Number(floor_header.version));
  }
  TF_ASSIGN(Survey opened, OpenCommitted(archive_site, *marker));
  return std::shared_ptr<StoreSet>(std::move(opened.stores));
}

Status RecoverArchive(const Site& archive_site, const RecoveryRequest& request) {
  TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock,
            archive_site.disk.Lock(archive_site.options.directory));
  TF_ASSIGN(const Recovered recovered, Recover(archive_site, request));
  return recovered.damage;
}

bool ArchiveHoldsData(const Site& archive_site) {
  const auto stores = ListStoresWithData(archive_site.options, archive_site.disk);
  return !stores.ok() || !stores->empty();
}

bool ArchiveMayBeAway(const Site& archive_site) {
  const std::string& directory = archive_site.options.directory;
  if (archive_site.disk.Stat(directory).status().code() == Code::kNotFound) return false;
  const Result<MarkerFiles> files = MarkerFiles::Read(archive_site.disk, directory);
  return !(files.ok() && files->found()) && !ArchiveHoldsData(archive_site);
}

bool ArchiveIsLost(const Status& status) {
  return status.code() == Code::kCorrupt || status.code() == Code::kMismatch ||
         status.code() == Code::kNotFound;
}

}  // namespace tallyfold
