#pragma once

// The oracle's check of rule H1. A replica stops holding a version only once its retention window
// has passed it, or an operator has said so. And unless the operator gave up the last copy, a
// resync is accepted only while another replica keeps all that it deletes. No resync deletes
// history from below the floor, nor any that is set aside.

#include <map>
#include <optional>

#include "sim/cluster.h"

namespace tallyfold::sim {

// One thread at a time may call it. It reports to the cluster's oracle.
class HistoryWatch {
 public:
  explicit HistoryWatch(Cluster& cluster) : cluster_(cluster) {}

  // Compares what a replica holds with what it held at the last look.
  void Look(NodeId replica);
  // Asks a running replica to resync, and judges its answer.
  Status Resync(NodeId replica, ResyncRequest request);
  // An operator has changed what the replica holds or keeps, which only the inventory follows.
  void Forget(NodeId replica);

 private:
  struct Seen {
    std::uint64_t disk = 0;  // Counts its replacements.
    std::optional<VersionRange> held;
    Version own_floor{};
    std::vector<VersionSpan> older;  // Below that floor, or set aside.
    std::size_t discards_due = 0;    // It has been asked for these, and not been seen to do them.
  };
  void CheckOlderHistory(NodeId replica, const EngineStatistics& now);
  void CheckKeptElsewhere(NodeId replica, const VersionRange& deleted);

  Cluster& cluster_;
  std::map<NodeId, Seen> replicas_;
};

}  // namespace tallyfold::sim
