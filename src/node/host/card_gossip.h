#pragma once

// Spreads cards and handovers, on a thread of its own.
//
//   a member asks                                      so that
//   everyone, when its own cards change                they drop the old certificate at once
//   a few, at its start                                it learns what it slept through
//   those that it cannot link to, and one that it can  it finds them, and they learn who it is
//   one at random, now and then                        nothing stays unknown
//
// Each question offers the asker's own cards, and its answer brings any that the asker lacks.
// One who answers from an earlier epoch is given the handovers. It may have been put back to before
// the asker joined, and would then never ask. So after a change, a member that lacks a quorum of
// links calls more often, and a validator that starts listens for kCallingTime before it votes.

#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "node/host/live_members.h"
#include "rpc/cards/courier.h"

namespace tallyfold {

inline constexpr Duration kCallInterval = std::chrono::milliseconds(200);
// A member that is back within 2 s still has the time to call (A8).
inline constexpr Duration kCallingTime = std::chrono::seconds(2) + 2 * kCallInterval;

// One thread starts and stops it. Any thread may call the rest.
class CardGossip final : public Reception {
 public:
  CardGossip(CardBook& book, NodeId self, Runtime& runtime);
  ~CardGossip() override { Stop(); }

  // Both must last until Stop returns.
  void Start(LiveMembers& members, PeerTransport& transport);
  void Stop();
  // Has it look at once whether there is anything new to tell.
  void Wake();

  Result<std::string> AnswerAboutCards(std::string_view question) override;
  void OnRefused(const std::string& certificate) override;

 private:
  void Run(LiveMembers& members, PeerTransport& transport);
  std::vector<NodeId> ChooseForRound(const std::vector<Member>& members,
                                     const std::vector<PeerTraffic>& traffic);
  std::vector<NodeId> ChooseBetweenRounds(const std::vector<Member>& members,
                                          const std::vector<PeerTraffic>& traffic);
  std::vector<NodeId> Others(const std::vector<Member>& members) const;
  void Ask(NodeId member, const Endpoint& endpoint, const std::vector<Card>& offered);
  void WakeIfChanged(std::uint64_t changes_before);

  CardBook& book_;
  const NodeId self_;
  Runtime& runtime_;
  std::uint64_t rounds_ = 0;  // Only its thread uses it.

  std::mutex mutex_;  // Guards the next five.
  const std::unique_ptr<Condition> changed_;
  std::set<std::string> refused_;
  std::set<NodeId> untold_;  // The validators and stubs that have yet to answer its newest offer.
  bool woken_ = false;
  bool stopping_ = false;

  Courier courier_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
