#pragma once

// Holds the newest fence that the node knows of, and keeps it on the disk (A11). One that voids the
// node's own commit point gives way to no other, since a later fence may lie beyond that version.

#include <algorithm>
#include <optional>
#include <set>

#include "protocol/fence.h"
#include "protocol/halt_record.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own once there is something to write.
class FenceKeeper {
 public:
  explicit FenceKeeper(Context& context) : context_(context), writer_(context.runtime) {}
  // After the loop has stopped. Makes a last attempt at a fence that is not durable.
  void Stop();

  // Blocks, and may run on any thread. Open then takes what it has read.
  Status Load();
  // `own` is the node's highest commit point, and is read again whenever the fence may change.
  void Open(const std::optional<Committed>* own);
  void Drive(Time now);
  // Drops what the handover overrides (M4.2).
  void Enter();

  // What this node goes by, and what the network has agreed on.
  Fence fence() const { return std::max({record_.agreed, record_.intended, permitted_}); }
  const Fence& agreed() const { return record_.agreed; }
  // An operator may go back to a history that was given up, and then the node does not disown it.
  Fence told() const { return goes_back() && VoidsOwn(agreed()) ? Fence{} : agreed(); }
  bool goes_back() const { return fence() > record_.agreed; }
  bool durable() const { return saved_ == record_; }
  // Whether it is not durable yet, and the disk has not refused it.
  bool saving() const { return open_ && !durable() && !refused_; }

  // From a validator or a stub.
  void Learn(const Fence& agreed);
  // From the present permit, if it goes back. That file keeps it, so another permit withdraws it.
  // A node that has committed more is left as it is.
  void Intend(const Fence& intended);
  // A later era has certified another history than the one that ends in this commit point.
  void GiveUp(const Committed& own);
  // Gives the halt the fence that voids this commit point, if there is one.
  void AddTo(HaltRecord& halt, const Committed& own) const;
  // As GiveUp, if a halt shows that. Up to release 0.4.1, a halt carried no fence.
  void GiveUpAgain(const HaltRecord& halt);
  // A healer's quorum holds nothing beyond the fence, and has closed the terms before it.
  void Confirm() { record_ = {fence()}; }
  // A follower has heard a quorum, and goes by their fence from now on.
  void Defer() { record_.intended = permitted_ = {}; }
  // A validator reports a version beyond it. If a quorum do, the network has not gone back.
  void NoteDissent(NodeId validator);

 private:
  bool VoidsOwn(const Fence& fence) const;
  bool MayHeed(const Fence& fence) const;
  void Save();

  Context& context_;
  const std::optional<Committed>* own_ = nullptr;
  FenceRecord loaded_;  // Only Load and Open use these two.
  bool loaded_from_halt_ = false;
  FenceRecord record_;
  FenceRecord saved_;
  Fence permitted_;
  Epoch epoch_ = context_.epoch();  // Of those fences. The records here leave it out.
  std::set<NodeId> dissenters_;
  bool open_ = false;
  bool started_ = false;
  bool refused_ = false;         // The last write was.
  Time write_at_ = Time::min();  // Never, while it writes.
  EventLoop writer_;
};

}  // namespace tallyfold::replica
