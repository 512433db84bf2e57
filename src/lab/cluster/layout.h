#pragma once

// Generates whole networks. A cluster directory holds:
//
//   genesis.toml, followers.toml   the network
//   client/                        the identity that may submit to and administer every member
//   NAME/                          for each member on this machine: node.toml, keys, log and data/

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "node/config/node_config.h"
#include "settlement/rules.h"

namespace tallyfold {

// Zero or empty takes the default.
struct ClusterShape {
  std::optional<std::uint64_t> validators;
  std::optional<std::uint64_t> followers;
  std::optional<std::uint64_t> base_port;
  std::uint64_t memory_bytes = 0;
  std::optional<std::uint64_t> threads;
  std::string ledger_id;
  std::optional<std::uint64_t> accounts;
  std::uint64_t name_digits = 0;
  std::optional<std::uint64_t> records;
  std::optional<std::uint64_t> retained_versions;
  std::uint64_t segment_bytes = 0;
  std::optional<std::uint64_t> replay_limit_versions;
  Duration block_interval{};
  std::optional<std::uint64_t> block_transactions;
  Rules rules;
};

// Members are dealt to their hosts in turn.
struct Hosts {
  std::vector<std::string> validators;
  std::vector<std::string> followers;  // If empty, the validators'.
  std::vector<std::string> stubs;      // If empty, the validators'.
};

bool IsCluster(const Path& directory);

// Neither replaces anything that is in the directory. The first puts every member on loopback. The
// second makes a cluster directory for each host, named after it, with that host's members.
Status CreateLocalCluster(const Path& directory, const ClusterShape& shape);
// Returns the hosts' directories.
Result<std::vector<Path>> PlanCluster(const Path& directory, const ClusterShape& shape,
                                      const Hosts& hosts);

// Makes the directory of a new follower on this machine, with the settings of the local node
// `model`, and gives its entry. It lists it nowhere.
Result<Member> CreateFollower(const Path& directory, const Network& network, const Member& model,
                              const std::string& prefix);

// Fails if something that the shape sets differs from the cluster that is there.
Status CheckSameShape(const Path& directory, const Network& network, const ClusterShape& shape);

}  // namespace tallyfold
