#pragma once

// A second process with a validator's key (A12). It hears what is sent to that validator, whatever
// the network's filter says, and makes no calls.

#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "sim/cluster.h"

namespace tallyfold::sim {

// Any thread may call it. A validator has one at a time.
class Twin final : public Transport {
 public:
  struct Options {
    bool copies_data = false;  // Of the validator, which must be stopped. Otherwise it has none.
    bool is_watched = false;   // The oracle takes it for the validator, until Seclude.
  };

  // It begins by hearing every validator and stub.
  Twin(Cluster& cluster, NodeId validator, Options options);
  ~Twin() override;

  // From now on it hears only these, is heard only by them, and is told of no seat.
  void Seclude(std::set<NodeId> company);
  void Tell(NodeId from, const wire::Seated& seated) {
    replica_->OnMessage(from, wire::Encode(seated, status().epoch));
  }
  ReplicaStatus status() const { return replica_->status(); }

 private:
  void Send(NodeId to, wire::Bytes bytes) override;
  Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) override;
  // It may take something out of the message.
  bool Admits(NodeId from, wire::Message& message) const;

  Cluster& cluster_;
  const NodeId self_;
  const Options options_;
  const std::unique_ptr<Disk> disk_;
  mutable std::mutex mutex_;
  std::optional<std::set<NodeId>> company_;  // Guarded by mutex_.
  std::unique_ptr<Replica> replica_;
};

}  // namespace tallyfold::sim
