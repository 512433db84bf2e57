#include "orderer/muster.h"

#include <algorithm>

#include "base/text.h"
#include "protocol/unready_change.h"
#include "protocol/window.h"

namespace tallyfold::orderer {
namespace {

std::optional<NodeId> MemberWith(const EpochView& view, const PublicKey& key) {
  if (const auto place = view.chain().newest().PlaceOf(key)) return Genesis::Validator(*place);
  if (view.genesis().peers == nullptr) return std::nullopt;
  const std::vector<NodeId> followers = view.genesis().peers->Select(
      [&](const Peers::Entry& entry) { return entry.replica_key == key; });
  return followers.empty() ? std::nullopt : std::optional(followers.front());
}

}  // namespace

Muster::Muster(StubContext& context, MemberRecord next, Version acknowledged, Time now)
    : context_(context),
      next_(std::move(next)),
      acknowledged_(acknowledged),
      nonce_(context.runtime.Random()),
      refuse_at_(now + context.timing.takeover) {
  for (const PublicKey& key : next_.validators) {
    listed_.push_back({key, MemberWith(*context.view, key)});
    if (listed_.back().member) answers_.try_emplace(*listed_.back().member);
  }
  for (std::size_t i = 0; i < context.genesis.validators.size(); ++i) {
    answers_.try_emplace(Genesis::Validator(i));
  }
}

void Muster::OnMustered(NodeId from, const wire::Mustered& answer) {
  const auto sender = answers_.find(from);
  if (answer.nonce == nonce_ && sender != answers_.end()) sender->second = answer;
}

std::optional<Status> Muster::Drive(Time now) {
  if (!context_.options.epochs.CanSpeak(next_.protocol)) {
    return Error(Code::kInvalid, "the ordering stub has not staged protocol {}", next_.protocol);
  }
  Status verdict = JudgeNewList();
  if (verdict.ok()) verdict = JudgeClosers();
  if (verdict.ok() || now >= refuse_at_) return verdict;
  if (now < ask_at_) return std::nullopt;
  ask_at_ = now + 2 * context_.timing.heartbeat;
  for (const auto& [member, answer] : answers_) {
    context_.messenger.Send(member, wire::Muster{nonce_, context_.badge, next_.protocol});
  }
  return std::nullopt;
}

std::string Muster::Lack(const Listed& listed) const {
  if (!listed.member) return "is no validator or follower that the ordering stub lists";
  const std::optional<wire::Mustered>& answer = answers_.at(*listed.member);
  if (!answer) return "does not answer the ordering stub";
  const CommitPoint serves = answer->serves;
  if (!serves || Number(*serves) + kWindowVersions < Number(acknowledged_))
    return "has not caught up";
  if (answer->pin_failing) return "cannot write its pin";
  if (answer->lacks_protocol) return fmt::format("has not staged protocol {}", next_.protocol);
  if (answer->rules >= next_.rules.number) return {};
  return fmt::format("runs a release that lacks rules {}", next_.rules.number);
}

Status Muster::JudgeNewList() const {
  std::size_t ready = 0;
  std::size_t healed = 0;
  const Listed* unready = nullptr;
  for (const Listed& listed : listed_) {
    if (context_.genesis.FindStub(listed.key)) {
      return Error(Code::kInvalid, "{} is an ordering stub's key", ToHex(listed.key.view()));
    }
    if (!Lack(listed).empty()) {
      unready = &listed;
      continue;
    }
    ++ready;
    if (context_.genesis.IsValidator(*listed.member) && answers_.at(*listed.member)->can_vote)
      ++healed;
  }
  // The rest halt until their operators act, so an upgrade may use only half of what can be spared.
  const bool upgrades = next_.protocol > context_.view->chain().newest().protocol;
  const std::size_t enough = upgrades ? (listed_.size() + next_.quorum()) / 2 : next_.quorum();
  if (ready < enough) {
    return Error(Code::kInvalid,
                 "{}: {} of its {} validators are ready, and it needs {}. For one, {} {}",
                 kUnreadyForChange, ready, listed_.size(), enough, ToHex(unready->key.view()),
                 Lack(*unready));
  }
  const std::size_t needed = 2 * (listed_.size() - next_.quorum()) + 1;
  if (healed >= needed) return {};
  return Error(
      Code::kInvalid,
      "{}: only {} of the change's {} validators can vote now, and it needs {}. Start those "
      "that are down, or add fewer keys at a time, and before removing any",
      kUnreadyForChange, healed, listed_.size(), needed);
}

Status Muster::JudgeClosers() const {
  const std::size_t closers = std::ranges::count_if(answers_, [this](const auto& entry) {
    return context_.genesis.IsValidator(entry.first) && entry.second && !entry.second->pin_failing;
  });
  if (closers >= context_.genesis.quorum()) return {};
  return Error(Code::kInvalid,
               "{}: only {} of the present validators answer and can write their pins, and {} must "
               "close the epoch",
               kUnreadyForChange, closers, context_.genesis.quorum());
}

}  // namespace tallyfold::orderer
