#pragma once

// One epoch, as one member sees it.
//
// Votes, routes and seats name a validator by its place in the epoch's list. So inside a replica or
// a stub a NodeId is such a place, and the stubs and followers come after. The transport's own
// number for a member never changes, and is called its link. In epoch 0 the two are equal.

#include <map>
#include <memory>
#include <utility>

#include "protocol/epoch_host.h"
#include "protocol/genesis.h"

namespace tallyfold {

// Founders that no longer validate are numbered from here, so that no other follower moves.
inline constexpr NodeId kFirstRetired{1U << 30};

// Immutable, so any thread may call it.
class EpochView {
 public:
  // Of the chain's newest epoch. `link` is this member's.
  EpochView(const Genesis& founding, const EpochHost& host, NodeId link, MemberChain chain);
  // Of the newest epoch that the host knows.
  static std::shared_ptr<const EpochView> First(const Genesis& founding, const EpochHost& host,
                                                NodeId link);

  Epoch epoch() const { return chain_.epoch(); }
  const MemberChain& chain() const { return chain_; }
  const Genesis& genesis() const { return genesis_; }
  NodeId self() const { return self_; }

  NodeId LinkOf(NodeId member) const;
  NodeId MemberAt(NodeId link) const;
  template <typename Value>
  void Renumber(const EpochView& earlier, std::map<NodeId, Value>& by_member) const {
    for (auto& [member, value] : std::exchange(by_member, {})) {
      by_member.emplace(MemberAt(earlier.LinkOf(member)), std::move(value));
    }
  }

  // The lowest commit point (M5.1), and its certificate, which is null in epoch 0.
  Version floor() const { return chain_.floor(); }
  const Certificate* floor_certificate() const;
  // Every term that is claimed in this epoch is above this one.
  Term floor_term() const;
  // Of an earlier epoch, and not the floor's. Its certificate shows nothing any more.
  bool IsRetired(const Header& header) const;
  // Whether a handover shows that it was given up (M4.2).
  bool Voids(const Header& header) const;

 private:
  class Numbering;

  const MemberChain chain_;
  Genesis genesis_;
  std::shared_ptr<const Numbering> numbering_;  // Null in epoch 0.
  NodeId self_{};
};

}  // namespace tallyfold
