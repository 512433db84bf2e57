#include "replica/lifecycle/storage.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/text.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/reserve.h"
#include "engine/directory/spare_inodes.h"
#include "engine/directory/visit.h"
#include "engine/history/opening_proof.h"
#include "protocol/window.h"
#include "replica/lifecycle/given_up.h"
#include "replica/lifecycle/restored_node.h"
#include "replica/lifecycle/resync_request.h"
#include "replica/side_files.h"
#include "settlement/ledger_view.h"
#include "sync/bridge.h"
#include "sync/filler.h"
#include "sync/genesis_repair.h"
#include "sync/peer_repair.h"
#include "sync/remote_source.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/directory.h"

namespace tallyfold::replica {
namespace {

// In takeover times.
constexpr int kBackfillRest = 10;
constexpr int kSetAsideRest = 30;
constexpr int kPatience = 30;
constexpr int kShortPatience = 2;
constexpr int kLockPatience = 5;

constexpr int kMostRestDoublings = 8;

constexpr std::string_view kNoSource =
    "no member that answers holds them. It fetches them as soon as one does";

EngineOptions EngineOptionsOf(const Context& context, const std::atomic<bool>& stopping,
                              const std::atomic<bool>& urgent, const std::atomic<Version>& pinned) {
  EngineOptions options = context.options.engine;
  options.ledger = context.options.genesis.LedgerHash();
  options.validators = context.options.genesis.ValidatorsHash();
  options.await_repair = true;
  options.should_stop = [&stopping] { return stopping.load(); };
  options.commits_are_urgent = [&urgent] { return urgent.load(); };
  // A node that does not serve hears of no pins, but they lag by no more than the stub's window.
  options.highest_floor = [&pinned, hosts = options.highest_floor](Version committed) {
    const std::uint64_t lag = std::min<std::uint64_t>(Number(committed), kWindowVersions);
    const Version shown = std::max(pinned.load(), Version{Number(committed) - lag});
    return hosts ? std::min(shown, hosts(committed)) : shown;
  };
  return options;
}

Status FetchOpeningAgain(Engine& engine, SyncSession& session) {
  const std::optional<Committed> held = engine.committed();
  const auto opening = held ? FetchOpening(session, held->header) : std::nullopt;
  if (opening) return engine.KeepOpening(*opening);
  return Error(session.pool().cancelled() ? Code::kCancelled : Code::kUnavailable,
               "the file {} is damaged, and no peer has given that proof", kOpeningProofName);
}

bool IsDamaged(const Engine& engine) {
  return engine.phase() == Phase::kDamaged || !engine.statistics().damage.empty();
}

}  // namespace

Storage::Storage(Context& context)
    : context_(context),
      options_(EngineOptionsOf(context, cancelled_, urgent_, pinned_)),
      backfill_ended_(context.runtime.NewCondition()) {}

Storage::~Storage() { StopBackfill(); }

Result<std::string> Storage::Serve(NodeId from, std::string_view request) {
  if (!sharing_) return Error(Code::kNotReady, "the node is starting or halting");
  return server_->OnCall(from, request);
}

bool Storage::SetFences(const Fence& known, const Fence& expected) {
  const std::lock_guard lock(mutex_);
  const std::pair fences{known, expected};
  return std::exchange(fences_, fences) != fences;
}

SyncProgress Storage::sync_progress() const {
  const std::lock_guard lock(mutex_);
  return sync_ ? sync_->progress() : SyncProgress{};
}

SyncProgress Storage::backfill_progress() const {
  const std::lock_guard lock(mutex_);
  return backfill_ ? backfill_->progress() : SyncProgress{};
}

std::string Storage::backfill_obstacle() const {
  const std::lock_guard lock(mutex_);
  return backfill_obstacle_;
}

bool Storage::HasLostRecords() const {
  return std::ranges::any_of(engine()->statistics().lost_history, &LostHistory::MayNeedPeers);
}

bool Storage::WantsMarks() const {
  return context_.runtime.Now() >= marks_at_.load() && engine()->statistics().sealed.lacks_marks;
}

void Storage::Cancel(bool for_good) {
  const std::lock_guard lock(mutex_);
  cancelled_ = cancelled_ || for_good;
  if (sync_) sync_->Cancel();
  CancelBackfill();
}

Status Storage::CheckDirectory() {
  TF_TRY(context_.disk.Check());
  if (directory_watch_ == nullptr && context_.disk.Stat(options_.directory).ok()) {
    TF_ASSIGN(directory_watch_, context_.disk.Watch(options_.directory));
  }
  return context_.options.check_storage ? context_.options.check_storage() : Status();
}

Status Storage::CheckDirectoryForCommand() {
  if (engine() == nullptr) {
    if (context_.options.check_storage) TF_TRY(context_.options.check_storage());
    directory_watch_.reset();
  }
  return CheckDirectory();
}

Status Storage::Open() {
  last_copy_ = LastCopy::kKept;
  if (engine() == nullptr) {
    // A killed node keeps the directory's lock until the kernel has closed all its files, which can
    // be after it is seen to have gone.
    const Time deadline = context_.runtime.Now() + kLockPatience * context_.timing.takeover;
    while (context_.disk.Lock(options_.directory).status().code() == Code::kLocked &&
           context_.runtime.Now() < deadline) {
      context_.runtime.Sleep(context_.timing.heartbeat);
    }
    const std::shared_ptr<const EpochView> view = context_.SharedView();
    TF_TRY(
        ForgetOvertakenRestore(context_.disk, options_, view->genesis().IsValidator(view->self())));
    upgrade_.Review(nullptr);
    // Pruning begins as the engine opens. Nothing is made until it has accepted the directory.
    const bool settles_first = options_.prunes() && HasSpareInodes(options_, context_.disk);
    if (settles_first) std::ignore = SettleSpareInodes(options_, context_.disk);
    TF_ASSIGN(owned_engine_,
              Engine::Open(upgrade_.OptionsToOpen(), context_.disk, context_.runtime));
    if (!settles_first) std::ignore = SettleSpareInodes(options_, context_.disk);
    if (directory_watch_ == nullptr) {
      TF_ASSIGN(directory_watch_, context_.disk.Watch(options_.directory));
    }
    SyncServerOptions server;
    server.throttle.readers = std::max<std::size_t>(1, options_.threads / 2);
    server.throttle.commits_are_late = [this] { return late_.load(); };
    server_ = std::make_unique<SyncServer>(*owned_engine_, context_.runtime, std::move(server));
    upgrade_.Review(owned_engine_.get());
    engine_ = owned_engine_.get();
  }
  TF_ASSIGN(given_up_, SideFiles(context_.disk, options_.directory).GivenUp());
  return {};
}

bool Storage::HoldsAnotherLedger() {
  const Result<std::optional<Identity>> identity = ReadIdentity(options_.directory, context_.disk);
  return identity.ok() && *identity && **identity != Identity{options_.ledger, options_.validators};
}

std::optional<MemberRecord> Storage::ReadMembers() const {
  const bool is_live = engine() != nullptr && engine()->phase() == Phase::kLive;
  const std::optional<Committed> committed = is_live ? engine()->committed() : std::nullopt;
  if (!committed || !context_.has_key() || !context_.options.epochs.link) return std::nullopt;
  const auto snapshot = engine()->ReadAt(committed->header.version);
  if (!snapshot.ok()) return std::nullopt;
  const Result<std::optional<MemberRecord>> record = MembersAt(**snapshot);
  return record.ok() ? *record : std::nullopt;
}

Status Storage::BuildGenesis() {
  return engine()->Initialize(context_.options.genesis.state).status();
}

Status Storage::Repair(const std::vector<NodeId>& peers, Version newest) {
  Engine& stores = *engine();
  if (!IsDamaged(stores)) {
    const Status aborted = stores.Reload();
    if (aborted.code() != Code::kCorrupt && !IsDamaged(stores)) return aborted;
  }
  StopBackfill();
  const std::optional<Committed> committed = stores.committed();
  if (!committed) return stores.Repair(nullptr);
  if (peers.empty()) {
    GenesisRepair alone(nullptr, context_.options.genesis.state, context_.runtime);
    return stores.Repair(&alone);
  }
  // Stores that are live could be committing, and a quorum may be waiting for them.
  const Session session =
      NewSyncSession(peers, stores.phase() == Phase::kLive ? kShortPatience : kPatience);
  PeerRepair from_peers(*session, committed->header, newest);
  GenesisRepair repair(&from_peers, context_.options.genesis.state, context_.runtime);
  return stores.Repair(&repair);
}

Status Storage::RepairBesideCommits(const std::vector<NodeId>& peers) {
  const std::optional<Committed> committed = engine()->committed();
  const auto own = [this](const Prefix& prefix) -> Result<std::optional<Chunk>> {
    TF_ASSIGN(const auto snapshot, engine()->ReadAt(Version{0}));
    return snapshot->Export(prefix, 0);
  };
  const auto repair_with = [&](RepairSource* source) {
    GenesisRepair repair(source, context_.options.genesis.state, context_.runtime, own);
    return engine()->RepairBesideCommits(&repair);
  };
  if (!committed || peers.empty()) return repair_with(nullptr);
  const Session session = NewSyncSession(peers, kShortPatience);
  PeerRepair from_peers(*session, committed->header);
  return repair_with(&from_peers);
}

// The block that stopped may have needed only one value, and then the state need not be searched.
Status Storage::RepairForABlock(const std::vector<NodeId>& peers, Version newest) {
  const EngineStatistics found = engine()->statistics();
  // Damage that stops a block again is of a kind that no checksum shows.
  const bool may_suffice =
      found.phase == Phase::kLive && found.error.ok() && !found.damage.empty() &&
      std::exchange(last_to_stop_a_block_, found.damage.back().cause) != found.damage.back().cause;
  if (may_suffice && RepairBesideCommits(peers).ok() && !IsDamaged(*engine())) {
    const Status aborted = engine()->Abort();
    if (aborted.code() != Code::kCorrupt) return aborted;
  }
  return Repair(peers, newest);
}

Status Storage::SyncSnapshot(const std::vector<NodeId>& peers, Version minimum_version,
                             Keeping keeping) {
  StopBackfill();
  SnapshotSyncOptions options;
  options.check_certificate = [this](const Committed& committed) {
    return CheckSnapshot(committed);
  };
  options.minimum_version = std::max(minimum_version, given_up());
  options.before_restore = [&](const Committed&) {
    TF_TRY(GiveUpLedger());
    return keeping == Keeping::kEveryVersion ? SetAside() : Status();
  };
  const Session session = NewSyncSession(peers, kPatience);
  options.once_begun = [&](const Header& target) {
    if (!options_.prunes()) return;
    if (const Landmarks theirs = FetchLandmarksUnder(*session, target); !theirs.marks.empty())
      std::ignore = AdoptLandmarks(context_.disk, options_.directory, theirs);
  };
  // A sync leaves a live engine alone if it is already at the peers' version.
  if (keeping != Keeping::kEveryVersion && engine()->phase() == Phase::kLive &&
      IsDamaged(*engine())) {
    TF_TRY(FindNewest(*session, options).status());
    TF_TRY(GiveUpLedger());
    options.minimum_version = std::max(options.minimum_version, given_up());
    TF_TRY(engine()->Discard());
  }
  Status synced = tallyfold::SyncSnapshot(*session, *engine(), options);
  upgrade_.Review(engine());
  return synced;
}

// If it cannot, the node goes back to asking for blocks, and says that it is stranded.
Status Storage::SetAside() {
  Status status = engine()->Discard(Keeping::kEveryVersion);
  if (status.ok() || status.code() == Code::kIo) return status;
  set_aside_at_ = context_.runtime.Now() + kSetAsideRest * context_.timing.takeover;
  return {Code::kUnavailable, status.message()};
}

// Otherwise a peer has just read those versions back, or the operator has dropped them.
Result<bool> Storage::MustKeepAll() const {
  TF_ASSIGN(const auto request, SideFiles(context_.disk, options_.directory).Resync());
  return request && request->last_copy && last_copy_ != LastCopy::kGivenUp;
}

Status Storage::AwaitRoomToKeep(const Status& full) {
  last_copy_ = LastCopy::kLacksRoom;
  return Error(Code::kDiskFull,
               "{}. Free some space, or give those versions up with `history drop`",
               full.message());
}

Status Storage::Discard() {
  TF_ASSIGN(const bool keeps_all, MustKeepAll());
  const Keeping keeping = keeps_all ? Keeping::kWhatIsWhole : Keeping::kWhatCanBeSealed;
  StopBackfill();
  if (engine() == nullptr) std::ignore = NoteArchives(context_.disk, options_.directory);
  Status discarded = engine() == nullptr
                         ? DiscardDirectory(options_, context_.disk, context_.runtime, keeping)
                         : engine()->Discard(keeping);
  if (discarded.code() == Code::kDiskFull && keeps_all) return AwaitRoomToKeep(discarded);
  if (discarded.ok()) last_copy_ = LastCopy::kKept;
  if (!discarded.ok() || engine() == nullptr) return discarded;
  upgrade_.Review(engine());
  TF_TRY(ClearGivenUp(context_.disk, options_.directory));
  given_up_ = Version{0};
  return ClearResyncRequest(context_.disk, options_.directory);
}

Status Storage::EmptyStores() {
  StopBackfill();
  TF_ASSIGN(const bool keeps_all, MustKeepAll());
  if (!keeps_all || engine() == nullptr || !engine()->committed()) {
    context_.Log(Severity::kWarning,
                 "disk_full: emptying the logs to go on with the resync, which then finds their "
                 "versions damaged");
    return EmptyStoreFiles(options_, context_.disk);
  }
  TF_TRY(RemoveFile(context_.disk, JoinPath(options_.directory, kReserveName)));
  const VersionSpan held = engine()->held().back();
  return AwaitRoomToKeep(Error(Code::kDiskFull,
                               "the disk has no room to set versions {} to {} aside",
                               Number(held.first), Number(held.last)));
}

void Storage::Settle(std::vector<NodeId> peers) {
  std::unique_lock lock(mutex_);
  const Session finished = std::exchange(sync_, nullptr);
  const bool backfilling = backfill_thread_ != nullptr && !backfill_cancelled_;
  backfill_peers_ = std::move(peers);
  lock.unlock();
  if (finished) finished->ReleaseLease();
  if (HasArchive()) upgrade_.Review(engine());
  if (!backfilling && HasArchive()) return StartBackfill();
  // All that a node with a window keeps from below its floor is the proof of version 0.
  const bool lacks_older = !backfilling && engine()->floor() > Version{0} &&
                           (!options_.prunes() || engine()->held().size() > 1 ||
                            OpeningProofIsDamaged(context_.disk, options_.directory));
  if (backfilling || !(lacks_older || HasLostRecords() || WantsMarks() ||
                       !engine()->statistics().set_aside.empty()))
    return;
  StartBackfill();
}

void Storage::BeginImport() {
  if (backfill_thread_ == nullptr && HasArchive()) StartBackfill();
}

void Storage::ImportBeforeServing() {
  if (engine()->phase() != Phase::kLive || !HasArchive()) return;
  BeginImport();
  std::unique_lock lock(mutex_);
  backfill_ended_->WaitUntil(lock, context_.runtime.Now() + kPatience * context_.timing.takeover,
                             [this] { return has_tried_backfill_ || backfill_cancelled_; });
}

void Storage::StartBackfill() {
  StopBackfill();
  {
    const std::lock_guard lock(mutex_);
    backfill_cancelled_ = false;
  }
  backfill_thread_ = context_.runtime.Spawn("backfill", [this] { RunBackfill(); });
}

Status Storage::DropHistory(const std::optional<FoundArchive>& archive, CommitPoint ranges_below) {
  TF_TRY(CheckDirectory());
  if (engine() == nullptr && (ranges_below || archive->attached)) {
    return Error(Code::kNotReady,
                 "its stores are not open, so the history that they list must stay");
  }
  // A full disk may keep the engine from opening, which would have made these two checks (H7).
  std::unique_ptr<DirectoryLock> lock;
  if (engine() == nullptr) {
    TF_ASSIGN(lock, context_.disk.Lock(options_.directory));
    TF_TRY(VisitDirectory(options_, context_.disk, context_.runtime).status());
  }
  std::uint64_t bytes = 0;
  if (archive) TF_TRY(upgrade_.Drop(engine(), *archive));
  if (ranges_below) {
    bytes = engine()->statistics().sealed.older_bytes;
    TF_TRY(engine()->DropOlder(*ranges_below));
  }
  dropped_bytes_ = bytes;
  postponements_ = 0;
  backfill_at_ = Time::min();
  const std::lock_guard obstacle_lock(mutex_);
  backfill_obstacle_.clear();
  return {};
}

Storage::Session Storage::NewSession(Session& slot, Sources sources, std::uint64_t memory_bytes,
                                     std::size_t requests, int patience) {
  SyncOptions options{.memory_bytes = memory_bytes, .requests = requests};
  if (&slot == &sync_) options.may_renew = [this] { return advancing_.load(); };
  options.pool.first_timeout = 4 * context_.timing.takeover;
  options.pool.patience = patience * context_.timing.takeover;
  Session session = std::make_shared<SyncSession>(context_.runtime, std::move(sources), options);

  Session replaced;  // Destroying a session may block.
  const std::lock_guard lock(mutex_);
  if (cancelled_ || (&slot == &backfill_ && backfill_cancelled_)) session->Cancel();
  replaced = std::exchange(slot, session);
  return session;
}

Storage::Session Storage::NewSyncSession(const std::vector<NodeId>& peers, int patience) {
  return NewSession(sync_, PeerSources(context_.messenger.transport(), peers),
                    options_.memory_bytes / 4, std::clamp<std::size_t>(2 * options_.threads, 2, 32),
                    patience);
}

Status Storage::CheckSnapshot(const Committed& committed) const {
  TF_TRY(context_.SharedView()->chain().Check(committed, MemberChain::Trust::kNewest));
  const std::lock_guard lock(mutex_);
  if (!fences_.first.Voids(committed) && !fences_.second.Voids(committed)) return {};
  return Error(Code::kMismatch, "version {} is of a history that was given up",
               Number(committed.header.version));
}

Status Storage::GiveUpLedger() {
  const std::optional<Committed> held = engine()->committed();
  if (!held || held->header.version == Version{0}) return {};
  given_up_ = std::max(given_up(), held->header.version);
  return WriteGivenUp(context_.disk, options_.directory, given_up());
}

void Storage::RunBackfill() {
  std::unique_lock lock(mutex_);
  Time due = std::max(backfill_at_, context_.runtime.Now());
  while (!backfill_ended_->WaitUntil(lock, due, [this] { return backfill_cancelled_; })) {
    lock.unlock();
    const Status status = ImportAndFetch();
    const bool falls_short = status.ok() && !options_.prunes() && engine()->floor() > Version{0};
    const std::string obstacle(falls_short ? kNoSource : status.message());
    const bool cancelled = status.code() == Code::kCancelled;
    if (!status.ok() && !cancelled && obstacle != backfill_obstacle()) {
      context_.Log(Severity::kWarning, "fetching older history: {}", obstacle);
    }
    lock.lock();
    if (!cancelled) backfill_obstacle_ = obstacle;
    has_tried_backfill_ = true;
    backfill_ended_->NotifyAll();
    if (status.ok() || cancelled) break;
    due = std::max(backfill_at_, context_.runtime.Now() + kBackfillRest * context_.timing.takeover);
  }
  const Session finished = std::exchange(backfill_, nullptr);
  backfill_cancelled_ = true;  // So that a later call to Settle may start another.
  lock.unlock();               // Destroying a session may block.
}

Status Storage::ImportArchives() {
  Status imported = upgrade_.Import(*engine(), [this](Sources archive) {
    return NewSession(backfill_, std::move(archive), options_.memory_bytes / 32, 2, kShortPatience);
  });
  if (imported.code() == Code::kCorrupt) PostponeBackfill();
  return imported;
}

// Peers may give what the archive has lost, or the versions that lie between it and the floor.
Status Storage::ImportAndFetch() {
  Status imported = ImportArchives();
  std::unique_lock lock(mutex_);
  const std::optional<std::vector<NodeId>> peers = backfill_peers_;
  lock.unlock();
  if (!peers || imported.code() == Code::kCancelled) return imported;
  const std::vector<VersionSpan> held = engine()->held();
  const CommitPoint floor = engine()->floor();
  Status fetched = TryBackfill(*peers);
  if (imported.ok() || fetched.code() == Code::kCancelled) return fetched;
  if (engine()->floor() != floor || engine()->held().size() != held.size())
    imported = ImportArchives();
  return imported.ok() ? fetched : imported;
}

Status Storage::TryBackfill(const std::vector<NodeId>& peers) {
  const Session session = NewSession(backfill_, PeerSources(context_.messenger.transport(), peers),
                                     options_.memory_bytes / 32, 2, kPatience);
  Status mended;
  if (OpeningProofIsDamaged(context_.disk, options_.directory)) {
    mended = FetchOpeningAgain(*engine(), *session);
  }

  if (const auto held = engine()->committed();
      held && (HasLostRecords() || !engine()->statistics().set_aside.empty())) {
    PeerRepair from_peers(*session, held->header);
    GenesisRepair repair(&from_peers, context_.options.genesis.state, context_.runtime);
    const Status fetched = engine()->FetchLostHistory(repair);
    if (!fetched.ok() && fetched.code() != Code::kCancelled) PostponeBackfill();
    if (mended.ok()) mended = fetched;
    session->pool().Reconsider();
  }
  if (const Status bridged = FetchBridges(*session, *engine()); mended.ok()) mended = bridged;
  const std::vector<VersionSpan> held = engine()->held();
  const Time began = context_.runtime.Now();
  const bool wants_marks = WantsMarks();
  const Status filled =
      FillHistory(*session, *engine(),
                  {.dropped_bytes = dropped_bytes_,
                   .largest_loan_bytes = context_.options.largest_filling_loan_bytes,
                   .fetches_missing_marks = wants_marks});
  if (!engine()->statistics().sealed.lacks_marks) marks_attempts_ = 0;
  if (wants_marks) marks_at_ = AfterRest(marks_attempts_++);
  if (engine()->held() != held) {
    dropped_bytes_ = 0;
  } else if (filled.code() == Code::kDiskFull) {
    // A snapshot may show only near its end that it does not fit.
    backfill_at_ = began + kBackfillRest * (context_.runtime.Now() - began);
  }
  if (filled.code() == Code::kCorrupt) PostponeBackfill();
  return filled.ok() ? mended : filled;
}

// Only another attempt can tell whether a quota has been raised or damage can be mended, and it may
// read the whole archive.
void Storage::PostponeBackfill() { backfill_at_ = AfterRest(postponements_++); }

Time Storage::AfterRest(int doublings) const {
  const int rest = kBackfillRest << std::min(doublings, kMostRestDoublings);
  return context_.runtime.Now() + rest * context_.timing.takeover;
}

void Storage::CancelBackfill() {
  backfill_cancelled_ = true;
  if (backfill_) backfill_->Cancel();
  backfill_ended_->NotifyAll();
}

void Storage::StopBackfill() {
  {
    const std::lock_guard lock(mutex_);
    CancelBackfill();
  }
  backfill_thread_.reset();
}

}  // namespace tallyfold::replica
