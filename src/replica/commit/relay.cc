#include "replica/commit/relay.h"

#include <algorithm>

namespace tallyfold::replica {
namespace {

constexpr std::size_t kUsualSubscribers = 6;
// Leaves room for the followers of replicas that have gone.
constexpr std::size_t kMostSubscribers = 16;
constexpr std::size_t kRememberedBulletins = 256;

// These count heartbeats.
constexpr int kParentSilence = 3;
constexpr int kReminderLife = 3;
constexpr int kRenewal = 4;
constexpr int kSubscription = 10;

}  // namespace

Relay::Relay(Context& context) : context_(context), parent_heard_(context.runtime.Now()) {
  if (!context.is_validator()) parent_ = FirstParent();
}

bool Relay::OnBulletin(NodeId from, const wire::Bulletin& bulletin, const wire::Bytes& bytes) {
  const Time now = context_.runtime.Now();
  const std::pair id{bulletin.term, bulletin.serial};
  if (!seen_.insert(id).second) return false;
  if (seen_.size() > kRememberedBulletins) seen_.erase(seen_.begin());
  PassOn(bulletin, bytes);

  if (!news_ || id > std::pair{news_->term, news_->serial}) {
    news_ = {bulletin.term, bulletin.serial,    bulletin.stub,           from,
             now,           bulletin.certified, bulletin.links_are_full, bulletin.quorum_is_bare};
    parent_heard_ = now;
    if (bulletin.ready) ready_at_ = now;
  }
  if (bulletin.term == news_->term && !bulletin.is_coded()) NoteHelpers(bulletin, now);
  OpenLanes(bulletin);
  return true;
}

void Relay::NoteOrdering(NodeId stub) {
  if (news_ && news_->stub == stub) news_->heard = context_.runtime.Now();
}

void Relay::OnSubscribe(NodeId from) {
  if (!context_.genesis.IsFollower(from) || from <= context_.self()) return;
  if (subscribers_.size() < kMostSubscribers || subscribers_.contains(from)) {
    subscribers_[from] = context_.runtime.Now();
  }
}

void Relay::ForgetNews() {
  seen_.clear();
  news_.reset();
}

void Relay::Enter(const EpochView& earlier) {
  std::vector<NodeId> links;
  links.reserve(subscribers_.size());
  for (const auto& [follower, renewed] : subscribers_) links.push_back(earlier.LinkOf(follower));
  context_.handovers.Announce(links);
  context_.view->Renumber(earlier, subscribers_);
  std::erase_if(subscribers_, [this](const auto& entry) {
    return !context_.genesis.IsFollower(entry.first) || entry.first <= context_.self();
  });
  ForgetNews();
  leaves_.clear();
  holders_.clear();
  lanes_opened_in_ = {};
  if (!context_.is_validator()) parent_ = FirstParent();
  parent_heard_ = renew_at_ = entered_at_ = context_.runtime.Now();
}

void Relay::Drive(Time now) {
  const Duration heartbeat = context_.timing.heartbeat;
  std::erase_if(subscribers_,
                [&](const auto& entry) { return now > entry.second + kSubscription * heartbeat; });
  if (context_.is_validator()) return;

  if (now > parent_heard_ + kParentSilence * heartbeat) {
    // Few members may list this follower, so every other try is at the one that last fed it.
    const bool goes_back =
        news_ && parent_ != news_->sender && !context_.genesis.IsStub(news_->sender);
    parent_ = goes_back ? news_->sender : AnyParent();
    parent_heard_ = renew_at_ = now;
  }
  if (now >= renew_at_) {
    context_.messenger.Send(parent_, wire::Subscribe{});
    renew_at_ = now + kRenewal * heartbeat;
  }
}

std::optional<NodeId> Relay::LiveStub(Time now) const {
  if (!news_ || now > news_->heard + context_.timing.takeover) return std::nullopt;
  return news_->stub;
}

std::span<const NodeId> Relay::Helpers(Time now) const {
  return now < reminded_at_ + kReminderLife * context_.timing.heartbeat ? holders_ : leaves_;
}

void Relay::NoteHelpers(const wire::Bulletin& bulletin, Time now) {
  const std::span route = bulletin.route;
  if (bulletin.is_reminder()) {
    holders_ = bulletin.holders;
    reminded_at_ = now;
  } else {
    const std::size_t relays = wire::RelayCount(route.size(), bulletin.fan_out);
    const std::span leaves = route.subspan(relays > 0 ? relays : route.size());
    leaves_.assign(leaves.begin(), leaves.end());
  }
  for (std::vector<NodeId>* list : {&holders_, &leaves_}) std::erase(*list, context_.self());
}

void Relay::OpenLaneTo(NodeId validator) {
  if (context_.is_validator() && is_relayed()) context_.messenger.Send(validator, wire::Knock{});
}

// A dial takes three round trips, which no block should wait for.
void Relay::OpenLanes(const wire::Bulletin& bulletin) {
  if (!context_.is_validator() || !is_relayed() || bulletin.term <= lanes_opened_in_) return;
  lanes_opened_in_ = bulletin.term;
  const wire::Bytes knock = wire::Encode(wire::Knock{}, context_.epoch());
  context_.messenger.Send(bulletin.stub, knock);
  context_.SendToOtherValidators(*context_.view, knock);
}

void Relay::PassOn(const wire::Bulletin& bulletin, const wire::Bytes& bytes) {
  const std::vector<NodeId>& route = bulletin.route;
  const std::size_t position = std::ranges::find(route, context_.self()) - route.begin();
  const std::size_t first = (position + 1) * bulletin.fan_out;
  for (std::size_t i = first; i < std::min(route.size(), first + bulletin.fan_out); ++i) {
    context_.messenger.Send(route[i], bytes);
  }
  for (const auto& [follower, renewed] : subscribers_) context_.messenger.Send(follower, bytes);
}

std::size_t Relay::EarlierFollowers() const {
  const NodeId self = context_.self();
  return self < kFirstRetired ? Number(self) - Number(context_.genesis.Follower(0)) : 0;
}

NodeId Relay::FirstParent() const {
  const Genesis& genesis = context_.genesis;
  const std::size_t index = EarlierFollowers();
  const std::size_t under_validators = genesis.validators.size() * kUsualSubscribers;
  if (index >= under_validators) {
    return genesis.Follower((index - under_validators) / kUsualSubscribers);
  }
  // From the end, since the first validators tend to be the stub's relays.
  return Genesis::Validator(genesis.validators.size() - 1 - index % genesis.validators.size());
}

NodeId Relay::AnyParent() {
  const Genesis& genesis = context_.genesis;
  const std::size_t earlier = EarlierFollowers();
  const std::size_t index = context_.runtime.Random() % (genesis.validators.size() + earlier);
  return index < genesis.validators.size() ? Genesis::Validator(index)
                                           : genesis.Follower(index - genesis.validators.size());
}

}  // namespace tallyfold::replica
