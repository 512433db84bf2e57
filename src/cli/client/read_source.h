#pragma once

#include <cstdint>
#include <string>

#include "cli/common/command.h"
#include "node/config/target.h"
#include "node/host/process.h"

namespace tallyfold {

// What a command reads from: a network's nodes, or a data directory.
struct ReadSource {
  TargetArguments nodes;
  std::string data;
  std::string genesis;
  std::uint64_t memory_bytes = DefaultMemory();
  bool lists_state = false;

  void AddOptions(Command& command);
  // For a directory, it says on standard error where that ends.
  Result<Target> Open() const;
};

}  // namespace tallyfold
