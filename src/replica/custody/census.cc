#include "replica/custody/census.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallyfold::replica {
namespace {

using std::chrono::milliseconds;

// In takeover times. A rumour reaches a thousand members in about a third of this.
constexpr int kRumourLife = 30;
constexpr int kLongestWait = 3;
constexpr std::size_t kMostRumours = 8192;

}  // namespace

Census::Census(Context& context, std::function<Own()> describe)
    : context_(context),
      describe_(std::move(describe)),
      identity_(context.genesis.Identity()),
      began_(context.runtime.Now()),
      first_nonce_(context.runtime.Random()),
      swap_at_(began_ + context.timing.heartbeat) {}

void Census::OnInventory(NodeId from, const wire::Inventory& inventory) {
  if (context_.genesis.IsStub(from)) return;
  if (!inventory.is_answer) {
    wire::Inventory answer{.is_answer = true, .nonce = inventory.nonce};
    if (inventory.rumours) answer.rumours.emplace();
    Send(from, std::move(answer));
  }
  if (!context_.genesis.IsListed(from)) return;
  Origin& origin = origins_[from];
  origin.same_ledger = inventory.identity == identity_;
  if (inventory.opening) origin.opening = inventory.opening;
  if (!origin.same_ledger) return;

  const Time now = context_.runtime.Now();
  Update(rumours_, from, {now, inventory.holding});
  const std::uint64_t asked_after = inventory.nonce - first_nonce_;
  if (inventory.is_answer && asked_after <= Nonce() - first_nonce_) {
    Update(answers_, from, {began_ + Duration(asked_after), inventory.holding});
  }
  if (!inventory.rumours) return;
  const auto life_ms =
      static_cast<std::uint64_t>(kRumourLife * context_.timing.takeover / milliseconds(1));
  for (const auto& [replica, age_ms, holding] : *inventory.rumours) {
    const std::optional<NodeId> member = context_.genesis.FindTagged(replica);
    if (!member || member == context_.self() || context_.genesis.IsStub(*member)) continue;
    // A rumour ages on its way too, and one that did not would circle for ever.
    const Time said = now - milliseconds(std::min(age_ms, life_ms)) - context_.timing.heartbeat;
    Update(rumours_, *member, {said, holding});
  }
  informed_ = informed_ || inventory.is_answer;
  ListKeepers();
}

void Census::Drive(Time now) {
  if (now < swap_at_) return;
  swap_at_ = now + context_.timing.takeover;
  const Time oldest = now - kRumourLife * context_.timing.takeover;
  std::erase_if(rumours_, [&](const auto& rumour) {
    return rumour.second.time < oldest || !context_.genesis.IsListed(rumour.first);
  });
  ListKeepers();
  if (const std::optional<NodeId> validator = context_.RandomValidator()) {
    wire::Inventory question{.nonce = Nonce()};
    question.rumours.emplace();
    Send(*validator, std::move(question));
  }
}

void Census::Enter(const EpochView& earlier) {
  context_.view->Renumber(earlier, origins_);
  context_.view->Renumber(earlier, answers_);
  context_.view->Renumber(earlier, rumours_);
  ListKeepers();
}

void Census::ListKeepers() {
  // One with a window, or with damage, may have what the validators lack. Any other
  // would only be one more source to wait for.
  Version wanted_below{UINT64_MAX};
  for (const auto& [member, rumour] : rumours_) {
    if (context_.genesis.IsValidator(member) && rumour.holding.IsSound()) {
      wanted_below = std::min(wanted_below, rumour.holding.versions->first);
    }
  }
  context_.keepers.clear();
  for (const auto& [member, rumour] : rumours_) {
    const Holding& theirs = rumour.holding;
    if (theirs.custody == Custody::kKeeps ||
        (theirs.versions && theirs.versions->first < wanted_below) ||
        (!theirs.older.empty() && theirs.older.front().first < wanted_below)) {
      context_.keepers.push_back(member);
    }
  }
}

bool Census::IsInformed(Time now) const {
  return informed_ || now >= began_ + kLongestWait * context_.timing.takeover;
}

std::vector<NodeId> Census::Members() const {
  std::vector<NodeId> members;
  for (std::size_t i = 0; i < context_.genesis.validators.size(); ++i) {
    if (Genesis::Validator(i) != context_.self()) members.push_back(Genesis::Validator(i));
  }
  for (const auto& [member, rumour] : rumours_) {
    if (context_.genesis.IsFollower(member)) members.push_back(member);
  }
  return members;
}

std::vector<Holding> Census::Holdings() const {
  std::vector<Holding> holdings{describe_().holding};
  for (const auto& [member, rumour] : rumours_) holdings.push_back(rumour.holding);
  return holdings;
}

std::optional<Holding> Census::AnswerSince(NodeId member, Time time) const {
  const auto answer = answers_.find(member);
  if (answer == answers_.end() || answer->second.time <= time) return std::nullopt;
  return answer->second.holding;
}

void Census::Update(std::map<NodeId, Dated>& known, NodeId member, const Dated& news) {
  const auto found = known.find(member);
  if (found == known.end() ? known.size() < kMostRumours : found->second.time <= news.time) {
    known[member] = news;
  }
}

std::uint64_t Census::Nonce() const {
  return first_nonce_ + static_cast<std::uint64_t>((context_.runtime.Now() - began_).count());
}

// Fills in what this node has to say, and its rumours if `inventory` has a place for them.
void Census::Send(NodeId to, wire::Inventory inventory) {
  const Own own = describe_();
  inventory.identity = identity_;
  inventory.opening = own.opening;
  inventory.holding = own.holding;
  if (inventory.rumours) {
    const Time now = context_.runtime.Now();
    for (const auto& [member, rumour] : rumours_) {
      const auto age_ms = static_cast<std::uint64_t>((now - rumour.time) / milliseconds(1));
      if (const auto tag = context_.genesis.TagOf(member)) {
        inventory.rumours->push_back({*tag, age_ms, rumour.holding});
      }
    }
  }
  context_.messenger.Send(to, std::move(inventory));
}

}  // namespace tallyfold::replica
