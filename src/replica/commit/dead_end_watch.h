#pragma once

// A node that has seen a certificate waits for its blocks, however long their holder is away. But
// a holder of another history halts, and its operator then empties it (A4). Once that has been
// seen, and no member holds anything more, this has the node give the certificate up.
//
// A follower, or a node that has it only at second hand, as the emptied one soon does, need not
// have seen the halt. Nor need one that hears from a validator who did.

#include <set>

#include "replica/commit/committer.h"
#include "replica/custody/census.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class DeadEndWatch {
 public:
  DeadEndWatch(Context& context, Census& census, Committer& committer)
      : context_(context), census_(census), committer_(committer) {}

  void Drive(Time now);
  // As in a Holding.
  Version saw_given_up() const { return saw_given_up_; }

 private:
  // Goes by the answers to questions that were sent after that time.
  bool WasGivenUp(Time since);
  void WatchOrder(Time now);

  Context& context_;
  Census& census_;
  Committer& committer_;
  Version certified_{};
  Version saw_given_up_{};
  Epoch epoch_{};
  Time ask_at_ = Time::min();
  std::set<NodeId> halted_holders_;
  int rounds_gone_ = 0;
  Term watched_term_{};
  Time end_term_at_ = Time::max();
};

}  // namespace tallyfold::replica
