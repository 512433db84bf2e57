#include "replica/holdings.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tallyfold {

std::string RangeText(const VersionRange& range) {
  if (range.size() == 1) return fmt::format("version {}", Number(range.first));
  return fmt::format("versions {} to {}", Number(range.first), Number(range.last));
}

std::vector<HeldRange> CountHolders(std::span<const Holding> members, Version newest) {
  std::map<Version, std::ptrdiff_t> changes{{Version{0}, 0}};
  for (const Holding& member : members) {
    if (!member.versions || member.custody == Custody::kDiscards) continue;
    if (member.versions->first > std::min(newest, member.versions->last)) continue;
    ++changes[member.versions->first];
    if (!member.serving && member.versions->last < newest) --changes[Next(member.versions->last)];
  }

  std::vector<HeldRange> ranges;
  std::ptrdiff_t holders = 0;
  for (const auto& [version, change] : changes) {
    if (change == 0 && !ranges.empty()) continue;
    holders += change;
    if (!ranges.empty()) ranges.back().versions.last = Previous(version);
    ranges.push_back({{version, newest}, static_cast<std::size_t>(holders)});
  }
  return ranges;
}

Stake StakeOf(const std::optional<VersionRange>& held) {
  if (!held || held->last == Version{0}) return {Stake::Kind::kNothing};
  return {Stake::Kind::kVersions, *held};
}

}  // namespace tallyfold
