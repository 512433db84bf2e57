#pragma once

// The highest commit point that a starting node has heard of, which it must reach (A5, A8). Each
// report comes with its certificate, so the version stays within reach even if the reporter goes.

#include <map>
#include <optional>

#include "replica/commit/committer.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class CommitTarget {
 public:
  CommitTarget(Context& context, Committer& committer) : context_(context), committer_(committer) {}

  // A question whose answers carry the evidence that Raise needs.
  wire::Ask NewAsk();
  // Takes some answers to such a question. If the highest fails its check, it changes nothing and
  // returns that answer's sender.
  std::optional<NodeId> Raise(const wire::Ask& ask, const std::map<NodeId, wire::Answer>& answers);

  // Empties the target, and returns true, if it turns out to have been given up (A11).
  bool DropIfVoid();

  // Empty until Raise has succeeded. Nothing else lowers it.
  const CommitPoint& version() const { return version_; }
  bool reached() const;
  // The highest in the answers that it has taken.
  Term term() const { return term_; }

 private:
  std::optional<NodeId> CheckLower(Version own, const std::map<NodeId, wire::Answer>& answers);

  Context& context_;
  Committer& committer_;
  CommitPoint version_;
  Term certified_in_{};
  Term term_{};
  std::uint64_t disownings_ = committer_.disownings();
};

}  // namespace tallyfold::replica
