#include "replica/storage.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "engine/folders.h"
#include "replica/given_up.h"
#include "replica/restored_node.h"
#include "replica/resync_request.h"
#include "settlement/block_run.h"
#include "sync/backfill.h"
#include "sync/genesis_repair.h"
#include "sync/peer_repair.h"
#include "sync/remote_source.h"
#include "sync/snapshot_sync.h"
#include "tallyfold/directory.h"

namespace tallyfold::replica {
namespace {

// In takeover times.
constexpr int kBackfillRest = 10;
constexpr int kPatience = 30;
constexpr int kShortPatience = 2;
constexpr int kLockPatience = 5;

constexpr std::string_view kNoSource =
    "no peer held them when it filled in its history. If one does now, a resync fetches them";

EngineOptions EngineOptionsOf(const Context& context, const std::atomic<bool>& stopping) {
  EngineOptions options = context.options.engine;
  options.ledger = context.genesis.LedgerHash();
  options.validators = context.genesis.ValidatorsHash();
  options.await_repair = true;
  options.should_stop = [&stopping] { return stopping.load(); };
  return options;
}

bool IsDamaged(const Engine& engine) {
  return engine.phase() == Phase::kDamaged || !engine.statistics().damage.empty();
}

}  // namespace

Storage::Storage(Context& context)
    : context_(context),
      options_(EngineOptionsOf(context, cancelled_)),
      backfill_ended_(context.runtime.NewCondition()) {}

Storage::~Storage() { StopBackfill(); }

Result<std::string> Storage::Serve(NodeId from, std::string_view request) {
  if (!sharing_) return Error(Code::kNotReady, "the node is starting or halting");
  return server_->OnCall(from, request);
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
  if (engine() == nullptr) {
    // A killed node keeps the directory's lock until the kernel has closed all its files, which can
    // be after it is seen to have gone.
    const Time deadline = context_.runtime.Now() + kLockPatience * context_.timing.takeover;
    while (context_.disk.Lock(options_.directory).status().code() == Code::kLocked &&
           context_.runtime.Now() < deadline) {
      context_.runtime.Sleep(context_.timing.heartbeat);
    }
    TF_TRY(ForgetOvertakenRestore(context_.disk, options_, context_.is_validator()));
    TF_ASSIGN(owned_engine_, Engine::Open(options_, context_.disk, context_.runtime));
    if (directory_watch_ == nullptr) {
      TF_ASSIGN(directory_watch_, context_.disk.Watch(options_.directory));
    }
    SyncServerOptions server;
    server.throttle.readers = std::max<std::size_t>(1, options_.threads / 2);
    server.throttle.commits_are_late = [this] { return late_.load(); };
    server_ = std::make_unique<SyncServer>(*owned_engine_, context_.runtime, std::move(server));
    engine_ = owned_engine_.get();
  }
  TF_ASSIGN(given_up_, ReadGivenUp(context_.disk, options_.directory));
  return {};
}

bool Storage::HoldsAnotherLedger() {
  const Result<std::optional<Identity>> identity = ReadIdentity(options_.directory, context_.disk);
  return identity.ok() && *identity && **identity != Identity{options_.ledger, options_.validators};
}

Status Storage::BuildGenesis() { return engine()->Initialize(context_.genesis.state).status(); }

Status Storage::RollBack() { return engine()->Abort(); }

Status Storage::Repair(const std::vector<NodeId>& peers) {
  Engine& stores = *engine();
  if (!IsDamaged(stores)) {
    const Status aborted = RollBack();
    if (aborted.code() != Code::kCorrupt && !IsDamaged(stores)) return aborted;
  }
  StopBackfill();
  const std::optional<Committed> committed = stores.committed();
  if (!committed) return stores.Repair(nullptr);
  if (peers.empty()) {
    GenesisRepair alone(nullptr, context_.genesis.state, context_.runtime);
    return stores.Repair(&alone);
  }
  // Stores that are live could be committing, and a quorum may be waiting for them.
  const Session session =
      NewSyncSession(peers, stores.phase() == Phase::kLive ? kShortPatience : kPatience);
  PeerRepair from_peers(*session, committed->header);
  GenesisRepair repair(&from_peers, context_.genesis.state, context_.runtime);
  return stores.Repair(&repair);
}

Status Storage::SyncSnapshot(const std::vector<NodeId>& peers, Version minimum_version) {
  StopBackfill();
  SnapshotSyncOptions options;
  options.check_certificate = [this](const Committed& committed) {
    return CheckCommitted(context_.genesis, committed);
  };
  options.minimum_version = std::max(minimum_version, given_up());
  options.before_restore = [this](const Committed&) { return GiveUpLedger(); };
  const Session session = NewSyncSession(peers, kPatience);
  // A sync leaves a live engine alone if it is already at the peers' version.
  if (engine()->phase() == Phase::kLive && IsDamaged(*engine())) {
    TF_TRY(FindNewest(*session, options).status());
    TF_TRY(GiveUpLedger());
    options.minimum_version = std::max(options.minimum_version, given_up());
    TF_TRY(engine()->Discard());
  }
  return tallyfold::SyncSnapshot(*session, *engine(), options);
}

Status Storage::Discard() {
  if (engine() == nullptr) return DiscardDirectory(options_, context_.disk, context_.runtime);
  StopBackfill();
  TF_TRY(engine()->Discard());
  TF_TRY(ClearGivenUp(context_.disk, options_.directory));
  given_up_ = Version{0};
  return ClearResyncRequest(context_.disk, options_.directory);
}

Status Storage::EmptyStores() {
  StopBackfill();
  return EmptyStoreFiles(options_, context_.disk);
}

void Storage::Settle(std::vector<NodeId> peers) {
  std::unique_lock lock(mutex_);
  const Session finished = std::exchange(sync_, nullptr);
  const bool backfilling = backfill_thread_ != nullptr && !backfill_cancelled_;
  lock.unlock();
  if (finished) finished->ReleaseLease();
  if (backfilling || options_.retained_versions || engine()->floor() <= Version{0}) return;

  StopBackfill();
  lock.lock();
  backfill_cancelled_ = false;
  lock.unlock();
  backfill_thread_ =
      context_.runtime.Spawn("backfill", [this, peers = std::move(peers)] { RunBackfill(peers); });
}

void Storage::YieldSpace() {
  StopBackfill();
  // An engine that is open holds the lock already.
  const auto lock = engine() == nullptr ? context_.disk.Lock(options_.directory) : nullptr;
  if (!lock.ok()) return;
  const Result<bool> abandoned = AbandonBackfill(context_.disk, options_);
  if (!abandoned.ok() || !*abandoned) return;
  context_.Log(Severity::kWarning, "deleted the older history that it was fetching, to make room");
  WaitForMoreSpace();
}

Storage::Session Storage::NewSession(Session& slot, const std::vector<NodeId>& peers,
                                     std::uint64_t memory_bytes, std::size_t requests,
                                     int patience) {
  SyncOptions options{.memory_bytes = memory_bytes, .requests = requests};
  options.pool.first_timeout = 4 * context_.timing.takeover;
  options.pool.patience = patience * context_.timing.takeover;
  Session session = std::make_shared<SyncSession>(
      context_.runtime, PeerSources(context_.messenger.transport(), peers), options);

  Session replaced;  // Destroying a session may block.
  const std::lock_guard lock(mutex_);
  if (cancelled_ || (&slot == &backfill_ && backfill_cancelled_)) session->Cancel();
  replaced = std::exchange(slot, session);
  return session;
}

Storage::Session Storage::NewSyncSession(const std::vector<NodeId>& peers, int patience) {
  return NewSession(sync_, peers, options_.memory_bytes / 4,
                    std::clamp<std::size_t>(2 * options_.threads, 2, 32), patience);
}

Status Storage::GiveUpLedger() {
  const std::optional<Committed> held = engine()->committed();
  if (!held || held->header.version == Version{0}) return {};
  given_up_ = std::max(given_up(), held->header.version);
  return WriteGivenUp(context_.disk, options_.directory, given_up());
}

void Storage::RunBackfill(const std::vector<NodeId>& peers) {
  while (true) {
    const Status status = BackfillIfItMayFit(peers);
    if (status.code() == Code::kCancelled) break;
    const bool falls_short = status.ok() && engine()->floor() > Version{0};
    const std::string obstacle(falls_short ? kNoSource : status.message());
    if (!status.ok() && obstacle != backfill_obstacle()) {
      context_.Log(Severity::kWarning, "fetching older history: {}", obstacle);
    }
    std::unique_lock lock(mutex_);
    backfill_obstacle_ = obstacle;
    if (status.ok()) break;
    const Time retry_at = context_.runtime.Now() + kBackfillRest * context_.timing.takeover;
    if (backfill_ended_->WaitUntil(lock, retry_at, [this] { return backfill_cancelled_; })) break;
  }
  Session finished;
  const std::lock_guard lock(mutex_);
  finished = std::exchange(backfill_, nullptr);
  backfill_cancelled_ = true;  // So that a later call to Settle may start another.
}

Status Storage::BackfillIfItMayFit(const std::vector<NodeId>& peers) {
  TF_ASSIGN(const std::uint64_t free_bytes, context_.disk.FreeBytes(options_.directory));
  if (free_bytes >= backfill_needs_bytes_) {
    const Session session = NewSession(backfill_, peers, options_.memory_bytes / 32, 2, kPatience);
    Status status = Backfill(*session, *engine(), context_.disk, options_, ExecuteRun);
    if (status.code() != Code::kDiskFull) return status;
    session->ReleaseLease();
    session->meter().Begin(SyncPhase::kIdle, std::nullopt);
    WaitForMoreSpace();
  }
  return Error(Code::kDiskFull,
               "it would take the disk space that commits need, and is tried again once {} is free",
               FormatSize(backfill_needs_bytes_));
}

// What did not fit once would not fit again.
void Storage::WaitForMoreSpace() {
  const Result<std::uint64_t> free_bytes = context_.disk.FreeBytes(options_.directory);
  if (free_bytes.ok()) backfill_needs_bytes_ = *free_bytes + *free_bytes / 4;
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
