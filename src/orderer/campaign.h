#pragma once

// Rule A3: how a stub takes a term, and what it must order first.
//
// It asks before it claims, and goes on only if a quorum hears no other stub. So a standby that is
// merely cut off from the first disturbs nobody, and terms do not climb while there is no quorum.
// Nor does a stub that no quorum lists, since only those that list it answer. Neither step is
// needed for safety, which rests on the grants alone.
//
// Once a quorum has granted, it asks them again, and inherits from those second grants. See
// two_rounds.h for why, and warrant.h for how replicas check it. Any quorum of them will do. So if
// the last term ended because a block was slow to come or was refused, it waits a moment for a
// quorum that does not hold that block.
//
// A stub that validators hear may itself hear no quorum. It then appeals at each heartbeat, and a
// standby claims if it hears one promptly while the appeals go on. On a network that is merely
// slow, it hears no better than the stub does. A stub that is stopping appeals to one standby,
// which claims at once.
//
// A standby that misses the stub's pulses (vigil.h) asks early and often. It claims as soon as a
// quorum has not heard that stub for as long.
//
// A new claim would throw away the syncs that the last is waiting for. So while validators say that
// they are syncing it waits on, and for longer each time.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "orderer/stub_context.h"
#include "orderer/vigil.h"
#include "protocol/warrant.h"

namespace tallyfold::orderer {

// What a new term takes over from the earlier ones.
struct Inheritance {
  struct Voted {
    wire::BlockId block;
    std::vector<NodeId> holders;
    Term term{};  // The highest in which it was voted for.
    std::vector<NodeId> near_holders;
  };

  Term term{};
  wire::BlockId base;                      // The highest commit point reported.
  std::optional<Certificate> certificate;  // Its own, if it has one.
  std::vector<Voted> blocks;               // Above it, in order. Any of them may be certified.
  std::map<NodeId, Duration> granters;     // With how long each took to answer.
  Fence fence;                             // The newest that they know of.
  bool drops_change = false;               // As in a heritage.
  wire::Warrant warrant;

  // No earlier term can have certified anything above this.
  Version head() const { return blocks.empty() ? base.version : blocks.back().block.version; }
};

// Runs on the stub's loop.
class Campaign {
 public:
  // It stays quiet until `not_before`.
  Campaign(StubContext& context, Time not_before, std::optional<wire::BlockId> avoided = {})
      : context_(context),
        ask_at_(not_before),
        highest_(std::max(context.status.term, context.view->floor_term())),
        avoided_(avoided) {}

  // Whether it has claimed early, above this term. The stub that it took for gone may only have
  // been late, but the claim has closed that one's term, and dropping it would cost another.
  bool Overrides(Term term) const { return claiming_ && asks_early_ && claimed_ > term; }
  // Another stub has shown that it is ordering.
  void StandBy(Time now);
  void OnAppeal(const wire::Appeal& appeal, Time now);
  // For a stub that knows that no other is ordering, and so need not ask first.
  void ClaimAbove(Term term, Time now);
  // Of the pulses of the stub that ordered last.
  void NoteSilence(NodeId stub, const Vigil::Silence& silence);
  // Too many validators refuse this block, so its term cannot go on, however lively its stub is.
  void OnRefused(const wire::Objection& objection, Time now);
  void OnAnswer(NodeId from, const wire::Answer& answer);
  void OnGrant(NodeId from, const wire::Grant& grant);
  std::optional<Inheritance> Drive(Time now);

 private:
  using Grants = std::map<NodeId, wire::Grant>;
  // Whether this stub hears better than the one that appeals.
  struct Hearing {
    Canvass<wire::Answer> canvass;
    Time lapses_at;
    std::size_t appeals_since_quorum = 0;
  };

  struct Suspect {
    PublicKey key;
    Duration least_silence{};
    bool is_gone = false;  // By its pulses alone.
  };

  void Postpone(Time now);
  // Whether the validator hears a stub that this one must leave alone.
  bool HearsAnother(const wire::Answer& answer) const;
  Canvass<wire::Answer> NewQuestion();
  void DriveAsking(Time now);
  void NoteObstacle(std::string obstacle);
  void Claim(Time now);
  // It asks again if it is given the first grants.
  Canvass<wire::Grant> NewClaim(const Grants* first);
  bool IsSigned(NodeId from, const wire::Grant& grant) const;
  // Empty if it takes more grants to tell what the term inherits.
  std::optional<Inheritance> InheritFrom(const Grants& grants);
  std::optional<Inheritance> DriveClaiming(Time now);
  // The quorum of second grants to inherit from. Empty while a better one may still come.
  std::optional<Grants> ChooseQuorum(const Grants& all, Time now);
  void AwaitSyncs(NodeId syncing, Time now);
  void BackOff(Time now);

  StubContext& context_;
  Time ask_at_;
  Time give_up_at_;
  std::size_t failures_ = 0;
  Term highest_;
  Term told_{};  // The highest that a validator has said it is at.
  Term claimed_{};
  Fence fence_;
  std::optional<wire::BlockId> avoided_;
  std::optional<Time> avoid_until_;
  std::optional<Suspect> suspect_;
  std::optional<Canvass<wire::Answer>> asking_;
  bool asks_early_ = false;
  bool was_answered_ = false;
  Duration ask_for_ = context_.timing.takeover;  // It grows while no answer comes in time.
  std::optional<TwoRounds<wire::Grant>> claiming_;
  Time claimed_at_;                // With the newest question.
  std::uint64_t claim_nonce_ = 0;  // Of the first.
  wire::Roll roll_;                // Of the second.
  std::set<NodeId> syncing_;
  int claims_outlasted_ = 0;  // By syncs.
  // To the second, which waits for no disk.
  std::map<NodeId, Duration> round_trips_;
  std::optional<Hearing> hearing_;
};

}  // namespace tallyfold::orderer
