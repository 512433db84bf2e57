// How the parts of a replica move from one epoch to the next, with the engine running (M5).

#include "protocol/window.h"
#include "replica/protocol.h"

namespace tallyfold::replica {
namespace {

// In takeover times.
constexpr int kLongestCrossing = 4;

}  // namespace

// This much is only in memory. The voter says nothing more until the handover is durable.
void Protocol::Enter(Time now) {
  const std::shared_ptr<const EpochView> earlier = context_.view;
  context_.Enter();
  const Version floor = context_.view->floor();
  context_.Log(Severity::kInfo, "entered epoch {} at version {} as a {}, with {} validators",
               Number(context_.epoch()), Number(floor),
               context_.is_validator() ? "validator" : "follower",
               context_.genesis.validators.size());
  const bool is_level =
      standing_.state == ReplicaState::kServing &&
      Number(committer_.chain().base().version) + kWindowVersions >= Number(floor);
  crossing_until_ = is_level ? now + kLongestCrossing * context_.timing.takeover : Time::min();
  relay_.Enter(*earlier);
  fences_.Enter();
  committer_.Enter();
  voter_.Leave();
  fetcher_->Enter();
  census_.Enter(*earlier);
  lifecycle_.Enter(is_level ? Occasion::kCrossing : Occasion::kStart);
  submitter_.Enter();
  reads_.Enter();
  pinned_.Enter();
}

// One validator's closing is enough for the others to fetch the change, and close too.
void Protocol::OnClosing(const Handover& closing) {
  context_.handovers.AddClosing(closing);
  if (voter_.open() && !lifecycle_.halt() && closing.version() > committer_.certified() &&
      voter_.MayClose(closing.certificate)) {
    committer_.AddCertificate(closing.certificate);
  }
}

void Protocol::OnMuster(NodeId from, const wire::Muster& muster) {
  if (!Believes(from, muster.badge) || voter_.superseded()) return;
  wire::Mustered answer{.nonce = muster.nonce,
                        .can_vote = voter_.CanVote(),
                        .rules = kNewestRules,
                        .seat = voter_.seat(),
                        .pin_failing = !voter_.CanWritePin(),
                        .lacks_protocol = !context_.options.epochs.CanSpeak(muster.protocol)};
  if (standing_.state == ReplicaState::kServing) answer.serves = committer_.chain().base().version;
  context_.messenger.Send(from, answer);
}

// The process has lost nothing, so what it has committed is as good to read as a moment ago.
// Submissions and fresh reads wait for the new epoch's quorum.
Lifecycle::Standing Protocol::StandingForClients(Time now) const {
  Lifecycle::Standing standing = lifecycle_.standing();
  const bool only_heals =
      standing.state == ReplicaState::kStarting || standing.state == ReplicaState::kCatchingUp;
  if (only_heals && now < crossing_until_ && lifecycle_.is_crossing() && committer_.attached())
    return {ReplicaState::kServing};
  return standing;
}

}  // namespace tallyfold::replica
