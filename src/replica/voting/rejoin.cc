#include "replica/voting/rejoin.h"

#include <algorithm>

#include "protocol/lead.h"

namespace tallyfold::replica {

Rejoin::Rejoin(Context& context, const Voter& voter, wire::Seating seating)
    : context_(context), voter_(voter), seating_(seating) {
  Begin();
}

void Rejoin::Begin() {
  const Timing& timing = context_.timing;
  const auto canvass = [this, &timing](wire::Ask ask) {
    ask.nonce = context_.runtime.Random();
    return Canvass<wire::Answer>(context_.genesis, context_.self(), ask, 4 * timing.retry,
                                 timing.takeover / 2);
  };
  stub_ask_ = {.nonce = context_.runtime.Random(), .seating = seating_};
  term_.reset();
  rounds_.emplace(
      context_.genesis, timing, canvass({}),
      [this, canvass](const auto& /*first*/) { return canvass({.seating = seating_}); },
      timing.takeover / 2, context_.runtime.Now());
}

bool Rejoin::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (!context_.genesis.IsStub(from)) return rounds_->Add(from, answer);
  if (answer.nonce == stub_ask_.nonce && !term_) term_ = answer.term;
  return true;
}

void Rejoin::Drive(Time now) {
  rounds_->RejectIf([this](NodeId from, const wire::Answer& answer) {
    return wire::IsGivenUp(answer, voter_.fences().fence()) ||
           voter_.seats().IsSuperseded(from, answer.seat);
  });
  if (footing_ && rounds_->done()) return;
  footing_.reset();
  AskStubs(now);
  rounds_->Drive(context_.messenger, now, [this](NodeId /*validator*/) { return !term_; });
  if (rounds_->second() == nullptr) return;

  Version logged = voter_.committed() ? voter_.committed()->header.version : Version{0};
  std::vector<NodeId> behind;
  for (const auto& [validator, answer] : *rounds_->second()) {
    // A later term's stub may have had its grants before anyone knew of the seat.
    if (answer.term > term_) return Begin();
    if (answer.term < term_) behind.push_back(validator);
    logged = std::max(logged, answer.logged);
  }
  for (const NodeId validator : behind) rounds_->RejectSecond(validator);
  if (rounds_->done()) footing_ = {*term_, LastVotable(logged)};
}

// Only the one that orders answers.
void Rejoin::AskStubs(Time now) {
  if (term_ || now < ask_stubs_at_) return;
  ask_stubs_at_ = now + context_.timing.Backoff(std::min<std::size_t>(++attempts_, 3));
  for (const NodeId stub : context_.genesis.ListedStubs()) context_.messenger.Send(stub, stub_ask_);
}

}  // namespace tallyfold::replica
