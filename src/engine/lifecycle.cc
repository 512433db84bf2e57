#include "engine/lifecycle.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/restore_record.h"
#include "engine/history/history_map.h"
#include "engine/history/range_starts.h"
#include "engine/history/set_aside.h"
#include "engine/history/set_aside_view.h"
#include "engine/repair/frame_source.h"
#include "engine/sealing/missing_marks.h"
#include "engine/sealing/sealed_ledger.h"

namespace tallyfold {
namespace {

// No sealed file goes before two copies of a new catalog are written. This is twice their size.
std::uint64_t CatalogRoom(StoreSet& stores) {
  constexpr std::uint64_t kBytesPerFile = 4 * (sealed::kDescriptionBytes + 32);
  return kBytesPerFile * stores.sealed().catalog().Pin()->listed().size();
}

// The first of the versions that a discard would now delete, or leave with no state to start from.
// A range that ends at the floor gives that state again. The genesis may have lost its file.
Version FirstAtRisk(const OverallMarker& marker, const sealed::Catalog& catalog) {
  const Version unsealed = sealed::FirstGap(catalog, marker.floor).first;
  const bool has_start =
      marker.held().back().first < marker.floor ||
      ShardsWithNoStart(catalog, {sealed::kLiveRange, marker.floor, Previous(unsealed)}).empty();
  return has_start ? unsealed : marker.floor;
}

std::vector<Hole> HolesIn(std::shared_ptr<const OverallMarker> marker, StoreSet& stores,
                          Access access) {
  if (!marker->commit_point()) return {};
  return MapHistory({std::move(marker), &stores}, access).holes;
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
  const CommitPoint aside = site_->options.set_aside_through;
  const OverallMarker opened = aside ? WithNoCommitPoint(marker) : marker;
  TF_ASSIGN(Survey survey, opened.phase == Phase::kLive
                               ? OpenCommitted(*site_, opened)
                               : SurveyStores(*site_, opened, Access::kReadOnly));
  session_ = std::make_unique<Session>(Session{.stores = std::move(survey.stores)});
  report_ = std::move(survey.plan.report);
  report_.marker_copy_lost = marker_copy_lost;
  TF_ASSIGN(OverallMarker shown, aside ? MarkerOfSetAside(*session_->stores, *aside) : marker);
  gate_->Publish(std::move(shown));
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
  // Damage to old versions need not keep the rest from being served until the next try.
  static_cast<void>(Restart({}));
  return repaired;
}

Status Lifecycle::Discard(Keeping keeping) {
  TF_TRY(CheckWritable());
  const std::lock_guard restart_lock(restart_mutex_);
  TF_TRY(SealToKeep(keeping));
  return Restart({.discard = true, .keeping = keeping, .was_sealed = session_ != nullptr});
}

Status Lifecycle::DiscardUnopened(Keeping keeping) {
  TF_ASSIGN(directory_lock_, site_->disk.Hold(site_->options.directory));
  TF_ASSIGN(const MarkerFiles files, MarkerFiles::Read(site_->disk, site_->options.directory));
  const std::lock_guard restart_lock(restart_mutex_);
  if (files.found() && files.found()->identity == site_->identity()) {
    gate_->Publish(*files.found());
    TF_TRY(SealToKeep(keeping));
  }
  const RecoveryRequest request{
      .discard = true, .keeping = keeping, .was_sealed = session_ != nullptr};
  EndSession();
  return RecoverAndClose(*site_, request);
}

// One failure says nothing of the history: even a proof fails if a write was lost.
Status Lifecycle::SealToKeep(Keeping keeping) {
  if (keeping == Keeping::kOlderHistory || gate_->marker()->commit_point() <= Version{0}) return {};
  if (keeping == Keeping::kEveryVersion) {
    return WithKeeper(&HistoryKeeper::SealToStandAlone).During("setting history aside");
  }
  constexpr int kTries = 3;
  Status sealed;
  for (int tries = 0; tries < kTries; ++tries) {
    sealed = SealAfresh(sealed);
    if (sealed.ok() || sealed.code() == Code::kCancelled) return sealed;
  }
  if (IsOldDamage(sealed) && session_ != nullptr) {
    if (Status rest = WithKeeper(&HistoryKeeper::SetAsideBeyondDamage); !rest.ok())
      sealed = std::move(rest);
  }
  return JudgeUnsealed(keeping, sealed);
}

Status Lifecycle::SealAfresh(const Status& last_try) {
  const bool is_sound = session_ != nullptr && session_->committer->error().ok();
  const bool is_repaired =
      !last_try.ok() && !site_->damage.known().empty() && Restart({.repair = true}).ok();
  if (!is_repaired && (!is_sound || !last_try.ok())) TF_TRY(Restart({}));
  // Its marker has gone with all its data, or its state is of a kind that is never sealed.
  if (session_->keeper == nullptr) return {};
  if (last_try.code() == Code::kDiskFull) {
    TF_TRY(reserve_.Release());
    for (bool got_further = true; got_further;) {
      TF_ASSIGN(got_further, session_->keeper->SealForRoom());
      TF_TRY(session_->upkeep->AwaitHorizons());
    }
  }
  TF_TRY(WithKeeper(&HistoryKeeper::SealToStandAlone));
  const std::shared_ptr<const OverallMarker> marker = gate_->marker();
  const Version first = FirstAtRisk(*marker, *session_->stores->sealed().catalog().Pin());
  return first > marker->version() ? Status() : Error(Code::kNotReady, "sealing was interrupted");
}

Status Lifecycle::JudgeUnsealed(Keeping keeping, const Status& obstacle) {
  const std::shared_ptr<const OverallMarker> marker = gate_->marker();
  if (!marker->commit_point()) return obstacle;
  TF_ASSIGN(const sealed::Catalog catalog, FindCatalog(*site_, *marker));
  const Version first = FirstAtRisk(*marker, catalog);
  if (first > marker->version()) {
    site_->runtime.Log(Severity::kWarning, obstacle.During("setting history aside").ToString());
    return {};
  }
  const bool is_damage = IsOldDamage(obstacle);
  const bool is_full = obstacle.code() == Code::kDiskFull;
  const std::string versions =
      fmt::format("versions {} to {}", Number(first), Number(marker->version()));
  if (is_damage || (is_full && keeping == Keeping::kWhatCanBeSealed)) {
    site_->runtime.Log(Severity::kWarning,
                       obstacle.During("discarding, which may cost " + versions).ToString());
    return {};
  }
  return Error(IsSealedDamage(obstacle) ? Code::kIo : obstacle.code(),
               "{} cannot be set aside, so nothing is discarded: {}", versions, obstacle.message());
}

Status Lifecycle::Compact() {
  const std::lock_guard restart_lock(restart_mutex_);
  TF_ASSIGN(Session* const session, Writable(Phase::kLive));
  if (session->keeper == nullptr) return {};
  Status sealed = session->keeper->SealAll();
  // The floor may have passed the bases before any version was sealed.
  if (sealed.code() == Code::kNotReady && gate_->marker()->floor > Version{0}) {
    TF_TRY(session->upkeep->AwaitBases());
    sealed = session->keeper->SealAll();
  }
  TF_TRY(sealed);
  return session->upkeep->AwaitHorizons();
}

Status Lifecycle::AddOlder(OlderBatch batch) {
  return WithKeeper([&](HistoryKeeper& keeper) { return keeper.AddOlder(std::move(batch)); });
}

Status Lifecycle::WithKeeper(const std::function<Status(HistoryKeeper&)>& call) {
  TF_TRY(CheckWritable());
  const std::lock_guard adding_lock(adding_mutex_);
  std::unique_lock lock(mutex_);
  HistoryKeeper* const keeper = session_ == nullptr ? nullptr : session_->keeper.get();
  lock.unlock();
  if (keeper == nullptr) return Error(Code::kNotReady, "the engine is not sealing");
  return call(*keeper);
}

Status Lifecycle::DropOlder(Version below) {
  TF_TRY(CheckWritable());
  const std::lock_guard restart_lock(restart_mutex_);
  // No sealer is there to delete the files, and a restore may have failed for want of their room.
  if (!gate_->marker()->commit_point()) return Restart({.give_up = GiveUpAll});
  TF_ASSIGN(Session* const session, Writable(phase()));
  TF_TRY(session->committer->Amend([&](OverallMarker& marker) {
    const auto is_below = [&](const OlderRange& range) { return range.last < below; };
    std::erase_if(marker.older, is_below);
    marker.set_aside.clear();
  }));
  // An operator's drop, unlike retention, waits for no lease.
  gate_->EndLeasesBelow(gate_->marker()->oldest());
  if (session->upkeep != nullptr) session->upkeep->Wake();
  return {};
}

Status Lifecycle::Restart(const RecoveryRequest& request) {
  was_full_ = statistics().error.code() == Code::kDiskFull;
  std::unique_ptr<State::Memory> kept = EndSession(request.keeps_cache && !was_full_);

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
  Fail(status);
  return status;
}

void Lifecycle::Fail(const Status& status) {
  EndSession();
  const bool damaged = status.code() == Code::kCorrupt;
  gate_->Refuse(Status(damaged ? Code::kCorrupt : Code::kNotReady, status.message()));
  const std::lock_guard lock(mutex_);
  failure_ = status;
}

// Another directory at the same path is not locked, and may be the bare mount point of the volume.
Status Lifecycle::CheckSameDirectory() const { return site_->disk.Check(); }

std::unique_ptr<State::Memory> Lifecycle::EndSession(bool keeps_cache) {
  std::unique_ptr<Session> session;
  {
    const std::lock_guard lock(mutex_);
    if (session_ != nullptr) last_holes_ = HolesIn(gate_->marker(), *session_->stores, access_);
    session.swap(session_);
  }
  if (session != nullptr) {
    if (session->keeper != nullptr) session->keeper->Stop();
    const std::lock_guard adding_lock(adding_mutex_);
    session->keeper.reset();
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
  TF_ASSIGN(Recovered recovered, Recover(*site_, informed, std::move(kept)));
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
  TF_TRY(UnlessRefusedAThread([&] {
    session->committer = std::make_unique<Committer>(
        *site_, stores, *gate_, commit_counters_, std::move(recovered.marker_files),
        *std::move(recovered.stamper), std::move(recovered.marker), std::move(recovered.frontier));
  }));
  session->loader =
      std::make_unique<Loader>(*site_, stores, *session->committer, recovered.loaded_chunks);
  {
    const std::lock_guard lock(mutex_);
    session_ = std::move(session);
    failure_ = {};
  }
  if (phase() == Phase::kLive) {
    if (was_full_ && site_->options.prunes()) TF_TRY(ShardReserves::Lend(stores));
    TF_TRY(shard_reserves_.Keep(stores, site_->options.prunes()));
    TF_TRY(reserve_.Grow(CatalogRoom(stores)));
  }
  TF_TRY(TakeReserve());
  gate_->Open(stores);
  return phase() == Phase::kLive ? UnlessRefusedAThread([this] { SpawnUpkeep(); }) : Status();
}

Status Lifecycle::MarkArchive(ArchiveState from, ArchiveState to) {
  const std::lock_guard restart_lock(restart_mutex_);
  TF_ASSIGN(Session* const session, Writable(Phase::kLive));
  return session->committer->Amend([&](OverallMarker& marker) {
    if (marker.archive == from) marker.archive = to;
  });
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

void Lifecycle::WatchSealing() {
  const std::lock_guard lock(mutex_);
  if (session_ != nullptr && session_->keeper != nullptr) session_->keeper->WarnIfStuck();
}

Status Lifecycle::AdmitBlock() {
  if (session_->keeper != nullptr) session_->keeper->PaceCommits();
  if (HoldsReserves()) return {};
  TF_TRY(session_->committer->Latch(TakeReserve()));
  const std::lock_guard lock(mutex_);
  return disk_full_;
}

// A size prunes logs only if sealing cannot shrink them.
Room Lifecycle::SealForRoom() {
  if (!site_->options.retained_bytes || session_->keeper == nullptr) return Room::kFull;
  const Result<bool> got_further = session_->keeper->SealForRoom();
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
  const Status started = UnlessRefusedAThread([this] { SpawnUpkeep(); });
  if (started.ok()) return;
  const std::lock_guard restart_lock(restart_mutex_);
  Fail(started);
}

void Lifecycle::SpawnUpkeep() {
  std::unique_ptr<HistoryKeeper> keeper =
      HistoryKeeper::Start(*session_->stores, *gate_, *session_->committer);
  {
    const std::lock_guard lock(mutex_);
    session_->keeper.swap(keeper);
  }
  const Room room = was_full_ || !HoldsReserves() ? SealForRoom() : Room::kEnough;
  auto upkeep = std::make_unique<Upkeep>(*site_, *session_->stores, *gate_, *session_->committer,
                                         scrub_counters_, read_backs_, room,
                                         [this, &stores = *session_->stores](bool is_pruning) {
                                           WatchSealing();
                                           return KeepReserves(stores, is_pruning);
                                         });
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

Duration Lifecycle::commits_busy_time() const {
  const std::lock_guard lock(mutex_);
  return session_ && session_->committer ? session_->committer->busy_time() : Duration();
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
  const std::shared_ptr<const OverallMarker> marker = gate_->marker();
  statistics.held = marker->held();
  for (const OlderRange& range : marker->set_aside)
    statistics.set_aside.push_back({range.first, range.last});
  if (seen.committed) statistics.own_floor = gate_->marker()->floor;
  statistics.archive_unopened = seen.archive_unopened;

  const std::lock_guard lock(mutex_);
  statistics.recoveries = recoveries_;
  statistics.repairs = repairs_;
  statistics.error = failure_;
  if (session_ == nullptr) {
    statistics.holes = last_holes_;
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
  statistics.holes = HolesIn(marker, *session_->stores, access_);
  if (marker->commit_point())
    statistics.sealed.lacks_marks = !FindMissingMarks({marker, session_->stores.get()}).empty();
  if (const Committer* committer = session_->committer.get()) {
    statistics.prepared = committer->prepared();
    statistics.error = committer->error().ok() ? disk_full_ : committer->error();
  }
  return statistics;
}

}  // namespace tallyfold
