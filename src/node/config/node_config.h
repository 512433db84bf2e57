#pragma once

// One member's configuration file. docs/reference/configuration.md describes each key.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/config/keys.h"
#include "node/host/console.h"
#include "node/host/local_files.h"
#include "node/monitor/monitor.h"
#include "orderer/orderer.h"
#include "replica/replica.h"

namespace tallyfold {

inline constexpr std::string_view kConfigFile = "node.toml";
inline constexpr std::string_view kGenesisFile = "genesis.toml";
inline constexpr std::string_view kFollowersFile = "followers.toml";
// Holds the TLS identity that the commands use, beside a genesis file or a configuration.
inline constexpr std::string_view kClientDirectory = "client";

// Loading makes every path absolute. In the file, a relative path starts at the file's directory.
struct NodeConfig {
  std::string name;
  Path genesis;
  Path followers;  // Empty if there are none.

  Path signing_key;  // A follower need not have one.
  Path pin;  // Only a validator uses it. Loading puts it beside the signing key, if it is not set.
  bool pin_is_unsure = false;  // It is not set, and a link leads to the key.
  Path default_pin() const { return signing_key.string() + ".pin"; }
  Path tls_key;
  Path tls_certificate;

  std::string grpc_address = "127.0.0.1:7400";
  MonitorOptions monitor;  // An empty address turns it off.

  bool anyone_reads = false;
  std::vector<Path> read_certificates;
  std::vector<Path> submit_certificates;
  std::vector<Path> admin_certificates;
  struct ScopedReader {
    Path certificate;
    std::vector<std::string> prefixes;
  };
  std::vector<ScopedReader> scoped_readers;

  Path data_dir;  // Empty on a stub.
  Path volume;    // If set, the mount point that `data_dir` must be on.
  std::map<std::string, Path> store_paths;
  std::optional<std::uint64_t> retained_versions;
  std::optional<std::uint64_t> retained_bytes;
  std::optional<Duration> retained_age;
  bool prunes_only_backed_up = false;
  Path cold_path;
  std::uint64_t hot_versions = EngineOptions().hot_versions;
  std::uint64_t segment_bytes = 0;  // Zero leaves it to the node.
  std::uint64_t scrub_bytes_per_second = EngineOptions().scrub_bytes_per_second;
  Duration seal_interval = std::chrono::milliseconds(Tuning().seal_interval_ms);
  std::uint64_t replay_limit_versions = ReplicaOptions().replay_limit_versions;

  std::uint64_t memory_bytes = std::uint64_t{1} << 30;
  std::optional<std::uint64_t> threads;

  std::optional<Duration> block_interval;
  std::uint64_t block_transactions = OrdererOptions().block_transactions;
  std::uint64_t fan_out = OrdererOptions().fan_out;
  Timing timing;

  Severity log_level = Severity::kInfo;
  LogFormat log_format = LogFormat::kText;
};

// Sets the paths that a directory made by `init` or `cluster up` uses.
NodeConfig DefaultConfig(Role role, const std::string& name);

// Where a halt waits while the data directory refuses it: beside the pin, or else the TLS key.
Path SecondHaltDirectoryOf(const NodeConfig& config);
// The member's own card, which only its operator's commands write.
Path OwnCardPath(const Path& tls_certificate);
// The cards that it has heard of, which only it writes, in the same folder as such a halt.
Path SavedCardsOf(const NodeConfig& config);

// With the cards that the member has saved. Its own entry is as its own files have it, even if the
// network knows better, since that is how its process is reached.
Result<Network> LoadMemberNetwork(const NodeConfig& config,
                                  ListReading lists = ListReading::kWhole);

Status CheckSegmentSize(std::uint64_t bytes);

Result<NodeConfig> LoadNodeConfig(const Path& path);
// The commented file, with the keys that matter to this role.
std::string FormatNodeConfig(const NodeConfig& config, Role role);

// For paths of a configuration, which loading has resolved.
bool IsWithin(const Path& path, const Path& directory);

}  // namespace tallyfold
