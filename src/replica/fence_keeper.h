#pragma once

// Holds the newest fence that the node knows of, and keeps it on the disk (A11).

#include <algorithm>
#include <set>

#include "replica/context.h"
#include "replica/fence.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own once there is something to write.
class FenceKeeper {
 public:
  explicit FenceKeeper(Context& context) : context_(context), writer_(context.runtime) {}
  void Stop() { writer_.Stop(); }

  // Blocks, and may run on any thread. Open then takes what it has read.
  Status Load();
  void Open();
  void Drive(Time now);

  // What this node goes by, and what it tells others.
  Fence fence() const { return std::max(record_.agreed, record_.intended); }
  const Fence& agreed() const { return record_.agreed; }
  bool goes_back() const { return record_.intended > record_.agreed; }
  bool durable() const { return saved_ == record_; }

  // From a validator or a stub.
  void Learn(const Fence& agreed) { record_.agreed = std::max(record_.agreed, agreed); }
  // A healer's quorum holds nothing beyond the fence, and has closed the terms before it.
  void Confirm() { record_ = {fence()}; }
  // A follower has heard a quorum, and goes by their fence from now on.
  void Defer() { record_.intended = {}; }
  // A validator reports a version beyond it. If a quorum do, the network has not gone back.
  void NoteDissent(NodeId validator);

 private:
  Context& context_;
  FenceRecord loaded_;  // Only Load and Open use it.
  FenceRecord record_;
  FenceRecord saved_;
  std::set<NodeId> dissenters_;
  bool open_ = false;
  bool started_ = false;
  Time write_at_ = Time::min();  // Never, while it writes.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
