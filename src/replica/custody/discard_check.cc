#include "replica/custody/discard_check.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tallyfold::replica {
namespace {

// These count takeover times. A start waits longer than a command, so that it outlasts a peer
// which is asked to resync at the same moment and is then refused.
constexpr int kCommandWait = 3;
constexpr int kStartWait = 10;
// A peer that gets no further with its stores for this long is passed over.
constexpr int kReadBackWait = 10;

}  // namespace

DiscardCheck::DiscardCheck(Context& context, Census& census, std::vector<Stake> stakes,
                           Patience patience)
    : context_(context),
      census_(census),
      stakes_(std::move(stakes)),
      patience_(patience),
      began_(context.runtime.Now()),
      waits_from_(began_),
      ask_at_(began_) {}

std::optional<Status> DiscardCheck::Drive(Time now) {
  if (std::exchange(epoch_, context_.epoch()) != context_.epoch()) {
    header_asked_at_.clear();
    headers_ = std::make_shared<std::map<NodeId, Header>>();
    readings_ = std::make_shared<std::map<NodeId, Reading>>();
    waits_from_ = now;
  }
  std::optional<Status> verdict = DriveStake(now);
  if (!verdict || !verdict->ok() || stakes_.size() == 1) return verdict;
  stakes_.erase(stakes_.begin());
  // A late answer is of the last stake's version. What has been read back still counts.
  headers_ = std::make_shared<std::map<NodeId, Header>>();
  waits_from_ = now;
  return std::nullopt;
}

std::optional<Status> DiscardCheck::DriveStake(Time now) {
  const Stake& stake = stakes_.front();
  const Genesis& genesis = context_.genesis;
  const bool asks = now > ask_at_;
  if (asks) ask_at_ = now + context_.timing.takeover / 4;

  std::vector<NamedHolding> peers;
  std::vector<NodeId> ids;
  std::vector<NodeId> candidates;
  std::size_t validators = context_.is_validator() ? 1 : 0;
  for (const NodeId member : census_.Members()) {
    if (asks) census_.Ask(member);
    const std::optional<Holding> answer = census_.AnswerSince(member, began_);
    if (!answer) continue;
    NamedHolding& peer = peers.emplace_back(NamedHolding{genesis.Describe(member), *answer});
    peer.is_validator = genesis.IsValidator(member);
    if (headers_->contains(member)) peer.header = headers_->at(member);
    if (readings_->contains(member)) peer.read_back = readings_->at(member).progress.stage;
    ids.push_back(member);
    if (IsWorthAsking(stake, peer)) candidates.push_back(member);
    if (peer.is_validator) ++validators;
  }
  // What unreadable stores may hold is judged by the newest version that a quorum knows of.
  const bool heard_quorum = validators >= genesis.quorum();
  const bool at_start = patience_ == Patience::kOfAStart;
  if (at_start && !heard_quorum) waits_from_ = now;
  const bool waited =
      now >= waits_from_ + (at_start ? kStartWait : kCommandWait) * context_.timing.takeover;
  Status verdict = CheckHeldElsewhere(stake, peers);
  std::vector<NodeId> readers;
  for (std::size_t i = 0; !verdict.ok() && i < peers.size(); ++i) {
    if (AwaitsReadBack(stake, peers, peers[i])) readers.push_back(ids[i]);
  }
  if (DriveReadBacks(readers, now)) return std::nullopt;
  if (verdict.ok()) verdict = CheckEnoughAnswered(stake, peers, genesis);
  const bool settled = verdict.ok() && (stake.kind != Stake::Kind::kUnknown || heard_quorum);
  if (settled || waited) return verdict;
  AskForAHeader(candidates, now);
  return std::nullopt;
}

// One peer reads at a time, and the next is asked once that one has failed or has stalled.
bool DiscardCheck::DriveReadBacks(const std::vector<NodeId>& candidates, Time now) {
  const auto is_new = [this](NodeId member) { return !readings_->contains(member); };
  auto chosen = std::ranges::find_if(candidates, [&](NodeId member) {
    return !is_new(member) &&
           now < readings_->at(member).moved_at + kReadBackWait * context_.timing.takeover;
  });
  if (chosen == candidates.end()) chosen = std::ranges::find_if(candidates, is_new);
  if (chosen == candidates.end()) return false;

  // If this peer fails, the others have yet to show their headers.
  waits_from_ = now;
  const NodeId member = *chosen;
  Reading& reading =
      readings_->try_emplace(member, Reading{.asked_at = Time::min(), .moved_at = now})
          .first->second;
  if (census_.header_asker().busy() || reading.asked_at > now - context_.timing.retry) return true;
  reading.asked_at = now;
  census_.header_asker().AskToReadBack(member, reading.progress.ticket,
                                       [readings = readings_, member, &runtime = context_.runtime](
                                           const ReadBackProgress& progress) {
                                         Reading& known = readings->at(member);
                                         if (progress.checked_bytes > known.progress.checked_bytes)
                                           known.moved_at = runtime.Now();
                                         known.progress = progress;
                                       });
  return true;
}

// Each gets its turn before any is asked again.
void DiscardCheck::AskForAHeader(const std::vector<NodeId>& candidates, Time now) {
  if (census_.header_asker().busy() || candidates.empty()) return;
  const auto asked_at = [this](NodeId member) {
    return header_asked_at_.try_emplace(member, Time::min()).first->second;
  };
  const NodeId member = std::ranges::min(candidates, {}, asked_at);
  if (asked_at(member) > now - context_.timing.takeover / 4) return;
  header_asked_at_[member] = now;
  census_.header_asker().Ask(
      member, stakes_.front().header.version,
      [headers = headers_, member](const Header& header) { (*headers)[member] = header; });
}

}  // namespace tallyfold::replica
