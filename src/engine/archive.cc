#include "engine/archive.h"

#include <mutex>
#include <utility>

#include "base/blocking_mutex.h"
#include "base/check.h"
#include "engine/folders.h"
#include "engine/frame_source.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

class ArchiveSource final : public RepairSource {
 public:
  ArchiveSource(const Site& site, RepairSource* peers)
      : site_(site), peers_(peers), mutex_(site.runtime) {}

  Result<VersionRecords> FetchRecords(Version version) override {
    if (StoreSet* const archive = EndingWith(version)) {
      Result<VersionRecords> records = archive->ledger().Records(version);
      if (records.ok()) return records;
    }
    return peers_ == nullptr ? NoPeers(version) : peers_->FetchRecords(version);
  }

  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    StoreSet* const archive = EndingWith(header.version);
    if (archive != nullptr && archive->opened_at().committed.header == header) {
      Result<std::optional<Chunk>> chunk =
          archive->state().Export(header.version, prefix, SIZE_MAX);
      if (chunk.ok() && *chunk && VerifyChunk(header, **chunk).ok()) {
        return std::move((*chunk)->entries);
      }
    }
    return peers_ == nullptr ? NoPeers(header.version) : peers_->FetchEntries(header, prefix);
  }

 private:
  // Null unless the archive ends with this version, and opens, if need be after a repair of its
  // own.
  StoreSet* EndingWith(Version version) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(looked_, true)) {
      const Result<MarkerFiles> files = MarkerFiles::Read(site_.disk, site_.options.directory);
      if (files.ok() && files->found()) last_ = files->found()->committed.header;
    }
    if (!last_ || last_->version != version) return nullptr;
    if (stores_ == nullptr) {
      Result<std::shared_ptr<StoreSet>> opened = OpenArchive(site_, *last_);
      if (opened.status().code() == Code::kCorrupt && RepairArchive(site_, peers_).ok()) {
        opened = OpenArchive(site_, *last_);
      }
      if (opened.ok()) stores_ = *opened;
      if (!opened.ok()) last_.reset();
    }
    return stores_.get();
  }

  const Site& site_;
  RepairSource* const peers_;
  BlockingMutex mutex_;  // Guards the rest.
  bool looked_ = false;
  std::optional<Header> last_;
  std::shared_ptr<StoreSet> stores_;
};

}  // namespace

std::unique_ptr<RepairSource> NewArchiveSource(const Site& archive_site, RepairSource* peers) {
  return std::make_unique<ArchiveSource>(archive_site, peers);
}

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

Result<std::shared_ptr<StoreSet>> OpenArchive(const Site& archive_site,
                                              const Header& floor_header) {
  TF_ASSIGN(const OverallMarker marker, ReadArchiveMarker(archive_site, floor_header));
  TF_ASSIGN(Survey opened, OpenCommitted(archive_site, marker));
  return std::shared_ptr<StoreSet>(std::move(opened.stores));
}

Status RecoverArchive(const Site& archive_site, const RecoveryRequest& request) {
  TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock,
            archive_site.disk.Lock(archive_site.options.directory));
  TF_ASSIGN(const Recovered recovered, Recover(archive_site, request));
  return recovered.damage;
}

Status MarkOlderArchive(const Site& archive_site, ArchiveState state) {
  const std::string& directory = archive_site.options.directory;
  const std::lock_guard lock(archive_site.archive_marker_mutex);
  TF_ASSIGN(MarkerFiles files, MarkerFiles::Read(archive_site.disk, directory));
  if (!files.found()) return Error(Code::kCorrupt, "{} has lost its overall marker", directory);
  OverallMarker marker = *files.found();
  marker.archive = state;
  return files.Write(marker);
}

Status MendArchiveMarker(const Site& archive_site) {
  const std::lock_guard lock(archive_site.archive_marker_mutex);
  TF_ASSIGN(MarkerFiles files,
            MarkerFiles::Read(archive_site.disk, archive_site.options.directory));
  if (!files.found() || !files.copy_lost()) return {};
  const OverallMarker marker = *files.found();
  return files.Write(marker);
}

Status RepairArchive(const Site& archive_site, RepairSource* peers) {
  const std::unique_ptr<Site> older_site = archive_site.Archive();
  ArchiveSource older(*older_site, peers);
  return RecoverArchive(archive_site,
                        {.repair = true, .peers = ArchiveHoldsData(*older_site) ? &older : peers});
}

bool ArchiveHoldsData(EngineOptions archive_options, Disk& disk) {
  for (;; archive_options = ArchiveOptions(archive_options)) {
    const auto stores = ListStoresWithData(archive_options, disk);
    if (!stores.ok() || !stores->empty()) return true;
    const Status listed = disk.List(archive_options.directory).status();
    if (!listed.ok()) return listed.code() != Code::kNotFound && listed.code() != Code::kInvalid;
  }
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
