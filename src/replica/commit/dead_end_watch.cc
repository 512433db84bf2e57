#include "replica/commit/dead_end_watch.h"

#include <algorithm>
#include <utility>

namespace tallyfold::replica {
namespace {

constexpr int kRounds = 10;
// In takeover times. The others give a certificate up at about the same time, and so end the term.
constexpr int kLongestDisownedTerm = 3;

}  // namespace

void DeadEndWatch::Drive(Time now) {
  WatchOrder(now);
  const Duration takeover = context_.timing.takeover;
  const bool has_risen = std::exchange(certified_, committer_.certified()) < committer_.certified();
  if (saw_given_up_ <= committer_.chain().tip().version) saw_given_up_ = Version{0};
  // Its own tip may move meanwhile, once others have given the certificate up.
  if (certified_ <= committer_.chain().tip().version || has_risen || epoch_ != context_.epoch()) {
    epoch_ = context_.epoch();
    halted_holders_.clear();
    rounds_gone_ = 0;
    ask_at_ = now + takeover;
  }
  if (now < ask_at_) return;
  ask_at_ = now + takeover;
  if (WasGivenUp(now - 2 * takeover)) {
    context_.Log(Severity::kWarning,
                 "giving up the certificate of version {}, which no member holds",
                 Number(committer_.certified()));
    rounds_gone_ = 0;
    if (!halted_holders_.empty()) saw_given_up_ = certified_;
    return committer_.DisownNewest();
  }
  for (const NodeId member : census_.Members()) census_.Ask(member);
}

// A stub that was shown the certificate just before may begin its next term from it, and healing
// closes only the terms that its first round has seen.
void DeadEndWatch::WatchOrder(Time now) {
  const Term term = committer_.order().term;
  if (!context_.is_validator() || !committer_.IsOrderDisowned()) {
    watched_term_ = {};
  } else if (std::exchange(watched_term_, term) != term) {
    end_term_at_ = now + kLongestDisownedTerm * context_.timing.takeover;
  } else if (now >= end_term_at_) {
    end_term_at_ = Time::max();
    context_.Log(Severity::kWarning, "ending term {}, which began from a certificate given up",
                 Number(term));
    committer_.DisownOrder();
  }
}

bool DeadEndWatch::WasGivenUp(Time since) {
  const Version tip = committer_.chain().tip().version;
  // Nothing gives up a handover (M7), and only going back gives up the certificate in a marker.
  bool may_be_held = tip < context_.view->floor() || !committer_.directly_certified();
  const Committer::Reported reported = committer_.reported();
  const bool is_hearsay = reported.certified < committer_.certified();
  const Version sought =
      is_hearsay ? committer_.certified() : std::max(reported.committed, Next(tip));
  std::size_t emptied = 0;
  bool has_witness = false;
  for (const NodeId member : census_.Members()) {
    const std::optional<Holding> answer = census_.AnswerSince(member, since);
    if (!answer) {
      may_be_held = true;
      continue;
    }
    has_witness =
        has_witness || (context_.genesis.IsValidator(member) && answer->saw_given_up == certified_);
    const bool is_halted =
        answer->custody == Custody::kHalted || answer->custody == Custody::kContradicted;
    if (answer->versions && answer->versions->last >= sought) {
      may_be_held = true;
      if (is_halted) halted_holders_.insert(member);
    } else if (!is_halted && halted_holders_.contains(member)) {
      ++emptied;
    }
  }
  // One that is only opening its stores shows no versions either, but not for long.
  const bool is_gone = !may_be_held &&
                       (emptied > 0 || has_witness || is_hearsay || !context_.is_validator()) &&
                       emptied == halted_holders_.size();
  rounds_gone_ = is_gone ? rounds_gone_ + 1 : 0;
  return rounds_gone_ >= kRounds;
}

}  // namespace tallyfold::replica
