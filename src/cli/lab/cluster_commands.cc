// `tallyfold cluster`: whole networks on this machine, or this machine's share of one.

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <memory>
#include <thread>

#include "base/check.h"
#include "base/text.h"
#include "cli/common/rules_options.h"
#include "cli/lab/cluster_change.h"
#include "cli/operator/card_change.h"
#include "cli/operator/outlook.h"
#include "cli/operator/permits.h"
#include "cli/operator/survey.h"
#include "cli/program.h"
#include "lab/cluster/launcher.h"
#include "lab/cluster/layout.h"
#include "lab/thin/key_index.h"
#include "lab/thin/thin_disk.h"
#include "node/config/card_files.h"
#include "node/config/member_setup.h"
#include "node/config/target.h"
#include "node/host/console.h"
#include "node/host/process.h"
#include "rpc/client/grpc_library.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Members = std::vector<const Member*>;

// While this file is in a cluster directory, its members are started with --allow-faults.
constexpr std::string_view kAllowFaultsFile = "allow-faults";
// A cluster that was made with --thin has this file, which its members get as --thin-disk.
constexpr std::string_view kThinIndexFile = "thin-index";

struct ClusterArguments {
  std::string directory;
  std::string name;
  std::string role;
  ClusterShape shape;  // Without its rules.
  RulesArguments rules;
  std::string hosts;
  std::string follower_hosts;
  std::string stub_hosts;
  PermitOptions permitting;
  Duration timeout = 10min;
  bool allow_faults = false;
  bool thin = false;
  bool no_wait = false;
  bool last_copy = false;
  bool json = false;
};

class Cluster {
 public:
  static Result<Cluster> Open(const Path& directory) {
    if (!IsCluster(directory)) {
      return Error(Code::kNotFound, "{} holds no cluster: `cluster up` makes one",
                   directory.string());
    }
    ConfigureGrpc();
    Cluster cluster;
    cluster.directory = AbsolutePath(directory);
    TF_ASSIGN(cluster.network, LoadClusterNetwork(directory));
    return cluster;
  }

  Path DirectoryOf(const Member& member) const { return directory / member.endpoint.name; }
  Path ConfigOf(const Member& member) const { return DirectoryOf(member) / kConfigFile; }

  Members All() const {
    Members members;
    for (const Member& member : network.members) members.push_back(&member);
    return members;
  }

  Members Local() const {
    Members members = All();
    std::erase_if(members, [this](const Member* member) { return !Exists(ConfigOf(*member)); });
    return members;
  }

  Result<const Member*> FindLocal(const std::string& name) const {
    TF_ASSIGN(const NodeId id, network.Find(name));
    const Member& member = network.members[Number(id)];
    if (Exists(ConfigOf(member))) return &member;
    return Error(Code::kNotFound, "{} runs on another host, at {}", name, member.endpoint.address);
  }

  Status MakeDataDirectory(const Member& member) const {
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(ConfigOf(member)));
    // The volume that holds the configuration is evidently mounted.
    if (config.data_dir.parent_path() != DirectoryOf(member)) return {};
    return MakeDirectories(config.data_dir);
  }

  // The kind that its members use.
  Result<std::unique_ptr<Disk>> OpenDisk() const {
    const Path index = directory / kThinIndexFile;
    if (!Exists(index)) return NewRealDisk();
    return thin::NewThinDisk(NewRealDisk(), index);
  }

  Status Start(const Member& member) const {
    TF_TRY(MakeDataDirectory(member));
    std::vector<std::string> arguments = {"node", "--config", ConfigOf(member).string()};
    if (Exists(directory / kAllowFaultsFile)) arguments.emplace_back("--allow-faults");
    if (const Path index = directory / kThinIndexFile; Exists(index)) {
      arguments.insert(arguments.end(), {"--thin-disk", index.string()});
    }
    return StartProcess(DirectoryOf(member), arguments);
  }

  Status Stop(const Members& members) const {
    std::vector<Path> directories;
    for (const Member* member : members) directories.push_back(DirectoryOf(*member));
    return StopProcesses(directories);
  }

  Path directory;
  Network network;
};

Status ExitOf(const Cluster& cluster, const Member& member) {
  const Path path = LogPath(cluster.DirectoryOf(member));
  const Result<std::string> log = ReadLocalFile(path);
  std::string_view last = log.ok() ? std::string_view(*log) : "";
  if (last.ends_with('\n')) last.remove_suffix(1);
  last.remove_prefix(last.rfind('\n') + 1);
  return Error(Code::kUnavailable, "{} exited. {} ends: {}", member.endpoint.name, path.string(),
               last);
}

// Each validator's start ends the stub's term, so one may serve just before the next term begins.
Members BetweenTerms(const Cluster& cluster, const Members& members) {
  const std::vector<Sighting> sightings = Survey(cluster.directory, members);
  std::uint64_t term = 0;
  for (const Sighting& sighting : sightings) {
    if (sighting.member->role == Role::kStub) term = std::max(term, sighting.status.term());
  }
  Members between;
  for (const Sighting& sighting : sightings) {
    if (sighting.member->role != Role::kStub && sighting.status.term() != term) {
      between.push_back(sighting.member);
    }
  }
  return between;
}

Status AwaitServing(const Cluster& cluster, const Members& members, Duration timeout) {
  Members waiting = members;
  const Clock::time_point began = Clock::now();
  Clock::time_point next_report = began + 3s;
  // A stub on another host may not have been started yet.
  const bool has_stub = std::ranges::count(waiting, Role::kStub, &Member::role) > 0;
  for (;;) {
    std::map<std::string, int> counts;
    for (const Sighting& sighting : Survey(cluster.directory, std::exchange(waiting, {}))) {
      const std::string state =
          has_stub && !sighting.status.stall().empty() ? "stalled" : sighting.state;
      if (state == "serving" || state == "ordering" || state == "standby") continue;
      if (state == "down") return ExitOf(cluster, *sighting.member);
      if (state == "halted") {
        return Error(Code::kHalted, "{}: {}", sighting.status.name(), sighting.status.reason());
      }
      waiting.push_back(sighting.member);
      ++counts[state];
    }
    if (waiting.empty() && has_stub) {
      waiting = BetweenTerms(cluster, members);
      counts["between terms"] = static_cast<int>(waiting.size());
    }
    if (waiting.empty()) return {};
    std::string summary;
    for (const auto& [state, count] : counts) summary += fmt::format(", {} {}", count, state);
    summary.erase(0, 2);
    if (Clock::now() - began > timeout) {
      return Error(Code::kNotReady, "not every node serves yet ({}), and they are left running",
                   summary);
    }
    if (Clock::now() > next_report) {
      PrintNote(fmt::format("Waiting: {}", summary));
      next_report = Clock::now() + 5s;
    }
    // Each look costs every waiting node a handshake, so large clusters are asked less often.
    std::this_thread::sleep_for(30ms + 5ms * waiting.size());
  }
}

Result<ClusterShape> ShapeOf(const ClusterArguments& arguments) {
  ClusterShape shape = arguments.shape;
  TF_ASSIGN(shape.rules, arguments.rules.Parse());
  return shape;
}

Status MakeThin(const Cluster& cluster, bool existed) {
  const Path index = cluster.directory / kThinIndexFile;
  if (Exists(index)) return {};
  if (existed) {
    return Error(Code::kMismatch, "{} has no {}: --thin needs a new directory",
                 cluster.directory.string(), kThinIndexFile);
  }
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "index", DefaultThreads());
  return thin::KeyIndex::Write(*NewRealDisk(), index, cluster.network.opening, workers);
}

Status Up(const ClusterArguments& arguments) {
  TF_ASSIGN(const ClusterShape shape, ShapeOf(arguments));
  const bool existed = IsCluster(arguments.directory);
  if (!existed) TF_TRY(CreateLocalCluster(arguments.directory, shape));
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  if (existed) TF_TRY(CheckSameShape(cluster.directory, cluster.network, shape));
  const Members local = cluster.Local();
  if (local.empty()) {
    return Error(Code::kInvalid, "{} holds no member: start each host's own directory",
                 arguments.directory);
  }
  if (arguments.thin) TF_TRY(MakeThin(cluster, existed));
  const Path flag = cluster.directory / kAllowFaultsFile;
  if (std::error_code ignored; !arguments.allow_faults) std::filesystem::remove(flag, ignored);
  if (arguments.allow_faults && !Exists(flag)) TF_TRY(WriteNewFile(flag, ""));

  Members started;
  Status status;
  for (const Member* member : local) {
    if (!status.ok() || RunningProcess(cluster.DirectoryOf(*member))) continue;
    status = cluster.Start(*member);
    started.push_back(member);
  }
  if (status.ok() && !arguments.no_wait) status = AwaitServing(cluster, local, arguments.timeout);
  if (!status.ok()) {
    // A node that is halted or still syncing is worth looking at. Half a cluster is not.
    const bool running = status.code() == Code::kHalted || status.code() == Code::kNotReady;
    if (!running) TF_TRY(cluster.Stop(started));
    return status;
  }
  PrintNote(fmt::format("{} {} members in {}. {} is at {}.",
                        arguments.no_wait ? "Started" : "Serving with", local.size(),
                        arguments.directory, local[0]->endpoint.name, local[0]->endpoint.address));
  return {};
}

Result<Json> ToJson(const Cluster& cluster, const Sighting& sighting) {
  const Member& member = *sighting.member;
  const v1::NodeStatus& status = sighting.status;
  Json json = {{"name", member.endpoint.name},
               {"pid", sighting.pid ? Json(*sighting.pid) : Json()}};
  NodeConfig config;
  if (sighting.local) {
    TF_ASSIGN(config, LoadNodeConfig(cluster.ConfigOf(member)));
  }
  const auto text_or_null = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  if (member.role == Role::kStub) {
    json.update({{"state", sighting.state}, {"term", status.term()}});
  } else {
    const bool committed = status.has_version();
    json.update({{"data_dir", text_or_null(config.data_dir)},
                 {"state", sighting.state},
                 {"version", committed ? Json(status.version()) : Json()},
                 {"state_root", committed ? Json(ToHex(status.header().state_root())) : Json()},
                 {"role", RoleName(member.role)},
                 {"reason", status.reason()}});
  }
  json["address"] = member.endpoint.address;
  json["monitor"] = text_or_null(config.monitor.listen);
  return json;
}

std::string StatusPageOf(const Cluster& cluster, const Member& member) {
  const Result<NodeConfig> config = LoadNodeConfig(cluster.ConfigOf(member));
  if (!config.ok() || config->monitor.listen.empty()) return "-";
  return (config->monitor.key.empty() ? "http://" : "https://") + config->monitor.listen;
}

void PrintTable(const Cluster& cluster, const std::vector<Sighting>& sightings) {
  const auto row = [](const auto&... cells) {
    PrintLine(fmt::format("{:8} {:>8}  {:16} {:23} {:11} {:>8}  {}", cells...));
  };
  row("NAME", "PID", "ADDRESS", "STATUS PAGE", "STATE", "VERSION", "STATE ROOT");
  for (const Sighting& sighting : sightings) {
    const v1::NodeStatus& status = sighting.status;
    std::string detail = ToHex(status.header().state_root()).substr(0, 16);
    if (!status.reason().empty()) detail += "  " + Quote(status.reason());
    row(sighting.member->endpoint.name, sighting.pid ? std::to_string(*sighting.pid) : "-",
        sighting.member->endpoint.address, StatusPageOf(cluster, *sighting.member), sighting.state,
        status.has_version() ? std::to_string(status.version()) : "-", detail);
  }
}

Status ShowStatus(const ClusterArguments& arguments) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  const std::vector<Sighting> sightings = Survey(cluster.directory, cluster.All());
  if (!arguments.json) {
    PrintTable(cluster, sightings);
    return {};
  }
  Json json = {{"nodes", Json::array()}, {"stubs", Json::array()}};
  for (const Sighting& sighting : sightings) {
    TF_ASSIGN(Json entry, ToJson(cluster, sighting));
    json[sighting.member->role == Role::kStub ? "stubs" : "nodes"].push_back(std::move(entry));
  }
  PrintJson(json);
  return {};
}

Status StartOne(const ClusterArguments& arguments) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  TF_ASSIGN(const Member* member, cluster.FindLocal(arguments.name));
  TF_TRY(cluster.Start(*member));
  // A mistake in its files would otherwise show only in the log of a process that has gone.
  TF_ASSIGN(const std::unique_ptr<Disk> disk, cluster.OpenDisk());
  return LoadMemberSetup(cluster.ConfigOf(*member), disk.get()).status();
}

Status StopOne(const ClusterArguments& arguments) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  TF_ASSIGN(const Member* member, cluster.FindLocal(arguments.name));
  TF_TRY(cluster.Stop({member}));
  if (member->role == Role::kFollower) return {};
  Members voices = cluster.All();
  std::erase_if(voices, [member](const Member* other) { return other->role != member->role; });
  if (const auto why = WhyCommitsStop(Survey(cluster.directory, voices), *member)) {
    PrintNote(fmt::format("Nothing can commit now: {}.", *why));
  }
  return {};
}

Status RefuseStub(const Member& member) {
  if (member.role != Role::kStub) return {};
  return Error(Code::kInvalid,
               "the stubs are changed in genesis.toml, and `tallyfold renew` replaces a TLS key");
}

// A stub refuses a change while a node that it needs is slow, or has only just begun to serve. That
// is the likely cause if every validator runs, and there is one to spare.
Status SubmitOnceHeard(const Path& directory, const ClusterChange& change, Duration timeout) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(directory));
  const auto is_down = [&](const Member* member) {
    return member->role == Role::kValidator && !RunningProcess(cluster.DirectoryOf(*member));
  };
  const bool may_pass =
      cluster.network.Count(Role::kValidator) > 3 && std::ranges::none_of(cluster.Local(), is_down);
  const Clock::time_point deadline =
      Clock::now() + std::min<Duration>(timeout, may_pass ? 30s : 5s);
  for (;; std::this_thread::sleep_for(200ms)) {
    Status status = change.Submit(timeout);
    if (status.code() != Code::kInvalid || Clock::now() > deadline) return status;
  }
}

// As each operator would.
Status ListFollowers(const Cluster& cluster) {
  TF_TRY(ReplaceFile(cluster.directory / kFollowersFile, FormatFollowers(cluster.network)));
  TF_ASSIGN(const Target target, ResolveTarget({.cluster = cluster.directory}));
  for (const Member* member : cluster.Local()) {
    if (!RunningProcess(cluster.DirectoryOf(*member))) continue;
    TF_ASSIGN(const bool reached, ReloadIfRunning(target.client.Only(member->endpoint)));
    if (!reached) SignalProcess(cluster.DirectoryOf(*member), SIGHUP);
  }
  return {};
}

Status Unlist(const Path& directory, const std::string& name) {
  TF_ASSIGN(Cluster cluster, Cluster::Open(directory));
  std::erase_if(cluster.network.entries,
                [&](const Member& one) { return one.endpoint.name == name; });
  return ListFollowers(cluster);
}

Status AwaitValidating(const Path& directory, const std::string& name, Duration timeout) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(directory));
  TF_ASSIGN(const Member* member, cluster.FindLocal(name));
  const Clock::time_point deadline = Clock::now() + timeout;
  for (; Clock::now() < deadline; std::this_thread::sleep_for(30ms)) {
    TF_TRY(AwaitServing(cluster, {member}, timeout));
    v1::NodeStatus status = Survey(cluster.directory, {&member, 1})[0].status;
    auto& gauges = *status.mutable_gauges();
    if (gauges["validates"] == 1 && gauges["healed"] == 1) return {};
  }
  return Error(Code::kNotReady, "the change holds, but {} does not vote yet", name);
}

Status Add(const ClusterArguments& arguments) {
  TF_ASSIGN(Cluster cluster, Cluster::Open(arguments.directory));
  const bool validates = arguments.role == RoleName(Role::kValidator);
  Members models = cluster.Local();
  std::erase_if(models, [](const Member* member) { return member->role != Role::kValidator; });
  if (models.empty())
    return Error(Code::kInvalid, "{} holds no validator to list a follower", arguments.directory);
  TF_ASSIGN(const Member added,
            CreateFollower(cluster.directory, cluster.network, *models[0], validates ? "v" : "f"));
  const std::string& name = added.endpoint.name;
  cluster.network.entries.push_back(added);
  TF_TRY(ListFollowers(cluster));
  TF_TRY(cluster.Start(added));
  PrintLine(name);
  TF_TRY(AwaitServing(cluster, {&added}, arguments.timeout));
  if (!validates) return {};
  TF_ASSIGN(const ClusterChange change, ClusterChange::OfMembers(cluster.directory, {name}, {}));
  TF_TRY(SubmitOnceHeard(cluster.directory, change, arguments.timeout)
             .During("promoting the follower " + name));
  TF_TRY(Unlist(cluster.directory, name));
  return AwaitValidating(cluster.directory, name, arguments.timeout);
}

// A newcomer may still be copying the older history.
Status AwaitOtherHolders(const ClusterChange& change) {
  const Clock::time_point deadline = Clock::now() + 60s;
  for (;; std::this_thread::sleep_for(200ms)) {
    Status status = change.CheckHistoryStays();
    if (status.ok() || Clock::now() > deadline) return status;
  }
}

Status Remove(const ClusterArguments& arguments) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  TF_ASSIGN(const Member* member, cluster.FindLocal(arguments.name));
  TF_TRY(RefuseStub(*member));
  if (member->role == Role::kValidator) {
    TF_ASSIGN(const ClusterChange change,
              ClusterChange::OfMembers(cluster.directory, {}, {arguments.name}));
    if (!arguments.last_copy) TF_TRY(AwaitOtherHolders(change));
    TF_TRY(SubmitOnceHeard(cluster.directory, change, arguments.timeout));
  } else if (!arguments.last_copy) {
    TF_ASSIGN(const Target target, ResolveNewest({.cluster = cluster.directory}));
    TF_TRY(CheckHistoryStaysWithout(target, arguments.name));
  }
  TF_TRY(cluster.Stop({member}));
  if (member->role == Role::kFollower) TF_TRY(Unlist(cluster.directory, arguments.name));
  PrintNote(fmt::format("Removed {}. Its keys and data are still in {}.", arguments.name,
                        (cluster.directory / arguments.name).string()));
  return {};
}

Status ReplaceKeys(const Path& directory, const std::string& name, Duration timeout) {
  TF_ASSIGN(const ClusterChange change, ClusterChange::OfKey(directory, name));
  TF_TRY(SubmitOnceHeard(directory, change, timeout));
  const Path own = directory / name;
  const bool was_running = RunningProcess(own).has_value();
  TF_TRY(StopProcesses({&own, 1}));
  TF_TRY(change.Rekey());
  if (!was_running) return {};
  TF_TRY(StartOne({.directory = directory, .name = name}));
  return AwaitValidating(directory, name, timeout);
}

// A member saves a card once it has dropped the links under the certificate before it.
Status AwaitCard(const Cluster& cluster, const Card& card, Duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  for (const Member* member : cluster.Local()) {
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(cluster.ConfigOf(*member)));
    while (RunningProcess(cluster.DirectoryOf(*member))) {
      TF_ASSIGN(const News saved, LoadNews(SavedCardsOf(config)));
      if (std::ranges::count(saved.cards, card.signature, &Card::signature) > 0) break;
      if (Clock::now() > deadline)
        return Error(Code::kNotReady, "{} has yet to save the new card", config.name);
      std::this_thread::sleep_for(30ms);
    }
  }
  return {};
}

Status Rotate(const ClusterArguments& arguments) {
  TF_ASSIGN(const Cluster before, Cluster::Open(arguments.directory));
  const auto replace_keys = [&] {
    return ReplaceKeys(before.directory, arguments.name, arguments.timeout);
  };
  // Between the change and its new card, no member has that name.
  if (Exists(before.directory / arguments.name / kNewKeysDirectory)) return replace_keys();
  TF_ASSIGN(const Member* member, before.FindLocal(arguments.name));
  TF_TRY(RefuseStub(*member));
  if (member->role == Role::kValidator) return replace_keys();
  if (!RunningProcess(before.DirectoryOf(*member))) {
    return Error(Code::kUnavailable, "{} must be running, to tell the others", arguments.name);
  }
  TF_ASSIGN(const TlsIdentity identity, GenerateTlsIdentity(arguments.name));
  TF_ASSIGN(const bool taken,
            ChangeCard({.config = before.ConfigOf(*member)}, {.identity = identity}));
  if (!taken) SignalProcess(before.DirectoryOf(*member), SIGHUP);
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  return AwaitCard(cluster, cluster.network.cards->Find(*member->key), arguments.timeout);
}

Status Permit(const ClusterArguments& arguments) {
  TF_ASSIGN(const Cluster cluster, Cluster::Open(arguments.directory));
  for (const Member* member : cluster.Local()) TF_TRY(cluster.MakeDataDirectory(*member));
  return PermitCluster(cluster.directory, cluster.network, arguments.permitting);
}

// It reads no configuration, so a cluster whose files have been spoilt can still be stopped.
Status Down(const ClusterArguments& arguments) {
  std::error_code error;
  const std::filesystem::directory_iterator entries(arguments.directory, error);
  if (error)
    return Error(Code::kNotFound, "cannot list {}: {}", arguments.directory, error.message());
  return StopProcesses(std::vector<Path>(begin(entries), end(entries)));
}

Status Plan(const ClusterArguments& arguments) {
  const auto split = [](const std::string& list) -> std::vector<std::string> {
    return absl::StrSplit(list, absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty());
  };
  const Hosts hosts{split(arguments.hosts), split(arguments.follower_hosts),
                    split(arguments.stub_hosts)};
  TF_ASSIGN(const ClusterShape shape, ShapeOf(arguments));
  TF_ASSIGN(const auto shares, PlanCluster(arguments.directory, shape, hosts));
  for (const Path& share : shares) PrintLine(share.string());
  PrintNote("Copy each directory to its host, and there run: tallyfold cluster up --dir DIR");
  return {};
}

void AddShapeOptions(Command& command, ClusterShape& shape) {
  command.Add("--validators", shape.validators, "How many vote (4)").Between(1, kMaxValidators);
  command.Add("--followers", shape.followers, "How many only follow (0)").Between(0, 1'000);
  command.Add("--base-port", shape.base_port, "Each member takes two ports from here on")
      .Between(1, UINT16_MAX);
  command.AddSize("--memory", shape.memory_bytes, "The bound on each process (512MiB)");
  command.Add("--threads", shape.threads, "Each node's worker threads").Between(1, 256);
  command
      .Add("--ledger", shape.ledger_id,
           "The ledger id (random, or tallyfold-dev for up with no --rules)")
      .Named("ID");
  command.Add("--accounts", shape.accounts, "Open this many accounts at genesis");
  command.Add("--records", shape.records, "Put this many 512-byte records at genesis");
  command.Add("--name-digits", shape.name_digits, "Name those by this many random hex digits")
      .Between(kLeastNameDigits, kMostNameDigits);
  command.Add("--retain", shape.retained_versions, "Keep only this many versions").Between(1, 1e18);
  command.AddSize("--segment-size", shape.segment_bytes, "The size of log files");
  command.Add("--replay-limit", shape.replay_limit_versions,
              "With --retain, a node that is more versions behind fetches a snapshot");
  command.Add("--block-interval", shape.block_interval, "The least time between blocks");
  command.Add("--block-transactions", shape.block_transactions, "A block is full at this many")
      .Between(1, kMaxBlockTransactions);
}

}  // namespace

void AddClusterCommands(Command program) {
  Command group = program.Group("cluster", "Run a whole network, or this machine's share of one");
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto declare = [&](const std::string& name, const std::string& description,
                           Status (*action)(const ClusterArguments&)) {
    Command command = group.Subcommand(name, description);
    command.Add("--dir", arguments->directory, "The cluster's directory").Named("DIR").Required();
    command.Run([arguments, action] { return action(*arguments); });
    return command;
  };

  Command up = declare("up", "Make the cluster if it is new, and start it", Up);
  AddShapeOptions(up, arguments->shape);
  AddRulesOptions(up, arguments->rules);
  up.AddFlag("--allow-faults", arguments->allow_faults, "Let `tallyfold fault` break its members");
  up.AddFlag("--thin", arguments->thin, "Keep generated accounts and records in a few bytes each");
  up.AddFlag("--no-wait", arguments->no_wait, "Return once the processes run");
  up.Add("--timeout", arguments->timeout, "How long to wait for every node to serve");

  declare("status", "Show every member's state and root", ShowStatus)
      .AddFlag("--json", arguments->json, "Print JSON");
  declare("start", "Start one member", StartOne)
      .Add("name", arguments->name, "Such as v0, f0 or stub0")
      .Named("")
      .Required();
  declare("stop", "Stop one member", StopOne)
      .Add("name", arguments->name, "Such as v0, f0 or stub0")
      .Named("")
      .Required();
  Command add = declare("add", "Add a member to the running cluster, and print its name", Add);
  add.Add("--role", arguments->role, "What it is").OneOf({"validator", "follower"}).Required();
  Command remove = declare("remove", "Take a node out of the running cluster, and stop it", Remove);
  remove.AddFlag("--last-copy", arguments->last_copy,
                 "Give up history that only this member holds");
  Command rotate =
      declare("rotate", "Give a validator new keys, or a follower a new TLS key", Rotate);
  for (Command* command : {&remove, &rotate}) {
    command->Add("name", arguments->name, "Such as v0 or f0").Named("").Required();
  }
  for (Command* command : {&add, &rotate}) {
    command->Add("--timeout", arguments->timeout, "How long to wait for the change to hold");
  }
  declare("down", "Stop every member, and keep the data", Down);
  Command permit = declare(
      "permit", "Let validators with blank disks go on from the highest version held", Permit);
  AddPermitOptions(permit, arguments->permitting);

  Command plan = declare("plan", "Write a directory for each host of a network", Plan);
  plan.Add("--hosts", arguments->hosts, "Where the members run").Named("HOST,...").Required();
  plan.Add("--follower-hosts", arguments->follower_hosts, "Other hosts for the followers")
      .Named("HOST,...");
  plan.Add("--stub-hosts", arguments->stub_hosts, "Other hosts for the two stubs")
      .Named("HOST,...");
  AddShapeOptions(plan, arguments->shape);
  AddRulesOptions(plan, arguments->rules);
}

}  // namespace tallyfold
