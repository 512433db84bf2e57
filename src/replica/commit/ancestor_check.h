#pragma once

// Reads the node's own header of a version that the committer has a certificate for, and no longer
// has in memory. So a node that is ahead of the quorum finds out whether it shares their history.

#include "replica/commit/committer.h"
#include "replica/lifecycle/storage.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own once there is something to read.
class AncestorCheck {
 public:
  AncestorCheck(Context& context, const Storage& storage, Committer& committer)
      : context_(context), storage_(storage), committer_(committer), reader_(context.runtime) {}
  void Stop() { reader_.Stop(); }

  void Drive(Time now);

 private:
  Context& context_;
  const Storage& storage_;
  Committer& committer_;
  bool started_ = false;
  Time read_at_ = Time::min();  // Never, while it reads.
  EventLoop reader_;
};

}  // namespace tallyfold::replica
