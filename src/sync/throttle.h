#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/io_purpose.h"
#include "sync/server.h"

namespace tallyfold {

// The oldest block that a node has not committed.
struct WaitingBlock {
  Duration age{};
  bool synced = false;
  bool certified = false;
};
// Whether the node itself holds the block up: for longer than `patience` although it is certified,
// or in its own stores for far longer than its commits usually take.
bool IsLate(const WaitingBlock& block, Duration usual, Duration patience);

// Keeps the work done for other nodes from slowing this node's commits. The disk's scheduler
// paces its I/O, and this bounds its threads and what it sends. Any thread may call it.
class Throttle {
 public:
  Throttle(Runtime& runtime, ThrottleOptions options);

  // Waits for a turn and runs `read`. It keeps the turn until the reply fits the byte rate.
  // kOverloaded if too many are waiting, or if no turn has come by `start_by`.
  Result<std::string> Run(const std::function<Result<std::string>()>& read,
                          std::optional<Time> start_by = std::nullopt);

 private:
  Status Enter(std::optional<Time> start_by);
  // Adapts to what a read cost, and returns how long its reader must rest.
  Duration Charge(std::size_t bytes, Duration worked);
  void Leave();

  Runtime& runtime_;
  const ThrottleOptions options_;
  IoBacklog backlog_;

  std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> turn_freed_;
  std::size_t allowed_;
  std::size_t running_ = 0;
  std::size_t waiting_ = 0;
  Time paid_until_;
};

}  // namespace tallyfold
