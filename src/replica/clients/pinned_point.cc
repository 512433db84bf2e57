#include "replica/clients/pinned_point.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tallyfold::replica {

void PinnedPoint::SetFence(const Fence& fence) {
  if (std::exchange(fence_, fence) >= fence) return;
  version_ = std::min(version(), fence.version);
  pins_.clear();
}

void PinnedPoint::OnAnswer(NodeId validator, CommitPoint pinned) {
  if (pinned <= version()) return;
  pins_[validator] = std::max(pins_[validator], *pinned);
  std::erase_if(pins_, [this](const auto& pin) { return pin.second <= version(); });
  if (pins_.size() >= context_.genesis.quorum())
    version_ = std::ranges::min(std::views::values(pins_));
}

void PinnedPoint::Drive(Time now, const Facts& facts) {
  // A handover is a quorum's word that their pins hold its change.
  version_ = std::max({version(), facts.acknowledged, context_.view->floor()});
  OnAnswer(context_.self(), facts.own);
  if (std::exchange(awaited_, Next(version())) != Next(version()) || version() >= facts.committed) {
    waiting_since_ = now;
    questions_ = 0;
    return;
  }
  const Timing& timing = context_.timing;
  const Duration least_wait = facts.hears_stub ? timing.takeover / 3 : Duration{};
  if (now < waiting_since_ + std::max(least_wait, timing.Backoff(questions_))) return;
  waiting_since_ = now;
  ++questions_;
  const wire::Ask ask{.nonce = context_.runtime.Random()};
  for (std::size_t i = 0; i < context_.genesis.validators.size(); ++i) {
    const NodeId validator = Genesis::Validator(i);
    if (validator != context_.self()) context_.messenger.Send(validator, ask);
  }
}

void PinnedPoint::Enter() {
  version_ = context_.view->floor();
  pins_.clear();
}

}  // namespace tallyfold::replica
