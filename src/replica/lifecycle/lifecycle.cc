#include "replica/lifecycle/lifecycle.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "replica/lifecycle/halt_fence.h"
#include "replica/side_files.h"

namespace tallyfold::replica {
namespace {

using Outcome = event::OpenEnded::Outcome;

// In takeover times.
constexpr int kSettleRest = 10;
constexpr int kLongestSettleRest = 60;
constexpr int kProgressLasts = 60;
constexpr int kStrandedFor = 30;

constexpr int kMostTriesBesideCommits = 3;

// Whether the process was started wrongly, so that it had better exit than wait for an operator.
bool IsFatalAtOpen(Code code) {
  return code == Code::kLocked || code == Code::kNotFound || code == Code::kNewerFormat ||
         code == Code::kInvalid || code == Code::kDenied || code == Code::kNotReady;
}

// For a directory that is not another ledger's.
Outcome OutcomeOf(Code failure) {
  if (failure == Code::kCorrupt || failure == Code::kMismatch || failure == Code::kNotReady) {
    return Outcome::kUnreadable;
  }
  return IsFatalAtOpen(failure) ? Outcome::kStartedWrong : Outcome::kFailed;
}

bool IsInAFileOfTheState(const Damage& damage) {
  return !damage.file.empty() && (damage.store == "merkle" || damage.store.starts_with("state"));
}

// Success if there is none.
Status ErrorOf(const std::vector<Damage>& damage) {
  if (damage.empty()) return {};
  return Error(Code::kCorrupt, "{} is damaged: {}", damage.back().store, damage.back().cause);
}

}  // namespace

Lifecycle::Lifecycle(Context& context, Storage& storage, Committer& committer, Voter& voter,
                     Fetcher& fetcher, Census& census)
    : context_(context),
      storage_(storage),
      committer_(committer),
      voter_(voter),
      fetcher_(fetcher),
      census_(census),
      setbacks_(context.timing, context.options.rollback_limit),
      keeper_(context),
      genesis_check_(context, census),
      jobs_(context.runtime) {
  jobs_.Start("lifecycle");
}

void Lifecycle::Stop() {
  storage_.Cancel(/*for_good=*/true);
  if (IsRunning(state_)) Do(action::Detach{});
  if (resync_ && resync_->check) resync_->done(Error(Code::kCancelled, "the node is stopping"));
  drop_.Cancel(Error(Code::kCancelled, "the node is stopping"));
  keeper_.Stop();
  jobs_.Stop();
}

void Lifecycle::Drive(Time now) {
  if (startup_ && voter_.has_entered() && started_in_ != context_.epoch()) StartUp();
  // The handover shows it again at each start, so an upgrade is all that it takes (M1.4).
  if (const std::uint64_t rules = context_.genesis.rules.number;
      rules > kNewestRules && IsOpen(state_) && !halt()) {
    Halt({HaltReason::kNeedsUpgrade,
          fmt::format("epoch {} has rules {}, and this release has up to {}: upgrade it",
                      Number(context_.epoch()), rules, kNewestRules)},
         HaltKeeper::Record::kNeedless);
  }
  // No epoch has two protocols, so this program never heals in it.
  const std::uint64_t protocol = context_.view->chain().newest().protocol;
  if (!context_.options.epochs.CanSpeak(protocol) && IsOpen(state_) && !halt()) {
    Halt({HaltReason::kNeedsUpgrade,
          fmt::format("epoch {} has protocol {}, and this release speaks {}: stage a later one",
                      Number(context_.epoch()), protocol, OwnProtocol())},
         HaltKeeper::Record::kNeedless);
  }
  if (startup_ && !halt() && protocol <= OwnProtocol()) {
    genesis_check_.Drive(now, opening_root());
    if (genesis_check_.same_ledger() && voter_.takes_part()) startup_->Drive(now);
  }
  if (std::optional<HaltRecord> verdict = committer_.TakeVerdict()) Halt(*std::move(verdict));
  if (voter_.failures_in_a_row() >= context_.options.rollback_limit) {
    Halt({HaltReason::kRecurringFault, voter_.failure().message()});
  }
  // The next attempt resumes the snapshot, unless the fence voids it.
  const Fence expected = startup_ ? startup_->ExpectedFence() : Fence{};
  if (storage_.SetFences(committer_.fence(), expected) && Is<state::Syncing>()) storage_.Cancel();
  if (IsRunning(state_)) Watch(now);
  WatchProgress(now);
  DriveResync(now);
  if (halt()) drop_.Cancel(Error(Code::kHalted, "a halted node keeps its history"));
  drop_.Drive(now);
  keeper_.Drive(now, {.open = IsOpen(state_), .saves_fence = voter_.fences().saving()});
  // One state may lead straight to another.
  for (std::size_t before = std::variant_npos; before != state_.index();) {
    before = state_.index();
    Apply(event::Tick{});
  }
  if (Is<state::Serving>()) Settle(now);
  if (IsRunning(state_) && !drop_.under_way() && !std::exchange(has_run_, true))
    jobs_.Post([this] { storage_.BeginImport(); });
  // A resync lifts the halt first, and a contradicted history would halt whoever fetched it.
  const auto* const discarding = std::get_if<state::Discarding>(&state_);
  const auto* const vetting = std::get_if<state::Vetting>(&state_);
  const bool gives_up = voter_.gives_up() || (vetting != nullptr && vetting->request.gives_up) ||
                        (discarding != nullptr && discarding->request.gives_up);
  storage_.SetSharing(IsOpen(state_) && !halt() && !gives_up);
}

void Lifecycle::ClearHalt(Done done) {
  if (Status kept = CheckFenceIsSaved(); !kept.ok()) return done(kept);
  const auto clear = [this] {
    const ReplicaOptions& options = context_.options;
    TF_TRY(SaveFenceOfHalt(context_.disk, options.engine.directory, options.second_halt_directory));
    return ClearHaltRecord(context_.disk, options.engine.directory);
  };
  Restart(clear, std::move(done));
}

Status Lifecycle::CheckFenceIsSaved() const {
  if (!halt() || !halt()->has_fence() || voter_.fences().durable()) return {};
  return Error(Code::kUnavailable,
               "its disk has not yet noted what was given up: free some space or mend it, and try "
               "again");
}

void Lifecycle::Resync(ResyncRequest request, Done done) {
  // A check may take hours, and must not stand in the way of a request that needs none.
  if (resync_ && resync_->check && request.last_copy) {
    std::exchange(resync_, std::nullopt)
        ->done(Error(Code::kCancelled, "another resync replaced it"));
  }
  if (resync_) return done(Error(Code::kOverloaded, "another resync is being checked"));
  if (Status allowed = CheckResyncOfHalt(halt(), request); !allowed.ok()) return done(allowed);
  // The request keeps a halt's record, and so its fence, only if the data directory has that.
  if (Status kept = CheckFenceIsSaved(); !kept.ok() && !keeper_.durable()) return done(kept);
  resync_.emplace(request, std::move(done));
  resync_->check.emplace(context_, census_, StakesFor(request),
                         DiscardCheck::Patience::kOfACommand);
}

void Lifecycle::DropHistory(const DropRequest& request, HistoryDrop::Done done) {
  if (!request.dry_run) settle_at_ = Time::min();
  drop_.Begin(request, std::move(done));
}

// Events.

void Lifecycle::Apply(const Event& event) {
  Transition transition = Step(state_, event, Gather());
  state_ = std::move(transition.next);
  if (!Is<state::Vetting>()) vetting_.reset();
  for (const Action& action : transition.actions) {
    std::visit([this](const auto& chosen) { Do(chosen); }, action);
  }
  if (setbacks_.exhausted() && !halt()) {
    Halt({HaltReason::kRecurringFault,
          fmt::format("{} attempts in a row failed, the last with: {}",
                      setbacks_.failures_in_a_row(), setbacks_.trouble().message())});
  }
}

Facts Lifecycle::Gather() const {
  const Time now = context_.runtime.Now();
  const Engine* const engine = storage_.engine();
  const std::optional<Committed>& committed = committer_.committed();
  // The keeper sets space aside, which the first block may already need.
  const bool keeper_is_done = halt() ? keeper_.durable() : !keeper_.busy();
  return {.may_start_job = jobs_under_way_ == 0 && setbacks_.MayRetry(now) && keeper_is_done,
          .repair_is_due = setbacks_.RepairIsDue(now),
          .has_peers = context_.genesis.validators.size() > 1 || !context_.is_validator() ||
                       !context_.genesis.ListedFollowers().empty() || !census_.origins().empty(),
          .may_set_aside = is_whole_ && storage_.can_set_aside(now) && now >= stranded_until_ &&
                           committed && stranded_at_ == committed->header.version,
          .phase = engine != nullptr ? engine->phase() : Phase::kEmpty,
          .committed = committed ? CommitPoint(committed->header.version) : std::nullopt,
          .directly_certified = committer_.directly_certified(),
          .given_up = storage_.given_up(),
          .target = Target(),
          .certified = committer_.certified(),
          .retained_versions = context_.options.engine.retained_versions,
          .replay_limit_versions = context_.options.replay_limit_versions};
}

// Once too many have closed for any quorum to be heard, the change is all that is left to reach.
// So it is if a permit names it, since the quorum that is left may need a closer, who answers
// nobody.
CommitPoint Lifecycle::Target() const {
  if (!startup_) return std::nullopt;
  const std::size_t spare = context_.genesis.validators.size() - context_.genesis.quorum();
  for (const Handover& change : context_.handovers.closings()) {
    const bool is_permitted = voter_.permit() && voter_.permit()->version == change.version();
    if (!startup_->target() && (is_permitted || change.closings.size() > spare) &&
        voter_.MayClose(change.certificate))
      return change.version();
  }
  return startup_->target();
}

void Lifecycle::Watch(Time now) {
  const Chain& chain = committer_.chain();
  if (committer_.has_synced() || chain.tip() == chain.base() ||
      chain.base().version > setbacks_.failed_at()) {
    NoteProgress();
  }

  Status failure = committer_.failure();
  Status damage;
  if (failure.ok() && now >= inspect_at_) {
    // The scrub, a read or a checkpoint may have met trouble while no block was under way.
    const EngineStatistics statistics = storage_.engine()->statistics();
    failure = statistics.error;
    is_whole_ = statistics.is_whole();
    damage = ErrorOf(statistics.damage);
    setbacks_.NoteDamages(statistics.damage.size());
    inspect_at_ = now + context_.timing.takeover / 2;
  }

  if (failure.code() == Code::kNewerFormat) {
    Halt({HaltReason::kNeedsUpgrade, failure.message()});
  } else if (!failure.ok()) {
    Apply(event::CommitFailed{failure});
  } else if (!damage.ok() && !IsRepairedBesideCommits(damage, now)) {
    Apply(event::DamageFound{damage});
  }
  if (!IsRunning(state_)) {
    ++context_.counters.rollbacks;
    return;
  }
  if (fetcher_.TakePruned()) {
    // A member with more history may be restarting, or not have been heard yet.
    if (std::exchange(stranded_at_, chain.base().version) != chain.base().version) {
      stranded_until_ = now + kStrandedFor * context_.timing.takeover;
    }
    Apply(event::PeersPruned{});
  }
  if (committer_.outdated()) Apply(event::BlocksReplaced{});
}

// Damage that such a try leaves, or that keeps coming back, needs the repair that stops the
// pipeline.
bool Lifecycle::IsRepairedBesideCommits(const Status& damage, Time now) {
  if (beside_commits_.is_under_way) return true;
  if (!setbacks_.RepairIsDue(now)) return false;
  if (beside_commits_.damage != damage.message()) beside_commits_ = {.damage = damage.message()};
  if (beside_commits_.tries++ >= kMostTriesBesideCommits) return false;
  beside_commits_.is_under_way = true;
  jobs_.Post([this, peers = context_.LikelySources()] {
    const std::uint64_t repairs = storage_.engine()->statistics().repairs;
    const Status status = storage_.RepairBesideCommits(peers);
    const EngineStatistics after = storage_.engine()->statistics();
    context_.loop.Post([this, status, left = after.damage, has_mended = after.repairs > repairs] {
      beside_commits_.is_under_way = false;
      inspect_at_ = Time::min();
      if (has_mended || ErrorOf(left).message() != beside_commits_.damage) return;
      beside_commits_.tries = kMostTriesBesideCommits;
      // A pause would bring the state no nearer to the commit or the peers that it waits for.
      if (status.code() != Code::kUnavailable || !std::ranges::all_of(left, IsInAFileOfTheState))
        return;
      beside_commits_ = {};
      Do(action::PostponeRepair{status});
    });
  });
  return true;
}

void Lifecycle::WatchProgress(Time now) {
  const bool fetches = Is<state::Syncing>() && jobs_under_way_ > 0;
  const SyncProgress sync = fetches ? storage_.sync_progress() : SyncProgress{};
  if (sync.done > 0 && setbacks_.trouble().code() == Code::kDiskFull) NoteProgress();

  const std::pair reached(committer_.chain().base().version, sync.done);
  if (std::exchange(reached_, reached) != reached) {
    advancing_until_ = now + kProgressLasts * context_.timing.takeover;
  }
  // Reading a snapshot back shows no progress, and may take long.
  storage_.SetAdvancing(sync.phase == SyncPhase::kVerifying ||
                        (now < advancing_until_ && DiskFull().ok()));
}

void Lifecycle::NoteProgress() {
  if (setbacks_.trouble().code() == Code::kDiskFull) {
    context_.Log(Severity::kInfo, "the disk has space again");
  }
  setbacks_.NoteProgress();
}

void Lifecycle::DriveResync(Time now) {
  if (const std::optional<Status> verdict = vetting_ ? vetting_->Drive(now) : std::nullopt) {
    if (!verdict->ok()) {
      context_.Log(Severity::kError, "the resync is withdrawn: {}", verdict->message());
    }
    Apply(event::Vetted{*verdict});
  }

  if (!resync_ || !resync_->check) return;
  const std::optional<Status> verdict = resync_->check->Drive(now);
  if (!verdict) return;
  resync_->check.reset();
  if (!verdict->ok()) return std::exchange(resync_, std::nullopt)->done(*verdict);
  Restart(
      [this, request = resync_->request] {
        return RequestResync(context_.disk, context_.options.engine.directory, request);
      },
      resync_->done);
}

void Lifecycle::Halt(HaltRecord halt, HaltKeeper::Record record) {
  if (keeper_.halt()) return;
  // A resync lifts only the halt that stood when it was asked for.
  if (resync_ && resync_->check) {
    std::exchange(resync_, std::nullopt)
        ->done(Error(Code::kHalted, "the node has halted meanwhile, so it keeps its stores: {}",
                     halt.message));
  }
  keeper_.Halt(std::move(halt), record);
  storage_.Cancel();
  Apply(event::HaltDecided{});
}

void Lifecycle::Restart(std::function<Status()> record, Done done) {
  storage_.Cancel();
  ++jobs_under_way_;
  jobs_.Post([this, record = std::move(record), done = std::move(done)] {
    Status status = storage_.CheckDirectoryForCommand();
    if (status.ok()) status = keeper_.Lift(record);
    const bool posted = context_.loop.Post([this, status, done] {
      --jobs_under_way_;
      if (resync_ && !resync_->check) resync_.reset();
      if (status.ok()) {
        keeper_.Forget();
        startup_.reset();
        voter_.ForgetFailures();
        setbacks_.Forget();
        Apply(event::Restarted{});
      }
      done(status);
    });
    if (!posted) done(status);
  });
}

// Actions.

void Lifecycle::Do(const action::Open& /*action*/) {
  const auto found = std::make_shared<Found>();
  const auto open = [this, found, halted = halt().has_value(), reads_votes = !voter_.open()] {
    event::OpenEnded& ended = found->ended;
    ended.outcome = storage_.engine() != nullptr ? Outcome::kWasOpen : Outcome::kOpened;
    ended.error = OpenFiles(*found, halted, reads_votes);
    if (ended.error.ok()) return Status();
    ended.outcome = OutcomeOf(ended.error.code());
    if (ended.outcome == Outcome::kUnreadable && storage_.HoldsAnotherLedger()) {
      ended.outcome = Outcome::kStartedWrong;
    }
    return ended.error;
  };
  RunJob(open, [this, found](const Status& /*status*/) { OnOpenEnded(std::move(*found)); });
}

Status Lifecycle::OpenFiles(Found& found, bool halted, bool reads_votes) {
  const std::string& directory = context_.options.engine.directory;
  TF_ASSIGN(found.halt, RecoverHaltRecord(context_.disk, directory));
  // An operator may be replacing the device, and nothing must be made under its mount point.
  if (halted && !found.halt) return Error(Code::kCancelled, "its halt record is gone");
  TF_TRY(storage_.CheckDirectory());
  TF_ASSIGN(found.second_halt, keeper_.ReadSecond());
  TF_ASSIGN(found.ended.request, SideFiles(context_.disk, directory).Resync());
  TF_TRY(storage_.Open());
  if (!found.halt && !found.second_halt && !found.ended.request) storage_.ImportBeforeServing();
  if (!reads_votes) return {};
  TF_ASSIGN(found.votes, voter_.Recover(*storage_.engine()));
  return {};
}

void Lifecycle::OnOpenEnded(Found found) {
  const event::OpenEnded& ended = found.ended;
  // The data directory may have taken no more than the record's name.
  if (found.halt && !found.halt->has_fence() && found.second_halt && found.second_halt->has_fence())
    found.halt.reset();
  if (found.halt) Halt(*found.halt, HaltKeeper::Record::kSaved);
  if (found.second_halt) Halt(*found.second_halt, HaltKeeper::Record::kDue);
  if (!opening_) {
    const bool resync_mends_it = ended.outcome == Outcome::kUnreadable && ended.request && !halt();
    const bool fatal = ended.outcome == Outcome::kStartedWrong ||
                       (IsFatalAtOpen(ended.error.code()) && !resync_mends_it);
    opening_ = fatal ? ended.error : Status();
  }
  if (ended.error.ok()) {
    context_.workers = &storage_.engine()->workers();
    if (!voter_.open()) voter_.Open(std::move(found.votes));
    const std::optional<HaltRecord>& recorded = found.halt ? found.halt : found.second_halt;
    if (recorded) voter_.fences().GiveUpAgain(*recorded);
    for (BlockPointer& block : voter_.LoggedBlocks()) committer_.AddBlock(std::move(block));
  }
  Apply(ended);
}

void Lifecycle::Do(const action::WithdrawRequest& /*action*/) {
  RunPlainJob(
      [this] { return WithdrawResyncRequest(context_.disk, context_.options.engine.directory); });
}

void Lifecycle::Do(const action::DiscardHistory& action) {
  // A follower has promised nothing, and its history may be a dead one though it never halted.
  const bool gives_up = (action.licence.gives_up || !context_.is_validator()) && voter_.open() &&
                        voter_.GiveUpHistory();
  if (!voter_.open() || voter_.SecureCommitPoint()) {
    return RunPlainJob([this] { return storage_.Discard(); },
                       [this, gives_up](event::JobEnded& /*ended*/) {
                         if (gives_up && committer_.newest()) committer_.DisownNewest();
                       });
  }
  const Time now = context_.runtime.Now();
  if (voter_.failure().code() != Code::kDiskFull || now < make_room_at_) return;
  make_room_at_ = now + context_.timing.takeover;
  RunJob([this] { return storage_.EmptyStores(); },
         [this](const Status& status) {
           if (!status.ok()) Do(action::NoteFailure{status});
         });
}

void Lifecycle::Do(const action::BuildGenesis& /*action*/) {
  RunPlainJob([this] { return storage_.BuildGenesis(); });
}

void Lifecycle::Do(const action::FetchSnapshot& action) {
  if (!voter_.SecureCommitPoint()) return;
  const Version voted = voter_.committed() ? voter_.committed()->header.version : Version{0};
  // What lies below a permit's version may be of a history that no known fence voids.
  const Version permitted = voter_.permit() ? voter_.permit()->version : Version{0};
  const Version needed = std::min(permitted, Gather().target.value_or(Version{0}));
  RunPlainJob(
      [this, minimum = std::max({action.minimum, voted, needed, context_.view->floor()}),
       keeping = action.keeping,
       peers = context_.LikelySources()] { return storage_.SyncSnapshot(peers, minimum, keeping); },
      [this](event::JobEnded& /*ended*/) { ++context_.counters.snapshot_syncs; });
}

void Lifecycle::Do(const action::Recover& action) {
  const Engine& engine = *storage_.engine();
  const bool repairs = action.damaged == Damaged::kPastCommitting ||
                       engine.phase() == Phase::kDamaged ||
                       setbacks_.RepairIsDue(context_.runtime.Now());
  const bool was_damaged = !engine.statistics().damage.empty();
  RunPlainJob(
      [this, repairs, stopped_a_block = action.damaged == Damaged::kPastCommitting,
       keeps_cache = action.keeps_cache, newest = action.newest, peers = context_.LikelySources()] {
        if (stopped_a_block) return storage_.RepairForABlock(peers, newest);
        if (repairs) return storage_.Repair(peers, newest);
        // Damage that stops a rollback is new, so peers that could not mend the old may help.
        const Status rolled_back =
            keeps_cache ? storage_.engine()->Abort() : storage_.engine()->Reload();
        return rolled_back.code() == Code::kCorrupt ? storage_.Repair(peers, newest) : rolled_back;
      },
      [this, mends = repairs && was_damaged, floor = engine.floor()](event::JobEnded& ended) {
        if (floor && storage_.engine()->floor() > floor &&
            HeldVersions().versions->size() < context_.options.engine.retained_versions) {
          ended.fell_back = true;
        }
        if (!mends) return;
        ended.unmended = ErrorOf(storage_.engine()->statistics().damage);
        if (ended.unmended.ok()) setbacks_.NoteRepaired();
      });
}

void Lifecycle::Do(const action::BeginVetting& /*action*/) {
  vetting_.emplace(context_, census_, StakesFor(std::get<state::Vetting>(state_).request),
                   DiscardCheck::Patience::kOfAStart);
}

void Lifecycle::Do(const action::BeginStartup& /*action*/) {
  occasion_ = Occasion::kStart;
  StartUp();
}

void Lifecycle::StartUp() {
  startup_.emplace(context_, committer_, voter_, occasion_);
  started_in_ = voter_.has_entered() ? std::optional(context_.epoch()) : std::nullopt;
}

void Lifecycle::Do(const action::Attach& /*action*/) {
  settle_at_ = Time::min();
  committer_.Attach(*storage_.engine());
}

void Lifecycle::Do(const action::Detach& /*action*/) {
  // Destroying the pipeline waits for its threads.
  jobs_.Post([pipeline = committer_.Detach()]() mutable { pipeline.reset(); });
}

void Lifecycle::Do(const action::NoteFailure& action) {
  const Status& error = action.error;
  const Version committed = committer_.chain().base().version;
  const bool endless = error.code() == Code::kDiskFull || halt();
  if (!endless || error.code() != setbacks_.trouble().code()) {
    context_.Log(Severity::kWarning, "at version {}: {}", Number(committed), error.ToString());
  }
  setbacks_.NoteFailure(error, committed, context_.runtime.Now());
}

void Lifecycle::Do(const action::PostponeRepair& action) {
  context_.Log(Severity::kWarning, "the damage cannot be mended now, and it keeps all the rest: {}",
               action.cause.ToString());
  setbacks_.NoteProgress();
  setbacks_.PostponeRepair(context_.runtime.Now(), storage_.engine()->statistics().damage.size());
}

void Lifecycle::Do(const action::HaltAsDamaged& action) {
  Halt({HaltReason::kDamaged, action.message},
       action.may_write ? HaltKeeper::Record::kDue : HaltKeeper::Record::kNeedless);
}

// After it has caught up, and again whenever some member holds history that it lacks, or
// it has an earlier release's archive. No holding tells of a peer's archive or landmarks, so a
// keeper also asks from time to time.
void Lifecycle::Settle(Time now) {
  if (now < settle_at_ || drop_.under_way() || !census_.IsInformed(now)) return;
  const bool first = settle_at_ == Time::min();
  settle_at_ = now + kSettleRest * context_.timing.takeover;
  const auto fills_a_gap = [gaps = HeldVersions().Gaps(/*keeps_all=*/true)](const Holding& member) {
    return std::ranges::any_of(gaps, std::bind_front(&Holding::HasAnyOf, &member));
  };
  const std::vector<Holding> holdings = census_.Holdings();
  const bool is_due = first || (!context_.options.engine.prunes() &&
                                now >= settled_at_ + kLongestSettleRest * context_.timing.takeover);
  if (!is_due && !storage_.HasArchive() && !storage_.HasLostRecords() && !storage_.WantsMarks() &&
      std::ranges::none_of(holdings, fills_a_gap))
    return;
  settled_at_ = now;
  jobs_.Post([this, peers = context_.LikelySources()] { storage_.Settle(peers); });
}

void Lifecycle::RunJob(std::function<Status()> job, std::function<void(const Status&)> ended) {
  ++jobs_under_way_;
  jobs_.Post([this, job = std::move(job), ended = std::move(ended)] {
    const Status status = job();
    context_.loop.Post([this, ended, status, members = storage_.ReadMembers()] {
      --jobs_under_way_;
      if (const Engine* const engine = storage_.engine()) committer_.Adopt(engine->committed());
      if (members) committer_.NoteMembers(*members);
      ended(status);
    });
  });
}

void Lifecycle::RunPlainJob(std::function<Status()> job,
                            std::function<void(event::JobEnded&)> on_success) {
  RunJob(std::move(job), [this, before = Gather().committed,
                          on_success = std::move(on_success)](const Status& status) {
    event::JobEnded ended{status, /*fell_back=*/Gather().committed < before};
    if (status.ok() && on_success) on_success(ended);
    Apply(ended);
  });
}

bool Lifecycle::HasReachedTarget() const {
  return startup_ && startup_->target() && committer_.chain().base().version >= *startup_->target();
}

}  // namespace tallyfold::replica
