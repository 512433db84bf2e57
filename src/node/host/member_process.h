#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "node/host/local_files.h"
#include "tallyfold/engine.h"

namespace tallyfold {

struct MemberProcessOptions {
  Path config;
  bool allow_faults = false;
  // These override the configuration when they are set.
  std::uint64_t memory_bytes = 0;
  bool json_logs = false;
  StateOpener open_state;
  // If set, it makes what stands in for the machine's disk, beneath any faults.
  std::function<Result<std::unique_ptr<Disk>>()> open_disk;
};

// Turns this process into a validator, a follower or an ordering stub, as its entry in the network
// says. Returns after SIGTERM or SIGINT, or with the reason that it could not start.
Status RunMemberProcess(const MemberProcessOptions& options);

}  // namespace tallyfold
