#pragma once

// What a node does before it votes or answers clients, since whatever its disk holds may be old. A
// follower hears a quorum of healed validators, and reaches the highest commit point that they
// report (A5). A validator heals (A8).

#include <optional>
#include <string>

#include "protocol/canvass.h"
#include "replica/voting/commit_target.h"
#include "replica/voting/healer.h"

namespace tallyfold::replica {

// Runs on the replica's loop, once the vote log is open.
class Startup {
 public:
  Startup(Context& context, Committer& committer, Voter& voter, Occasion occasion);

  void OnAnswer(NodeId from, const wire::Answer& answer);
  void OnSupply(const wire::Supply& supply);
  void Drive(Time now);

  // The version that the node must reach. It is empty until a quorum has been heard, and may rise.
  const CommitPoint& target() const { return target_.version(); }
  // Whether the node may vote and serve, once it has reached the target. A validator that loses its
  // vote log is unfinished again.
  bool finished() const {
    return (healer_ ? voter_.healed() : target().has_value()) && !committer_.owes_proof() &&
           !committer_.is_passed_over();
  }
  // The fence that the validators' era will make at its first commit, as things stand. It voids
  // nothing new once that era has one. Until then a node that was left out may offer later
  // versions.
  Fence ExpectedFence() const;
  // Why it has not finished.
  std::string obstacle() const;

 private:
  struct Hearing {
    wire::Ask ask;
    Canvass<wire::Answer> canvass;
  };

  void BeginHearing();

  Context& context_;
  const Committer& committer_;
  const Voter& voter_;
  CommitTarget target_;
  // One of these two is set.
  std::optional<Healer> healer_;
  std::optional<Hearing> hearing_;
  std::uint64_t disownings_ = 0;  // When the hearing began.
};

}  // namespace tallyfold::replica
