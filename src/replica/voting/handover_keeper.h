#pragma once

// Keeps the handovers in the data directory (M5, M8).

#include <optional>

#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own once there is something to write.
class HandoverKeeper {
 public:
  explicit HandoverKeeper(Context& context) : context_(context), writer_(context.runtime) {}
  void Stop() { writer_.Stop(); }

  // Blocks, and may run on any thread. Open then takes what it has read.
  Status Load();
  void Open();
  void Drive(Time now);

  // Whether the directory holds those of the epoch that the node is in.
  bool durable() const { return saved_ >= context_.epoch(); }
  const Status& failure() const { return failure_; }

 private:
  const std::string& directory() const { return context_.options.engine.directory; }

  Context& context_;
  std::optional<MemberChain> loaded_;  // Only Load and Open use these two.
  bool loaded_is_durable_ = false;
  Epoch saved_{};
  Status failure_;
  bool started_ = false;
  Time write_at_ = Time::min();  // Never, while it writes.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
