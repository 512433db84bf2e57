#pragma once

// Which process speaks for each validator, in case two have its key (A12).
//
// A healer takes its validator's seat in its second round, with a higher number than any that its
// first round knew of. Whoever has heard of a later seat counts nothing that comes from an earlier
// one. Validators keep the seats in their vote logs. A healer also learns them from its quorum, a
// stub from its grants, and a reader from its answers.

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/messenger.h"

namespace tallyfold {

// One thread at a time may use it.
class Seats {
 public:
  // Returns those that were news.
  std::vector<wire::Seating> Learn(std::span<const wire::Seating> seatings);
  // The latest that it has heard of.
  std::optional<wire::Seating> Of(NodeId validator) const;
  std::vector<wire::Seating> List() const;
  // The seats of the keys that have stayed since that epoch, at their newest places (M5.2).
  Seats CarriedOver(const MemberChain& chain, Epoch from) const;
  // Equal for two members only if they know the same seats.
  std::uint64_t mark() const { return mark_; }

  // A process with no seat is still to heal, which every quorum allows for.
  bool IsSuperseded(NodeId validator, const std::optional<wire::Seat>& seat) const;
  // The same, and tells the validator if it is.
  bool Refuse(NodeId validator, const std::optional<wire::Seat>& seat, Messenger& messenger) const;

 private:
  std::map<NodeId, wire::Seating> latest_;
  std::uint64_t mark_ = 0;
};

}  // namespace tallyfold
