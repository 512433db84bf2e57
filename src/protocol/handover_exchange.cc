#include "protocol/handover_exchange.h"

#include <algorithm>
#include <utility>

namespace tallyfold {
namespace {

constexpr std::size_t kMostKept = 4 * kMaxValidators;
constexpr std::size_t kMostKeptBytes = std::size_t{2} << 20;
// With one more of the largest size, a message still fits a guest's link.
constexpr std::size_t kToldBytes = std::size_t{512} << 10;

}  // namespace

void HandoverExchange::Learn(MemberChain verified) {
  if (verified.epoch() <= chain_.epoch() || verified.Of(chain_.epoch()) != chain_.newest()) return;
  chain_ = std::move(verified);
  BeginEpoch();
}

void HandoverExchange::Learn(const Handover& handover) {
  if (handover.record.epoch == Next(chain_.epoch()) && chain_.Add(handover).ok()) BeginEpoch();
}

// What is still under way is of the old epoch, though its senders are being told already.
void HandoverExchange::BeginEpoch() {
  closings_.clear();
  closers_.clear();
  quiet_until_ = runtime_.Now() + 3 * timing_.heartbeat;
  ask_at_ = Time::min();
}

void HandoverExchange::AddClosing(const Handover& closing) {
  if (closing.closings.size() != 1 || closing.version() <= chain_.floor()) return;
  const Vote& vote = closing.closings.front();
  if (closers_.contains(vote.validator)) return;
  const ValidatorSet& ending = chain_.newest();
  auto same = std::ranges::find_if(closings_, [&](const Handover& known) {
    return known.header() == closing.header() && known.record == closing.record;
  });
  if (same == closings_.end()) {
    if (!CheckClosings(ending, closing, 1).ok()) return;
    same = closings_.insert(same, closing);
  } else {
    const std::string message = ClosingMessage(closing.header(), closing.record);
    if (GenuineVotes(ending.validators, message, closing.closings).empty()) return;
    std::vector<Vote>& votes = same->closings;
    votes.insert(std::ranges::upper_bound(votes, vote.validator, {}, &Vote::validator), vote);
  }
  closers_.insert(vote.validator);
  if (same->closings.size() >= ending.quorum()) Learn(Handover(*same));
}

void HandoverExchange::OnStranger(NodeId link, Epoch epoch, const wire::Message& message,
                                  const wire::Bytes& bytes) {
  const auto* const told = std::get_if<wire::Handovers>(&message);
  if (told != nullptr) {
    for (const Handover& handover : told->handovers) {
      Learn(handover);
      if (handover.record.epoch > chain_.epoch()) break;
    }
  } else if (epoch == chain_.epoch() || epoch == Next(chain_.epoch())) {
    Keep(link, bytes);
  }
  const Time now = runtime_.Now();
  if (epoch < chain_.epoch() && (told != nullptr || now >= quiet_until_)) Tell(link, epoch);
  if (epoch > chain_.epoch() && now >= ask_at_) {
    ask_at_ = now + timing_.heartbeat;
    messenger_.SendOnLink(link, wire::Encode(wire::Handovers{}, chain_.epoch()));
  }
}

void HandoverExchange::Tell(NodeId link, Epoch known) {
  Told& told = told_[link];
  const Time now = runtime_.Now();
  if (known <= told.after && now < told.again_at) return;
  told = {known, now + timing_.takeover / 4};
  wire::Handovers message;
  for (std::size_t bytes = 0; known < chain_.epoch() && bytes < kToldBytes;) {
    known = Next(known);
    bytes += EncodeHandover(message.handovers.emplace_back(chain_.HandoverInto(known))).size();
  }
  messenger_.SendOnLink(link, wire::Encode(std::move(message), chain_.epoch()));
}

void HandoverExchange::Announce(const std::vector<NodeId>& links) {
  const Epoch epoch = chain_.epoch();
  const wire::Bytes bytes = wire::Encode(wire::Handovers{{chain_.HandoverInto(epoch)}}, epoch);
  for (const NodeId link : links) messenger_.SendOnLink(link, bytes);
}

void HandoverExchange::Keep(NodeId link, const wire::Bytes& bytes) {
  if (bytes->size() > kMostKeptBytes / 8) return;
  kept_.push_back({link, bytes});
  const Epoch epoch = wire::EpochOf(*bytes);
  earliest_kept_ = std::min(epoch, earliest_kept_.value_or(epoch));
  for (kept_bytes_ += bytes->size(); kept_.size() > kMostKept || kept_bytes_ > kMostKeptBytes;
       kept_.pop_front()) {
    kept_bytes_ -= kept_.front().bytes->size();
  }
}

std::deque<HandoverExchange::Early> HandoverExchange::TakeKept() {
  kept_bytes_ = 0;
  earliest_kept_.reset();
  return std::exchange(kept_, {});
}

}  // namespace tallyfold
