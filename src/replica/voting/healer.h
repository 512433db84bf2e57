#pragma once

// Rule A8. A validator cannot know what its disk has forgotten, so at every start it heals. If
// the ledger goes on without it, it rejoins the open term (rejoin.h), and holds round two back.
// Otherwise it closes the terms in which it may have made promises, and takes over what a quorum
// promised in them.
//
//   step         it waits for
//   round one    a quorum's boot ids and highest term, H, and the version that any permit names
//   round two    a quorum of the same processes to move past H, note its seat, and give their votes
//   round three  a quorum of those to show that they still run (roll_call.h)
//                every other member, briefly, unless the ledger is going on
//                answers that account for the version in its pin (A13)
//   catching up  its own commit point to reach the highest of theirs
//   adopting     the block of the highest term at each later version
//   syncing      the vote log to hold those blocks and the highest term

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "protocol/two_rounds.h"
#include "replica/voting/adoption.h"
#include "replica/voting/commit_target.h"
#include "replica/voting/rejoin.h"
#include "replica/voting/rejoin_patience.h"
#include "replica/voting/roll_call.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {

enum class Occasion : std::uint8_t {
  kStart,
  kCrossing,  // It served until the epoch began, so it knows that no member is ahead of that.
};

// Runs on a validator's loop, once the vote log is open.
class Healer {
 public:
  Healer(Context& context, const Committer& committer, Voter& voter, CommitTarget& target,
         Occasion occasion);

  void OnAnswer(NodeId from, const wire::Answer& answer);
  void OnSupply(const wire::Supply& supply);
  void Drive(Time now);

  // Why the validator has not healed.
  std::string obstacle() const;
  // Whether it has a permit to go on from an earlier era, and has heard no quorum that spares it
  // that.
  bool MayNeedPermit() const;

 private:
  enum class Step : std::uint8_t { kRounds, kCatchingUp, kAdopting, kSyncing };

  void Begin();
  Canvass<wire::Answer> AskAgain(const std::map<NodeId, wire::Answer>& first);
  void Announce(const wire::Seating& seating);
  void DriveRounds(Time now);
  // Whether the second round shows every block that may have been certified, and no rival to one.
  bool HasHeardEnough() const;
  void WatchLedger(Time now);
  bool IsBehind() const;
  bool WaitsToRejoin(Time now);
  // Returns true once it has rejoined.
  bool DriveRejoin(Time now);
  bool IsClosedAtOnce(Time now);
  IsDeferred WhomToSpare(Time now) const;
  bool HaveAllTakenSeats() const;
  void FollowFirstRound();
  void FollowFollowers();
  bool HasHeardEveryValidator() const;
  // These four need a second round that is done.
  bool IsLedgerGoingOn() const;
  bool AwaitsOthers(Time now) const;
  // Returns true if a member outside the quorum has proved more than that knows.
  bool WeighOthers();
  bool FallsShortOfPin() const;
  // Whether a quorum has answered, and that alone does not let it heal.
  bool NeedsPermit() const;
  // Whether its permit names a version that it has heard of from nobody.
  bool SeeksPermittedVersion() const { return FallsShortOfPermit(target_.version()); }
  bool FallsShortOfPermit(CommitPoint version) const;
  void UsePermit();
  void AnswerItself();
  void AskFollowers(Time now);
  void AskThoseBehind(Time now);
  void DriveAdoption(Time now);
  void Finish(const std::map<Version, VoteRecord::Voted>& adopted);

  Context& context_;
  const Committer& committer_;
  Voter& voter_;
  CommitTarget& target_;
  const Time strangers_due_at_;  // Any member of an epoch that it has forgotten has called by then.

  Step step_ = Step::kRounds;
  wire::BootId boot_{};  // The one that the rounds began under.
  Fence fence_;          // When the rounds began.
  wire::Ask first_ask_;
  wire::Ask second_ask_;
  bool answered_itself_ = false;  // In the second round.
  bool said_too_blank_ = false;
  std::optional<TwoRounds<wire::Answer>> rounds_;
  std::optional<RollCall> roll_call_;
  Duration roll_call_patience_ = context_.timing.takeover;
  Time roll_call_ends_at_;
  std::optional<RejoinPatience> patience_;  // From when a quorum sufficed in the present rounds.
  std::optional<Rejoin> rejoin_;
  bool waits_to_rejoin_ = false;
  Version held_{};                            // As of the last Drive.
  std::map<NodeId, wire::Answer> followers_;  // Their answers that have not been weighed yet.
  // Those that came before the present rounds began, and their question.
  std::map<NodeId, wire::Answer> earlier_followers_;
  wire::Ask earlier_ask_;
  std::optional<Adoption> adoption_;
  Time ask_followers_at_ = Time::min();
  std::optional<Time> others_due_at_;  // From when a quorum sufficed in the present rounds.
  std::optional<Time> second_began_;   // The first time, in the present rounds.
  Version certified_{};                // By the bulletins.
  Time certified_at_ = Time::min();    // When it last saw that rise.
  bool weighed_others_ = false;
  std::optional<Time> begin_again_at_;  // While its quorum falls short of its pin.
  Time ask_behind_at_ = Time::min();
};

}  // namespace tallyfold::replica
