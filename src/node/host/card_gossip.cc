#include "node/host/card_gossip.h"

#include <algorithm>
#include <iterator>
#include <random>
#include <tuple>
#include <utility>

namespace tallyfold {
namespace {

constexpr Duration kRound = std::chrono::seconds(1);
constexpr std::uint64_t kRoundsBetweenIdleQuestions = 5;
// Each question costs both ends a handshake. These bound one round's.
constexpr std::size_t kAskedAtStart = 3;
constexpr std::size_t kMostUntold = 2;
constexpr std::size_t kMostUnlinked = 1;
// A member that fails to reach over a third of the others is likely to be the one that is not
// known.
constexpr std::size_t kMostUnlinkedOfAnOutsider = 16;
constexpr std::size_t kCalledBetweenRounds = 2;

bool HasFailed(NodeId member, const std::vector<PeerTraffic>& traffic) {
  return Number(member) < traffic.size() && !traffic[Number(member)].problem.empty();
}

}  // namespace

CardGossip::CardGossip(CardBook& book, NodeId self, Runtime& runtime)
    : book_(book),
      self_(self),
      runtime_(runtime),
      changed_(runtime.NewCondition()),
      courier_(runtime, Courier::Of::kMember) {}

void CardGossip::Start(LiveMembers& members, PeerTransport& transport) {
  thread_ = runtime_.Spawn("cards", [this, &members, &transport] { Run(members, transport); });
}

void CardGossip::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  Wake();
  thread_.reset();
}

void CardGossip::Wake() {
  const std::lock_guard lock(mutex_);
  woken_ = true;
  changed_->NotifyAll();
}

void CardGossip::WakeIfChanged(std::uint64_t changes_before) {
  if (book_.changes() != changes_before) Wake();
}

Result<std::string> CardGossip::AnswerAboutCards(std::string_view question) {
  const std::uint64_t changes = book_.changes();
  Result<std::string> answer = book_.Answer(question);
  WakeIfChanged(changes);
  return answer;
}

void CardGossip::OnRefused(const std::string& certificate) {
  if (certificate.empty() || !book_.IntroductionOf(certificate)) return;
  {
    const std::lock_guard lock(mutex_);
    refused_.insert(certificate);
  }
  Wake();
}

void CardGossip::Run(LiveMembers& members, PeerTransport& transport) {
  members.FollowCards({});
  const PublicKey key = members.Members()[Number(self_)].key.value_or(PublicKey());
  const auto own_serials = [&] {
    // Those that did not list it as a follower take its card only once it validates.
    return std::tuple(book_.Find(key).serial, book_.Find(key, Card::Kind::kFollowers).serial,
                      book_.chain().newest().PlaceOf(key).has_value());
  };
  // When a whole network starts, each telling each would double the handshakes. So a start tells
  // only of a card that was signed while the member was stopped.
  auto told = own_serials();
  std::get<0>(told) = members.own_serial_saved();
  Time round_at = runtime_.Now();
  Time tell_at = round_at;
  Time call_at = round_at;
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_->WaitUntil(lock, call_at, [this] { return woken_; });
    if (stopping_) return;
    woken_ = false;
    const std::set<std::string> refused = std::exchange(refused_, {});
    lock.unlock();

    members.FollowCards(refused);
    const std::vector<Member> known = members.Members();
    const std::vector<Card> offered = members.CardsToOffer();
    const Time now = runtime_.Now();
    std::vector<NodeId> asked;
    if (now >= round_at) {
      asked = ChooseForRound(known, transport.Traffic());
      round_at = now + kRound;
    } else if (now >= call_at) {
      asked = ChooseBetweenRounds(known, transport.Traffic());
    }
    if (now >= call_at)
      call_at = book_.epoch() == Epoch{0} ? round_at : std::min(round_at, now + kCallInterval);
    // Without the pause, two processes with one key and different followers would spin.
    if (now >= tell_at && own_serials() != told) {
      told = own_serials();
      tell_at = now + kRound;
      asked = Others(known);
      lock.lock();
      for (const NodeId other : asked) {
        if (known[Number(other)].role != Role::kFollower) untold_.insert(other);
      }
      lock.unlock();
    }
    for (const NodeId member : asked) Ask(member, known[Number(member)].endpoint, offered);
  }
}

std::vector<NodeId> CardGossip::Others(const std::vector<Member>& members) const {
  std::vector<NodeId> others;
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (NodeId{index} != self_ && members[index].endpoint.welcome == Welcome::kListed) {
      others.push_back(NodeId{index});
    }
  }
  return others;
}

std::vector<NodeId> CardGossip::ChooseBetweenRounds(const std::vector<Member>& members,
                                                    const std::vector<PeerTraffic>& traffic) {
  std::vector<NodeId> unlinked = Others(members), chosen;
  std::erase_if(unlinked, [&](NodeId other) {
    return !members[Number(other)].endpoint.validates || !HasFailed(other, traffic);
  });
  const MemberChain chain = book_.chain();
  if (unlinked.size() + chain.newest().quorum() <= chain.newest().validators.size()) return {};
  std::ranges::sample(unlinked, std::back_inserter(chosen), kCalledBetweenRounds,
                      std::mt19937_64(runtime_.Random()));
  return chosen;
}

std::vector<NodeId> CardGossip::ChooseForRound(const std::vector<Member>& members,
                                               const std::vector<PeerTraffic>& traffic) {
  std::vector<NodeId> reached, unlinked, untold, followers;
  const std::lock_guard lock(mutex_);
  for (const NodeId other : Others(members)) {
    const std::uint32_t index = Number(other);
    const bool has_failed = HasFailed(other, traffic);
    // A follower need not be reachable.
    if (has_failed || members[index].role != Role::kFollower) {
      (has_failed ? unlinked : reached).push_back(other);
    } else {
      followers.push_back(other);
    }
    if (untold_.contains(other)) untold.push_back(other);
  }
  std::set<NodeId> chosen;
  std::mt19937_64 random(runtime_.Random());
  const auto choose = [&](const std::vector<NodeId>& among, std::size_t count) {
    std::sample(among.begin(), among.end(), std::inserter(chosen, chosen.end()), count, random);
  };
  choose(untold, kMostUntold);
  choose(unlinked,
         unlinked.size() > reached.size() / 2 ? kMostUnlinkedOfAnOutsider : kMostUnlinked);
  const bool lacks_a_card = std::ranges::any_of(members, [](const Member& member) {
    return member.endpoint.validates && member.endpoint.address.empty();
  });
  if (!unlinked.empty() || lacks_a_card || rounds_ % kRoundsBetweenIdleQuestions == 0) {
    choose(reached, rounds_ == 0 ? kAskedAtStart : 1);
  }
  // A follower may be the only one whose address has stayed the same.
  if (!unlinked.empty()) choose(followers, 1);
  ++rounds_;
  return {chosen.begin(), chosen.end()};
}

void CardGossip::Ask(NodeId member, const Endpoint& endpoint, const std::vector<Card>& offered) {
  const auto done = [this, member, changes = book_.changes()](bool answered) {
    WakeIfChanged(changes);
    const std::lock_guard lock(mutex_);
    if (answered) untold_.erase(member);
  };
  courier_.Consult(endpoint.address, book_, offered, endpoint.name, done);
}

}  // namespace tallyfold
