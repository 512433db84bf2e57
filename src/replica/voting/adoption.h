#pragma once

// Gathers the blocks that a healer must adopt (A8): at each version above its commit point, the one
// of the highest term in its second round's answers. Those name the blocks without carrying them,
// since a running ledger commits most of them before they could be fetched.

#include <cstddef>
#include <map>

#include "protocol/two_rounds.h"
#include "replica/commit/committer.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {

// Runs on the replica's loop, once the node has reached the answers' highest commit point.
class Adoption {
 public:
  Adoption(Context& context, const Committer& committer, const Voter& voter,
           std::map<Version, LatestVote> wanted);

  void OnSupply(const wire::Supply& supply);
  void Drive(Time now);

  std::size_t missing() const { return wanted_.size(); }
  // Whether those who held a missing block seem to have gone, or to have dropped it.
  bool IsStuck(Time now) const;
  const std::map<Version, VoteRecord::Voted>& blocks() const { return blocks_; }

 private:
  void Take(const BlockPointer& block);

  Context& context_;
  const Committer& committer_;
  const Voter& voter_;
  std::map<Version, LatestVote> wanted_;
  std::map<Version, VoteRecord::Voted> blocks_;
  std::size_t attempts_ = 0;  // Since a block last came.
  Time want_at_ = Time::min();
  Time progressed_at_;
};

}  // namespace tallyfold::replica
