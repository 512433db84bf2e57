#include "protocol/seats.h"

namespace tallyfold {
namespace {

// Boot ids are random, so a sum of these needs no hashing.
std::uint64_t MarkOf(const wire::Seat& seat) {
  return (2 * seat.number + 1) * static_cast<std::uint64_t>(seat.boot);
}

}  // namespace

std::vector<wire::Seating> Seats::Learn(std::span<const wire::Seating> seatings) {
  std::vector<wire::Seating> news;
  for (const wire::Seating& seating : seatings) {
    if (Number(seating.validator) >= kMaxValidators) continue;
    const auto [entry, is_first] = latest_.try_emplace(seating.validator);
    wire::Seating& known = entry->second;
    if (!is_first && seating.seat <= known.seat) continue;
    mark_ += MarkOf(seating.seat) - MarkOf(known.seat);
    known = seating;
    news.push_back(seating);
  }
  return news;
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

Seats Seats::CarriedOver(const MemberChain& chain, Epoch from) const {
  const std::vector<PublicKey>& keys = chain.Of(from).validators;
  Seats carried;
  for (wire::Seating seating : List()) {
    const std::size_t place = Number(seating.validator);
    if (place >= keys.size() || !chain.ListsThroughout(keys[place], from)) continue;
    seating.validator = Genesis::Validator(*chain.newest().PlaceOf(keys[place]));
    carried.Learn({&seating, 1});
  }
  return carried;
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
