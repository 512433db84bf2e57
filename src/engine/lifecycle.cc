#include "engine/lifecycle.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/restore_record.h"
#include "engine/history/archive.h"
#include "engine/history/at_stake.h"
#include "engine/history/space_margin.h"
#include "engine/repair/frame_source.h"
#include "engine/sealing/sealed_ledger.h"

namespace tallyfold {
namespace {

// No sealed file goes before two copies of a new catalog are written. This is twice their size.
std::uint64_t CatalogRoom(StoreSet& stores) {
  constexpr std::uint64_t kBytesPerFile = 4 * (sealed::kDescriptionBytes + 32);
  return kBytesPerFile * stores.sealed().catalog().Pin()->listed().size();
}

}  // namespace

Lifecycle::Lifecycle(std::unique_ptr<Site> site, Access access)
    : site_(std::move(site)),
      access_(access),
      gate_(std::make_shared<Gate>(site_->runtime)),
      reserve_(*site_),
      restart_mutex_(site_->runtime) {}

Lifecycle::~Lifecycle() {
  EndSession();
  gate_->SetArchives({});
  gate_->Refuse(Error(Code::kNotReady, "the engine has been closed"));
}

Status Lifecycle::Open() {
  const EngineOptions& options = site_->options;
  const Status listed = site_->disk.List(options.directory).status();
  if (listed.code() == Code::kNotFound && !options.create_directory) {
    return Error(Code::kNotFound, "{} is missing: is its volume mounted?", options.directory);
  }
  TF_TRY(CreateDirectories(site_->disk, options.directory));
  TF_ASSIGN(directory_lock_, site_->disk.Hold(options.directory));
  TF_TRY(CheckNoUnfinishedRestore(options, site_->disk));
  const std::lock_guard restart_lock(restart_mutex_);
  const Status status = Restart({});
  return phase() == Phase::kDamaged && options.await_repair ? Status() : status;
}

Status Lifecycle::OpenReadOnly(const OverallMarker& marker, bool marker_copy_lost) {
  TF_ASSIGN(Survey survey, marker.phase == Phase::kLive
                               ? OpenCommitted(*site_, marker)
                               : SurveyStores(*site_, marker, Access::kReadOnly));
  session_ = std::make_unique<Session>(Session{.stores = std::move(survey.stores)});
  report_ = std::move(survey.plan.report);
  report_.marker_copy_lost = marker_copy_lost;
  gate_->Publish(marker);
  TF_TRY(ResumeArchives({}));
  gate_->Open(*session_->stores);
  return {};
}

Status Lifecycle::Abort(const RecoveryRequest& request) {
  TF_TRY(CheckWritable());
  const std::lock_guard restart_lock(restart_mutex_);
  // While the disk stays full there is nothing to undo, and pruning had better not be interrupted.
  if (session_ != nullptr && !HoldsReserves() && phase() == Phase::kLive &&
      session_->committer->error().ok() &&
      session_->committer->prepared() == gate_->marker()->commit_point()) {
    TF_TRY(session_->committer->Latch(TakeReserve()));
    return HoldsReserves() ? Status() : KeepMakingRoom();
  }
  return Restart(request);
}

Status Lifecycle::Repair(RepairSource* peers) {
  TF_TRY(CheckWritable());
  const std::lock_guard restart_lock(restart_mutex_);
  Status repaired = Restart({.repair = true, .peers = peers});
  const bool lacks_versions = repaired.code() == Code::kPruned || repaired.code() == Code::kCorrupt;
  if (lacks_versions && peers != nullptr && site_->options.retained_versions) {
    const std::shared_ptr<const OverallMarker> marker = gate_->marker();
    const std::uint64_t end = Number(std::max(peers->newest(), marker->version())) + 1;
    const Version kept_from{end - std::min(end, *site_->options.retained_versions)};
    const Version floor = gate_->ClaimFloor(std::min(kept_from, marker->version()));
    if (floor > marker->floor) {
      Status again = Restart({.repair = true, .peers = peers, .floor = floor});
      if (!LacksSource(again)) repaired = std::move(again);
    }
    gate_->ClaimFloor(Version{0});
  }
  if (repaired.ok()) return {};
  // Damage to old versions need not keep the archives from being mended, nor the rest from being
  // served until the next try.
  const bool archives_wait = LacksSource(repaired) && !site_->damage.known().empty() &&
                             gate_->marker()->archive == ArchiveState::kAttached;
  if (!archives_wait || !Restart({.repair_archives = true, .peers = peers}).ok()) {
    static_cast<void>(Restart({}));
  }
  return repaired;
}

Status Lifecycle::Discard() {
  TF_TRY(CheckWritable());
  const std::lock_guard restart_lock(restart_mutex_);
  return Restart({.discard = true});
}

Status Lifecycle::Compact() {
  const std::lock_guard restart_lock(restart_mutex_);
  TF_ASSIGN(Session* const session, Writable(Phase::kLive));
  if (session->sealer == nullptr) return {};
  TF_TRY(session->sealer->SealAll());
  return session->upkeep->AwaitHorizons();
}

Status Lifecycle::Restart(const RecoveryRequest& request) {
  was_full_ = statistics().error.code() == Code::kDiskFull;
  std::unique_ptr<State::Memory> kept = EndSession(request.keeps_cache && !was_full_);
  if (request.repair || request.repair_archives || request.discard) gate_->SetArchives({});

  Status status = CheckSameDirectory();
  if (status.ok() && was_full_) status = reserve_.ReleaseIfNeeded();
  if (status.ok()) status = BeginSession(request, std::move(kept));
  if (status.code() == Code::kDiskFull) {
    EndSession();
    status = reserve_.Release();
    RecoveryRequest last_try = request;
    last_try.reserve_spent = true;
    if (status.ok()) status = BeginSession(last_try);
  }
  if (status.ok()) {
    // The volume that filled may hold no reserve, and then nothing holds the next block back. Its
    // failure would end the pruning that could make room for it.
    if (was_full_ && HoldsReserves() && site_->options.prunes() && session_->upkeep != nullptr) {
      session_->upkeep->AwaitFirstPrune();
    }
    return {};
  }

  EndSession();
  const bool damaged = status.code() == Code::kCorrupt;
  gate_->Refuse(Status(damaged ? Code::kCorrupt : Code::kNotReady, status.message()));
  const std::lock_guard lock(mutex_);
  failure_ = status;
  return status;
}

// Another directory at the same path is not locked, and may be the bare mount point of the volume.
Status Lifecycle::CheckSameDirectory() const { return site_->disk.Check(); }

std::unique_ptr<State::Memory> Lifecycle::EndSession(bool keeps_cache) {
  std::unique_ptr<Session> session;
  {
    const std::lock_guard lock(mutex_);
    session.swap(session_);
  }
  if (session != nullptr) {
    session->sealer.reset();
    session->upkeep.reset();
    session->loader.reset();
    keeps_cache = keeps_cache && session->committer->Stop().ok();
    session->committer.reset();
  }
  shard_reserves_.Forget();
  // Readers went on while the writers drained. The stores go last, once both have left.
  gate_->Close();
  const bool is_sound =
      session != nullptr && gate_->marker()->phase == Phase::kLive && site_->damage.known().empty();
  return keeps_cache && is_sound ? session->stores->state().Bequeath() : nullptr;
}

Status Lifecycle::BeginSession(const RecoveryRequest& request,
                               std::unique_ptr<State::Memory> kept) {
  RecoveryRequest informed = request;
  informed.last_durable = gate_->marker();
  std::unique_ptr<RepairSource> archive;
  if (request.repair && informed.last_durable->archive == ArchiveState::kAttached) {
    archive = NewArchiveSource(ArchiveSite(0), request.peers);
    informed.peers = archive.get();
  }
  TF_ASSIGN(Recovered recovered, Recover(*site_, informed, std::move(kept)));
  archive.reset();
  site_->runtime.Log(Severity::kInfo, recovered.report.ToString());
  gate_->Publish(recovered.marker);
  {
    const std::lock_guard lock(mutex_);
    report_ = recovered.report;
    ++recoveries_;
    if (recovered.repaired) ++repairs_;
  }
  TF_TRY(recovered.damage);

  auto session = std::make_unique<Session>(Session{
      .folder_locks = std::move(recovered.folder_locks), .stores = std::move(recovered.stores)});
  StoreSet& stores = *session->stores;
  session->committer = std::make_unique<Committer>(
      *site_, stores, *gate_, commit_counters_, std::move(recovered.marker_files),
      *std::move(recovered.stamper), std::move(recovered.marker), std::move(recovered.frontier));
  session->loader =
      std::make_unique<Loader>(*site_, stores, *session->committer, recovered.loaded_chunks);
  {
    const std::lock_guard lock(mutex_);
    session_ = std::move(session);
    failure_ = {};
  }
  // An archive that cannot be mended does not undo a repair of the main stores.
  const Status resumed = ResumeArchives(request);
  if (!(recovered.repaired || request.repair_archives) || !LacksSource(resumed)) TF_TRY(resumed);
  if (!resumed.ok()) TF_TRY(ResumeArchives({}));
  if (phase() == Phase::kLive) {
    if (was_full_ && site_->options.prunes()) TF_TRY(ShardReserves::Lend(stores));
    TF_TRY(shard_reserves_.Keep(stores, site_->options.prunes()));
    TF_TRY(reserve_.Grow(CatalogRoom(stores)));
  }
  TF_TRY(TakeReserve());
  gate_->Open(stores);
  if (phase() == Phase::kLive) StartUpkeep();
  return {};
}

const Site& Lifecycle::ArchiveSite(std::size_t depth) {
  const std::lock_guard lock(mutex_);
  while (archive_sites_.size() <= depth) {
    archive_sites_.push_back((archive_sites_.empty() ? site_ : archive_sites_.back())->Archive());
  }
  return *archive_sites_[depth];
}

Status Lifecycle::ResumeArchives(const RecoveryRequest& request) {
  if (gate_->marker()->archive != ArchiveState::kAttached) {
    gate_->SetArchives({});
    const std::lock_guard lock(mutex_);
    for (const std::unique_ptr<Site>& archive_site : archive_sites_) archive_site->damage.Clear();
    return {};
  }
  while (true) {
    const std::size_t depth = gate_->archives().open.size();
    if (depth > 0 && !gate_->archives().lacks_older) return {};
    TF_TRY(ResumeNextArchive(request));
    if (gate_->archives().open.size() == depth) return {};
  }
}

// An archive that is lost costs only the old history, so it never stops the engine.
Status Lifecycle::ResumeNextArchive(const RecoveryRequest& request) {
  const std::size_t depth = gate_->archives().open.size();
  const Site& archive_site = ArchiveSite(depth);
  const bool repair =
      (request.repair || request.repair_archives) && !archive_site.damage.known().empty();
  if (ArchiveMayBeAway(archive_site)) {
    const Status away =
        Error(Code::kCorrupt, "{} holds no archive: mount its volume, or remove it if that is lost",
              archive_site.options.directory);
    archive_site.damage.AddState(away);
    return repair ? away : Status();
  }
  Status status;
  if (repair) {
    status = RepairAttachedArchive(archive_site, *session_->stores, request.peers);
    const std::lock_guard lock(mutex_);
    if (status.ok()) ++repairs_;
  }
  if (status.ok()) {
    const Result<Archives> archives = WithNextArchive();
    if (archives.ok()) gate_->SetArchives(*archives);
    status = archives.status();
  }
  // Its volume may be dead, full or read-only beside a sound one for the main stores.
  const bool volume_fails = status.code() == Code::kIo || status.code() == Code::kDiskFull;
  if (!volume_fails && !ArchiveIsLost(status)) return status;
  // Only an archive with nothing left in it is given up, to be fetched again (H1).
  if (!repair || volume_fails || request.peers == nullptr || ArchiveHoldsData(archive_site)) {
    if (archive_site.damage.known().empty()) archive_site.damage.AddState(status);
    return repair ? Status(Code::kCorrupt, "in the archive: " + status.message()) : Status();
  }
  archive_site.damage.Clear();
  return GiveUpNextArchive();
}

Result<Archives> Lifecycle::WithNextArchive() {
  Archives archives = gate_->archives();
  const bool first = archives.open.empty();
  StoreSet& above = first ? *session_->stores : *archives.open.back();
  const View alone{
      .marker = first ? gate_->marker() : std::make_shared<const OverallMarker>(above.opened_at()),
      .stores = &above};
  const Site& archive_site = ArchiveSite(archives.open.size());
  TF_ASSIGN(const Header floor, HeaderAtSeam(alone, archive_site));
  TF_ASSIGN(std::shared_ptr<StoreSet> next, OpenArchive(archive_site, floor));
  archives.lacks_older = next->opened_at().archive == ArchiveState::kAttached;
  archives.open.push_back(std::move(next));
  return archives;
}

Status Lifecycle::GiveUpNextArchive() {
  Archives archives = gate_->archives();
  if (archives.open.empty()) {
    // Only markers are left. Calling it dropped would delete an archive that came back in time.
    TF_TRY(RemoveArchive(site_->options, site_->disk, site_->identity()));
    return session_->committer->Amend(
        [](OverallMarker& marker) { marker.archive = ArchiveState::kNone; });
  }
  TF_TRY(MarkOlderArchive(ArchiveSite(archives.open.size() - 1), ArchiveState::kNone));
  archives.lacks_older = false;
  gate_->SetArchives(std::move(archives));
  return {};
}

Status Lifecycle::AttachArchive() {
  const std::lock_guard restart_lock(restart_mutex_);
  TF_ASSIGN(Session* const session, Writable(Phase::kLive));
  // The pass keeps the floor's files from a prune, and the marker's write checks the floor again.
  TF_ASSIGN(const Gate::Pass pass, gate_->Enter());
  const std::size_t depth = pass->archives ? pass->archives->open.size() : 0;
  const Site& archive_site = ArchiveSite(depth);
  if (depth > 0 && (site_->options.prunes() || !ArchiveHoldsData(archive_site))) return {};
  TF_TRY(RecoverArchive(archive_site, {}));
  TF_ASSIGN(const Archives archives, WithNextArchive());
  if (depth > 0) TF_TRY(MarkOlderArchive(ArchiveSite(depth - 1), ArchiveState::kAttached));
  Status attached;
  TF_TRY(session->committer->Amend([&](OverallMarker& marker) {
    if (marker.floor != archives.open.front()->opened_at().version() ||
        marker.archive == ArchiveState::kDropped) {
      attached = Error(Code::kMismatch, "pruning has moved the floor past the archive");
      return;
    }
    marker.archive = ArchiveState::kAttached;
    gate_->SetArchives(archives);
  }));
  TF_TRY(attached);
  archive_site.damage.Clear();
  // One that has outlasted a discard may have archives of its own.
  return ResumeArchives({});
}

Status Lifecycle::DropArchive() {
  const std::lock_guard restart_lock(restart_mutex_);
  TF_ASSIGN(Session* const session, Writable(Phase::kLive));
  if (gate_->marker()->archive == ArchiveState::kAttached) {
    TF_ASSIGN(const auto archives, FindArchives(site_->disk, site_->options.directory));
    TF_TRY(CheckArchivesAreOwn(archives, site_->identity()));
  }
  TF_TRY(session->committer->Amend([](OverallMarker& marker) {
    if (marker.archive == ArchiveState::kAttached) marker.archive = ArchiveState::kDropped;
  }));
  const std::lock_guard lock(mutex_);
  for (const std::unique_ptr<Site>& archive_site : archive_sites_) archive_site->damage.Clear();
  if (session->upkeep != nullptr) session->upkeep->Wake();
  return {};
}

// A full disk is no failure here: it only holds blocks back.
Status Lifecycle::TakeReserve() {
  Status taken = reserve_.Take();
  if (taken.ok() && shard_reserves_.lent()) {
    taken = Error(Code::kDiskFull, "a volume of the state is full: commits resume after pruning");
  }
  const bool full = taken.code() == Code::kDiskFull;
  const std::lock_guard lock(mutex_);
  disk_full_ = full ? taken : Status();
  return full ? Status() : taken;
}

Status Lifecycle::KeepReserves(StoreSet& stores, bool is_pruning) {
  const bool was_lent = shard_reserves_.lent();
  TF_TRY(shard_reserves_.Keep(stores, is_pruning && site_->options.prunes()));
  if (was_lent) TF_TRY(TakeReserve());
  TF_ASSIGN(const bool dropped, reserve_.DropIfHollow());
  return dropped ? TakeReserve() : reserve_.Grow(CatalogRoom(stores));
}

Status Lifecycle::AdmitBlock() {
  if (HoldsReserves()) return {};
  TF_TRY(session_->committer->Latch(TakeReserve()));
  const std::lock_guard lock(mutex_);
  return disk_full_;
}

// A size prunes logs only if sealing cannot shrink them.
Room Lifecycle::SealForRoom() {
  if (!site_->options.retained_bytes || session_->sealer == nullptr) return Room::kFull;
  const Result<bool> got_further = session_->sealer->SealForRoom();
  return got_further.ok() && !*got_further ? Room::kFullBeyondSealing : Room::kFull;
}

Status Lifecycle::KeepMakingRoom() {
  Upkeep& upkeep = *session_->upkeep;
  if (!site_->options.retained_bytes || upkeep.retention().is_asked_for_logs()) return {};
  const Room room = SealForRoom();
  if (!upkeep.AwaitHorizons().ok()) return {};
  TF_TRY(session_->committer->Latch(TakeReserve()));
  if (room == Room::kFullBeyondSealing && !HoldsReserves()) upkeep.retention().CountLogs();
  upkeep.Wake();
  return {};
}

void Lifecycle::StartUpkeep() {
  session_->sealer = Sealer::Start(*session_->stores, *gate_, *session_->committer);
  const Room room = was_full_ || !HoldsReserves() ? SealForRoom() : Room::kEnough;
  auto upkeep = std::make_unique<Upkeep>(
      *site_, *session_->stores, *gate_, *session_->committer, scrub_counters_, read_backs_, room,
      std::bind_front(&Lifecycle::KeepReserves, this, std::ref(*session_->stores)));
  const std::lock_guard lock(mutex_);
  session_->upkeep.swap(upkeep);
}

Result<ReadBackProgress> Lifecycle::ReadBack(std::uint64_t ticket) {
  TF_TRY(CheckWritable());
  if (phase() != Phase::kLive) return Error(Code::kNotReady, "the engine is not live");
  const ReadBackProgress progress = read_backs_.Ask(ticket);
  const std::lock_guard lock(mutex_);
  if (session_ != nullptr && session_->upkeep != nullptr) session_->upkeep->Wake();
  return progress;
}

Status Lifecycle::CheckWritable() const {
  return access_ == Access::kWritable ? Status() : Error(Code::kDenied, "the engine is read-only");
}

Result<Session*> Lifecycle::Writable(Phase needed) {
  TF_TRY(CheckWritable());
  if (session_ == nullptr) return failure_;
  if (const Phase actual = phase(); actual != needed) {
    return Error(actual == Phase::kLive ? Code::kExists : Code::kNotReady,
                 "the engine is {}, and this needs one that is {}", PhaseName(actual),
                 PhaseName(needed));
  }
  return session_.get();
}

Result<Gate::Pass> Lifecycle::EnterAtTip() {
  TF_TRY(CheckWritable());
  if (phase() == Phase::kEmpty) return Error(Code::kNotReady, "the engine is empty");
  TF_ASSIGN(Gate::Pass pass, gate_->Enter());
  const std::lock_guard lock(mutex_);
  if (session_ == nullptr) return Error(Code::kNotReady, "the engine is recovering");
  TF_TRY(session_->committer->error());
  return pass;
}

Phase Lifecycle::phase() const {
  const Phase marked = gate_->marker()->phase;
  const std::lock_guard lock(mutex_);
  return marked == Phase::kLive && failure_.code() == Code::kCorrupt ? Phase::kDamaged : marked;
}

RecoveryReport Lifecycle::recovery_report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

EngineStatistics Lifecycle::statistics() const {
  EngineStatistics statistics{
      .phase = phase(),
      .sync_rounds = commit_counters_.sync_rounds,
      .marker_writes = commit_counters_.marker_writes,
      .scrub = {.passes = scrub_counters_.passes, .checked_bytes = scrub_counters_.checked_bytes},
      .damage = site_->damage.known().List()};
  const Gate::Summary seen = gate_->Summarize();
  statistics.committed = statistics.prepared = seen.committed;
  statistics.floor = seen.floor;
  if (seen.committed) statistics.own_floor = gate_->marker()->floor;
  statistics.archive_unopened = seen.archive_unopened;
  statistics.disk_bytes = seen.archive_bytes;

  const std::lock_guard lock(mutex_);
  std::string folder;
  for (const std::unique_ptr<Site>& archive_site : archive_sites_) {
    folder += "archive/";
    for (Damage& damage : archive_site->damage.known().List()) {
      damage.store.insert(0, folder);
      statistics.damage.push_back(std::move(damage));
    }
  }
  statistics.recoveries = recoveries_;
  statistics.repairs = repairs_;
  statistics.error = failure_;
  if (session_ == nullptr) {
    for (const StoreRecovery& store : report_.stores) {
      statistics.stores.push_back({.name = store.name, .synced = store.version});
      if (statistics.phase == Phase::kDamaged && store.version != report_.commit_point) {
        statistics.damage.push_back({.store = store.name, .cause = store.damage});
      }
    }
    if (statistics.phase == Phase::kDamaged && statistics.damage.empty()) {
      statistics.damage.push_back({.store = "ledger", .cause = failure_.message()});
    }
    return statistics;
  }
  statistics.stores = session_->stores->Statistics();
  for (const StoreStatistics& store : statistics.stores) statistics.disk_bytes += store.disk_bytes;
  statistics.sealed =
      session_->stores->sealed().Statistics(statistics.own_floor.value_or(Version{0}));
  statistics.disk_bytes += statistics.sealed.disk_bytes - statistics.sealed.cold_bytes;
  statistics.sealed.horizon = gate_->marker()->horizon();
  statistics.sealed.log_bytes = session_->stores->MeasureLogs().kept_bytes;
  statistics.lost_history = site_->lost_files.Ranges();
  if (seen.committed) statistics.key_count = session_->stores->state().key_count();
  if (const Committer* committer = session_->committer.get()) {
    statistics.prepared = committer->prepared();
    statistics.error = committer->error().ok() ? disk_full_ : committer->error();
  }
  return statistics;
}

}  // namespace tallyfold
