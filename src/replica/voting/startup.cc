#include "replica/voting/startup.h"

#include <algorithm>

#include "protocol/era.h"

namespace tallyfold::replica {

Startup::Startup(Context& context, Committer& committer, Voter& voter, Occasion occasion)
    : context_(context), committer_(committer), voter_(voter), target_(context, committer) {
  if (context.is_validator()) {
    healer_.emplace(context, committer, voter, target_, occasion);
    return;
  }
  BeginHearing();
}

void Startup::BeginHearing() {
  const wire::Ask ask = target_.NewAsk();
  const Timing& timing = context_.timing;
  hearing_ = {ask, {context_.genesis, context_.self(), ask, 2 * timing.retry, timing.takeover / 4}};
  disownings_ = committer_.disownings();
}

void Startup::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (healer_) return healer_->OnAnswer(from, answer);
  hearing_->canvass.Add(from, answer);
}

void Startup::OnSupply(const wire::Supply& supply) {
  if (healer_) healer_->OnSupply(supply);
}

void Startup::Drive(Time now) {
  if (healer_) return healer_->Drive(now);
  if (target() && !target_.DropIfVoid()) return;
  // The answers that it has would bring that certificate back.
  if (disownings_ != committer_.disownings()) BeginHearing();
  auto& [ask, canvass] = *hearing_;
  canvass.RejectIf([this](NodeId /*from*/, const wire::Answer& answer) {
    return wire::IsGivenUp(answer, committer_.fence());
  });
  if (canvass.replies().size() < context_.genesis.quorum()) {
    canvass.Drive(context_.messenger, now);
  } else if (const std::optional<NodeId> liar = target_.Raise(ask, canvass.replies())) {
    canvass.Reject(*liar);
  } else {
    voter_.fences().Defer();
  }
}

Fence Startup::ExpectedFence() const {
  Term term = std::max(target_.term(), voter_.term());
  // The others may have begun the permit's era since they were heard.
  if (healer_ && healer_->MayNeedPermit()) term = std::max(term, voter_.permit()->FirstTerm(term));
  const std::uint64_t era = EraOf(term);
  if (!target() || era <= EraOf(committer_.fence().term)) return voter_.earlier_fence();
  return {Term{era << kEraShift},
          std::max({*target(), committer_.certified(), committer_.order().certified})};
}

std::string Startup::obstacle() const {
  if (!voter_.takes_part()) return voter_.DescribeAbsence();
  if (committer_.owes_proof()) {
    return fmt::format("it is ahead of the quorum, and has yet to show that it shares version {}",
                       Number(*committer_.doubted()));
  }
  if (committer_.is_passed_over())
    return "it holds later versions than the network went on from, which the next commit may give "
           "up";
  std::string obstacle = healer_
                             ? healer_->obstacle()
                             : Headcount(context_.genesis, hearing_->canvass.replies()).Describe() +
                                   " that have healed";
  if (!voter_.fences().goes_back()) return obstacle;
  return fmt::format("it went back to version {}, and counts no validator that has not; {}",
                     Number(committer_.fence().version), obstacle);
}

}  // namespace tallyfold::replica
