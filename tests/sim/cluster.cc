#include "sim/cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "protocol/handover_store.h"
#include "replica/lifecycle/earlier_versions.h"
#include "replica/lifecycle/restored_node.h"
#include "replica/lifecycle/resync_request.h"
#include "replica/voting/permit.h"
#include "replica/wrong_state.h"
#include "settlement/block_run.h"
#include "sync/engine_source.h"
#include "tallyfold/directory.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;

constexpr std::string_view kLedgerId = "simulated";
constexpr const char* kBackupDirectory = "/backups";

KeyValues OpeningState(const ClusterOptions& options) {
  KeyValues state = options.more_state;
  state["m/ledger"] = kLedgerId;
  for (std::size_t i = 0; i < kOpeningAccounts; ++i) {
    state["a/" + AccountName(i)] = LedgerModel::Number64(kOpeningBalance);
  }
  return state;
}

std::shared_ptr<PeerList> ListEveryone(const Genesis& genesis) {
  std::vector<Peers::Entry> listed;
  for (std::uint32_t i = 0; NodeId{i} < genesis.Follower(genesis.followers); ++i) {
    Peers::Entry& entry =
        listed.emplace_back(Peers::Entry{.id = NodeId{i}, .tag = i | 1U << 31, .may_submit = true});
    (genesis.IsStub(entry.id) ? entry.stub_key : entry.replica_key) =
        Cluster::KeyOf(entry.id).public_key();
  }
  auto peers = std::make_shared<PeerList>();
  peers->Replace(std::move(listed));
  return peers;
}

Genesis GenesisOf(const ClusterOptions& options) {
  Genesis genesis{.ledger_id = std::string(kLedgerId), .followers = options.followers};
  for (std::uint32_t i = 0; i < options.validators + options.stubs; ++i) {
    (i < options.validators ? genesis.validators : genesis.stubs)
        .push_back(Cluster::KeyOf(NodeId{i}).public_key());
  }
  genesis.state.read = [state = OpeningState(options)](const Prefix& prefix) -> Result<EntryList> {
    return ModelEntries(state, prefix);
  };
  genesis.block_limit = options.block_limit;
  if (const auto rules = options.more_state.find("m/rules"); rules != options.more_state.end()) {
    if (const Result<Rules> known = DecodeRules(rules->second); known.ok()) genesis.rules = *known;
  }
  if (options.members_change) genesis.peers = ListEveryone(genesis);
  return genesis;
}

void DeclareNewLedger(Disk& disk) {
  const std::string directory(kDataDirectory);
  TF_CHECK(CreateDirectories(disk, directory).ok());

  TF_CHECK(replica::WritePermit(disk, directory, {Version{0}}).ok());
}

Succession SuccessionTo(const MemberChain& chain, const Header& header) {
  std::vector<std::string> handovers = chain.EncodedAfter();
  handovers.resize(Number(chain.At(header.version).epoch));
  return {chain.founders().hash, std::move(handovers)};
}

void Add(ReplicaCounters& total, const ReplicaCounters& more) {
  total.versions_committed += more.versions_committed;
  total.rollbacks += more.rollbacks;
  total.blocks_replaced += more.blocks_replaced;
  total.repairs += more.repairs;
  total.snapshot_syncs += more.snapshot_syncs;
  total.versions_fetched += more.versions_fetched;
}

}  // namespace

std::string AccountName(std::size_t index) { return fmt::format("account-{}", index); }

// Puts the member's name before what it logs.
class Cluster::NamedRuntime final : public Runtime {
 public:
  NamedRuntime(Runtime& base, std::string name, LogSink log, std::function<Time(Time)> runs_at)
      : base_(base),
        name_(std::move(name)),
        log_(std::move(log)),
        runs_at_(std::move(runs_at)),
        began_(base.Now()) {}

  Time Now() override { return base_.Now(); }
  void Sleep(Duration duration) override {
    base_.Sleep(duration);
    AwaitProcessor();
  }
  std::unique_ptr<Thread> Spawn(std::string_view name, std::function<void()> body) override {
    return base_.Spawn(name, std::move(body));
  }
  std::unique_ptr<Condition> NewCondition() override {
    return runs_at_ ? std::make_unique<LateCondition>(*this) : base_.NewCondition();
  }
  std::uint64_t Random() override { return base_.Random(); }
  void Log(Severity severity, std::string_view message) override {
    if (severity == Severity::kWarning) {
      const std::lock_guard lock(mutex_);
      warnings_.emplace_back(message);
    }
    if (!log_) return;
    const std::chrono::duration<double> elapsed = Now() - began_;
    log_(severity, fmt::format("{:8.4f} {}: {}", elapsed.count(), name_, message));
  }
  std::vector<std::string> TakeWarnings() {
    const std::lock_guard lock(mutex_);
    return std::exchange(warnings_, {});
  }

 private:
  class LateCondition final : public Condition {
   public:
    explicit LateCondition(NamedRuntime& owner)
        : owner_(owner), base_(owner.base_.NewCondition()) {}

    void Block(std::unique_lock<std::mutex>& lock) override {
      base_->Block(lock);
      Linger(lock);
    }
    bool BlockUntil(std::unique_lock<std::mutex>& lock, Time deadline) override {
      const bool is_early = base_->BlockUntil(lock, deadline);
      Linger(lock);
      return is_early;
    }
    void NotifyOne() override { base_->NotifyOne(); }
    void NotifyAll() override { base_->NotifyAll(); }

   private:
    void Linger(std::unique_lock<std::mutex>& lock) {
      lock.unlock();
      owner_.AwaitProcessor();
      lock.lock();
    }

    NamedRuntime& owner_;
    const std::unique_ptr<Condition> base_;
  };

  void AwaitProcessor() {
    const Duration wait = runs_at_ ? runs_at_(Now()) - Now() : Duration{};
    if (wait > Duration{}) base_.Sleep(wait);
  }

  Runtime& base_;
  const std::string name_;
  const LogSink log_;
  const std::function<Time(Time)> runs_at_;
  const Time began_;
  std::mutex mutex_;
  std::vector<std::string> warnings_;
};

std::vector<std::string> Cluster::TakeWarnings(NodeId member) {
  return members_[Number(member)].runtime->TakeWarnings();
}

Cluster::Cluster(Runtime& runtime, ClusterOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      genesis_(GenesisOf(options_)),
      oracle_(genesis_, OpeningState(options_)),
      network_(runtime, genesis_, Number(genesis_.Follower(options_.followers)), options_.seed,
               std::bind_front(&Cluster::Observe, this)),
      backups_(NewMemoryDisk()),
      members_(Number(genesis_.Follower(options_.followers))) {
  for (std::uint32_t i = 0; i < members_.size(); ++i) {
    const NodeId id{i};
    Member& member = members_[i];
    std::function<Time(Time)> runs_at;
    if (options_.runs_at) runs_at = std::bind_front(options_.runs_at, id);
    member.runtime = std::make_unique<NamedRuntime>(runtime, genesis_.Describe(id), options_.log,
                                                    std::move(runs_at));
    (genesis_.IsStub(id) ? stubs_ : replicas_).push_back(id);
    if (genesis_.IsStub(id)) continue;
    member.base_disk = NewMemoryDisk();
    if (genesis_.IsValidator(id)) DeclareNewLedger(*member.base_disk);
    TF_CHECK(CreateDirectories(*member.base_disk, ParentOf(kPinPath)).ok());
    member.disk = NewFaultDisk(*member.base_disk, runtime,
                               {.seed = options_.seed * members_.size() + i,
                                .max_latency = options_.disk_latency,
                                .on_crash = [this, id] { network_.Unplug(id); }});
  }
}

Cluster::~Cluster() { StopAll(Ending::kKill); }

SigningKey Cluster::KeyOf(NodeId member) {
  return SigningKey::Insecure(fmt::format("member {}", Number(member)));
}

MemberChain Cluster::chain() const {
  MemberChain newest(genesis_.Founders());
  const std::lock_guard lock(mutex_);
  for (const Member& member : members_) {
    if (member.chain && member.chain->epoch() > newest.epoch()) newest = *member.chain;
  }
  return newest;
}

std::vector<NodeId> Cluster::validators() const {
  if (members_change()) return LinksOf(genesis_, chain().newest());
  return {replicas_.begin(), replicas_.begin() + std::ssize(genesis_.validators)};
}

Submission Cluster::ChangeTo(const std::vector<NodeId>& validators) const {
  const ValidatorSet present = chain().newest();
  SignedChange change{{Next(present.epoch), {}, present.rules}};
  for (const NodeId id : validators) change.record.validators.push_back(KeyOf(id).public_key());
  for (const NodeId id : replicas_) {
    const SigningKey key = KeyOf(id);
    if (present.PlaceOf(key.public_key()) || change.record.PlaceOf(key.public_key()))
      SignChange(present, key, change);
  }
  Submission submission;
  submission.transactions.Add(EncodeChange(change));
  return submission;
}

EpochHost Cluster::HostOf(NodeId id) const {
  EpochHost host;
  host.link = [this, id](const MemberChain& chain) {
    const std::lock_guard lock(mutex_);
    members_.at(Number(id)).chain = chain;
    return LinksOf(genesis_, chain.newest());
  };
  const std::lock_guard lock(mutex_);
  if (genesis_.IsStub(id)) host.known = members_.at(Number(id)).chain;
  return host;
}

void Cluster::Start(NodeId id) {
  if (IsRunning(id)) return;
  Member& member = members_.at(Number(id));
  member.runtime->Log(Severity::kInfo, "[started]");
  network_.PlugIn(id);
  if (genesis_.IsStub(id)) {
    OrdererOptions options{
        .genesis = genesis_, .self = id, .key = KeyOf(id), .timing = options_.timing, .threads = 1};
    options.epochs = HostOf(id);
    if (options_.adjust_stub) options_.adjust_stub(options);
    std::shared_ptr<Orderer> orderer =
        *Orderer::Start(std::move(options), *member.runtime, network_.TransportOf(id));
    network_.SetReceiver(id, *orderer);
    const std::lock_guard lock(mutex_);
    member.orderer = std::move(orderer);
    return;
  }
  oracle_.NoteStart(id);
  if (options_.work_cost) {
    member.costly_disk =
        std::make_unique<CostlyDisk>(*member.disk, runtime_, options_.work_cost(id));
  }
  Disk& disk = member.costly_disk ? *member.costly_disk : *member.disk;
  std::shared_ptr<Replica> replica =
      *Replica::Start(OptionsOf(id), disk, *member.runtime, network_.TransportOf(id));
  network_.SetReceiver(id, *replica);
  const std::lock_guard lock(mutex_);
  member.replica = std::move(replica);
}

void Cluster::StartAll() {
  for (std::uint32_t i = 0; i < members_.size(); ++i) Start(NodeId{i});
}

void Cluster::Stop(NodeId id, Ending ending) {
  if (!IsRunning(id)) return;
  Member& member = members_.at(Number(id));
  if (member.orderer != nullptr && ending == Ending::kClean) member.orderer->Resign();
  member.runtime->Log(Severity::kInfo, ending == Ending::kPowerCut ? "[power cut]" : "[stopped]");
  network_.Unplug(id);
  if (member.disk != nullptr && !member.disk->down()) {
    if (ending == Ending::kPowerCut) member.disk->CutPower();
    if (ending == Ending::kKill) member.disk->Kill();
    if (ending == Ending::kClean) member.disk->Release();
  }
  network_.Drain(id);

  std::unique_lock lock(mutex_);
  std::shared_ptr<Orderer> orderer = std::move(member.orderer);
  std::shared_ptr<Replica> replica = std::move(member.replica);
  if (replica != nullptr) Add(past_counters_, replica->status().counters);
  lock.unlock();
  if (replica != nullptr) replica->Stop();
  const ReplicaStatus last = replica != nullptr ? replica->status() : ReplicaStatus{};
  while (replica.use_count() > 1 || orderer.use_count() > 1) runtime_.Sleep(milliseconds(1));
  orderer.reset();
  replica.reset();

  if (member.disk == nullptr) return;
  if (member.disk->down()) member.disk->Restart();
  // A directory that will not open halts the node with no record, and so do a handover's rules.
  if (last.state == ReplicaState::kHalted && last.halt->reason != HaltReason::kDamaged &&
      (last.halt->reason != HaltReason::kNeedsUpgrade || last.epoch == Epoch{0}) &&
      !*ReadHaltRecord(*member.base_disk, std::string(kDataDirectory))) {
    oracle_.Report("A4: {} showed a halt that its disk has not kept", genesis_.Describe(id));
  }
  if (MayVote(id)) {
    replica::VoteLog log(*member.base_disk, std::string(kDataDirectory), genesis_.LedgerHash());
    oracle_.CheckVoteLog(id, *log.Recover());
  }
}

void Cluster::CutPower(NodeId id) {
  network_.Unplug(id);
  Member& member = members_.at(Number(id));
  if (member.disk != nullptr && !member.disk->down()) member.disk->CutPower();
}

void Cluster::StopAll(Ending ending) {
  for (std::uint32_t i = 0; i < members_.size() && ending == Ending::kPowerCut; ++i) {
    if (IsRunning(NodeId{i})) CutPower(NodeId{i});
  }
  for (std::uint32_t i = 0; i < members_.size(); ++i) Stop(NodeId{i}, ending);
}

bool Cluster::IsRunning(NodeId id) const {
  const std::lock_guard lock(mutex_);
  const Member& member = members_.at(Number(id));
  return member.replica != nullptr || member.orderer != nullptr;
}

void Cluster::Wipe(NodeId id) { Replace(id, nullptr, Image::kDataOnly); }

void Cluster::RestoreImage(NodeId id, Image image) {
  Replace(id, members_.at(Number(id)).image.get(), image);
}

void Cluster::CopyData(NodeId source, NodeId id) {
  TF_CHECK(!IsRunning(source));
  const std::unique_ptr<Disk> copy = NewMemoryDisk();
  const std::string directory(kDataDirectory);
  TF_CHECK(CopyAll(files(source), directory, *copy, directory).ok());
  for (const char* const own : {"votes", "permit"}) {
    TF_CHECK(RemoveAll(*copy, JoinPath(directory, own)).ok());
  }
  Replace(id, copy.get(), Image::kDataOnly);
  const std::vector<std::string> names = *files(source).List(ParentOf(kPinPath));
  for (const std::string& name : names) {
    if (!name.starts_with("history-")) continue;
    const std::string folder = JoinPath(ParentOf(kPinPath), name);
    TF_CHECK(RemoveAll(files(id), folder).ok());
    TF_CHECK(CopyAll(files(source), folder, files(id), folder).ok());
  }
}

void Cluster::Destroy(NodeId id, const std::vector<std::string>& paths) {
  TF_CHECK(!IsRunning(id));
  Member& member = members_.at(Number(id));
  member.runtime->Log(Severity::kInfo, fmt::format("[lost {}]", fmt::join(paths, ", ")));
  member.disk->CutPower();
  for (const std::string& path : paths) TF_CHECK(RemoveFile(*member.base_disk, path).ok());
  member.disk->Restart();
}

void Cluster::SaveImage(NodeId id) {
  TF_CHECK(!IsRunning(id));
  Member& member = members_.at(Number(id));
  member.image = NewMemoryDisk();
  const std::string directory(kDataDirectory);
  if (!CopyAll(*member.base_disk, directory, *member.image, directory).ok()) member.image.reset();
  const Result<std::string> pin = ReadCheckedFile(*member.base_disk, kPinPath);
  member.imaged_pin = pin.ok() ? std::optional(*pin) : std::nullopt;
}

Status Cluster::BackUp(NodeId id, const CreateOptions& options) {
  const std::shared_ptr<Replica> source = replica(id);
  if (source == nullptr || source->engine() == nullptr) return {Code::kUnavailable, "it is down"};
  Sources sources;
  sources.push_back(std::make_unique<EngineSource>(genesis_.Describe(id), *source->engine()));
  return CreateBackup(BackupContextOf(*backups_), std::move(sources), options).status();
}

Status Cluster::RestoreFromBackup(NodeId id) {
  Wipe(id);
  return Restore(id, {OptionsOf(id).engine});
}

Status Cluster::RestoreOverData(NodeId id) {
  if (MayVote(id)) oracle_.NoteLoss(id);
  const std::string directory(kDataDirectory);
  RestoreOptions options{OptionsOf(id).engine};
  options.before_discard = std::bind_front(replica::KeepCommitPoint, std::ref(disk(id)), directory);
  options.before_finish = [&](const Restored& restored) -> Status {
    const auto [founders, handovers] = SuccessionTo(chain(), restored.header);
    TF_TRY(WriteHandovers(disk(id), directory, {restored.header.ledger, founders}, handovers));
    const Epoch epoch{handovers.size()};
    return replica::SettleRestoredNode(disk(id), directory, restored, false, 0, epoch).status();
  };
  return Restore(id, std::move(options));
}

Status Cluster::Restore(NodeId id, RestoreOptions options) {
  Member& member = members_.at(Number(id));
  member.runtime->Log(Severity::kInfo, "[restoring a backup]");
  TF_TRY(CopyAll(*backups_, kBackupDirectory, *member.base_disk, kBackupDirectory));
  options.confirm_overwrite = [](std::string_view) { return Status(); };
  if (runtime_.Random() % 2 == 0) {
    member.disk->Inject({.kind = Fault::Kind::kPowerCut, .after = runtime_.Random() % 600});
  }
  // Its warnings tell the inventory what damage has cost.
  BackupContext context = BackupContextOf(*member.disk);
  context.runtime = member.runtime.get();
  Status restored = RestoreBackup(context, options).status();
  if (!member.disk->down()) member.disk->CutPower();
  member.disk->Restart();
  // A node does not start on an unfinished restore, so its operator runs that again.
  if (!restored.ok()) {
    member.disk->ClearFaults();
    TF_TRY(member.disk->SetQuota({}));
    restored = RestoreBackup(context, options).status();
  }
  if (member.wrong && restored.code() == Code::kMismatch) {
    // A member that executes wrongly cannot reach the certified headers.
    Wipe(id);
  } else if (!restored.ok()) {
    oracle_.Report("P5: {} cannot finish a restore on a sound disk: {}", genesis_.Describe(id),
                   restored.ToString());
  }
  TF_TRY(RemoveAll(*member.base_disk, kBackupDirectory));
  return restored;
}

void Cluster::SetTap(NodeId id, Tap tap) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Tap> last = std::exchange(
      members_.at(Number(id)).tap, tap ? std::make_shared<Tap>(std::move(tap)) : nullptr);
  lock.unlock();
  while (last.use_count() > 1) runtime_.Sleep(milliseconds(1));
}

void Cluster::Observe(NodeId from, NodeId to, const wire::Message& message, Epoch epoch) {
  oracle_.Observe(from, message, epoch);
  if (options_.observer) options_.observer(from, to, message);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Tap> tap = members_.at(Number(to)).tap;
  lock.unlock();
  if (tap != nullptr) (*tap)(from, message, epoch);
}

void Cluster::SetRetention(NodeId id, Retention retention) {
  TF_CHECK(!IsRunning(id));
  Member& member = members_.at(Number(id));
  member.runtime->Log(Severity::kInfo,
                      fmt::format("[a window of {}, and a size of {}]",
                                  retention.versions.value_or(0), retention.bytes.value_or(0)));
  member.retention = retention;
}

void Cluster::SetWrongExecution(NodeId id, bool wrong) {
  if (wrong && genesis_.IsValidator(id)) oracle_.NoteWrongExecution(id);
  members_.at(Number(id)).wrong = wrong;
}

std::shared_ptr<Replica> Cluster::replica(NodeId id) const {
  const std::lock_guard lock(mutex_);
  return members_.at(Number(id)).replica;
}

ReplicaStatus Cluster::StatusOf(NodeId id) const {
  const std::lock_guard lock(mutex_);
  const Member& member = members_.at(Number(id));
  return member.replica != nullptr ? member.replica->status() : ReplicaStatus{};
}

OrdererStatus Cluster::StubStatusOf(NodeId id) const {
  const std::lock_guard lock(mutex_);
  const Member& member = members_.at(Number(id));
  return member.orderer != nullptr ? member.orderer->status() : OrdererStatus{};
}

ReplicaCounters Cluster::past_counters() const {
  const std::lock_guard lock(mutex_);
  return past_counters_;
}

bool Cluster::WaitFor(Duration limit, const std::function<bool()>& done) {
  const Time began = runtime_.Now();
  while (oracle_.verdict().ok() && !done()) {
    const Duration waited = runtime_.Now() - began;
    if (waited > limit) return false;
    runtime_.Sleep(std::clamp<Duration>(waited / 100, milliseconds(1), milliseconds(20)));
  }
  return oracle_.verdict().ok();
}

bool Cluster::Serve(const std::vector<NodeId>& members, Version version) const {
  return std::ranges::all_of(members, [&](NodeId id) {
    const ReplicaStatus status = StatusOf(id);
    return status.state == ReplicaState::kServing && status.committed->version >= version;
  });
}

Status Cluster::Verify(NodeId id) {
  TF_ASSIGN(const Verification verification,
            VerifyDirectory(OptionsOf(id).engine, *members_.at(Number(id)).base_disk, runtime_));
  if (verification.committed) oracle_.CheckCommitted(id, verification.committed->header);
  return {};
}

std::uint64_t Cluster::NowMs() const {
  return 1'800'000'000'000 + runtime_.Now().time_since_epoch() / milliseconds(1);
}

ReplicaOptions Cluster::OptionsOf(NodeId id) const {
  ReplicaOptions options{.genesis = genesis_, .self = id, .timing = options_.timing};
  if (MayVote(id)) options.key = KeyOf(id);
  options.epochs = HostOf(id);
  options.pin = kPinPath;
  options.wall_clock_ms = [this] { return NowMs(); };
  options.engine.directory = kDataDirectory;
  options.engine.memory_bytes = 8 << 20;
  options.engine.threads = 2;
  options.engine.scrub_bytes_per_second = 0;
  options.engine.tuning = Tuning::Tiny();
  options.engine.tuning.seal_interval_ms = 3000;
  options.engine.tuning.logged_versions = 4;
  options.engine.tuning.stack_bytes = 16 << 10;
  if (Number(id) % 3 == 1) options.engine.tuning.pipeline_bytes = 128 << 10;
  options.engine.open_state = WrongState({}, members_.at(Number(id)).wrong);
  options.vote_log_bytes = 16 << 10;
  if (options_.adjust_replica) options_.adjust_replica(options);
  if (const std::optional<Retention>& retention = members_.at(Number(id)).retention) {
    options.engine.retained_versions = retention->versions;
    options.engine.retained_bytes = retention->bytes;
  }
  return options;
}

BackupContext Cluster::BackupContextOf(Disk& disk) const {
  BackupContext context{&disk, &runtime_, kBackupDirectory, {.requests = 2}};
  context.sync.pool.patience = milliseconds(100);
  context.execute = ExecuteRun;
  context.check_certificate = [this](const Committed& committed) {
    if (members_change()) return chain().Check(committed, MemberChain::Trust::kRetiredToo);
    return CheckCommitted(genesis_, committed);
  };
  if (members_change()) {
    context.succession_to = [this](const Header& header) { return SuccessionTo(chain(), header); };
    context.learn_succession = [](const Succession&) { return Status(); };
  }
  context.confirm_earlier = ConfirmEarlier;
  context.source_has_eras = [] { return true; };
  return context;
}

void Cluster::Replace(NodeId id, Disk* contents, Image image) {
  TF_CHECK(!IsRunning(id));
  Member& member = members_.at(Number(id));
  member.runtime->Log(Severity::kInfo, contents != nullptr ? "[old disk]" : "[empty disk]");
  ++member.replacements;
  // Settles what is unsynced, so that the disk underneath may be changed directly.
  member.disk->CutPower();
  const std::string directory(kDataDirectory);
  TF_CHECK(RemoveAll(*member.base_disk, directory).ok());
  TF_CHECK(contents == nullptr || CopyAll(*contents, directory, *member.base_disk, directory).ok());
  if (image == Image::kWholeMachine) {
    TF_CHECK(RemoveFile(*member.base_disk, kPinPath).ok());
    TF_CHECK(!member.imaged_pin ||
             WriteCheckedFile(*member.base_disk, kPinPath, *member.imaged_pin).ok());
  }
  const auto request = ReadResyncRequest(*member.base_disk, directory);
  member.came_with_resync = request.ok() && request->has_value();
  member.disk->Restart();
  if (MayVote(id)) oracle_.NoteLoss(id);
}

}  // namespace tallyfold::sim
