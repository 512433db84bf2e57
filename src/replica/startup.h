#pragma once

// Rule A5. Whatever a node's disk holds, it may be old, so the node hears a quorum and reaches the
// highest commit point reported before it votes or answers clients. Each report comes with its
// certificate, so the version stays within reach even if the reporter goes.

#include <optional>

#include "replica/canvass.h"
#include "replica/committer.h"
#include "replica/voter.h"

namespace tallyfold::replica {

// What a validator says when it is asked.
wire::Answer AnswerOf(const wire::Ask& ask, const Voter& voter);

// Runs on the replica's loop, once the vote log is open.
class Startup {
 public:
  Startup(Context& context, Committer& committer, Voter& voter);

  void OnAnswer(NodeId from, const wire::Answer& answer) { canvass_.Add(from, answer); }
  void OnSupply(const wire::Supply& /*supply*/) {}
  void Drive(Time now);

  // Empty until a quorum has been heard.
  const CommitPoint& target() const { return target_; }
  std::size_t heard() const { return canvass_.replies().size(); }
  // Whether the node may vote and serve, once it has reached the target.
  bool finished() const { return target_.has_value(); }
  // Why it has not finished.
  std::string obstacle() const {
    return fmt::format("heard {} validators, and needs {}", heard(), context_.genesis.quorum());
  }

 private:
  // Returns the validator whose report fails its check, if any.
  std::optional<NodeId> CheckEvidence();

  Context& context_;
  Committer& committer_;
  Voter& voter_;
  const wire::Ask ask_;
  Canvass<wire::Answer> canvass_;
  CommitPoint target_;
};

}  // namespace tallyfold::replica
