#include "orderer/complaints.h"

#include <utility>

namespace tallyfold::orderer {
namespace {

// In takeover times. A follower may be anyone's, and must not be able to end each term at once.
constexpr int kLeastTerm = 10;

}  // namespace

void Complaints::NoteTerm(Term term, Time now) {
  if (std::exchange(term_, term) == term) return;
  heard_since_ = now;
  inquiry_.reset();
}

void Complaints::OnComplaint(NodeId from, const wire::Complaint& complaint, Time now) {
  const Timing& timing = context_.timing;
  const Genesis& genesis = context_.view->genesis();
  if (!genesis.MaySubmit(from) || complaint.term != term_ || term_ != context_.status.term ||
      now < heard_since_ + kLeastTerm * timing.takeover ||
      (inquiry_ && now < inquiry_->lapses_at)) {
    return;
  }
  inquiry_ = {{genesis, context_.self(), context_.NewAsk(), timing.retry, timing.heartbeat},
              complaint.committed,
              now + timing.takeover};
  inquiry_->canvass.Drive(context_.messenger, now);
}

std::optional<Term> Complaints::OnAnswer(NodeId from, const wire::Answer& answer, Time now) {
  if (!inquiry_ || now >= inquiry_->lapses_at || !answer.can_vote || answer.term != term_ ||
      answer.committed > inquiry_->committed) {
    return std::nullopt;
  }
  inquiry_->canvass.Add(from, answer);
  if (inquiry_->canvass.replies().size() < context_.genesis.quorum()) return std::nullopt;
  inquiry_.reset();
  return term_;
}

}  // namespace tallyfold::orderer
