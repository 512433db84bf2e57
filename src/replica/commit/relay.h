#pragma once

// Passes bulletins on, so that nobody sends one to more than a few others.
//
// Validators form a tree that the stub draws in each bulletin, and redraws around any relay that
// is late. Most blocks bypass it, in shards. Followers hang below: each subscribes to one replica
// with a lower number, gets every bulletin whole, and moves to another when they stop coming.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class Relay {
 public:
  explicit Relay(Context& context);

  // Returns false, having passed nothing on, if the bulletin has been here before.
  bool OnBulletin(NodeId from, const wire::Bulletin& bulletin, const wire::Bytes& bytes);
  // The stub has shown in another way that its term goes on.
  void NoteOrdering(NodeId stub);
  // For one that has started again.
  void OpenLaneTo(NodeId validator);
  void OnSubscribe(NodeId from);
  void ForgetNews();
  // Forgets the earlier epoch's bulletins, and tells its subscribers of the handover.
  void Enter(const EpochView& earlier);
  void Drive(Time now);

  // What the bulletins of the newest term have said.
  struct News {
    Term term{};
    std::uint64_t serial = 0;
    NodeId stub{};
    NodeId sender{};
    Time heard;
    Version certified{};
    bool links_are_full = false;
    bool quorum_is_bare = false;
  };
  const std::optional<News>& news() const { return news_; }
  std::optional<NodeId> LiveStub(Time now) const;
  // When it last heard a stub, or else began to listen in this epoch.
  Time heard_at() const { return news_ ? news_->heard : entered_at_; }
  // When a stub last said that it could commit a block.
  Time ready_at() const { return ready_at_; }
  // Whether blocks are known to reach some validators through others.
  bool is_relayed() const { return !leaves_.empty() || !holders_.empty(); }
  // The validators to ask for a block: those that a fresh reminder names, or else all that relay
  // nothing. Empty if the stub knows of none that has it.
  std::span<const NodeId> Helpers(Time now) const;

 private:
  void PassOn(const wire::Bulletin& bulletin, const wire::Bytes& bytes);
  void NoteHelpers(const wire::Bulletin& bulletin, Time now);
  void OpenLanes(const wire::Bulletin& bulletin);
  std::size_t EarlierFollowers() const;
  NodeId FirstParent() const;
  NodeId AnyParent();

  Context& context_;
  std::set<std::pair<Term, std::uint64_t>> seen_;
  std::optional<News> news_;
  std::vector<NodeId> leaves_;   // Of the newest route, if it has relays.
  std::vector<NodeId> holders_;  // From the newest reminder.
  Term lanes_opened_in_{};
  Time entered_at_ = context_.runtime.Now();
  Time reminded_at_ = Time::min();
  Time ready_at_ = Time::min();
  std::map<NodeId, Time> subscribers_;  // When each last renewed.

  // Only for a follower.
  NodeId parent_{};
  Time parent_heard_;
  Time renew_at_ = Time::min();
};

}  // namespace tallyfold::replica
