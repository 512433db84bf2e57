#pragma once

// For tests that put a simulated cluster through one written schedule.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "support/expect.h"

namespace tallyfold::sim {

// The members of a cluster of four validators with two stubs.
inline constexpr NodeId kA{0};
inline constexpr NodeId kB{1};
inline constexpr NodeId kC{2};
inline constexpr NodeId kD{3};
inline constexpr NodeId kStub{4};
inline constexpr NodeId kStandby{5};
inline constexpr NodeId kFollower{6};

inline constexpr Duration kPatience = std::chrono::seconds(30);

template <typename Kind>
bool Is(const wire::Message* message) {
  return message != nullptr && std::holds_alternative<Kind>(*message);
}

// A cluster, and what tests do to it. Failures are reported to the running test.
class Scenario : public Cluster {
 public:
  // Runs `body` on a simulated runtime, and then asks the oracle.
  static void Run(ClusterOptions options, const std::function<void(Scenario&)>& body);
  // The same for four validators, two stubs and a follower.
  static void Run(const std::function<void(Scenario&)>& body, std::uint64_t seed = 1);

  // Starts them, and waits until the replicas among them serve.
  void Bring(const std::vector<NodeId>& members);
  void BringAll();
  // Each of these reports a failure if it does not happen.
  void Await(const std::function<bool()>& done);
  void AwaitServing(const std::vector<NodeId>& members, Version version = {});
  void AwaitState(NodeId member, ReplicaState state);
  void Sleep(Duration duration) { runtime().Sleep(duration); }
  // Cuts them off from everyone, each other included.
  void Isolate(std::vector<NodeId> members);
  // Cuts them off from the rest only.
  void Partition(std::set<NodeId> side);
  void Heal() { network().SetFilter({}); }

  // One transfer of 1 between two accounts, with the next sequence number.
  Submission NextPayment();
  // Submits one, and returns its version.
  Version Pay(NodeId at);
  // Submits one without waiting.
  void PayLater(NodeId at);
  // Each payment makes a version. Returns the last.
  Version Pay(NodeId at, std::size_t count);
  Version CommittedAt(NodeId member) const;
  std::string Log() const { return *log_; }

  // Sees each message as it is sent.
  std::function<void(NodeId from, NodeId to, const wire::Message&)> on_message;

  // The test plays a stub that is not running.

  void Claim(NodeId stub, Term term, const std::vector<NodeId>& validators);
  BlockPointer BlockAfter(const BlockPointer& parent, std::string_view record_key);
  // The test has the validators' keys, and this is their word that they have logged nothing.
  wire::Warrant BlankWarrant(Term term) const;
  // Sends the bulletin to each member, to pass on to no other validator. Unless it has a warrant,
  // it gets a blank one.
  void Announce(wire::Bulletin bulletin, const std::vector<NodeId>& members);
  void Order(Term term, const BlockPointer& block, const std::vector<NodeId>& members);
  // The votes that have been sent for a block in a term.
  Certificate VotesFor(const BlockPointer& block, Term term) const;

 private:
  Scenario(Runtime& runtime, ClusterOptions options, std::shared_ptr<std::string> log)
      : Cluster(runtime, std::move(options)), log_(std::move(log)) {}
  void Observe(NodeId from, NodeId to, const wire::Message& message);

  const std::shared_ptr<std::string> log_;
  std::uint64_t sequence_ = 0;
  std::uint64_t serial_ = 0;
  std::map<std::pair<Hash, Term>, std::map<NodeId, wire::Ballot::Signed>> votes_;
};

}  // namespace tallyfold::sim
