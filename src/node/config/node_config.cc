#include "node/config/node_config.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "node/config/card_files.h"
#include "node/config/member_notes.h"
#include "node/config/toml_file.h"
#include "node/host/process.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 2> kLogFormats = {"text", "json"};

Status CheckRange(std::uint64_t value, std::uint64_t least, std::uint64_t most) {
  if (value >= least && value <= most) return {};
  return Error(Code::kInvalid, "it must be from {} to {}", least, most);
}

void ReadTime(TomlTable& table, std::string_view key, Duration& value) {
  table.Read(key, value);
  if (value < 100us || value > 1h) {
    table.Check(key, Error(Code::kInvalid, "it must be from 100us to 1h"));
  }
}

// Minutes are refused, since whoever meant months would lose nearly all history.
Result<Duration> ParseAge(std::string_view text) {
  constexpr std::array<std::pair<char, Duration>, 3> kUnits = {{{'d', 24h}, {'h', 1h}, {'s', 1s}}};
  constexpr Duration kLongest = 24h * 365 * 100;
  for (const auto& [letter, unit] : kUnits) {
    if (!text.ends_with(letter)) continue;
    const Result<std::uint64_t> count = ParseWholeNumber(text.substr(0, text.size() - 1));
    if (count.ok() && *count > 0 && std::cmp_less_equal(*count, kLongest / unit))
      return static_cast<std::int64_t>(*count) * unit;
  }
  return Error(Code::kInvalid, "it must be a number of days, hours or seconds, such as \"3650d\"");
}

template <typename Enum>
void ReadChoice(TomlTable& table, std::string_view key, std::span<const std::string_view> choices,
                Enum& value) {
  std::string text;
  table.Read(key, text);
  const auto choice = std::ranges::find(choices, text);
  if (choice == choices.end()) {
    table.Check(key, Error(Code::kInvalid, "it must be one of {}", fmt::join(choices, ", ")));
  } else {
    value = static_cast<Enum>(choice - choices.begin());
  }
}

// Names are not resolved, so a clash between two of them shows only when the node starts.
bool Clash(std::string_view first_address, std::string_view second_address) {
  const Result<HostAndPort> first = ParseAddress(first_address);
  const Result<HostAndPort> second = ParseAddress(second_address);
  if (!first.ok() || !second.ok() || first->port != second->port) return false;
  const auto is_wildcard = [](std::string_view host) {
    return host == "0.0.0.0" || host == "[::]";
  };
  return first->host == second->host || is_wildcard(first->host) || is_wildcard(second->host);
}

void ReadMonitor(TomlTable table, std::string_view grpc_address, MonitorOptions& monitor) {
  Path certificate;
  Path key;
  table.Read("listen", monitor.listen);
  table.Read("certificate", certificate);
  table.Read("key", key);
  monitor.certificate = certificate;
  monitor.key = key;
  table.Check("listen", CheckMonitorOptions(monitor));
  if (Clash(monitor.listen, grpc_address)) {
    table.Check("listen", Error(Code::kInvalid, "listen.grpc has the same port"));
  }
}

void ReadAccess(TomlTable table, NodeConfig& config) {
  if (table.HasText("read")) {
    std::string word;
    table.Read("read", word);
    config.anyone_reads = word == "anyone";
    if (!config.anyone_reads) {
      table.Check("read", Error(Code::kInvalid, "expected a list of paths, or \"anyone\""));
    }
  } else {
    table.Read("read", config.read_certificates);
  }
  table.Read("submit", config.submit_certificates);
  table.Read("admin", config.admin_certificates);
  for (TomlTable& scoped : table.Tables("scoped")) {
    NodeConfig::ScopedReader& reader = config.scoped_readers.emplace_back();
    scoped.Require("certificate", reader.certificate);
    scoped.Require("prefixes", reader.prefixes);
    for (const std::string& prefix : reader.prefixes) scoped.Check("prefixes", CheckPrefix(prefix));
    if (config.anyone_reads) {
      scoped.Check("certificate",
                   Error(Code::kInvalid, "a scope hides nothing while anyone reads"));
    }
  }
}

// The kernel has resolved the working folder, but a shell says how it got there.
Path WorkingFolderAsNamed() {
  const char* const named = secure_getenv("PWD");
  std::error_code ignored;
  return named != nullptr && std::filesystem::equivalent(named, ".", ignored) ? named : "";
}

// A deployment may swap any link, except one that the data lies behind too.
bool PassesLinkApartFrom(const Path& path, const Path& data_dir) {
  Path walked;
  // A path that leads out of the working folder does not rest on it.
  const bool leaves = path.lexically_normal().string().starts_with("../");
  for (const Path& part : leaves ? path : WorkingFolderAsNamed() / path) {
    walked /= part;
    std::error_code ignored;
    if (std::filesystem::is_symlink(walked, ignored) && !IsWithin(data_dir, AbsolutePath(walked)))
      return true;
  }
  return false;
}

void ReadStorage(TomlTable table, NodeConfig& config) {
  table.Read("data_dir", config.data_dir);
  table.Read("volume", config.volume);
  table.Read("retain_versions", config.retained_versions);
  if (config.retained_versions == 0) {
    table.Check("retain_versions", Error(Code::kInvalid, "leave it out to keep every version"));
  }
  if (table.Has("retain_size")) {
    table.ReadSize("retain_size", config.retained_bytes.emplace());
    // A number whose unit was forgotten would delete nearly all history.
    if (config.retained_bytes < 1 << 20) {
      table.Check("retain_size", Error(Code::kInvalid, "it must be at least 1MiB"));
    }
  }
  if (table.Has("retain_age")) {
    std::string text;
    table.Read("retain_age", text);
    const Result<Duration> age = ParseAge(text);
    table.Check("retain_age", age.status());
    if (age.ok()) config.retained_age = *age;
  }
  table.Read("prune_only_backed_up", config.prunes_only_backed_up);
  // With a window, a repair or a sync may give up versions too.
  if (config.prunes_only_backed_up &&
      (config.retained_versions || (!config.retained_age && !config.retained_bytes))) {
    table.Check(
        "prune_only_backed_up",
        Error(Code::kInvalid, "it needs retain_age or retain_size, and no retain_versions"));
  }
  table.ReadUnresolved("cold_path", config.cold_path);
  table.Read("hot_versions", config.hot_versions);
  table.ReadSize("segment_size", config.segment_bytes);
  table.Check("segment_size", CheckSegmentSize(config.segment_bytes));
  table.ReadSize("scrub_per_second", config.scrub_bytes_per_second);
  ReadTime(table, "seal_interval", config.seal_interval);
  table.Read("replay_limit_versions", config.replay_limit_versions);
  TomlTable paths = table.Table("paths");
  for (const std::string& store : StoreNames()) {
    if (paths.Has(store)) paths.Read(store, config.store_paths[store]);
  }
}

void ReadOrdering(TomlTable table, NodeConfig& config) {
  if (table.Has("block_interval")) {
    ReadTime(table, "block_interval", config.block_interval.emplace());
  }
  table.Read("block_transactions", config.block_transactions);
  table.Check("block_transactions",
              CheckRange(config.block_transactions, 1, kMaxBlockTransactions));
  table.Read("fan_out", config.fan_out);
  table.Check("fan_out", CheckRange(config.fan_out, 1, kMaxValidators));
}

void ReadTiming(TomlTable table, Timing& timing) {
  ReadTime(table, "heartbeat", timing.heartbeat);
  ReadTime(table, "retry", timing.retry);
  ReadTime(table, "takeover", timing.takeover);
  if (timing.takeover < 3 * timing.heartbeat) {
    const Status mistake = Error(Code::kInvalid, "takeover must be three heartbeats or more");
    table.Check("takeover", mistake);
    table.Check("heartbeat", mistake);
  }
}

std::string Text(const Path& path) { return TomlString(path.string()); }

std::string Text(Duration duration) {
  return TomlString(absl::FormatDuration(absl::FromChrono(duration)));
}

std::string Text(const std::vector<Path>& paths) {
  std::vector<std::string> items(paths.size());
  std::ranges::transform(paths, items.begin(), [](const Path& path) { return Text(path); });
  return fmt::format("[{}]", fmt::join(items, ", "));
}

// Exact, where FormatSize would round.
// A key that is not set appears as a comment, with an example.
std::string Line(std::string_view key, bool set, const std::string& value,
                 std::string_view example) {
  return set ? fmt::format("{} = {}", key, value) : fmt::format("# {} = {}", key, example);
}

std::string FormatPin(const NodeConfig& config) {
  return fmt::format(
      R"(# Where it notes how far it has got, so that it knows an old copy of data_dir. The folder must be
# writable, and never be put back with the data. Without it, the file is beside the signing key.
{}
)",
      Line("pin", !config.pin.empty(), Text(config.pin),
           "\"/var/lib/tallyfold-pin/validator.pin\""));
}

std::string FormatStorage(const NodeConfig& config) {
  return fmt::format(
      R"(
[storage]
# If it is empty, the node syncs from its peers. If it is missing, the node refuses to start.
data_dir = {}
# The mount point that data_dir must be on, so that an unmounted volume is never taken for a new
# node.
{}
# How many of the newest versions to keep. Without it, every version is kept.
{}
# How much disk the kept versions may take, beside the state itself.
{}
# For how long, in ledger time, to keep versions.
{}
# Whether those two spare all that `backup create --config` has yet to save.
{}
# A directory on a cheaper volume, to which all but the newest hot_versions move.
{}
{}
# The size of log files, which retention frees whole. Without it, the window and the memory set it.
{}
# How fast stored data is read back and checked. Zero turns that off.
scrub_per_second = {}
# With retain_versions, a node that is further behind than both fetches a snapshot.
replay_limit_versions = {}

# Any of the 22 stores may live under another directory, which must exist.
[storage.paths]
# {} = "/mnt/fast/tallyfold"
)",
      Text(config.data_dir),
      Line("volume", !config.volume.empty(), Text(config.volume), "\"/mnt/ledger\""),
      Line("retain_versions", config.retained_versions.has_value(),
           std::to_string(config.retained_versions.value_or(0)), "10000000"),
      Line("retain_size", config.retained_bytes.has_value(),
           SizeText(config.retained_bytes.value_or(0)), "\"500GiB\""),
      Line("retain_age", config.retained_age.has_value(),
           fmt::format("\"{}s\"", config.retained_age.value_or(0s) / 1s), "\"3650d\""),
      Line("prune_only_backed_up", config.prunes_only_backed_up, "true", "true"),
      Line("cold_path", !config.cold_path.empty(), Text(config.cold_path),
           "\"/mnt/cold/tallyfold\""),
      Line("hot_versions", config.hot_versions != NodeConfig().hot_versions,
           std::to_string(config.hot_versions), "10000000"),
      Line("segment_size", config.segment_bytes != 0, SizeText(config.segment_bytes), "\"256MiB\""),
      SizeText(config.scrub_bytes_per_second), config.replay_limit_versions, StoreNames().back());
}

std::string FormatOrdering(const NodeConfig& config) {
  return fmt::format(
      R"(
[ordering]
# The least time between blocks that are not full. Without it, the size of the network sets it.
{}
# A block is full at this many transactions.
block_transactions = {}
# How many members the stub, and then each validator, passes a block to.
fan_out = {}
)",
      Line("block_interval", config.block_interval.has_value(),
           Text(config.block_interval.value_or(0s)), "\"10ms\""),
      config.block_transactions, config.fan_out);
}

}  // namespace

NodeConfig DefaultConfig(Role role, const std::string& name) {
  const Path client = Path(kClientDirectory) / kTlsCertificateFile;
  return {.name = name,
          .genesis = kGenesisFile,
          .signing_key = kSigningKeyFile,
          .tls_key = kTlsKeyFile,
          .tls_certificate = kTlsCertificateFile,
          .submit_certificates = {client},
          .admin_certificates = {client},
          .data_dir = role == Role::kStub ? "" : "data"};
}

Path SecondHaltDirectoryOf(const NodeConfig& config) {
  const Path& beside = config.pin.empty() ? config.tls_key : config.pin;
  return beside.parent_path() / (config.name + ".halt");
}

Path OwnCardPath(const Path& tls_certificate) { return tls_certificate.string() + ".card"; }

Path SavedCardsOf(const NodeConfig& config) { return NotePath(config, kCardsNote); }

Result<Network> LoadMemberNetwork(const NodeConfig& config, ListReading lists) {
  TF_ASSIGN(Network network, LoadNetwork(config.genesis, config.followers, lists));
  TF_ASSIGN(News saved, LoadNews(FindNote(config, kCardsNote)));
  TF_ASSIGN(News own, LoadNews(OwnCardPath(config.tls_certificate)));
  const auto entry = std::ranges::find_if(
      network.entries, [&](const Member& member) { return member.endpoint.name == config.name; });
  // A validator that joined later has only its card for an entry, and any copy of that will do.
  if (own.cards.empty() && entry == network.entries.end()) {
    network.Learn(saved);
    TF_ASSIGN(const NodeId place, network.Find(config.name));
    own.cards = {network.cards->Find(*network.members[Number(place)].key)};
  }
  if (!own.cards.empty() && own.cards[0].name == config.name) {
    network.own = {.role = Role::kFollower,
                   .endpoint = {config.name},
                   .key = own.cards[0].key,
                   .signs_cards = true};
  } else if (entry != network.entries.end()) {
    network.own = *entry;
  } else {
    return Error(Code::kNotFound, "the network has no member named {}", Quote(config.name));
  }
  network.cards->List(network.entries, network.own);
  std::erase_if(saved.cards, [&](const Card& card) { return card.key == network.own->key; });
  network.Learn(saved);
  network.Learn(own);
  return network;
}

Status CheckSegmentSize(std::uint64_t bytes) {
  if (bytes >= (64 << 10) && bytes <= (1 << 30) && bytes % kPageBytes == 0) return {};
  return Error(Code::kInvalid, "a segment is from 64KiB to 1GiB, and a multiple of 4KiB");
}

bool IsWithin(const Path& path, const Path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

Result<NodeConfig> LoadNodeConfig(const Path& path) {
  TF_ASSIGN(TomlTable file, TomlTable::Load(path));
  NodeConfig config;
  file.Require("name", config.name);
  file.Check("name", CheckMemberName(config.name));
  file.Require("genesis", config.genesis);
  file.Read("followers", config.followers);

  TomlTable keys = file.Table("keys");
  keys.Read("signing_key", config.signing_key);
  keys.Read("pin", config.pin);
  std::string key_beside_pin;  // As it is written.
  if (config.pin.empty() && !config.signing_key.empty()) {
    keys.Read("signing_key", key_beside_pin);
    config.pin = config.default_pin();
  }
  // A file that is no pin would be taken for a damaged one, and replaced.
  if (!config.pin.empty() && config.pin.extension() != ".pin") {
    keys.Check("pin", Error(Code::kInvalid, "it must name a file that ends in .pin"));
  }
  keys.Require("tls_key", config.tls_key);
  keys.Require("tls_certificate", config.tls_certificate);

  TomlTable listen = file.Table("listen");
  listen.Read("grpc", config.grpc_address);
  listen.Check("grpc", ParseAddress(config.grpc_address).status());

  ReadAccess(file.Table("access"), config);

  TomlTable resources = file.Table("resources");
  resources.ReadSize("memory", config.memory_bytes);
  resources.Check("memory", EngineMemory(config.memory_bytes).status());
  resources.Read("threads", config.threads);
  resources.Check("threads", CheckRange(config.threads.value_or(0), 1, 256));

  ReadMonitor(file.Table("monitor"), config.grpc_address, config.monitor);
  ReadStorage(file.Table("storage"), config);
  config.pin_is_unsure = !key_beside_pin.empty() &&
                         PassesLinkApartFrom(path.parent_path() / key_beside_pin, config.data_dir);
  ReadOrdering(file.Table("ordering"), config);
  ReadTiming(file.Table("timing"), config.timing);

  TomlTable log = file.Table("log");
  ReadChoice(log, "level", kLogLevels, config.log_level);
  ReadChoice(log, "format", kLogFormats, config.log_format);
  TF_TRY(file.Finish());
  return config;
}

std::string FormatNodeConfig(const NodeConfig& config, Role role) {
  return fmt::format(
      R"(# A Tallyfold {role}. Relative paths start at this file's directory. Sizes and times take
# units, as in "256MiB" and "10ms". `tallyfold config check` tests it.

# The name of this member's entry in the genesis file or the followers file.
name = {name}
genesis = {genesis}
{followers}

# Keep these outside data_dir. A key that other users can read is refused.
[keys]
{signing_key}{pin}tls_key = {tls_key}
tls_certificate = {tls_certificate}

[listen]
# For clients, peers and the operator. It is always TLS.
grpc = {grpc}

# The status page, /metrics, /livez and /readyz. Without an address they are off.
[monitor]
{monitor}
# Beyond loopback they need TLS.
# certificate = "tls.crt"
# key = "tls.key"

# Lists of client certificates. Members, submitters and admins may read too.
[access]
# With "anyone" in place of a list, whoever can connect reads every balance and payment.
read = {read}
submit = {submit}
admin = {admin}

# A client that may see only the names under some prefixes. List it in `submit` too, if it pays.
# [[access.scoped]]
# certificate = "bank-a.crt"
# prefixes = ["A"]

[resources]
# A bound on the whole process.
memory = {memory}
# For execution, hashing and checking signatures. Without it, the cores and the memory set it.
{threads}
{own_section}
# Give every member the same values. Safety depends on none of them.
[timing]
heartbeat = {heartbeat}
retry = {retry}
# The silence after which a standby stub takes over.
takeover = {takeover}

[log]
level = "{level}"  # debug, info, warning or error
format = "{format}"  # text or json
)",
      fmt::arg("role", RoleName(role)), fmt::arg("name", TomlString(config.name)),
      fmt::arg("genesis", Text(config.genesis)),
      fmt::arg("followers", Line("followers", !config.followers.empty(), Text(config.followers),
                                 TomlString(kFollowersFile))),
      fmt::arg("signing_key", config.signing_key.empty()
                                  ? ""
                                  : "signing_key = " + Text(config.signing_key) + "\n"),
      fmt::arg("pin", role == Role::kValidator ? FormatPin(config) : ""),
      fmt::arg("tls_key", Text(config.tls_key)),
      fmt::arg("tls_certificate", Text(config.tls_certificate)),
      fmt::arg("grpc", TomlString(config.grpc_address)),
      fmt::arg("monitor", Line("listen", !config.monitor.listen.empty(),
                               TomlString(config.monitor.listen), "\"127.0.0.1:7401\"")),
      fmt::arg("read", config.anyone_reads ? TomlString("anyone") : Text(config.read_certificates)),
      fmt::arg("submit", Text(config.submit_certificates)),
      fmt::arg("admin", Text(config.admin_certificates)),
      fmt::arg("memory", SizeText(config.memory_bytes)),
      fmt::arg("threads", Line("threads", config.threads.has_value(),
                               std::to_string(config.threads.value_or(0)), "8")),
      fmt::arg("own_section", role == Role::kStub ? FormatOrdering(config) : FormatStorage(config)),
      fmt::arg("heartbeat", Text(config.timing.heartbeat)),
      fmt::arg("retry", Text(config.timing.retry)),
      fmt::arg("takeover", Text(config.timing.takeover)),
      fmt::arg("level", kLogLevels[static_cast<std::size_t>(config.log_level)]),
      fmt::arg("format", kLogFormats[static_cast<std::size_t>(config.log_format)]));
}

}  // namespace tallyfold
