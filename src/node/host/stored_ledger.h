#pragma once

// Reading a data directory with no network. The node's own services run inside the command, and its
// clients reach them through pairs of sockets. So they ask, and check, as they would of any node.

#include <cstdint>
#include <string>

#include "node/config/target.h"

namespace tallyfold {

struct StoredLedgerOptions {
  std::string directory;
  Path genesis;
  std::uint64_t memory_bytes = 0;  // The bound on the whole process.
  Duration timeout{};
  bool lists_state = false;  // Only that needs to know the orphan holds, which may take long.
};

struct StoredLedger {
  Target target;  // Its one node lasts as long as any copy of its endpoint.
  Version newest{};
};

// It takes no lock, and writes nothing.
Result<StoredLedger> OpenStoredLedger(const StoredLedgerOptions& options);

}  // namespace tallyfold
