#pragma once

// Notices that the ledger cannot go on, as seen from this node, and finds out why. It looks for
// proof of health, and not for known faults: a commit, or on an idle ledger a bulletin that says
// that the stub is ready. So a stall shows whatever its cause, even when nobody submits anything.
//
// If a stub that it hears is the likely cause, it complains to the standbys. A change of term sends
// everything afresh, so it waits twice as long in each term that follows with no commit.

#include <optional>

#include "replica/commit/committer.h"
#include "replica/commit/relay.h"
#include "replica/custody/census.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class StallWatch {
 public:
  StallWatch(Context& context, Census& census, const Committer& committer, const Relay& relay,
             const Voter& voter);

  // Only a node that serves can be stalled. Any other says why it does not.
  // `unplaced_bytes` is the size of the oldest offer that the stub has yet to place, if there is
  // one.
  void Drive(Time now, bool serving, std::optional<std::size_t> unplaced_bytes);
  const std::optional<Stall>& stall() const { return stall_; }

 private:
  Stall Diagnose(Time now, bool hears_stub, bool awaits_placement) const;
  void Complain(Time now, std::optional<std::size_t> unplaced_bytes);

  Context& context_;
  Census& census_;
  const Committer& committer_;
  const Relay& relay_;
  const Voter& voter_;

  Version committed_{};
  Time moved_at_;  // When it last committed, or could have if there had been a block.
  Time ask_at_ = Time::min();
  Time diagnose_at_ = Time::min();
  std::optional<Stall> stall_;
  Term term_{};
  Time term_began_at_;
  Term complained_of_{};
  int terms_in_vain_ = 0;  // That it has complained of, before this one and since its last commit.
  Time complain_at_ = Time::min();
};

}  // namespace tallyfold::replica
