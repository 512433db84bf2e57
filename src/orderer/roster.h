#pragma once

// What the stub knows of each validator in its term, and the tree that its bulletins travel by.
//
// The first few validators of the route relay to the rest. When a relay dies, it and those below
// it fall late. The stub reminds each directly, naming peers that have what it missed, and puts a
// prompt validator in the relay's place. Relays are also traded for much faster validators, and
// for much nearer ones. So they gather at the stub's site, and a certificate crosses one long link.

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "orderer/stub_context.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Roster {
 public:
  // Those that granted the term are known to be up, so the nearest of them relay first.
  Roster(const StubContext& context, const std::map<NodeId, Duration>& granters, Time now);

  void NoteHeard(NodeId validator, Time now) { members_[Number(validator)].heard = now; }
  // `committed` is empty unless it was reported in this term (A6).
  void NoteBallot(NodeId validator, CommitPoint committed, bool can_vote, Time now);
  void NoteFollowed(NodeId validator, Version version) {
    members_[Number(validator)].followed = version;
  }
  // `delay` is from the block's cutting until its vote came. Returns whether the vote is news.
  bool NoteVote(NodeId validator, Version version, Duration delay);

  // What every validator should have done by now.
  struct Due {
    Version voted{};
    Version committed{};
    Duration patience{};
  };
  // Redraws the route, and returns the validators to remind.
  std::vector<NodeId> Review(const Due& due, Time now);

  const std::vector<NodeId>& route() const { return route_; }
  std::size_t relays() const { return wire::RelayCount(route_.size(), context_.options.fan_out); }
  // Validators that are up and have this version. Relays are named only if no other has it,
  // since their answers would delay new blocks.
  std::vector<NodeId> Holders(Version version) const;
  // Those that are to pass on the next block's shards. The validators that are on time take turns.
  std::vector<NodeId> NextShardHolders(std::size_t most);
  // The highest version whose marker a quorum holds (A6).
  Version QuorumCommitted() const;
  // Those that can vote, and have this term's block for that version.
  std::size_t CountHolding(Version version) const;
  std::size_t HeardSince(Time time) const;
  // The same, without those that last said that they cannot vote.
  std::size_t VotersSince(Time time) const;
  // Those that have heard this term's bulletins, and said that they can vote in it.
  std::size_t ReadySince(Time time) const;

 private:
  struct Member {
    Time heard;
    Time ready_at = Time::min();
    Version followed{};
    Version voted{};
    Version committed{};
    Duration delay{};       // Smoothed.
    Duration round_trip{};  // When the term began. At least this, if it was not a granter.
    bool can_vote = true;
    bool silent = false;
    bool late = false;
    std::size_t reminders = 0;  // Since it was last on time.
    Time remind_at = Time::min();
  };

  bool IsMuchLonger(Duration one, Duration other) const {
    return one > 2 * other + context_.timing.retry / 2;
  }
  void ReplaceSlowRelays(Duration patience);
  void ReplaceFarRelays();

  const StubContext& context_;
  std::vector<Member> members_;
  std::vector<NodeId> route_;
  std::vector<NodeId> turns_;  // Shuffled, since neighbours in the genesis tend to fail together.
  std::size_t next_turn_ = 0;
};

}  // namespace tallyfold::orderer
