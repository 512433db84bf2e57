#include "lab/cluster/layout.h"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "base/check.h"
#include "base/text.h"
#include "node/config/new_ledger.h"
#include "node/host/process.h"

namespace tallyfold {
namespace {

constexpr std::string_view kLoopback = "127.0.0.1";
constexpr std::uint64_t kDefaultValidators = 4;
constexpr std::uint64_t kStubs = 2;  // One orders, and one stands by.
constexpr std::uint64_t kPortsPerMember = 2;
constexpr std::uint64_t kDefaultPlanPort = 7400;
constexpr std::uint64_t kDefaultMemoryBytes = 512 << 20;
// Several blocks are under way at once, and each transaction in them takes a few KiB on every node.
constexpr std::uint64_t kMemoryPerBlockTransaction = 128 << 10;

struct Placed {
  MemberKeys keys;
  std::string host;
  std::uint64_t port = 0;
};

bool IsPortFree(std::uint64_t port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int reuse = 1;
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof(reuse));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(static_cast<std::uint16_t>(port)),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool free = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(probe);
  return free;
}

std::optional<std::uint64_t> FirstBusyPort(std::uint64_t base, std::uint64_t count) {
  for (std::uint64_t port = base; port < base + count && port <= UINT16_MAX; ++port) {
    if (!IsPortFree(port)) return port;
  }
  return std::nullopt;
}

// The range lies below the ports that Linux gives to outgoing connections. A random start keeps
// clusters that are made at the same moment apart.
Result<std::uint64_t> PickBasePort(std::uint64_t count) {
  std::random_device random;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const std::uint64_t base = 20'000 + random() % 100 * 100;
    if (!FirstBusyPort(base, count)) return base;
  }
  return Error(Code::kUnavailable, "found no {} free ports in a row: give --base-port", count);
}

Result<std::vector<Placed>> PlaceMembers(const ClusterShape& shape, const Hosts& hosts) {
  std::vector<Placed> placed;
  std::map<std::string, std::uint64_t> members_on;
  // Stubs and followers go on from where the validators stopped, which evens out shared hosts.
  const auto place = [&](Role role, std::string_view prefix, std::uint64_t count,
                         const std::vector<std::string>& own_hosts) -> Status {
    for (std::uint64_t index = 0; index < count; ++index) {
      const std::string& host = own_hosts.empty()
                                    ? hosts.validators[placed.size() % hosts.validators.size()]
                                    : own_hosts[index % own_hosts.size()];
      const std::uint64_t port =
          shape.base_port.value_or(kDefaultPlanPort) + kPortsPerMember * members_on[host]++;
      if (port + kPortsPerMember - 1 > UINT16_MAX) {
        return Error(Code::kInvalid, "the ports would pass 65535: give a lower --base-port");
      }
      TF_ASSIGN(MemberKeys keys, GenerateMemberKeys(role, fmt::format("{}{}", prefix, index),
                                                    fmt::format("{}:{}", host, port)));
      // One operator holds every key of a generated network, so its followers are as trusted.
      keys.member.marked_to_submit = role == Role::kFollower;
      placed.push_back({std::move(keys), host, port});
    }
    return {};
  };
  TF_TRY(place(Role::kValidator, "v", shape.validators.value_or(kDefaultValidators), {}));
  TF_TRY(place(Role::kStub, "stub", kStubs, hosts.stubs));
  TF_TRY(place(Role::kFollower, "f", shape.followers.value_or(0), hosts.followers));
  return placed;
}

// A host's name may resolve differently on the host itself, so only an address is bound to.
std::string ListenHost(const std::string& host) {
  in_addr parsed{};
  if (host == "localhost") return std::string(kLoopback);
  return host.starts_with('[') || inet_pton(AF_INET, host.c_str(), &parsed) == 1 ? host : "0.0.0.0";
}

NodeConfig ConfigOf(const Placed& placed, const ClusterShape& shape, std::uint64_t host_members) {
  const Member& member = placed.keys.member;
  const Path up = "..";
  NodeConfig config = DefaultConfig(member.role, member.endpoint.name);
  config.genesis = up / kGenesisFile;
  config.followers = up / kFollowersFile;
  config.submit_certificates = {up / kClientDirectory / kTlsCertificateFile};
  config.admin_certificates = config.submit_certificates;
  config.grpc_address = fmt::format("{}:{}", ListenHost(placed.host), placed.port);
  config.monitor.listen = fmt::format(
      "{}:{}", placed.host.starts_with("127.") ? placed.host : kLoopback, placed.port + 1);
  config.memory_bytes = shape.memory_bytes == 0 ? kDefaultMemoryBytes : shape.memory_bytes;
  // A stub checks the votes of every validator, so it keeps its threads on a crowded machine.
  if (member.role != Role::kStub) config.threads = shape.threads;
  // The members of a crowded host share one disk.
  config.scrub_bytes_per_second /= std::bit_ceil(std::max<std::uint64_t>(host_members / 4, 1));
  config.retained_versions = shape.retained_versions;
  config.segment_bytes = shape.segment_bytes;
  config.replay_limit_versions = shape.replay_limit_versions.value_or(config.replay_limit_versions);
  if (shape.block_interval != Duration::zero()) config.block_interval = shape.block_interval;
  config.block_transactions = shape.block_transactions.value_or(
      std::min(config.block_transactions, config.memory_bytes / kMemoryPerBlockTransaction));
  return config;
}

Status WriteMember(const Path& own, const MemberKeys& keys, const NodeConfig& config) {
  TF_TRY(SaveMemberKeys(own, keys));
  TF_TRY(WriteNewFile(own / kConfigFile, FormatNodeConfig(config, keys.member.role)));
  return config.data_dir.empty() ? Status() : MakeDirectories(own / config.data_dir);
}

// The genesis file goes last, since it is what makes the directory a cluster.
Status WriteSharedFiles(const Path& directory, const Network& network, const TlsIdentity& client) {
  TF_TRY(SaveTlsIdentity(directory / kClientDirectory, client));
  TF_TRY(WriteNewFile(directory / kFollowersFile, FormatFollowers(network)));
  return WriteNewFile(directory / kGenesisFile, FormatGenesis(network));
}

// Returns the directories that hold members.
Result<std::set<Path>> Generate(const Path& directory, const ClusterShape& shape,
                                const Hosts& hosts,
                                const std::function<Path(const std::string&)>& directory_of_host) {
  if (shape.segment_bytes != 0) TF_TRY(CheckSegmentSize(shape.segment_bytes));
  if (shape.memory_bytes != 0) TF_TRY(EngineMemory(shape.memory_bytes).status());
  TF_TRY(CheckTreeFits(shape.memory_bytes == 0 ? kDefaultMemoryBytes : shape.memory_bytes,
                       shape.accounts.value_or(0) + shape.records.value_or(0)));
  TF_ASSIGN(const std::vector<Placed> members, PlaceMembers(shape, hosts));
  Network network;
  if (!shape.ledger_id.empty()) network.ledger_id = shape.ledger_id;
  TF_TRY(CheckName("ledger", network.ledger_id));
  network.least_memory_bytes = shape.memory_bytes == 0 ? kDefaultMemoryBytes : shape.memory_bytes;
  network.opening.generated_accounts = shape.accounts.value_or(0);
  network.opening.generated_records = shape.records.value_or(0);
  network.opening.generated_names.digits = shape.name_digits;
  network.opening.rules = shape.rules;
  for (const Placed& placed : members) network.entries.push_back(placed.keys.member);
  TF_TRY(network.ToGenesis().status());
  TF_ASSIGN(const TlsIdentity client, GenerateTlsIdentity("operator"));

  std::vector<Path> claimed = {directory / kGenesisFile, directory / kFollowersFile,
                               directory / kClientDirectory};
  for (const Placed& placed : members) {
    claimed.push_back(directory_of_host(placed.host) / placed.keys.member.endpoint.name);
  }
  if (const auto taken = std::ranges::find_if(claimed, Exists); taken != claimed.end()) {
    return Error(Code::kExists, "{} is in the way of a new cluster", taken->string());
  }

  std::set<Path> shares;
  for (const Placed& placed : members) {
    const NodeConfig config =
        ConfigOf(placed, shape, std::ranges::count(members, placed.host, &Placed::host));
    const Path own = *shares.insert(directory_of_host(placed.host)).first / config.name;
    TF_TRY(WriteMember(own, placed.keys, config));
    if (placed.keys.member.role == Role::kValidator)
      TF_TRY(DeclareNewLedger(own / config.data_dir));
  }
  for (const Path& share : shares) TF_TRY(WriteSharedFiles(share, network, client));
  if (!shares.contains(directory)) TF_TRY(WriteSharedFiles(directory, network, client));
  return shares;
}

std::uint64_t ThreadsFor(std::uint64_t nodes_on_host, std::uint64_t cores) {
  return std::clamp<std::uint64_t>(cores / nodes_on_host, 2, kShardCount);
}

}  // namespace

bool IsCluster(const Path& directory) { return Exists(directory / kGenesisFile); }

Status CreateLocalCluster(const Path& directory, const ClusterShape& shape) {
  ClusterShape chosen = shape;
  const std::uint64_t nodes =
      shape.validators.value_or(kDefaultValidators) + shape.followers.value_or(0);
  const std::uint64_t ports = kPortsPerMember * (nodes + kStubs);
  if (!shape.base_port) {
    TF_ASSIGN(chosen.base_port, PickBasePort(ports));
  } else if (const auto busy = FirstBusyPort(*shape.base_port, ports)) {
    return Error(Code::kUnavailable, "port {} is in use, and the cluster needs {} ports from {}",
                 *busy, ports, *shape.base_port);
  }
  if (shape.ledger_id.empty() && shape.rules.number > 0) chosen.ledger_id = DrawLedgerId();
  if (!shape.threads) chosen.threads = ThreadsFor(nodes, 2 * DefaultThreads());
  const Hosts hosts{.validators = {std::string(kLoopback)}};
  return Generate(directory, chosen, hosts, [&](const std::string&) { return directory; }).status();
}

Result<std::vector<Path>> PlanCluster(const Path& directory, const ClusterShape& shape,
                                      const Hosts& hosts) {
  for (const auto* list : {&hosts.validators, &hosts.followers, &hosts.stubs}) {
    for (const std::string& host : *list) {
      if (!ParseAddress(host + ":1").ok() || host.starts_with('.') || host == kClientDirectory) {
        return Error(Code::kInvalid, "{} is not a host's name or address", Quote(host));
      }
    }
  }
  if (hosts.validators.empty()) return Error(Code::kInvalid, "the list of hosts is empty");
  ClusterShape chosen = shape;
  if (shape.ledger_id.empty()) chosen.ledger_id = DrawLedgerId();
  // The hosts' cores are unknown here. One that runs a single node gives it all of them.
  const std::uint64_t nodes = shape.validators.value_or(kDefaultValidators) +
                              (hosts.followers.empty() ? shape.followers.value_or(0) : 0);
  if (!shape.threads && nodes > hosts.validators.size()) {
    chosen.threads = ThreadsFor(nodes / hosts.validators.size(), 8);
  }
  TF_ASSIGN(const std::set<Path> shares,
            Generate(directory, chosen, hosts,
                     [&](const std::string& host) { return directory / host; }));
  return std::vector<Path>(shares.begin(), shares.end());
}

Result<Member> CreateFollower(const Path& directory, const Network& network, const Member& model,
                              const std::string& prefix) {
  std::string name = prefix + "0";
  for (int index = 1; network.Find(name).ok() || Exists(directory / name); ++index) {
    name = prefix + std::to_string(index);
  }
  TF_ASSIGN(const HostAndPort beside, ParseAddress(model.endpoint.address));
  // A member that is stopped will want its ports again.
  std::uint64_t port = 0;
  for (const auto* list : {&network.entries, &network.members}) {
    for (const Member& member : *list) {
      const Result<HostAndPort> taken = ParseAddress(member.endpoint.address);
      if (taken.ok() && taken->host == beside.host)
        port = std::max(port, taken->port + kPortsPerMember);
    }
  }
  while (FirstBusyPort(port, kPortsPerMember)) port += kPortsPerMember;
  Placed placed{.host = beside.host, .port = port};
  TF_ASSIGN(placed.keys,
            GenerateMemberKeys(Role::kFollower, name, fmt::format("{}:{}", beside.host, port)));
  placed.keys.member.marked_to_submit = true;

  TF_ASSIGN(const NodeConfig like, LoadNodeConfig(directory / model.endpoint.name / kConfigFile));
  NodeConfig config = ConfigOf(placed,
                               {.memory_bytes = like.memory_bytes,
                                .threads = like.threads,
                                .retained_versions = like.retained_versions,
                                .segment_bytes = like.segment_bytes,
                                .replay_limit_versions = like.replay_limit_versions},
                               network.members.size());
  config.timing = like.timing;
  TF_TRY(WriteMember(directory / name, placed.keys, config));
  return placed.keys.member;
}

Status CheckSameShape(const Path& directory, const Network& network, const ClusterShape& shape) {
  std::string_view differing;
  const auto compare = [&](std::string_view option, const auto& wanted, const auto& present) {
    if (wanted != std::decay_t<decltype(wanted)>{} && wanted != present) differing = option;
  };
  if (shape.validators != network.cards->chain().founders().validators.size()) {
    compare("--validators", shape.validators, network.Count(Role::kValidator));
  }
  compare("--followers", shape.followers, network.Count(Role::kFollower));
  compare("--ledger", shape.ledger_id, network.ledger_id);
  compare("--accounts", shape.accounts, network.opening.generated_accounts);
  compare("--records", shape.records, network.opening.generated_records);
  compare("--name-digits", shape.name_digits, network.opening.generated_names.digits);
  compare("--registrar", shape.rules.registrar, network.opening.rules.registrar);
  compare("--rules", shape.rules.number, network.opening.rules.number);
  compare("--base-port", shape.base_port, ParseAddress(network.entries[0].endpoint.address)->port);
  for (const Member& member : network.members) {
    const Path path = directory / member.endpoint.name / kConfigFile;
    if (!Exists(path)) continue;
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(path));
    compare("--memory", shape.memory_bytes, config.memory_bytes);
    if (member.role == Role::kStub) {
      compare("--block-interval", shape.block_interval, config.block_interval);
      compare("--block-transactions", shape.block_transactions, config.block_transactions);
    } else {
      compare("--threads", shape.threads, config.threads);
      compare("--retain", shape.retained_versions, config.retained_versions);
      compare("--segment-size", shape.segment_bytes, config.segment_bytes);
      compare("--replay-limit", shape.replay_limit_versions, config.replay_limit_versions);
    }
  }
  if (differing.empty()) return {};
  return Error(
      Code::kExists,
      "the cluster in {} was made with another {}: leave the option out, or edit its files",
      directory.string(), differing);
}

}  // namespace tallyfold
