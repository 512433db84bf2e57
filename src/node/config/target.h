#pragma once

// Which nodes a command talks to, and as whom.

#include <optional>
#include <string>

#include "node/config/node_config.h"
#include "rpc/client/client.h"

namespace tallyfold {

struct TargetArguments {
  std::string cluster;
  std::string config;
  std::string node;
  std::string identity;
  Duration timeout = std::chrono::seconds(15);
};

struct Target {
  Network network;
  // The one member that was named, or else every validator and then every follower.
  ClientOptions client;
  // The first this many of those pass on submissions.
  std::size_t submitting_nodes = 1;
  std::size_t trusted_nodes = 1;  // And this many validate, or were named.
  // The named member's configuration, if it is on this machine.
  std::optional<Path> config;

  // The client's options for only its first nodes.
  ClientOptions FirstNodes(std::size_t count) const;
  // For asking what is newest. A follower may be anyone's, and could pass off an old version.
  ClientOptions TrustedNodes() const { return FirstNodes(trusted_nodes); }
};

// A single member is asked once, so that its own answer shows. A whole cluster is asked until the
// timeout.
Result<Target> ResolveTarget(const TargetArguments& arguments);
// The same, for a command that needs one member named.
Result<Target> ResolveMember(const TargetArguments& arguments);

// The network that a directory's genesis file and followers file describe.
Result<Network> LoadClusterNetwork(const Path& directory);

}  // namespace tallyfold
