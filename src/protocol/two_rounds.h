#pragma once

// How a healer (A8) and a stub (A3) learn what a quorum knows, though validators may forget.
//
// One round is not enough: its answers may come from validators that were each emptied in turn
// while it lasted. So a second question goes out once the whole first round is in, and an answer to
// it counts only under the boot id of that validator's first. All who count were then running at
// one moment, when fewer than a third were lost.
//
// A round also needs enough validators whose disks are not blank to meet every quorum (A9).

#include <algorithm>
#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "protocol/canvass.h"
#include "protocol/timing.h"

namespace tallyfold {

inline bool HasCommitted(const wire::Answer& answer) { return answer.committed > Version{0}; }
inline bool HasCommitted(const wire::Grant& grant) { return grant.certificate || grant.confirmed; }
inline bool HasCommitted(const wire::Pledge& pledge) { return pledge.base.version > Version{0}; }

// Where one round's answers stand.
class Headcount {
 public:
  template <typename Reply>
  Headcount(const Genesis& genesis, const std::map<NodeId, Reply>& replies)
      : quorum_(genesis.quorum()),
        least_not_blank_(genesis.validators.size() - quorum_ + 1),
        heard_(replies.size()) {
    const bool is_new =
        std::ranges::none_of(replies, [](auto& entry) { return HasCommitted(entry.second); });
    for (const auto& [validator, reply] : replies) {
      if (!reply.blank || (reply.founding && is_new)) ++not_blank_;
    }
  }

  bool has_quorum() const { return heard_ >= quorum_; }
  bool too_blank() const { return has_quorum() && not_blank_ < least_not_blank_; }
  bool suffices() const { return has_quorum() && !too_blank(); }

  // What is lacking, for an operator.
  std::string Describe() const {
    if (!too_blank()) return fmt::format("heard {} validators, and needs {}", heard_, quorum_);
    return fmt::format(
        "{} of the {} validators heard have blank disks, and it needs {} that do not: start the "
        "others, or give each a permit with `tallyfold permit`",
        heard_ - not_blank_, heard_, least_not_blank_);
  }

 private:
  std::size_t quorum_;
  std::size_t least_not_blank_;
  std::size_t heard_;
  std::size_t not_blank_ = 0;
};

// One thread at a time may use it.
template <typename Reply>
class TwoRounds {
 public:
  using Replies = std::map<NodeId, Reply>;
  // Makes the second question, with a new nonce, from the first round's answers.
  using AskAgain = std::function<Canvass<Reply>(const Replies& first)>;

  // The second question is put afresh, to those who were late too, if it has not been answered
  // within `least_patience`, or twice the time that the first took.
  TwoRounds(const Genesis& genesis, const Timing& timing, Canvass<Reply> first, AskAgain ask_again,
            Duration least_patience, Time now)
      : genesis_(genesis),
        timing_(timing),
        first_(std::move(first)),
        ask_again_(std::move(ask_again)),
        began_(now),
        patience_(least_patience) {}

  // Returns false for a reply to neither question. A validator's newest reply stands.
  bool Add(NodeId from, const Reply& reply) {
    if (first_.Update(from, reply)) return true;
    const auto boot = boots_.find(from);
    if (boot == boots_.end() || reply.nonce != second_->nonce()) return false;
    if (reply.boot == boot->second) return second_->Update(from, reply);
    // It has restarted, and can count only after another first answer.
    boots_.erase(boot);
    second_->Skip(from);
    first_.Reject(from);
    return true;
  }
  // The validator will be asked again.
  void RejectFirst(NodeId from) { first_.Reject(from); }
  void RejectSecond(NodeId from) { second_->Reject(from); }
  void RejectIf(const auto& is_void) {
    first_.RejectIf(is_void);
    if (second_) second_->RejectIf(is_void);
  }

  // Those who were late need not wait for the second question to run out of time.
  void RenewSoon() { renew_at_ = Time::min(); }

  // `is_deferred` speaks of the second question.
  void Drive(Messenger& messenger, Time now, const IsDeferred& is_deferred = {}) {
    if (Headcount(genesis_, first()).suffices() && now >= renew_at_ && HasNewcomer()) {
      BeginSecond(now);
    }
    // The first round stays open, in case one of those in the second has gone.
    DriveRound(first_, messenger, now, {});
    if (second_) DriveRound(*second_, messenger, now, is_deferred);
  }

  // Only repeats the first question, to everyone, since their answers may change.
  void Poll(Messenger& messenger, Time now) { first_.Drive(messenger, now, Audience::kEveryone); }

  const Replies& first() const { return first_.replies(); }
  // Null until the second question has gone out.
  const Replies* second() const { return second_ ? &second_->replies() : nullptr; }
  bool done() const { return second_ && Headcount(genesis_, second_->replies()).suffices(); }

 private:
  bool HasNewcomer() const {
    return std::ranges::any_of(first(), [this](const auto& entry) {
      const auto boot = boots_.find(entry.first);
      return boot == boots_.end() || boot->second != entry.second.boot;
    });
  }

  // Those who answered the first question late can join only a second that is put afresh.
  void BeginSecond(Time now) {
    patience_ = second_ ? 2 * patience_ : std::max(2 * (now - began_), patience_);
    patience_ = std::min(patience_, 2 * timing_.takeover);
    renew_at_ = now + patience_;
    second_ = ask_again_(first());
    boots_.clear();
    for (const auto& [validator, reply] : first()) boots_[validator] = reply.boot;
    for (std::size_t i = 0; i < genesis_.validators.size(); ++i) {
      if (!boots_.contains(Genesis::Validator(i))) second_->Skip(Genesis::Validator(i));
    }
  }

  // A permit changes an answer, so everyone is asked again while too many are blank.
  void DriveRound(Canvass<Reply>& round, Messenger& messenger, Time now,
                  const IsDeferred& is_deferred) {
    const bool too_blank = Headcount(genesis_, round.replies()).too_blank();
    round.Drive(messenger, now, too_blank ? Audience::kEveryone : Audience::kSilent, is_deferred);
  }

  const Genesis& genesis_;
  const Timing& timing_;
  Canvass<Reply> first_;
  AskAgain ask_again_;
  Time began_;
  Duration patience_;

  std::optional<Canvass<Reply>> second_;
  std::map<NodeId, wire::BootId> boots_;  // Of those who may answer the second question.
  Time renew_at_ = Time::min();
};

// The block of the highest term at one version, among a round's vote logs.
struct LatestVote {
  wire::Voted vote;
  std::vector<NodeId> holders;  // Of that block, in any term.
  // That term's stub ordered another block too, and either may have been certified. It takes more
  // replies to tell, and those of a quorum that can vote, or of everyone, always do.
  bool is_open = false;
};

// Whether a quorum may have voted for that block in that term: its holders, those who are unheard,
// and as many of those who have not healed as may be lost. Nobody votes for two in one term.
template <typename Reply>
bool MayBeCertified(const Genesis& genesis, const std::map<NodeId, Reply>& replies,
                    const wire::Voted& vote) {
  const std::size_t validators = genesis.validators.size();
  std::size_t voters = validators - replies.size();
  std::size_t forgetful = 0;
  for (const auto& [validator, reply] : replies) {
    const auto own = std::ranges::find_if(reply.voted, [&](const wire::Voted& one) {
      return one.term == vote.term && one.block.version == vote.block.version;
    });
    if (own == reply.voted.end()) {
      forgetful += reply.can_vote ? 0 : 1;
    } else if (own->block == vote.block) {
      ++voters;
    }
  }
  return voters + std::min(forgetful, validators - genesis.quorum()) >= genesis.quorum();
}

template <typename Reply>
std::map<Version, LatestVote> LatestVotes(const Genesis& genesis,
                                          const std::map<NodeId, Reply>& replies,
                                          const Fence& fence) {
  std::map<Version, std::map<Hash, wire::Voted>> rivals;  // Of the highest term.
  std::map<wire::BlockId, std::vector<NodeId>> holders;
  for (const auto& [validator, reply] : replies) {
    for (const wire::Voted& vote : reply.voted) {
      if (fence.Voids(vote.block.version, vote.term)) continue;
      holders[vote.block].push_back(validator);
      std::map<Hash, wire::Voted>& known = rivals[vote.block.version];
      const Term highest = known.empty() ? vote.term : known.begin()->second.term;
      if (vote.term > highest) known.clear();
      if (vote.term >= highest) known.emplace(vote.block.hash, vote);
    }
  }
  std::map<Version, LatestVote> latest;
  for (auto& [version, votes] : rivals) {
    const wire::Voted any = votes.begin()->second;
    if (votes.size() > 1) {
      std::erase_if(votes,
                    [&](auto& one) { return !MayBeCertified(genesis, replies, one.second); });
    }
    const wire::Voted& vote = votes.empty() ? any : votes.begin()->second;
    latest[version] = {vote, std::move(holders[vote.block]), votes.size() > 1};
  }
  return latest;
}

}  // namespace tallyfold
