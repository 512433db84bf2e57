#include "node/host/member_process.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "base/buffer_pool.h"
#include "base/check.h"
#include "base/seconds.h"
#include "base/text.h"
#include "disk/batch_reader.h"
#include "disk/timed_disk.h"
#include "engine/cold/cold_volume.h"
#include "engine/marker.h"
#include "node/config/hold_list.h"
#include "node/config/member_notes.h"
#include "node/config/member_setup.h"
#include "node/config/new_ledger.h"
#include "node/config/storage_checks.h"
#include "node/host/backup_note.h"
#include "node/host/card_gossip.h"
#include "node/host/control_group.h"
#include "node/host/fault_seams.h"
#include "node/host/log_writer.h"
#include "node/host/process.h"
#include "node/host/programs.h"
#include "node/host/pruning_adviser.h"
#include "node/host/scratch_file.h"
#include "node/monitor/timeline.h"
#include "replica/voting/pin.h"
#include "replica/voting/pin_writer.h"
#include "rpc/client/grpc_library.h"
#include "rpc/services/node_status.h"
#include "rpc/services/services.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// Call it before any thread starts, so that all of them leave these signals to sigwait.
sigset_t BlockSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

LogSink NewMemberLog(Severity least, LogFormat format) {
  const auto writer = std::make_shared<LogWriter>(STDERR_FILENO, [format](std::uint64_t lines) {
    return FormatLogLine(Severity::kWarning,
                         fmt::format("dropped {} lines, since the log was not being read", lines),
                         format);
  });
  return [least, format, writer](Severity severity, std::string_view message) {
    if (severity >= least) writer->Write(FormatLogLine(severity, message, format));
  };
}

ServerOptions ServerOptionsOf(const MemberSetup& setup, Headroom& headroom, Reception& reception) {
  ServerOptions options = setup.server;
  options.reception = &reception;
  // A stub has no cache to give up.
  if (setup.member().role == Role::kStub) return options;
  options.peers.on_arrival = std::bind_front(&Headroom::Expect, &headroom);
  options.peers.memory = &headroom.links();
  // A reply is held as it came and decoded. A version's records are under half of its block's cost.
  const std::uint64_t memory_bytes =
      std::max(setup.config.memory_bytes, setup.network.block_limit().least_memory_bytes());
  options.peers.max_reply_bytes = BlockLimit(memory_bytes).cost_bytes() / 2;
  return options;
}

// Those whose free space a status asks for. The cold folder and the pin's may hang instead.
std::vector<std::string> StoreFoldersOf(const NodeConfig& config) {
  std::vector<std::string> folders{config.data_dir};
  for (const auto& [store, path] : config.store_paths) folders.push_back(path);
  return folders;
}

std::vector<std::string> TimedFoldersOf(const NodeConfig& config) {
  std::vector<std::string> folders = StoreFoldersOf(config);
  if (!config.cold_path.empty()) folders.push_back(config.cold_path);
  if (!config.pin.empty()) folders.push_back(config.pin.parent_path());
  return folders;
}

// Owns the parts of one member, and starts and stops them in order.
class MemberProcess {
 public:
  // `stand_in` may be null, and otherwise must outlive it.
  MemberProcess(MemberSetup setup, const MemberProcessOptions& options, Disk* stand_in,
                const Succession& succession, Runtime& runtime)
      : setup_(std::move(setup)),
        options_(options),
        has_listened_(succession.has_listened),
        runtime_(runtime),
        started_(runtime.Now()),
        real_disk_(NewRealDisk(std::bind_front(&Runtime::Log, &runtime))),
        stand_in_(stand_in),
        headroom_(setup_.config.memory_bytes, runtime),
        gossip_(*setup_.network.cards, setup_.self, runtime),
        server_(ServerOptionsOf(setup_, headroom_, gossip_), runtime),
        members_(setup_, options.config, server_, runtime) {
    if (options.allow_faults) {
      faults_.emplace(setup_, members_, AbsolutePath(options.config).parent_path(),
                      faultless_disk(), server_.transport(), runtime);
    }
    timed_disk_.emplace(faults_ ? faults_->disk() : faultless_disk(), runtime,
                        TimedFoldersOf(setup_.config));
  }

  ~MemberProcess() { Stop(); }

  Status Start() {
    FindStagedPrograms();
    // It starts all the same, since the clock may be what is wrong.
    if (const Status dates = ValidityOf(setup_.member().endpoint.certificate)->Check();
        !dates.ok()) {
      runtime_.Log(Severity::kError,
                   dates.During("members and clients will refuse this one").message());
    }
    TF_ASSIGN(Genesis genesis, setup_.network.ToGenesis());
    TF_ASSIGN(const BlockLimit limit, BlockLimitOf(setup_));
    if (limit.least_memory_bytes() < genesis.block_limit.least_memory_bytes()) {
      runtime_.Log(Severity::kWarning,
                   "members with more memory may take blocks that this one cannot commit: set "
                   "least_memory in every genesis file");
    }
    genesis.block_limit = limit;
    genesis.peers = members_.peers();
    if (const Status carried = CarryNotesOver(setup_.config); !carried.ok()) {
      runtime_.Log(Severity::kWarning, carried.During("it still needs the key's folder").message());
    }
    const OrphanHolds orphans = LoadOrphans(setup_, runtime_);
    TF_TRY(setup_.member().role == Role::kStub ? StartOrderer(std::move(genesis), orphans)
                                               : StartReplica(std::move(genesis)));
    Receiver* receiver = replica_ ? static_cast<Receiver*>(replica_.get()) : orderer_.get();
    ServiceContext context{.replica = replica_.get(),
                           .memory_bytes = setup_.config.memory_bytes,
                           .hot_versions = setup_.config.cold_path.empty()
                                               ? std::nullopt
                                               : std::optional(setup_.config.hot_versions),
                           .block_limit = limit,
                           .headroom = &headroom_,
                           .spill = std::bind_front(SpillInto, setup_.config.data_dir),
                           .book = setup_.network.cards.get(),
                           .orphans = orphans,
                           .status = [this] { return Describe(); },
                           .ready = [this] { return IsReady(); },
                           .reload = [this] { return Reload(); }};
    if (faults_) {
      faults_->partition().DeliverTo(*receiver);
      receiver = &faults_->partition();
      context.inject_fault = [this](std::string_view command) { return faults_->Run(command); };
    }
    std::vector<std::unique_ptr<Service>> services;
    services.push_back(NewLedgerService(context));
    services.push_back(NewAdminService(context));
    services.push_back(NewHealthService(context));
    services.push_back(NewReflectionService());
    services.push_back(NewOlderPeerService(
        [this](NodeId id) { return members_.Members()[Number(id)].endpoint.name; }, runtime_));
    Status listening = server_.Start(*receiver, std::move(services));
    if (!listening.ok()) {
      // If this node is already running, its lock says so more clearly than its port does.
      TF_TRY(WaitUntilOpen());
      return listening;
    }
    gossip_.Start(members_, server_.transport());
    if (!setup_.config.monitor.listen.empty()) {
      TF_ASSIGN(monitor_, StartMonitor(setup_.config.monitor, context.status, timeline_));
    }
    runtime_.Log(
        Severity::kInfo,
        fmt::format("{} {} listens on {}{}", RoleName(setup_.member().role), setup_.config.name,
                    setup_.config.grpc_address, faults_ ? ", and accepts fault commands" : ""));
    return {};
  }

  Result<std::uint64_t> Reload() {
    TF_TRY(members_.Reload());
    FindStagedPrograms();
    gossip_.Wake();
    return setup_.network.cards->Find(setup_.member().key.value_or(PublicKey())).serial;
  }

  // The staged program that a change has named, once the member's files say so too. Otherwise that
  // program would hand back.
  std::optional<Path> Successor() {
    const std::uint64_t protocol = ProtocolOf(setup_.network.cards->chain());
    if (protocol <= OwnProtocol()) return std::nullopt;
    std::string cause = "stage a later release";
    if (HasStaged(protocol)) {
      const Result<std::optional<Path>> program = ProgramInPlaceOfThis(options_.config);
      if (program.ok() && *program) return *program;
      cause = program.ok() ? "it has yet to save that change" : program.status().message();
      FindStagedPrograms();  // It may have gone.
    }
    const std::string why = fmt::format("it cannot hand over to protocol {}: {}", protocol, cause);
    std::unique_lock lock(staged_mutex_);
    const bool is_news = std::exchange(why_not_handed_over_, why) != why;
    lock.unlock();
    if (is_news) runtime_.Log(Severity::kWarning, why);
    return std::nullopt;
  }

  bool HasListened() const { return has_listened_ || runtime_.Now() >= started_ + kCallingTime; }

  Status WaitUntilOpen() { return replica_ ? replica_->WaitUntilOpen() : Status(); }

  // Each step frees what the next one waits for: the replica's threads may be in calls to peers,
  // and the server's handlers may be waiting on the replica.
  void Stop() {
    if (orderer_) orderer_->Resign();
    if (faults_) faults_->Release();
    gossip_.Stop();
    members_.Stop();
    headroom_.Stop();
    server_.transport().Disconnect();
    if (replica_) replica_->Stop();
    adviser_.Stop();
    server_.Stop();
  }

  // Stops, and closes its files. False if a call to the cold volume or the pin's hangs, which
  // destroying the member would wait for.
  bool Close() {
    Stop();
    monitor_.reset();
    replica_.reset();
    const bool cold_hangs = cold_ != nullptr && !cold_->Drain();
    const bool pin_hangs = (pin_writer_ != nullptr && !pin_writer_->idle()) || members_.IsSaving();
    if (cold_hangs)
      runtime_.Log(Severity::kWarning, "leaving a call that hangs on the cold volume");
    if (pin_hangs) runtime_.Log(Severity::kWarning, "leaving a write of the pin that hangs");
    return !cold_hangs && !pin_hangs;
  }

  void LogStop() {
    const Result<MarkerFiles> marker = MarkerFiles::Read(faultless_disk(), setup_.config.data_dir);
    if (!marker.ok() || !marker->found() || marker->found()->repairs.empty())
      return runtime_.Log(Severity::kInfo, "stopped cleanly");
    runtime_.Log(Severity::kWarning,
                 "stopped during a repair, so the stores are not whole until a start has ended it");
  }

 private:
  Disk& faultless_disk() { return stand_in_ != nullptr ? *stand_in_ : *real_disk_; }
  Disk& disk() { return *timed_disk_; }
  Transport& transport() {
    return faults_ ? static_cast<Transport&>(faults_->partition()) : server_.transport();
  }

  Status StartReplica(Genesis genesis) {
    LogHowReadsAreBatched(runtime_);
    const NodeConfig& config = setup_.config;
    PoolIoBuffers(config.memory_bytes);
    if (setup_.member().role == Role::kValidator) {
      TF_TRY(CheckPin(config, setup_.network));
      TF_TRY(CarryPinOver(config, setup_.network));
    }
    TF_TRY(CheckNewLedgerIsNamed(setup_));
    // A mistake that was met only while building version 0 would halt the node.
    if (const auto identity = ReadIdentity(config.data_dir, faultless_disk());
        identity.ok() && !*identity) {
      const LongLists& lists = setup_.network.long_lists;
      if (lists.least_memory_bytes() > config.memory_bytes) {
        return Error(Code::kInvalid, "the genesis file's lists need {}MiB of memory, and {} has {}",
                     (lists.least_memory_bytes() >> 20) + 1, config.name,
                     FormatSize(config.memory_bytes));
      }
      using enum OpeningFile::Holds;
      TF_TRY(
          setup_.network.CheckOpeningState(WouldFoundLedger(setup_) ? kChecked : kTakenAsListed));
    }
    ReplicaOptions options;
    options.genesis = std::move(genesis);
    options.network_limit = setup_.network.block_limit();
    options.self = setup_.self;
    options.key = setup_.signing_key;
    options.epochs = Epochs();
    options.on_stage = StageTimer();
    options.calling_time = has_listened_ ? Duration::zero() : kCallingTime;
    options.pin = config.pin;
    options.pin_writer = pin_writer_ = std::make_shared<replica::PinWriter>(disk(), runtime_);
    TF_ASSIGN(options.engine, EngineOptionsOf(config, stand_in_));
    TF_ASSIGN(options.engine.memory_bytes, EngineMemoryOf(setup_));
    options.engine.open_state = headroom_.cache_lender().Serving(
        faults_ ? faults_->WrapState(options_.open_state) : options_.open_state);
    options.engine.cold_volume = cold_ = std::make_shared<ColdVolume>(disk(), runtime_);
    options.check_storage = [this] {
      return CheckStorage(setup_.config, setup_.network, stand_in_);
    };
    options.engine.lend = std::bind_front(&Headroom::Lend, &headroom_);
    options.second_halt_directory = SecondHaltDirectoryOf(config);
    if (const Status second = CheckSecondHaltDirectory(config); !second.ok()) {
      runtime_.Log(Severity::kWarning, second.message());
    }
    options.timing = config.timing;
    options.replay_limit_versions = config.replay_limit_versions;
    options.pending_submission_bytes =
        std::min<std::size_t>(options.pending_submission_bytes, config.memory_bytes / 32);
    // This is enough for any transaction that a block for this much memory can hold.
    options.largest_filling_loan_bytes =
        std::min(options.largest_filling_loan_bytes, config.memory_bytes / 5 * 3);
    adviser_.Advise(options.engine);
    TF_ASSIGN(replica_, Replica::Start(std::move(options), disk(), runtime_, transport()));
    adviser_.Start(*replica_);
    members_.Serve(
        {.learn = std::bind_front(&Replica::LearnMembers, replica_.get()),
         .has_settled = [this, known = setup_.network.cards->chain().floor()](Version change) {
           const ReplicaStatus status = replica_->status();
           // Nobody still waits for an earlier process to acknowledge a change.
           const Version enough = change <= known ? change : Next(change);
           return status.acknowledged >= change ||
                  (status.committed && status.committed->version >= enough);
         }});
    // Whatever keeps the node from this will fail the work too, with the right code.
    headroom_.SetCache(
        [this] { static_cast<void>(replica_->MakeRoom(setup_.config.memory_bytes)); });
    return {};
  }

  Status StartOrderer(Genesis genesis, const OrphanHolds& orphans) {
    const NodeConfig& config = setup_.config;
    OrdererOptions options;
    options.genesis = std::move(genesis);
    options.self = setup_.self;
    options.key = setup_.signing_key;
    options.epochs = Epochs();
    options.timing = config.timing;
    options.block_interval = config.block_interval;
    options.block_transactions = config.block_transactions;
    options.fan_out = config.fan_out;
    options.orphans = orphans;
    options.on_stage = StageTimer();
    options.queue_bytes = std::min<std::size_t>(options.queue_bytes, config.memory_bytes / 32);
    options.threads = config.threads.value_or(DefaultThreads(config.memory_bytes));
    TF_ASSIGN(orderer_, Orderer::Start(std::move(options), runtime_, transport()));
    // Once a stub has the handover, it needs nothing from those who left.
    members_.Serve({.learn = std::bind_front(&Orderer::LearnMembers, orderer_.get()),
                    .has_settled = [](Version /*change*/) { return true; }});
    return {};
  }

  StageObserver StageTimer() {
    return [this](BlockStage stage, Version version) {
      timeline_.Note(stage, version, runtime_.Now());
    };
  }

  void FindStagedPrograms() {
    std::map<std::uint64_t, Path> found = StagedPrograms(setup_.config);
    const std::lock_guard lock(staged_mutex_);
    staged_ = std::move(found);
  }

  bool HasStaged(std::uint64_t protocol) {
    const std::lock_guard lock(staged_mutex_);
    return staged_.contains(protocol);
  }

  EpochHost Epochs() {
    return {.known = setup_.network.cards->chain(),
            .link =
                [this](const MemberChain& chain) {
                  std::vector<NodeId> numbers = members_.Enter(chain);
                  gossip_.Wake();
                  return numbers;
                },
            .has_staged = std::bind_front(&MemberProcess::HasStaged, this)};
  }

  // A stub that stands by is doing its job.
  bool IsReady() const {
    if (!replica_) return true;
    const ReplicaStatus status = replica_->status();
    return status.state == ReplicaState::kServing && !status.stall;
  }

  v1::NodeStatus Describe() {
    const std::vector<Endpoint> members = EndpointsOf(members_.Members());
    v1::NodeStatus status;
    status.set_name(setup_.config.name);
    status.set_ledger(setup_.network.ledger_id);
    DescribePeers(server_.transport(), members, status);
    if (replica_) {
      DescribeReplica(*replica_, members, status);
      DescribeDisk(disk(), setup_.config.data_dir, status);
      (*status.mutable_gauges())["backup_age_seconds"] = backups_.AgeSeconds();
      // A volume that cannot say keeps its last figure.
      for (const std::string& folder : StoreFoldersOf(setup_.config)) {
        static_cast<void>(disk().FreeBytes(folder));
      }
      DescribeVolumes(*timed_disk_, status);
    } else {
      std::vector<Endpoint> validators = members;
      std::erase_if(validators, std::not_fn(&Endpoint::validates));
      DescribeOrderer(*orderer_, validators, status);
    }
    members_.Describe(status);
    {
      const std::lock_guard lock(staged_mutex_);
      (*status.mutable_gauges())["protocol"] = OwnProtocol();
      (*status.mutable_gauges())["staged_protocol"] = staged_.empty() ? 0 : staged_.rbegin()->first;
      if (!why_not_handed_over_.empty() && !status.has_halt())
        status.set_reason(why_not_handed_over_);
    }
    v1::Process& process = *status.mutable_process();
    DescribeProcess(process);
    process.set_release(TALLYFOLD_VERSION);
    process.set_uptime_seconds(ToSeconds(runtime_.Now() - started_));
    process.set_memory_limit_bytes(setup_.config.memory_bytes);
    process.set_faults_allowed(faults_.has_value());
    return status;
  }

  const MemberSetup setup_;
  const MemberProcessOptions& options_;
  const bool has_listened_;
  Runtime& runtime_;
  const Time started_;
  std::mutex staged_mutex_;
  std::map<std::uint64_t, Path> staged_;  // Guarded by that.
  std::string why_not_handed_over_;       // So is this.
  const std::unique_ptr<Disk> real_disk_;
  Disk* const stand_in_;
  const BackupWatch backups_{setup_.config};
  PruningAdviser adviser_{setup_.config, backups_, runtime_};
  Timeline timeline_;
  Headroom headroom_;
  CardGossip gossip_;
  Server server_;
  LiveMembers members_;
  std::optional<FaultSeams> faults_;
  std::optional<TimedDisk> timed_disk_;
  std::shared_ptr<ColdVolume> cold_;
  std::shared_ptr<replica::PinWriter> pin_writer_;
  // One of these two is set.
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<Orderer> orderer_;
  std::unique_ptr<Monitor> monitor_;
};

// Gives the program that takes over, if that is why it stopped.
Result<std::optional<Path>> RunUntilSignalled(MemberProcess& process, const sigset_t& signals,
                                              Runtime& runtime) {
  // It also gives the member's closing and the handover a moment to leave.
  constexpr timespec kStep{.tv_nsec = 100'000'000};
  TF_TRY(process.Start());
  Status opened;
  std::unique_ptr<Thread> opener = runtime.Spawn("opener", [&] {
    opened = process.WaitUntilOpen();
    if (!opened.ok()) kill(getpid(), SIGTERM);
  });
  std::optional<Path> successor;
  for (bool is_due = false; !is_due;) {
    const int signal = sigtimedwait(&signals, nullptr, &kStep);
    // A refusal is in the log and the status.
    if (signal == SIGHUP) static_cast<void>(process.Reload());
    if (signal == SIGTERM || signal == SIGINT) {
      successor.reset();
      break;
    }
    is_due = successor.has_value();
    if (!is_due) successor = process.Successor();
  }
  process.Stop();
  opener.reset();
  if (opened.code() != Code::kCancelled) TF_TRY(opened);
  return successor;
}

}  // namespace

Status RunMemberProcess(const MemberProcessOptions& options) {
  const sigset_t signals = BlockSignals();
  const Succession succession = Succession::Take();
  TF_ASSIGN(const std::optional<Path> other, ProgramInPlaceOfThis(options.config));
  if (other) return HandOverTo(*other, {succession.starts + 1, succession.has_listened});
  std::unique_ptr<Disk> stand_in;
  if (options.open_disk) {
    TF_ASSIGN(stand_in, options.open_disk());
  }
  TF_ASSIGN(MemberSetup setup, LoadMemberSetup(options.config, stand_in.get()));
  if (options.memory_bytes != 0) setup.config.memory_bytes = options.memory_bytes;
  TF_TRY(CheckControlGroup(setup.config.memory_bytes));
  setup.server.memory_bytes = setup.config.memory_bytes;
  setup.server.tasks = ReadControlGroupLimits().tasks;
  setup.server.peers.arriving_bytes = setup.config.memory_bytes / 8;
  const LogSink log = NewMemberLog(setup.config.log_level,
                                   options.json_logs ? LogFormat::kJson : setup.config.log_format);
  ConfigureGrpc();
  const std::unique_ptr<Runtime> runtime = NewRealRuntime(log);

  MemberProcess process(std::move(setup), options, stand_in.get(), succession, *runtime);
  const Result<std::optional<Path>> successor = RunUntilSignalled(process, signals, *runtime);
  Status ended = successor.status();
  const bool hands_over = successor.ok() && successor->has_value();
  const bool has_listened = process.HasListened();
  if (hands_over) runtime->Log(Severity::kInfo, "handing over to " + (*successor)->string());
  const bool has_closed = process.Close();
  if (hands_over) ended = HandOverTo(**successor, {.has_listened = has_listened});
  if (ended.ok()) process.LogStop();
  if (has_closed) return ended;
  // Only the end of the process ends such a call.
  if (!ended.ok()) runtime->Log(Severity::kError, ended.ToString());
  runtime->Sleep(std::chrono::seconds(1));  // For the log's thread.
  std::quick_exit(static_cast<int>(ended.code()));
}

}  // namespace tallyfold
