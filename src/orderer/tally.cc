#include "orderer/tally.h"

#include <algorithm>

namespace tallyfold::orderer {

void Tally::Add(const Header& header, const Vote& vote) {
  if (!voters_.insert(vote.validator).second) return;
  auto side = std::ranges::find(sides_, header, &Side::header);
  if (side == sides_.end()) side = sides_.insert(side, {header});
  side->unchecked.push_back(vote);
}

std::optional<Certificate> Tally::Collect(std::size_t needed) {
  for (Side& side : sides_) {
    if (std::optional<Certificate> certificate = Gather(side, needed)) {
      return certificate;
    }
  }
  return std::nullopt;
}

std::vector<Certificate> Tally::Dissent() {
  std::vector<Certificate> dissent;
  if (sides_.size() < 2) return dissent;
  for (Side& side : sides_) {
    if (std::optional<Certificate> votes = Gather(side, genesis_.over_a_third())) {
      dissent.push_back(*std::move(votes));
    }
  }
  return dissent;
}

std::optional<Certificate> Tally::Gather(Side& side, std::size_t needed) {
  while (side.genuine.size() < needed) {
    const std::size_t lacking = needed - side.genuine.size();
    if (side.unchecked.size() < lacking) return std::nullopt;
    const auto first = side.unchecked.end() - static_cast<std::ptrdiff_t>(lacking);
    Certificate batch{side.header, term_, {first, side.unchecked.end()}};
    side.unchecked.erase(first, side.unchecked.end());
    std::ranges::sort(batch.votes, {}, &Vote::validator);
    for (const Vote& vote : GenuineVotes(genesis_, batch, &workers_)) side.genuine.push_back(vote);
  }
  std::ranges::sort(side.genuine, {}, &Vote::validator);
  return Certificate{side.header, term_, side.genuine};
}

}  // namespace tallyfold::orderer
