#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "tallyfold/runtime.h"

namespace tallyfold {

// A Runtime whose threads are fibers on the calling thread, run in a seeded order against a virtual
// clock. A fiber runs until it blocks, and time passes only when all are blocked. One seed replays
// a run exactly. Give a FaultDisk a `max_latency` and its operations finish in seeded order too.
//
// If every fiber is blocked for good, or the clock passes `time_limit`, the process aborts with
// the seed and the names of the fibers.
class SimRuntime : public Runtime {
 public:
  struct Options {
    std::uint64_t seed = 0;
    LogSink sink;
    Duration time_limit = std::chrono::hours(24);
  };
  static std::unique_ptr<SimRuntime> Create(Options options);

  // Runs `body` as a fiber, and returns when it and every fiber that it started have ended. All
  // that blocks or spawns must happen inside. May be called again.
  virtual void Run(std::function<void()> body) = 0;

  // Lets other fibers run without letting time pass.
  virtual void Yield() = 0;
  // Moves the clock on while no fiber runs, as if the process had been paused. A long wait then
  // costs none of the work that fibers would do at intervals.
  virtual void Skip(Duration duration) = 0;
  // A digest of every scheduling decision so far, for checking that a seed replays.
  virtual std::uint64_t fingerprint() const = 0;
};

}  // namespace tallyfold
