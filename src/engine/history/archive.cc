#include "engine/history/archive.h"

#include <functional>
#include <mutex>
#include <utility>

#include "base/blocking_mutex.h"
#include "base/check.h"
#include "engine/directory/folders.h"
#include "engine/repair/frame_source.h"
#include "engine/repair/stack_repair.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

class ArchiveSource final : public RepairSource {
 public:
  ArchiveSource(const Site& site, RepairSource* peers)
      : site_(site), peers_(peers), mutex_(site.runtime) {}

  Result<VersionRecords> FetchRecords(Version version) override {
    Result<VersionRecords> records = Read<VersionRecords>(
        version, [&](StoreSet& archive) { return archive.ledger().Records(version); });
    if (records.ok()) return records;
    return peers_ == nullptr ? NoPeers(version) : peers_->FetchRecords(version);
  }

  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    Result<std::optional<Chunk>> chunk =
        Read<std::optional<Chunk>>(header.version, [&](StoreSet& archive) {
          return archive.Watch(archive.state().Export(header.version, prefix, SIZE_MAX));
        });
    if (chunk.ok() && *chunk && VerifyChunk(header, **chunk).ok()) {
      return std::move((*chunk)->entries);
    }
    return peers_ == nullptr ? NoPeers(header.version) : peers_->FetchEntries(header, prefix);
  }

  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override {
    return peers_ == nullptr ? NoPeers(headers.front().version) : peers_->FetchShardRoots(headers);
  }

 private:
  // Fails unless the archive ends with this version. It mends what keeps the archive from opening
  // or from giving the answer, until that fails once.
  template <typename T>
  Result<T> Read(Version version, const std::function<Result<T>(StoreSet&)>& read) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(looked_, true)) {
      const Result<MarkerFiles> files = MarkerFiles::Read(site_.disk, site_.options.directory);
      if (files.ok() && files->found()) last_ = files->found()->committed.header;
    }
    if (!last_ || last_->version != version) return NoPeers(version);
    const auto attempt = [&]() -> Result<T> {
      if (stores_ == nullptr) {
        TF_ASSIGN(stores_, OpenArchive(site_, *last_));
      }
      return read(*stores_);
    };
    Result<T> answer = attempt();
    // One repair for what stops it from opening, and one for what the read then meets.
    for (int repairs = 0; answer.status().code() == Code::kCorrupt && repairs < 2; ++repairs) {
      if (repair_failed_) break;
      stores_.reset();
      repair_failed_ = !RepairArchive(site_, peers_).ok();
      answer = attempt();
      repair_failed_ = repair_failed_ || (repairs > 0 && !answer.ok());
    }
    if (stores_ == nullptr) last_.reset();
    return answer;
  }

  const Site& site_;
  RepairSource* const peers_;
  BlockingMutex mutex_;  // Guards the rest.
  bool looked_ = false;
  bool repair_failed_ = false;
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

Result<Header> HeaderAtSeam(const View& above, const Site& archive_site) {
  const Result<VersionSummary> floor = SummaryAt(above, above.floor());
  if (floor.ok()) return floor->header;
  const std::shared_ptr<const sealed::Catalog> catalog = above.stores->sealed().catalog().Pin();
  const auto files = MarkerFiles::Read(archive_site.disk, archive_site.options.directory);
  if (!files.ok() || !files->found()) return floor.status();
  const Header& last = files->found()->committed.header;
  if (last.version != above.floor()) return floor.status();
  const auto follows = [hash = HeaderHash(last)](const sealed::ListedFile& file) {
    return file.description.parent_header == hash;
  };
  if (std::ranges::none_of(catalog->listed(), follows)) return floor.status();
  return last;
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
  TF_ASSIGN(Recovered recovered, Recover(archive_site, request));
  if (!recovered.damage.ok() || !request.repair) return recovered.damage;

  OverallMarker& marker = recovered.marker;
  StoreSet& stores = *recovered.stores;
  StackRepair files(archive_site, stores.sealed(), marker.floor, request.peers,
                    [&](const Hash& catalog) {
                      marker.catalog = catalog;
                      return recovered.marker_files.Write(marker);
                    });
  Status mended = files.MendAllLost(stores, marker);
  NoteLostArchiveFiles(stores);
  return mended;
}

void NoteLostArchiveFiles(const StoreSet& archive) {
  const std::vector<LostHistory> lost = archive.site().lost_files.Ranges();
  if (!lost.empty()) archive.NoteDamage(Status(Code::kCorrupt, lost.front().ToString()));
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

Status MendArchiveMarker(StoreSet& archive, bool has_older) {
  const Site& site = archive.site();
  const std::lock_guard lock(site.archive_marker_mutex);
  TF_ASSIGN(MarkerFiles files, MarkerFiles::Read(site.disk, site.options.directory));
  if (files.found() && !files.copy_lost()) return {};
  OverallMarker marker = files.found().value_or(archive.opened_at());
  if (!files.found()) {
    // Nothing is written where its volume has gone.
    TF_TRY(archive.CheckFiles());
    marker.archive = has_older ? ArchiveState::kAttached : ArchiveState::kNone;
  }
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

bool ArchiveMayBeAway(const EngineOptions& archive_options, Disk& disk) {
  const std::string& directory = archive_options.directory;
  if (disk.Stat(directory).status().code() == Code::kNotFound) return false;
  const Result<MarkerFiles> files = MarkerFiles::Read(disk, directory);
  return !(files.ok() && files->found()) && !ArchiveHoldsData(archive_options, disk);
}

bool ArchiveIsLost(const Status& status) {
  return status.code() == Code::kCorrupt || status.code() == Code::kMismatch ||
         status.code() == Code::kNotFound;
}

}  // namespace tallyfold
