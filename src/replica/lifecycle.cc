#include "replica/lifecycle.h"

#include <utility>

#include "replica/window.h"

namespace tallyfold::replica {
namespace {

// These count takeover times.
constexpr int kRepairRest = 30;
constexpr int kFailuresForgotten = 60;

// Whether the process was started wrongly, so that trying again cannot help.
bool IsFatalAtOpen(Code code) {
  return code == Code::kLocked || code == Code::kNotFound || code == Code::kNewerFormat ||
         code == Code::kInvalid || code == Code::kDenied;
}

// Whether a failure ends by itself, once there is space or peers answer.
bool IsWorthWaitingOut(Code code) {
  return code == Code::kDiskFull || code == Code::kUnavailable || code == Code::kCancelled ||
         code == Code::kPruned || code == Code::kOverloaded;
}

}  // namespace

Lifecycle::Lifecycle(Context& context, Storage& storage, Committer& committer, Voter& voter,
                     Fetcher& fetcher)
    : context_(context),
      storage_(storage),
      committer_(committer),
      voter_(voter),
      fetcher_(fetcher),
      keeper_(context),
      jobs_(context.runtime) {
  jobs_.Start("lifecycle");
}

void Lifecycle::Stop() {
  storage_.Cancel(/*for_good=*/true);
  Suspend();
  keeper_.Stop();
  jobs_.Stop();
}

void Lifecycle::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (startup_) startup_->OnAnswer(from, answer);
}

void Lifecycle::Drive(Time now) {
  if (startup_ && !halt()) startup_->Drive(now);
  if (std::optional<HaltRecord> verdict = committer_.TakeVerdict()) Halt(*std::move(verdict));
  if (voter_.failures_in_a_row() >= context_.options.rollback_limit) {
    Halt({HaltReason::kRecurringFault, voter_.failure().message()});
  }
  if (committer_.attached()) Watch(now);
  keeper_.Drive(now, open_);
  if (!busy_ && now >= next_job_at_) StartNextJob();
  storage_.SetSharing(open_ && !halt());
  TrackLag();
}

void Lifecycle::Restart(std::function<Status()> record, std::function<void(Status)> done) {
  storage_.Cancel();
  jobs_.Post([this, record = std::move(record), done = std::move(done)] {
    const Status status = keeper_.Lift(record);
    const bool posted = context_.loop.Post([this, status, done] {
      if (status.ok()) {
        Suspend();
        keeper_.Forget();
        startup_.reset();
        voter_.ForgetFailures();
        open_ = false;
        failures_ = 0;
        next_job_at_ = Time::min();
      }
      done(status);
    });
    if (!posted) done(status);
  });
}

Lifecycle::Standing Lifecycle::standing() const {
  if (halt()) {
    if (keeper_.durable()) return {ReplicaState::kHalted, halt()->message};
    const Status& refusal = keeper_.refusal();
    return {ReplicaState::kHalting,
            fmt::format("its halt record is not durable yet ({}): {}",
                        refusal.ok() ? "writing it" : refusal.message(), halt()->message)};
  }
  for (const Status* const failure : {&trouble_, &voter_.failure()}) {
    if (failure->code() == Code::kDiskFull) return {ReplicaState::kDiskFull, failure->message()};
  }
  const bool waits_for_quorum = startup_ && !startup_->target() && !needs_recovery_;
  if (waits_for_quorum) {
    return {ReplicaState::kStarting, fmt::format("heard {} validators, and needs {}",
                                                 startup_->heard(), context_.genesis.quorum())};
  }
  if (!committer_.attached()) {
    if (trouble_.ok()) return doing_;
    return {doing_.state, fmt::format("{}, after: {}", doing_.reason, trouble_.message())};
  }
  if (!HasReachedTarget() || far_behind_) {
    return {ReplicaState::kCatchingUp,
            fmt::format("at version {} of {}", Number(committer_.chain().base().version),
                        Number(std::max(*startup_->target(), committer_.certified())))};
  }
  return {ReplicaState::kServing};
}

bool Lifecycle::HasReachedTarget() const {
  return startup_ && startup_->target() && committer_.chain().base().version >= *startup_->target();
}

std::uint64_t Lifecycle::lag() const {
  const Version committed = committer_.chain().base().version;
  return Number(std::max(committer_.certified(), committed)) - Number(committed);
}

void Lifecycle::Watch(Time now) {
  const Chain& chain = committer_.chain();
  if (committer_.has_synced() || chain.tip() == chain.base() || chain.base().version > failed_at_) {
    if (trouble_.code() == Code::kDiskFull) {
      context_.Log(Severity::kInfo, "the disk has space again");
    }
    trouble_ = {};
    waits_ = 0;
  }

  Status failure = committer_.failure();
  if (failure.ok() && now >= inspect_at_) {
    // The scrub, a read or a checkpoint may have met trouble while no block was under way.
    const EngineStatistics statistics = storage_.engine()->statistics();
    failure = statistics.error;
    for (const Damage& damage : statistics.damage) {
      failure = Error(Code::kCorrupt, "{} is damaged: {}", damage.store, damage.cause);
    }
    inspect_at_ = now + context_.timing.takeover / 2;
  }

  const bool outrun =
      far_behind_ && may_outrun_replay_ && lag() > context_.options.replay_limit_versions;
  if (!failure.ok()) {
    ++context_.counters.rollbacks;
    NoteFailure(failure);
    Suspend();
  } else if (fetcher_.TakePruned() || outrun) {
    needs_snapshot_ = true;
    Suspend();
  } else if (committer_.outdated()) {
    Suspend();
  }
}

// A node stops serving at a far greater lag than it starts serving at, so that it does not flap.
void Lifecycle::TrackLag() {
  if (!HasReachedTarget() || !committer_.directly_certified() || lag() > 4 * kWindowVersions) {
    far_behind_ = true;
  } else if (lag() <= kWindowVersions && committer_.attached()) {
    far_behind_ = false;
    if (lag() <= context_.options.replay_limit_versions / 2) may_outrun_replay_ = true;
  }
}

void Lifecycle::StartNextJob() {
  if (halt()) {
    // A new stub may need this node's grant, which needs its vote log and its marker (A3).
    if (!open_ && keeper_.durable()) Open();
    return;
  }
  if (committer_.attached()) {
    if (far_behind_ || !std::exchange(needs_settling_, false)) return;
    jobs_.Post([this, peers = context_.LikelySources()] { storage_.Settle(peers); });
    return;
  }
  if (!open_) return Open();

  if (needs_discard_) {
    if (voter_.SecureCommitPoint()) Discard();
    return;
  }
  if (needs_recovery_) return Recover();

  const Phase phase = storage_.engine()->phase();
  if (phase == Phase::kLive && !needs_snapshot_) {
    // The keeper is setting space aside, which the first block may already need.
    if (keeper_.busy()) return;
    needs_settling_ = true;
    return committer_.Attach(*storage_.engine());
  }
  if (!startup_->target()) return;
  if (phase == Phase::kEmpty && !needs_snapshot_ && storage_.given_up() == Version{0} &&
      Number(*startup_->target()) <= kWindowVersions) {
    return BuildGenesis();
  }
  if (voter_.SecureCommitPoint()) SyncSnapshot();
}

void Lifecycle::Open() {
  const auto found = std::make_shared<Found>();
  const auto open = [this, found, halted = halt().has_value(),
                     reads_votes = context_.is_validator() && !voter_.open()] {
    const std::string& directory = context_.options.engine.directory;
    TF_ASSIGN(found->halt, RecoverHaltRecord(context_.disk, directory));
    // An operator may be replacing the device, and nothing must be made under its mount point.
    if (halted && !found->halt) return Error(Code::kCancelled, "its halt record is gone");
    TF_ASSIGN(found->resync_requested, IsResyncRequested(context_.disk, directory));
    TF_TRY(storage_.Open(/*may_discard=*/found->resync_requested && !found->halt));
    if (reads_votes) {
      const std::optional<Committed> marked = storage_.engine()->committed();
      TF_ASSIGN(found->votes, voter_.Recover(marked ? marked->header.version : CommitPoint()));
    }
    return Status();
  };
  RunJob({ReplicaState::kStarting, "recovering its disk"}, open,
         [this, found](const Status& status) {
           const Code code = status.code();
           if (!opening_) opening_ = IsFatalAtOpen(code) ? status : Status();
           if (found->halt) Halt(*found->halt, HaltKeeper::Record::kSaved);
           if (status.ok()) {
             OnOpened(std::move(*found));
           } else if (IsFatalAtOpen(code) || code == Code::kCorrupt || code == Code::kMismatch) {
             next_job_at_ = Time::max();  // The operator must be free to move its files.
             Halt({HaltReason::kDamaged, status.message()}, HaltKeeper::Record::kNeedless);
           } else {
             NoteFailure(status);
           }
         });
}

void Lifecycle::OnOpened(Found found) {
  open_ = true;
  context_.workers = &storage_.engine()->workers();
  if (!voter_.open()) voter_.Open(std::move(found.votes));
  for (BlockPointer& block : voter_.LoggedBlocks()) committer_.AddBlock(std::move(block));

  const Phase phase = storage_.engine()->phase();
  needs_discard_ = found.resync_requested;
  needs_recovery_ = needs_recovery_ || phase == Phase::kDamaged;
  if (needs_discard_ || phase == Phase::kEmpty) voter_.MarkLost();
  if (!needs_discard_) startup_.emplace(context_, committer_, voter_);
}

void Lifecycle::Discard() {
  RunJob(
      {ReplicaState::kSyncing, "discarding the stores"}, [this] { return storage_.Discard(); },
      [this](const Status& status) {
        needs_discard_ = needs_recovery_ = !status.ok();
        if (!status.ok()) return NoteFailure(status);
        startup_.emplace(context_, committer_, voter_);
      });
}

void Lifecycle::BuildGenesis() {
  RunJob(
      {ReplicaState::kSyncing, "building version 0"}, [this] { return storage_.BuildGenesis(); },
      [this](const Status& status) {
        needs_recovery_ = !status.ok();
        if (!status.ok()) NoteFailure(status);
      });
}

void Lifecycle::Recover() {
  const bool repairs = !storage_.engine()->statistics().damage.empty();
  const std::vector<NodeId> peers = context_.LikelySources();
  RunJob(
      {ReplicaState::kRecovering, repairs ? "repairing its stores" : "rolling back"},
      [this, peers] { return storage_.Recover(peers); },
      [this, repairs, has_peers = !peers.empty()](const Status& status) {
        needs_recovery_ = false;
        if (!status.ok()) return OnRecoveryFailed(status, has_peers);
        if (repairs) ++context_.counters.repairs;
      });
}

void Lifecycle::OnRecoveryFailed(const Status& error, bool has_peers) {
  const Phase phase = storage_.engine()->phase();
  const bool beyond_repair = error.code() == Code::kCorrupt || error.code() == Code::kPruned;
  if (error.code() == Code::kUnavailable && phase == Phase::kLive) {
    // The peers may need this node's votes before they can help, and the engine refuses only the
    // reads that touch the damage.
    inspect_at_ = context_.runtime.Now() + kRepairRest * context_.timing.takeover;
  } else if (beyond_repair && has_peers && phase != Phase::kEmpty) {
    needs_snapshot_ = true;
  } else {
    needs_recovery_ = true;
    if (beyond_repair || error.code() == Code::kMismatch) {
      return Halt({HaltReason::kDamaged, error.message()});
    }
  }
  NoteFailure(error);
}

void Lifecycle::SyncSnapshot() {
  const Version minimum = voter_.committed() ? voter_.committed()->header.version : Version{0};
  RunJob(
      {ReplicaState::kSyncing, "fetching a snapshot"},
      [this, minimum, peers = context_.LikelySources()] {
        return storage_.SyncSnapshot(peers, minimum);
      },
      [this](const Status& status) {
        if (status.ok()) {
          ++context_.counters.snapshot_syncs;
          needs_snapshot_ = may_outrun_replay_ = false;
          return;
        }
        NoteFailure(status);
        // A ledger that could not be given up is only waiting to be discarded, not to be mended.
        if (status.code() == Code::kDiskFull && storage_.engine()->committed()) return;
        needs_recovery_ = status.code() != Code::kUnavailable;
        // Peers with no snapshot to give may still have the blocks, in their vote logs.
        if (status.code() == Code::kUnavailable && storage_.engine()->phase() == Phase::kLive) {
          needs_snapshot_ = may_outrun_replay_ = false;
          needs_recovery_ = true;
        }
      });
}

void Lifecycle::RunJob(Standing doing, std::function<Status()> job,
                       std::function<void(Status)> then) {
  doing_ = std::move(doing);
  busy_ = true;
  jobs_.Post([this, job = std::move(job), then = std::move(then)] {
    context_.loop.Post([this, then, status = job()] {
      busy_ = false;
      if (const Engine* const engine = storage_.engine()) committer_.Adopt(engine->committed());
      then(status);
    });
  });
}

void Lifecycle::Suspend() {
  if (!committer_.attached()) return;
  doing_ = {ReplicaState::kRecovering, "rolling back"};
  needs_recovery_ = true;
  // Destroying the pipeline waits for its threads.
  jobs_.Post([pipeline = committer_.Detach()]() mutable { pipeline.reset(); });
}

void Lifecycle::NoteFailure(const Status& error) {
  const Time now = context_.runtime.Now();
  const Version committed = committer_.chain().base().version;
  if (committed != failed_at_ || now > forget_failures_at_) failures_ = 0;
  failed_at_ = committed;
  forget_failures_at_ = now + kFailuresForgotten * context_.timing.takeover;
  const bool endless = error.code() == Code::kDiskFull || halt();
  if (!endless || error.code() != trouble_.code()) {
    context_.Log(Severity::kWarning, "at version {}: {}", Number(committed), error.ToString());
  }
  trouble_ = error;

  if (IsWorthWaitingOut(error.code())) {
    next_job_at_ = now + context_.timing.Backoff(waits_++);
  } else if (++failures_ < context_.options.rollback_limit) {
    next_job_at_ = now + context_.timing.Backoff(failures_ - 1);
  } else {
    next_job_at_ = now + context_.timing.takeover;
    Halt({HaltReason::kRecurringFault, fmt::format("{} attempts in a row failed, the last with: {}",
                                                   failures_, error.message())});
  }
}

void Lifecycle::Halt(HaltRecord halt, HaltKeeper::Record record) {
  if (keeper_.halt()) return;
  keeper_.Halt(std::move(halt), record);
  storage_.Cancel();
  Suspend();
}

}  // namespace tallyfold::replica
