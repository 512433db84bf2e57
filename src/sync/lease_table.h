#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/blocking_mutex.h"
#include "sync/server.h"
#include "sync/source.h"

namespace tallyfold {

// Rule S5 at the serving end. A lease pins a version, which keeps it and all later history from
// being pruned, until the engine breaks it for lack of space. Holders of one version share a pin.
// Any thread may call it.
class LeaseTable {
 public:
  LeaseTable(const Engine& engine, Runtime& runtime, LeaseOptions options);
  ~LeaseTable();

  // Takes or renews the lease for one term. kOverloaded if too many versions are leased.
  Status Renew(NodeId holder, Version version);
  // The same, unless a member has asked for this chunk lately. One that cannot store what it gets
  // asks for the same few again and again, and that is no progress.
  Status RenewForChunk(NodeId holder, const ChunkRequest& request);
  void Release(NodeId holder, Version version);

  std::size_t size() const;
  LeaseHolders holders() const;

 private:
  struct Lease {
    std::unique_ptr<Pin> pin;  // Null once the lease has lasted as long as any may.
    Time granted;
    std::map<NodeId, Time> renewed;
  };
  // Dropping a pin may block, so pins are collected under mutex_ and dropped outside it.
  using Pins = std::vector<std::unique_ptr<Pin>>;

  bool RenewIfLeased(NodeId holder, Version version);
  Status Grant(NodeId holder, Version version);
  bool HasRoomOrMakesIt(NodeId holder);
  void ExpireUntilEmpty();

  // These need mutex_.
  void MakeRoomFor(NodeId holder, Version version);
  void Sweep(Pins& dropped);

  const Engine& engine_;
  Runtime& runtime_;
  const LeaseOptions options_;
  BlockingMutex granting_;

  mutable std::mutex mutex_;
  const std::unique_ptr<Condition> emptied_;
  std::map<Version, Lease> leases_;  // Guarded by mutex_.
  // Guarded by mutex_. Each member's latest requests for chunks, oldest first.
  std::map<NodeId, std::deque<std::pair<Version, Prefix>>> asked_;
  bool expiring_ = false;            // Guarded by mutex_. Whether expirer_ is still in its loop.
  std::unique_ptr<Thread> expirer_;  // Guarded by granting_.
};

}  // namespace tallyfold
