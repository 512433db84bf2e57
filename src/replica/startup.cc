#include "replica/startup.h"

namespace tallyfold::replica {

Startup::Startup(Context& context, Committer& committer, Voter& voter)
    : context_(context), voter_(voter), target_(context, committer) {
  if (context.is_validator()) {
    healer_.emplace(context, committer, voter, target_);
    return;
  }
  const wire::Ask ask = target_.NewAsk();
  hearing_ = {ask,
              {context.genesis, context.options.self, ask, 2 * context.timing.retry,
               context.timing.takeover / 4}};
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
  if (target()) return;
  auto& [ask, canvass] = *hearing_;
  if (canvass.replies().size() < context_.genesis.quorum()) {
    canvass.Drive(context_.messenger, now);
  } else if (const std::optional<NodeId> liar = target_.Raise(ask, canvass.replies())) {
    canvass.Reject(*liar);
  }
}

std::string Startup::obstacle() const {
  if (healer_) return healer_->obstacle();
  return Headcount(context_.genesis, hearing_->canvass.replies()).Describe() + " that have healed";
}

}  // namespace tallyfold::replica
