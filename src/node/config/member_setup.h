#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/config/node_config.h"
#include "rpc/server.h"

namespace tallyfold {

// A configuration with every file that it names, checked against each other. Loading it writes
// nothing, and whatever loads is fit to start.
struct MemberSetup {
  NodeConfig config;
  Network network;
  NodeId self{};  // The process numbers the files' entries first, and then any other members.
  std::optional<SigningKey> signing_key;
  ServerOptions server;
  // The certificates in each file of the access lists, and in the monitor's.
  std::map<Path, std::vector<std::string>> certificate_files;

  const Member& member() const { return server.membership.members[Number(self)]; }
};

// Whom a member links to, and what it takes from each. Leavers count as followers.
std::vector<Member> PeersIn(Roll roll, const Member& own);

// It looks at the data through `disk`, which by default is the machine's.
Result<MemberSetup> LoadMemberSetup(const Path& config_path, Disk* disk = nullptr);
// The same, without a look at the volumes, so that a dead one keeps no right from being withdrawn.
Result<MemberSetup> LoadMemberFiles(const Path& config_path, ListReading lists);

// Where the engine's stores are, and what it may use. The ledger's identity is left unset.
// It fails unless the stores are where they should be.
Result<EngineOptions> EngineOptionsOf(const NodeConfig& config, Disk* disk = nullptr);
// What is left for the engine of a process that also serves its peers and clients.
Result<std::uint64_t> EngineMemoryOf(const MemberSetup& setup);

// The limit that this member holds blocks to. kInvalid if it has less memory than the genesis asks
// for. Where the genesis is silent, a small member takes no block that it could not commit itself.
Result<BlockLimit> BlockLimitOf(const MemberSetup& setup);

}  // namespace tallyfold
