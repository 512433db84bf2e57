#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "node/config/network.h"
#include "rpc/identity.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

// What can be seen of one member from a cluster directory.
struct Sighting {
  const Member* member = nullptr;
  bool local = false;  // It has a directory here.
  std::optional<pid_t> pid;
  // The member's own state, or "denied" or "overloaded" if it refuses to tell. With no answer it is
  // "unreachable" if its process runs, and "down" if not.
  std::string state;
  v1::NodeStatus status;
  v1::Lineage lineage;  // Apart from the status, which commands print whole.
};

// Asks the members side by side. The results are in their order. With no `asker`, each is asked
// under its own identity, or else that of the directory's client.
std::vector<Sighting> Survey(const Path& directory, std::span<const Member* const> members,
                             const TlsIdentity* asker = nullptr);

}  // namespace tallyfold
