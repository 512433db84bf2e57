#include "protocol/seats.h"

namespace tallyfold {

void Seats::Learn(std::span<const wire::Seating> seatings) {
  for (const wire::Seating& seating : seatings) {
    if (Number(seating.validator) >= kMaxValidators) continue;
    wire::Seating& known = latest_.try_emplace(seating.validator, seating).first->second;
    if (seating.seat > known.seat) known = seating;
  }
}

std::optional<wire::Seating> Seats::Of(NodeId validator) const {
  const auto found = latest_.find(validator);
  return found == latest_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<wire::Seating> Seats::List() const {
  std::vector<wire::Seating> seatings;
  seatings.reserve(latest_.size());
  for (const auto& [validator, seating] : latest_) seatings.push_back(seating);
  return seatings;
}

bool Seats::IsSuperseded(NodeId validator, const std::optional<wire::Seat>& seat) const {
  const std::optional<wire::Seating> latest = Of(validator);
  return seat && latest && latest->seat > *seat;
}

bool Seats::Refuse(NodeId validator, const std::optional<wire::Seat>& seat,
                   Messenger& messenger) const {
  if (!IsSuperseded(validator, seat)) return false;
  messenger.Send(validator, wire::Seated{*Of(validator)});
  return true;
}

}  // namespace tallyfold
