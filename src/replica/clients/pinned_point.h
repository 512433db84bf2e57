#pragma once

// The newest version that this node knows a quorum's pins to hold. Clients are shown nothing beyond
// it, since old data directories could take that back with no permit (A7, A13).
//
// The stub's acknowledgements tell it. If they do not come, it asks the validators.

#include <atomic>
#include <cstddef>
#include <map>

#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class PinnedPoint {
 public:
  struct Facts {
    Version committed{};
    Version acknowledged{};
    CommitPoint own;  // What this validator would answer.
    bool hears_stub = false;
  };

  explicit PinnedPoint(Context& context) : context_(context) {}

  // The versions beyond a new fence will be made again.
  void SetFence(const Fence& fence);
  void OnAnswer(NodeId validator, CommitPoint pinned);
  // Only while the node serves.
  void Drive(Time now, const Facts& facts);
  void Enter();

  // Any thread may call this.
  Version version() const { return version_; }

 private:
  Context& context_;
  std::atomic<Version> version_{};
  Fence fence_;
  std::map<NodeId, Version> pins_;  // Those beyond that version.
  Version awaited_{};
  Time waiting_since_;  // For that version, or for answers about it.
  std::size_t questions_ = 0;
};

}  // namespace tallyfold::replica
