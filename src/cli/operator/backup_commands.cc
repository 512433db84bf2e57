// `backup create`, `backup list`, `backup verify` and `restore`.

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <random>
#include <utility>

#include "base/allocator.h"
#include "base/check.h"
#include "base/text.h"
#include "base/wall_clock.h"
#include "cli/common/target_options.h"
#include "cli/operator/backup_cipher.h"
#include "cli/operator/backup_members.h"
#include "cli/operator/backup_place.h"
#include "cli/operator/export_call.h"
#include "cli/operator/outlook.h"
#include "cli/operator/reach.h"
#include "cli/program.h"
#include "engine/marker.h"
#include "merkle/ledger_leaves.h"
#include "node/config/member_setup.h"
#include "node/config/storage_checks.h"
#include "node/host/backup_note.h"
#include "node/host/console.h"
#include "node/host/process.h"
#include "protocol/certificate.h"
#include "protocol/era.h"
#include "protocol/fence.h"
#include "protocol/handover_store.h"
#include "replica/lifecycle/earlier_versions.h"
#include "replica/lifecycle/restored_node.h"
#include "replica/lifecycle/resync_request.h"
#include "replica/lifecycle/second_halt_record.h"
#include "replica/side_files.h"
#include "replica/voting/pin.h"
#include "rpc/client/verifier.h"
#include "rpc/messages.h"
#include "settlement/block_limit.h"
#include "settlement/block_run.h"
#include "stores/built_in_state.h"
#include "sync/backup/backup.h"
#include "sync/backup/index.h"
#include "sync/engine_source.h"
#include "tallyfold/v1/ledger.grpc.pb.h"
#include "upgrade/backup_source.h"

namespace tallyfold {
namespace {

constexpr std::string_view kGenesisUnproved =
    "the backups hold no proof of version 0, so the opening state was not compared";

constexpr const char* kPlaceHelp = "The backups: a folder, s3://BUCKET/PREFIX or an https:// copy";

struct Arguments {
  BackupPlace backups;
  TargetArguments target;
  std::string data;
  std::string genesis;
  std::string encrypt_to;
  std::string key;
  std::uint64_t memory_bytes = DefaultMemory();
  std::optional<std::uint64_t> version;
  std::optional<std::uint64_t> set_aside;
  bool full = false;
  bool quick = false;
  bool publish = false;
  bool go_back = false;
  bool last_copy = false;
  bool accept_unproved_opening = false;
  bool accept_unproved_gap = false;
  bool yes = false;
  bool json = false;

  bool names_a_network() const { return !target.cluster.empty() || !target.config.empty(); }
};

// A restore that stops here goes on when it is run again with more memory.
Result<std::vector<Header>> ExecuteWithin(const BlockLimit& limit, Engine& engine,
                                          std::span<const BlockPointer> blocks) {
  for (const BlockPointer& block : blocks) {
    if (!limit.TakesOrdered(CostOf(block->transactions))) {
      return Error(Code::kInvalid,
                   "the block of version {} needs more than {} of memory: run the restore again "
                   "with as much --memory as the nodes have",
                   Number(block->version), FormatSize(limit.least_memory_bytes()));
    }
  }
  return ExecuteRun(engine, blocks);
}

// With no genesis, any version 0 will do.
Status CheckGenesisHeader(std::optional<Verifier>& verifier, const Header& header) {
  if (!verifier) return {};
  v1::Confirmation confirmation;
  ToMessage(header, *confirmation.mutable_header());
  Status checked = verifier->Check(confirmation).status();
  if (checked.code() != Code::kCorrupt) return checked;
  return Error(Code::kMismatch, "its ledger opened with another state than the genesis file's");
}

// Rule A7: no commit that was acknowledged before now is later than this.
Result<Committed> ReadFresh(const ClientOptions& nodes, const BackupMembers& members) {
  Client client(nodes);
  const Result<v1::GetHeaderReply> reply =
      client.Call(&v1::Ledger::Stub::GetHeader, v1::GetHeaderRequest());
  TF_TRY(
      reply.status().During("nothing was backed up, since no node could show that it is current"));
  // A change's own header names the old validators, so only the node can tell of its handover.
  TF_ASSIGN(const v1::NodeStatus status,
            client.Call(&v1::Ledger::Stub::GetStatus, v1::GetStatusRequest()));
  TF_TRY(members.SeekEpoch(Epoch{status.epoch()}));
  const v1::Confirmation& confirmation = reply->confirmation();
  if (!confirmation.has_certificate()) {
    TF_ASSIGN(const Header first, FromMessage(confirmation.header()));
    return Committed{.header = first};
  }
  TF_ASSIGN(const Certificate certificate, FromMessage(confirmation.certificate()));
  return CommittedOf(certificate);
}

// No proof shows that a version is the newest, so a follower is asked only as a last resort.
Result<Committed> ReadNewest(const Target& target, const BackupMembers& members) {
  const ClientOptions trusted = target.TrustedNodes();
  Result<Committed> newest = ReadFresh(trusted, members);
  if (newest.status().code() != Code::kDenied || trusted.nodes.size() == target.client.nodes.size())
    return newest;
  return ReadFresh(target.client, members);
}

Json NumberOrNull(std::optional<Version> version) {
  return version ? Json(Number(*version)) : Json();
}

Json ToJson(const BackupSummary& backup) {
  Json json = {{"name", backup.name},
               {"finished", backup.finished},
               {"version", Number(backup.version)},
               {"oldest_version", NumberOrNull(backup.oldest)},
               {"snapshot_version", NumberOrNull(backup.snapshot)},
               {"state_root", backup.header ? Json(ToHex(backup.header->state_root)) : Json()},
               {"bytes", backup.bytes}};
  if (!backup.damage.ok()) json["damage"] = backup.damage.message();
  if (!backup.gap.ok()) json["gap"] = backup.gap.message();
  return json;
}

std::string Describe(const BackupSummary& backup) {
  const bool kind_is_known = backup.header || (backup.finished && backup.damage.ok());
  const std::string_view kind = backup.snapshot ? "snapshot" : kind_is_known ? "incremental" : "";
  std::string line =
      fmt::format("{:<29}  {:<11}  {:>10}  ", backup.name, kind, FormatSize(backup.bytes));
  if (!backup.finished) return line + "unfinished: run `backup create` again";
  line += backup.oldest ? fmt::format("restores versions {} to {}", Number(*backup.oldest),
                                      Number(backup.version))
                        : "does not restore";
  for (const Status& problem : {backup.damage, backup.gap}) {
    if (!problem.ok()) line += "; " + problem.message();
  }
  return line;
}

// One run of one of the commands.
class BackupCommand {
 public:
  BackupCommand(const Arguments& arguments, const ProgramContext& program)
      : arguments_(arguments), program_(program) {}
  ~BackupCommand() { EndBar(); }

  // A store that was lost is the cause of whatever then seemed to be wrong with the backups.
  Status Run(Status (BackupCommand::*command)()) {
    Status status = (this->*command)();
    if (context_.remote) TF_TRY(context_.remote->Check());
    return status;
  }

  Status Create() {
    if (arguments_.backups.is_published())
      return Error(Code::kInvalid, "a published copy can only be read: give a folder or s3://");
    if (arguments_.data.empty() == !arguments_.names_a_network()) {
      return Error(Code::kInvalid,
                   "give --cluster or --config for a running node, or --data for a stopped one");
    }
    if (arguments_.set_aside && arguments_.data.empty()) {
      return Error(Code::kInvalid, "--set-aside reads a stopped node, so give --data");
    }
    const Status prepared = Prepare();
    // A job that never succeeds must raise the alert too.
    TellNode(nullptr);
    TF_TRY(prepared);
    context_.gave_up = [this](const Committed& later, const Committed& earlier) {
      if (!fence_) fence_ = FenceOfSource();
      return fence_->Voids(earlier) && !fence_->Voids(later);
    };
    context_.source_has_eras = [this] { return SourceHasEras(); };
    CreateOptions options{
        .full = arguments_.full, .since = ChosenVersion(), .quick = arguments_.quick};
    if (target_) {
      context_.read_current = [this] { return ReadNewest(*target_, members_); };
      context_.check_certificate = [this](const Committed& committed) {
        members_.SeekEpochOf(committed.header);
        return CheckCertified(committed);
      };
      return CreateFrom(RunningNodes(), options);
    }

    // The lock keeps a node from starting, and so from reusing the space that is being read.
    const Result<std::unique_ptr<DirectoryLock>> lock = disk_->Lock(arguments_.data);
    if (lock.status().code() == Code::kLocked) {
      return Error(Code::kLocked, "{} is in use: back up a running node with --cluster or --config",
                   arguments_.data);
    }
    TF_TRY(lock.status());
    EngineOptions data = ForThisProcess({.directory = arguments_.data});
    if (arguments_.set_aside) data.set_aside_through = Version{*arguments_.set_aside};
    data.confirm_earlier = ConfirmEarlier;
    TF_ASSIGN(const auto engine, Engine::OpenReadOnly(data, *disk_, *runtime_));
    if (const auto newest = engine->committed();
        newest && newest->header.version > Version{0} && newest->certificate.empty()) {
      SeekCertificate(data, newest->header);
    }
    members_.LearnFrom(*disk_, arguments_.data);
    context_.sync.pool.patience = Duration::zero();
    const ReplyRoom room(arguments_.memory_bytes);
    auto source = std::make_unique<EngineSource>(arguments_.data, *engine, room);
    return CreateFrom(OneSource(WithArchives(std::move(source), data, *disk_, *runtime_, room)),
                      options);
  }

  Status List() {
    TF_TRY(Prepare());
    TF_ASSIGN(const std::vector<BackupSummary> backups, ListBackups(context_));
    if (context_.remote) TF_TRY(context_.remote->Check());
    Print(backups);
    return {};
  }

  Status Verify() {
    TF_TRY(Prepare());
    Result<std::vector<BackupSummary>> verified = VerifyBackups(context_);
    if (verified.status().code() == Code::kCorrupt) TellNodeOfDamage();
    TF_ASSIGN(const std::vector<BackupSummary> backups, std::move(verified));
    Print(backups);
    if (arguments_.json) return {};
    if (!genesis_) {
      PrintLine("Every finished backup is whole. Give --genesis to check certificates too.");
    } else if (std::ranges::any_of(backups, &BackupSummary::proves_genesis)) {
      PrintLine("Every finished backup is whole and certified.");
    } else {
      PrintLine(fmt::format(
          "Every finished backup is whole and certified by the genesis file's validators, but {}.",
          kGenesisUnproved));
    }
    return {};
  }

  Status Restore() {
    if (arguments_.backups.is_published() && arguments_.genesis.empty() &&
        !arguments_.names_a_network()) {
      return Error(
          Code::kInvalid,
          "anyone could have made a published copy, so give --genesis, --config or --cluster");
    }
    TF_TRY(Prepare());
    RestoreOptions options{.version = ChosenVersion(), .go_back = arguments_.go_back};
    TF_ASSIGN(options.engine, Destination());
    const std::string& directory = options.engine.directory;
    members_.LearnFrom(*disk_, directory);
    context_.check_going_back = std::bind_front(&BackupCommand::CheckGoingBack, this);
    options.confirm_overwrite = [this](std::string_view consequence) {
      return Confirm(consequence, arguments_.yes);
    };
    if (!arguments_.last_copy) {
      options.check_unsaved = std::bind_front(&BackupCommand::CheckPeersKeep, this, directory);
    }
    options.before_discard = std::bind_front(replica::KeepCommitPoint, std::ref(*disk_), directory);
    CommitPoint awaited;
    options.before_finish = [&](const Restored& restored) -> Status {
      const auto [founders, handovers] = members_.known();
      TF_TRY(WriteHandovers(*disk_, directory, {restored.header.ledger, founders}, handovers));
      TF_ASSIGN(const std::uint64_t pin_mark, MarkOfNamedPin());
      TF_ASSIGN(awaited, replica::SettleRestoredNode(*disk_, directory, restored, options.go_back,
                                                     pin_mark, Epoch{handovers.size()}));
      return LiftHaltForDamage(directory);
    };
    TF_ASSIGN(const Restored restored, RestoreBackup(context_, options));
    EndBar();
    const Header& header = restored.header;
    if (arguments_.json) {
      PrintJson({{"version", Number(header.version)}, {"state_root", ToHex(header.state_root)}});
    } else {
      PrintLine(fmt::format("Restored version {} into {}, with state root {}",
                            Number(header.version), directory, ToHex(header.state_root)));
    }
    if (genesis_ && !restored.proves_genesis) runtime_->Log(Severity::kWarning, kGenesisUnproved);
    if (awaited) {
      runtime_->Log(Severity::kWarning,
                    fmt::format("the ledger reached version {}. A validator on this data waits for "
                                "a peer that holds that version, so the network cannot go on "
                                "without one. To give up the versions after {} instead, restore "
                                "every node with --go-back",
                                Number(*awaited), Number(header.version)));
    }
    return {};
  }

 private:
  // An archive has no certificate, but that of a directory around it proves its last version too.
  void SeekCertificate(EngineOptions options, const Header& last) {
    std::error_code ignored;
    std::filesystem::path folder = (std::filesystem::absolute(options.directory, ignored) / "")
                                       .lexically_normal()
                                       .parent_path();
    while (!options.set_aside_through && folder.filename() == "archive") {
      folder = folder.parent_path();
      options.directory = folder;
      const Result<std::string> certificate = CertificateIn(options, last);
      if (!certificate.ok()) {
        runtime_->Log(Severity::kWarning, certificate.status().During(options.directory).message());
        continue;
      }
      members_.LearnFrom(*disk_, options.directory);
      context_.read_current = [end = Committed{last, *certificate}] { return end; };
      return;
    }
    runtime_->Log(Severity::kWarning,
                  "the node kept no certificate of that version, so this backup verifies and "
                  "restores only with no genesis. The end of a later range may have one");
  }

  Result<std::string> CertificateIn(const EngineOptions& options, const Header& earlier) const {
    TF_ASSIGN(const auto engine, Engine::OpenReadOnly(options, *disk_, *runtime_));
    const std::optional<Committed> newest = engine->committed();
    if (!newest || newest->certificate.empty())
      return Error(Code::kNotFound, "it has no certificate");
    const std::unique_ptr<Source> source = WithArchives(
        std::make_unique<EngineSource>(options.directory, *engine), options, *disk_, *runtime_);
    TF_ASSIGN(const SnapshotHead own, source->Lease({earlier.version, newest->header.version}, {}));
    if (own.header != earlier)
      return Error(Code::kMismatch, "it has another history than its archive");
    if (newest->header == earlier) return newest->certificate;
    return ConfirmEarlier(*newest, earlier, own.path);
  }

  Status Prepare() {
    TF_ASSIGN(usable_bytes_, EngineMemory(arguments_.memory_bytes));
    if (arguments_.names_a_network()) {
      TF_ASSIGN(target_, ResolveTarget(arguments_.target));
      TF_ASSIGN(genesis_, target_->network.ToGenesis());
      members_ = BackupMembers(target_->network.cards);
    }
    if (!arguments_.genesis.empty()) {
      TF_ASSIGN(const Network network, LoadNetwork(arguments_.genesis, {}));
      TF_ASSIGN(genesis_, network.ToGenesis());
      members_ = BackupMembers(network.cards);
    }
    if (genesis_) verifier_.emplace(*genesis_);
    context_ = {.disk = disk_.get(),
                .runtime = runtime_.get(),
                .directory = arguments_.backups.name(),
                .sync = {.memory_bytes = usable_bytes_ / 4,
                         .requests = DefaultThreads(arguments_.memory_bytes) + 2,
                         .pool = {.patience = arguments_.target.timeout}},
                .room = ReplyRoom(arguments_.memory_bytes),
                .execute = std::bind_front(ExecuteWithin, BlockLimit(arguments_.memory_bytes)),
                .check_certificate = std::bind_front(&BackupCommand::CheckCertified, this),
                .succession_to = std::bind_front(&BackupMembers::SuccessionTo, &members_),
                .learn_succession = std::bind_front(&BackupMembers::Learn, &members_),
                .check_genesis = std::bind_front(CheckGenesisHeader, std::ref(verifier_)),
                .confirm_earlier = ConfirmEarlier,
                .has_own_certificate = HasOwnCertificate,
                // Every going back, and every round of permits, begins an era (A10).
                .era_of = [](const Committed& committed) { return EraOf(TermOf(committed)); },
                .show_progress = [this](const SyncProgress& progress) { Show(progress); },
                .on_damage = [this] { TellNodeOfDamage(); },
                .accept_unproved_opening = arguments_.accept_unproved_opening,
                .accept_unproved_gap = arguments_.accept_unproved_gap};
    TF_ASSIGN(context_.remote,
              arguments_.backups.OpenRemote(*runtime_, arguments_.target.timeout, *context_.room));
    TF_ASSIGN(context_.cipher, LoadBackupCipher(arguments_.encrypt_to, arguments_.key));
    context_.pack = true;
    return {};
  }

  Status CheckCertified(const Committed& committed) const {
    return genesis_ ? members_.Check(committed, genesis_->ledger_id) : Status();
  }

  // Eras came with release 0.3.1 and its data format. Its nodes do not run beside earlier ones.
  bool SourceHasEras() const {
    if (!target_) {
      const Result<MarkerFiles> marker = MarkerFiles::Read(*disk_, arguments_.data);
      constexpr std::uint32_t kDraftOfEarlierReleases = 3001;
      return marker.ok() && marker->format() >= 3 && marker->format() != kDraftOfEarlierReleases;
    }
    const Result<v1::NodeStatus> status =
        Client(target_->client).Call(&v1::Ledger::Stub::GetStatus, v1::GetStatusRequest());
    return status.ok() && strverscmp(status->process().release().c_str(), "0.3.1") >= 0;
  }

  // What the nodes that are backed up know to have been given up (A11).
  Fence FenceOfSource() const {
    if (!target_) {
      const Result<replica::FenceRecord> record =
          replica::SideFiles(*disk_, arguments_.data).Fences();
      return record.ok() ? record->agreed : Fence();
    }
    Fence fence;
    for (const Sighting& sighting : SurveyNetwork(*target_)) {
      fence = std::max(fence, FindFences(target_->network, sighting, std::nullopt).agreed);
    }
    return fence;
  }

  Status CheckGoingBack(Version version) {
    if (!target_) return CheckNotBelowHandover(members_.floor(), version);
    const std::string name = target_->config ? target_->client.nodes.front().name : "";
    const Locate locate = [&](const Member& member) {
      return member.endpoint.name == name ? target_->config : std::nullopt;
    };
    const std::vector<Sighting> sightings =
        SurveyNewestEpoch(target_->network, locate, [&] { return SurveyNetwork(*target_); });
    TF_TRY(CheckNotBelowHandover(
        std::max(members_.floor(), target_->network.cards->chain().floor()), version));
    // Another closer may be one that the permits will leave out.
    for (const Sighting& sighting : sightings) {
      if (sighting.member->endpoint.name != name) continue;
      TF_ASSIGN(const auto closing, FindClosing(target_->network, sighting, target_->config));
      if (closing) return CheckNotBelowClosing(name, *closing, version);
    }
    return {};
  }

  // Rule H1. The node is stopped, so no peer can be relying on what it holds.
  Status CheckPeersKeep(const std::string& directory, const Unsaved& unsaved) const {
    if (unsaved.kind == Unsaved::Kind::kOtherHistory) {
      return Error(Code::kDenied,
                   "{} holds another history than the backups. Back it up, and give --last-copy",
                   directory);
    }
    std::string second;
    if (arguments_.data.empty()) {
      TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*target_->config));
      second = SecondHaltDirectoryOf(config);
    }
    TF_ASSIGN(const std::optional<HaltRecord> halt,
              replica::ReadEitherHaltRecord(*disk_, directory, second));
    TF_TRY(CheckResyncOfHalt(halt, {}));
    Stake stake{Stake::Kind::kUnknown};
    if (unsaved.kind == Unsaved::Kind::kVersions) {
      stake = {Stake::Kind::kVersions, {unsaved.first, unsaved.last}, unsaved.header};
    }
    const Status held = target_ ? CheckPeersHold(*target_, stake) : CheckHeldElsewhere(stake, {});
    return held.During("the backups do not hold all that is there");
  }

  // A terminal gets a bar that is redrawn, and a log gets a line now and then.
  void Show(const SyncProgress& progress) {
    constexpr Duration kLogEvery = std::chrono::seconds(5);
    if (isatty(STDERR_FILENO) != 0) {
      ShowProgress(ProgressBar(progress.done, progress.total) + " " + FormatProgress(progress));
      bar_shown_ = true;
    } else if (runtime_->Now() >= logged_ + kLogEvery) {
      ShowProgress(FormatProgress(progress));
      logged_ = runtime_->Now();
    }
  }

  void EndBar() {
    if (std::exchange(bar_shown_, false)) EndProgress();
  }

  std::optional<Version> ChosenVersion() const {
    if (!arguments_.version) return std::nullopt;
    return Version{*arguments_.version};
  }

  Sources RunningNodes() const {
    const ExportOptions options{.room = ReplyRoom(arguments_.memory_bytes),
                                .lease_holder = LeaseHolderFor(context_.directory)};
    Sources sources;
    for (const Endpoint& node : target_->client.nodes) {
      sources.push_back(
          NewRemoteSource(node.name, NewExportCall(node, target_->client.identity, options)));
    }
    std::ranges::shuffle(sources, std::mt19937_64(runtime_->Random()));
    return sources;
  }

  Status CreateFrom(Sources sources, const CreateOptions& options) {
    // A large reply is copied several times in a moment, and each copy that is freed must go at
    // once.
    const EagerPurging purging;
    context_.sync.pool.invalid_is_final = true;
    const Result<BackupSummary> backup = CreateBackup(context_, std::move(sources), options);
    EndBar();
    // A run that fails may have added backups too.
    const Status indexed = UpdateIndex(/*may_begin=*/backup.ok());
    TF_TRY(backup.status());
    TF_TRY(indexed);
    TellNode(&*backup);
    PrintLine(arguments_.json ? FormatJson(ToJson(*backup)) : Describe(*backup));
    return {};
  }

  // Without a backup, it leaves any note that is there.
  void TellNode(const BackupSummary* saved) const {
    if (!target_ || !target_->config) return;
    const auto tell = [&]() -> Status {
      TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*target_->config));
      BackupNote note{.time_ms = began_ms_};
      const Result<BackupNote> last = ReadBackupNote(config);
      if (saved == nullptr) return last.ok() ? Status() : WriteBackupNote(config, note);
      if (saved->header) note.saved = {*saved->oldest, saved->version, HeaderHash(*saved->header)};
      if (note.saved && config.prunes_only_backed_up) {
        TF_ASSIGN(const CommitPoint first,
                  FirstVouchedFor(*saved, last.ok() ? *last : BackupNote()));
        if (first) note.saved->first = *first;
        if (!first) note.saved.reset();
      }
      return WriteBackupNote(config, note);
    };
    if (const Status told = tell(); !told.ok() && saved != nullptr)
      runtime_->Log(Severity::kWarning,
                    told.During("the node will not know of this backup").message());
  }

  // A run vouches for what it has read back, and for what the last note did if the files are there.
  Result<CommitPoint> FirstVouchedFor(const BackupSummary& saved, const BackupNote& last) const {
    const CommitPoint read_back = arguments_.quick ? std::nullopt : saved.oldest;
    if (!last.saved) return read_back;
    TF_ASSIGN(const std::vector<BackupSummary> backups, ListBackups(context_));
    const auto listed = std::ranges::find(backups, saved.name, &BackupSummary::name);
    if (listed == backups.end() || !listed->oldest) return read_back;
    const Version inherited = std::max(*listed->oldest, last.saved->first);
    return CommitPoint(std::min(inherited, read_back.value_or(inherited)));
  }

  // Names do not show the damage, so the node must prune nothing more until a run has read it back.
  void TellNodeOfDamage() const {
    if (!target_ || !target_->config) return;
    const auto tell = [&]() -> Status {
      TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*target_->config));
      const Result<BackupNote> last = ReadBackupNote(config);
      if (!last.ok() || !last->saved) return {};
      return WriteBackupNote(config, {.time_ms = last->time_ms});
    };
    if (const Status told = tell(); !told.ok())
      runtime_->Log(Severity::kWarning, told.During("the node will not know of damage").message());
  }

  Status UpdateIndex(bool may_begin) const {
    const std::shared_ptr<backup::Store> store = context_.OpenStore();
    const bool is_wanted = may_begin && (context_.remote || arguments_.publish);
    if (!is_wanted && !store->Size(JoinPath(context_.directory, backup::kIndexFile)).ok())
      return {};
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, store->Hold(context_.directory));
    return backup::WriteIndex(*store, context_.directory);
  }

  // Changes only how this process runs an engine, and nothing about what it leaves on disk.
  EngineOptions ForThisProcess(EngineOptions options) const {
    options.memory_bytes = usable_bytes_ / 4 * 3;
    options.threads = DefaultThreads(arguments_.memory_bytes);
    options.scrub_bytes_per_second = 0;
    // What it only reads was written with a node's memory. A frame is held once, unlike a reply.
    options.open_state = [open = program_.open_state ? program_.open_state : OpenBuiltInState,
                          room = ReplyRoom(arguments_.memory_bytes)](StateOptions state) {
      if (state.read_only) state.most_replayed_bytes = 2 * room.most_bytes();
      return open(state);
    };
    return options;
  }

  // Only going back needs it, and a bare directory has none.
  Result<std::uint64_t> MarkOfNamedPin() const {
    if (!arguments_.go_back || !arguments_.data.empty()) return std::uint64_t{0};
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*target_->config));
    if (config.pin.empty()) return std::uint64_t{0};
    TF_ASSIGN(const Path pin, FindPin(config, target_->network));
    return replica::MarkPinToOverride(*disk_, *runtime_, pin);
  }

  // That damage has been replaced. Any other halt is evidence, and stays for the operator.
  Status LiftHaltForDamage(const std::string& directory) const {
    std::string second;
    if (arguments_.data.empty()) {
      TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*target_->config));
      second = SecondHaltDirectoryOf(config);
    }
    const auto halt = replica::ReadEitherHaltRecord(*disk_, directory, second);
    if (!halt.ok() || !*halt || (*halt)->reason != HaltReason::kDamaged) return {};
    TF_TRY(ClearHaltRecord(*disk_, directory));
    return replica::ClearSecondHaltRecord(*disk_, second);
  }

  Result<EngineOptions> Destination() const {
    EngineOptions options{.directory = arguments_.data};
    if (options.directory.empty()) {
      if (!target_ || !target_->config) {
        return Error(Code::kInvalid,
                     "say where to restore: --data, --config, or --cluster with --node");
      }
      TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*target_->config));
      TF_TRY(CheckStorage(config, target_->network));
      TF_ASSIGN(options, EngineOptionsOf(config));
    }
    if (genesis_) {
      options.ledger = genesis_->LedgerHash();
      options.validators = genesis_->ValidatorsHash();
    }
    return ForThisProcess(std::move(options));
  }

  void Print(const std::vector<BackupSummary>& backups) {
    EndBar();
    Json list = Json::array();
    for (const BackupSummary& backup : backups) {
      list.push_back(ToJson(backup));
      if (!arguments_.json) PrintLine(Describe(backup));
    }
    if (arguments_.json) PrintJson({{"backups", list}});
  }

  const Arguments& arguments_;
  const ProgramContext& program_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime(NewLogSink(Severity::kWarning));
  const std::unique_ptr<Disk> disk_ = NewRealDisk();
  const std::uint64_t began_ms_ = WallClockMs();
  std::uint64_t usable_bytes_ = 0;
  std::optional<Target> target_;
  std::optional<Genesis> genesis_;
  BackupMembers members_;
  std::optional<Verifier> verifier_;
  std::optional<Fence> fence_;
  BackupContext context_;
  bool bar_shown_ = false;
  Time logged_ = runtime_->Now();
};

Arguments& Bind(Command& command, const ProgramContext& program, Status (BackupCommand::*run)()) {
  auto arguments = std::make_shared<Arguments>();
  command.AddFlag("--json", arguments->json, "Print JSON");
  command.Run([arguments, &program, run] { return BackupCommand(*arguments, program).Run(run); });
  return *arguments;
}

void AddProvingOptions(Command& command, Arguments& arguments) {
  AddTargetOptions(command, arguments.target);
  command.Add("--genesis", arguments.genesis, "Check certificates against this genesis file")
      .Named("FILE");
  command.Add("--key", arguments.key, "The secret key of encrypted backups").Named("FILE");
  command.AddSize("--memory", arguments.memory_bytes, "The bound on the whole process");
}

void AddReadingOptions(Command& command, Arguments& arguments) {
  command.AddFlag("--accept-unproved-opening", arguments.accept_unproved_opening,
                  "Go ahead even if nothing proves the backup's opening state");
  command.AddFlag("--accept-unproved-gap", arguments.accept_unproved_gap,
                  "Go ahead with versions below a gap, though they may be of another history");
  AddProvingOptions(command, arguments);
}

}  // namespace

void AddBackupCommands(Command program, const ProgramContext& context) {
  Command backup = program.Group("backup", "Create, list and verify backups");

  Command create = backup.Subcommand("create", "Back up what has been committed since the last");
  Arguments& creating = Bind(create, context, &BackupCommand::Create);
  creating.backups.AddOptions(create, "--to", "A folder, made if needed, or s3://BUCKET/PREFIX");
  create.Add("--data", creating.data, "Read a stopped node's data").Named("DIR");
  create.AddFlag("--full", creating.full, "Add a snapshot, so that restores replay less");
  create.AddFlag("--quick", creating.quick, "Check earlier backups' files by name, and read none");
  create.AddFlag("--publish", creating.publish,
                 "Keep an index in the folder, for restores over HTTPS");
  create.Add("--encrypt-to", creating.encrypt_to, "Encrypt them to this public key").Named("KEY");
  create.Add("--since", creating.version, "Keep every version from this one on").Named("VERSION");
  create
      .Add("--set-aside", creating.set_aside,
           "Read the history that is set aside up to this version")
      .Named("VERSION");
  AddProvingOptions(create, creating);

  Command list = backup.Subcommand("list", "Show the backups and the versions that they restore");
  Bind(list, context, &BackupCommand::List).backups.AddOptions(list, "PLACE", kPlaceHelp);

  Command verify = backup.Subcommand("verify", "Read and prove every file of every backup");
  Arguments& verifying = Bind(verify, context, &BackupCommand::Verify);
  verifying.backups.AddOptions(verify, "PLACE", kPlaceHelp);
  AddReadingOptions(verify, verifying);

  Command restore = program.Subcommand("restore", "Rebuild a stopped node's data from a backup");
  Arguments& restoring = Bind(restore, context, &BackupCommand::Restore);
  restoring.backups.AddOptions(restore, "--from", kPlaceHelp);
  restore.Add("--data", restoring.data, "Where to restore, if no node is named").Named("DIR");
  restore.Add("--version", restoring.version, "By default, the newest that is backed up")
      .Named("VERSION");
  restore.AddFlag("--go-back", restoring.go_back, "Give up every later version of the ledger");
  restore.AddFlag("--last-copy", restoring.last_copy,
                  "Go ahead even if no backup or peer keeps the history that this deletes");
  restore.AddFlag("--yes", restoring.yes, "Discard data, or go back, without asking");
  AddReadingOptions(restore, restoring);
}

}  // namespace tallyfold
