#pragma once

// How a member comes to know the handovers (M3.4, M8). It assembles one from a quorum's closings,
// and swaps them with any member whose messages are of another epoch. Those messages count for
// nothing (M4.1), but one that came only a moment early is kept until its epoch is entered.

#include <cstddef>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "protocol/messenger.h"
#include "protocol/timing.h"

namespace tallyfold {

// One thread at a time may use it.
class HandoverExchange {
 public:
  HandoverExchange(MemberChain known, const Timing& timing, Runtime& runtime, Messenger& messenger)
      : timing_(timing), runtime_(runtime), messenger_(messenger), chain_(std::move(known)) {}

  // It may be ahead of the epoch that the member has entered.
  const MemberChain& chain() const { return chain_; }
  // The checked closings of its newest epoch, by change. Only permits can lead to a second change.
  const std::vector<Handover>& closings() const { return closings_; }

  void Learn(MemberChain verified);
  void Learn(const Handover& handover);
  void AddClosing(const Handover& closing);

  // For a message of another epoch than the one that the member has entered.
  void OnStranger(NodeId link, Epoch epoch, const wire::Message& message, const wire::Bytes& bytes);
  // Sends the newest handover, unasked.
  void Announce(const std::vector<NodeId>& links);

  struct Early {
    NodeId link{};
    wire::Bytes bytes;
  };
  // Beyond a bound it drops the oldest.
  void Keep(NodeId link, const wire::Bytes& bytes);
  // Whether any is of this epoch, or an earlier one.
  bool HasKept(Epoch epoch) const { return earliest_kept_ && *earliest_kept_ <= epoch; }
  std::deque<Early> TakeKept();

 private:
  struct Told {
    Epoch after{};
    Time again_at = Time::min();
  };

  void Tell(NodeId link, Epoch known);
  void BeginEpoch();

  const Timing& timing_;
  Runtime& runtime_;
  Messenger& messenger_;
  MemberChain chain_;
  std::vector<Handover> closings_;
  std::set<NodeId> closers_;
  std::map<NodeId, Told> told_;  // By link.
  Time quiet_until_ = Time::min();
  Time ask_at_ = Time::min();
  std::deque<Early> kept_;
  std::size_t kept_bytes_ = 0;
  std::optional<Epoch> earliest_kept_;
};

}  // namespace tallyfold
