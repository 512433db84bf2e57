#include "engine/store_set.h"

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/cold/cold_folder.h"
#include "engine/history/set_aside.h"
#include "engine/repair/stack_repair.h"
#include "engine/sealing/lost_catalog.h"
#include "engine/sealing/sealed_shard.h"
#include "stores/built_in_state.h"

namespace tallyfold {
namespace {

constexpr std::size_t kFilesPerCheck = 1024;

std::uint64_t LedgerCacheBytes(const EngineOptions& options) {
  return std::min<std::uint64_t>(options.memory_bytes / 32, 256 << 20);
}

// An engine that was restored may fill in older history at any time, and keeps the memory for that
// free.
std::uint64_t StateBytes(const EngineOptions& options, const OverallMarker& marker) {
  const Version floor = marker.phase == Phase::kRestoring ? marker.version() : marker.floor;
  const bool may_fill = !marker.older.empty() || !marker.set_aside.empty() ||
                        (floor > Version{0} && !options.prunes());
  return options.memory_bytes - LedgerCacheBytes(options) - SealingBytes(options) -
         SealedReadBytes(options) - DecodedPieceBytes(options) -
         (may_fill ? FillingBytes(options) : 0);
}

}  // namespace

StoreSet::StoreSet(const Site& site, const OverallMarker& marker)
    : site_(site),
      opened_at_(marker),
      ledger_({.disk = &site.store_disk,
               .workers = site.workers.get(),
               .directory_of = std::bind_front(&Site::DirectoryOf, &site),
               .ledger = marker.identity.ledger,
               .floor = marker.commit_point() ? CommitPoint(marker.floor) : std::nullopt,
               .horizon_of = std::bind_front(&OverallMarker::HorizonOf, &opened_at_),
               .segment_bytes = site.options.tuning.segment_bytes,
               .cache_bytes = LedgerCacheBytes(site.options),
               .on_damage = std::bind_front(&DamageLog::AddLedger, &site.damage)}) {
  sealed_.OnOnlyRangesRead(marker.older);
  if (!marker.commit_point()) return;
  for (std::atomic<std::uint64_t>& synced : synced_) synced = Number(marker.version()) + 1;
}

Result<std::unique_ptr<StoreSet>> StoreSet::Open(const Site& site, const OverallMarker& marker,
                                                 Access access) {
  const EngineOptions& options = site.options;
  std::unique_ptr<StoreSet> set(new StoreSet(site, marker));
  set->access_ = access;
  if (access == Access::kReadOnly) set->sealed_.ExpectNoSealer();
  const StateOpener open_state = options.open_state ? options.open_state : OpenBuiltInState;
  TF_ASSIGN(set->state_,
            open_state({.disk = &site.store_disk,
                        .runtime = &site.runtime,
                        .workers = site.workers.get(),
                        .directory_of = std::bind_front(&Site::DirectoryOf, &site),
                        .ledger = marker.identity.ledger,
                        .floor = marker.commit_point() ? CommitPoint(marker.floor) : std::nullopt,
                        .horizon_of = std::bind_front(&OverallMarker::HorizonOf, &set->opened_at_),
                        .memory_bytes = StateBytes(options, marker),
                        .read_only = access == Access::kReadOnly,
                        .tuning = options.tuning,
                        .scan_sealed = std::bind_front(&ScanStack, std::ref(set->sealed_)),
                        .sealed_shard = std::bind_front(SealedShardAt, std::ref(*set)),
                        .committed_roots = std::bind_front(&Ledger::StateRoots, &set->ledger_),
                        .find_sealed = std::bind_front(&SealedFiles::FindLogged, &set->sealed_),
                        .find_keys = std::bind_front(&SealedFiles::FindKeys, &set->sealed_),
                        .on_damage = std::bind_front(&DamageLog::AddState, &site.damage)}));
  for (const LedgerPart part : kLedgerParts) set->stores_.push_back(&set->ledger_.store(part));
  for (Store* store : set->state_->stores()) set->stores_.push_back(store);
  TF_CHECK(std::ranges::equal(set->stores_, StoreNames(), {}, &Store::name));
  return set;
}

Result<std::vector<Store::Found>> StoreSet::Examine() {
  std::vector<Store::Found> found(kStoreCount);
  TF_TRY(site_.writers->TryEach(kStoreCount, [&](std::size_t index) -> Status {
    std::optional<Progress> marked;
    if (opened_at_.commit_point()) marked = opened_at_.progress[index];
    const Result<Store::Found> examined = stores_[index]->Examine(marked);
    if (examined.ok()) found[index] = *examined;
    return examined.status().During("examining " + stores_[index]->name());
  }));
  return found;
}

Status StoreSet::Claim() {
  const EngineOptions& options = site_.options;
  for (const std::string& name : StoreNames()) {
    if (options.store_directories.contains(name)) continue;
    TF_TRY(site_.disk.CreateDirectory(site_.DirectoryOf(name)));
  }
  return site_.disk.SyncDirectory(options.directory);
}

Status StoreSet::LoadCatalog() {
  const Hash& hash = opened_at_.catalog;
  if (hash == Hash{} || sealed_.catalog().Pin()->sequence() > 0) return {};
  Result<sealed::Catalog> catalog = ReadCatalogOf(site_, opened_at_);
  if (const Status lost = catalog.status(); lost.code() == Code::kCorrupt) {
    TF_ASSIGN(catalog, RebuildCatalog(*this));
    // It would call the files strays, if they came back.
    const Version lacking = FirstGap(*catalog, opened_at_.floor).first;
    if (lacking <= opened_at_.horizon()) {
      return Error(Code::kCorrupt, "{}, and the sealed files that are left lack version {}",
                   lost.message(), Number(lacking));
    }
    has_rebuilt_catalog_ = true;
  }
  TF_TRY(catalog.status());
  if (sealed::ColdFolder cold = catalog->cold();
      access_ == Access::kReadOnly && !cold.path.empty()) {
    cold.path = ColdPathToRead(site_.disk, site_.cold->disk(), site_.options.directory, *catalog);
    if (cold != catalog->cold()) {
      site_.runtime.Log(Severity::kWarning,
                        fmt::format("reading {} in place of {}, which is not checked", cold.path,
                                    catalog->cold().path));
      TF_ASSIGN(catalog, catalog->With({.cold = cold}));
    }
    // No mover looks at the volume, unless it is shared with another engine.
    if (!site_.options.cold_volume) site_.cold->SetInReach(site_.cold->disk().Stat(cold.path).ok());
  }
  sealed_.catalog().Publish(*std::move(catalog));
  return {};
}

Result<Frontier> StoreSet::Resume() {
  const Header& header = opened_at_.committed.header;
  // While the logs hold everything they can answer, and the sealer tries again.
  const Status loaded = LoadCatalog();
  if (opened_at_.horizon() > Version{0}) TF_TRY(loaded);
  TF_ASSIGN(Frontier frontier, ledger_.Resume(header));
  const Result<Hash> resumed = state_->Resume(opened_at_.floor, header.version);
  // No sealer runs until this has succeeded, so a sealed file that stops it is the repair's to
  // mend.
  if (resumed.status().code() == Code::kCorrupt) site_.damage.AddState(resumed.status());
  TF_ASSIGN(const Hash root, resumed);
  if (root == header.state_root) return frontier;
  return Watch<Frontier>(
      Error(Code::kCorrupt, "the state gives root {} at version {}, and the overall marker has {}",
            ToHex(root), Number(header.version), ToHex(header.state_root)));
}

Result<StoresSynced> StoreSet::Flush(Version version,
                                     const std::function<void(const Status&)>& on_error) {
  TF_TRY(site_.writers->TryEach(kStoreCount, [&](std::size_t index) -> Status {
    const Status flushed = stores_[index]->Flush(version);
    if (flushed.ok()) {
      synced_[index] = Number(version) + 1;
      return {};
    }
    Status error = flushed.During(
        fmt::format("writing version {} to {}", Number(version), stores_[index]->name()));
    on_error(error);
    return error;
  }));
  return StoresSynced(version);
}

std::vector<Progress> StoreSet::ProgressAt(const StoresSynced& synced, Version version) const {
  TF_CHECK(version <= synced.version());
  std::vector<Progress> progress;
  progress.reserve(kStoreCount);
  for (const Store* store : stores_) progress.push_back(store->ProgressAt(version));
  return progress;
}

void StoreSet::OnCommitted(Version version) {
  state_->OnCommitted(version);
  for (Store* store : stores_) store->Release(version);
}

std::vector<StoreStatistics> StoreSet::Statistics() const {
  std::vector<StoreStatistics> statistics;
  for (std::size_t index = 0; index < kStoreCount; ++index) {
    const std::uint64_t synced = synced_[index];
    statistics.push_back({.name = stores_[index]->name(),
                          .synced = synced == 0 ? CommitPoint() : Version{synced - 1},
                          .disk_bytes = stores_[index]->disk_bytes()});
  }
  return statistics;
}

StoreSet::LogBytes StoreSet::MeasureLogs() const {
  LogBytes total;
  for (Store* store : stores_) {
    if (store->commit_log() == nullptr) continue;
    total.written_bytes += store->commit_log()->flushed_position();
    total.kept_bytes += store->commit_log()->disk_bytes();
  }
  return total;
}

Status StoreSet::CheckFiles() {
  if (!watching_all_) {
    for (const std::string& name : StoreNames()) {
      TF_TRY(site_.watched_disk.WatchAllIn(site_.DirectoryOf(name)));
    }
    watching_all_ = true;
  }
  return site_.watched_disk.Check(kFilesPerCheck);
}

void StoreSet::NoteDamage(const Status& state_status) const {
  // The sealer mends its own files, with no pause in commits.
  if (state_status.code() == Code::kCorrupt && !IsInSealedFile(state_status))
    site_.damage.AddState(state_status);
}

}  // namespace tallyfold
