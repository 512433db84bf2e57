#pragma once

// The thread that writes a validator's pin, or a file beside it. The pin's volume may hang, so a
// write owns all that it uses, and the replica can stop without it.

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>

#include "protocol/event_loop.h"
#include "tallyfold/disk.h"

namespace tallyfold::replica {

// A write that takes longer counts as failing until it ends.
inline constexpr Duration kLongestPinWrite = std::chrono::seconds(5);

// One thread at a time may call it. Destroying it waits for every write.
class PinWriter {
 public:
  PinWriter(Disk& disk, Runtime& runtime)
      : disk_(disk), runtime_(runtime), ended_(runtime.NewCondition()), thread_(runtime) {}

  // Both run on its thread, and `done` must not wait.
  void Post(std::function<Status(Disk&)> write, std::function<void(const Status&)> done);
  // Waits a few seconds for this write, and begins none while an earlier one hangs.
  Status Await(std::function<Status(Disk&)> write);
  // Waits a few seconds for the writes. No `done` runs afterwards.
  void Finish();
  bool idle();

 private:
  Disk& disk_;
  Runtime& runtime_;
  bool started_ = false;

  std::mutex mutex_;  // Guards the next three.
  const std::unique_ptr<Condition> ended_;
  std::size_t unfinished_ = 0;
  bool finished_ = false;

  EventLoop thread_;
};

}  // namespace tallyfold::replica
