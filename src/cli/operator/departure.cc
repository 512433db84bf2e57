#include "cli/operator/departure.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "cli/operator/outlook.h"
#include "protocol/status.h"

namespace tallyfold {
namespace {

using Ranges = std::vector<VersionRange>;

constexpr std::uint64_t kMostSkewVersions = 1000;  // A few seconds of a busy ledger.

Ranges RangesOf(const Holding& holding) {
  Ranges ranges = holding.older;
  if (holding.versions) ranges.push_back(*holding.versions);
  return ranges;
}

void Subtract(Ranges& ranges, const VersionRange& held) {
  for (const VersionRange& range : std::exchange(ranges, {})) {
    if (range.first < held.first)
      ranges.push_back({range.first, std::min(range.last, Previous(held.first))});
    if (range.last > held.last)
      ranges.push_back({std::max(range.first, Next(held.last)), range.last});
  }
}

// One that does not answer may hold whatever the others lack or have pruned. Of one that prunes,
// only what they lack counts.
Ranges AtStake(const Holding& leaver, std::span<const Holding> staying) {
  if (leaver.versions && leaver.custody != Custody::kPrunes) return RangesOf(leaver);
  Ranges lacked;
  for (const Holding& member : staying) {
    for (const VersionRange& gap :
         member.Gaps(!leaver.versions || member.custody == Custody::kKeeps))
      lacked.push_back(gap);
  }
  for (const VersionRange& gap : leaver.Gaps(/*keeps_all=*/true)) Subtract(lacked, gap);
  return lacked;
}

// Members answer at different moments. One that is cut off still says that it serves.
bool KeepsUp(const Holding& member, std::span<const Holding> staying) {
  const Holding& foremost =
      *std::ranges::max_element(staying, {}, [](const Holding& one) { return one.versions->last; });
  return member.serving && Next(member.versions->last) >= foremost.versions->first &&
         Number(member.versions->last) + kMostSkewVersions >= Number(foremost.versions->last);
}

Ranges Stranded(const v1::NodeStatus& status, std::span<const Holding> staying) {
  const Holding leaver = HoldingOf(status);
  Ranges ranges = AtStake(leaver, staying);
  for (const v1::VersionRange& range : status.history().set_aside())
    ranges.push_back({Version{range.first()}, Version{range.last()}});
  if (const auto withheld = status.gauges().find("history_withheld");
      withheld != status.gauges().end() && withheld->second != 0 &&
      leaver.custody != Custody::kPrunes) {
    for (const VersionRange& gap : leaver.Gaps(/*keeps_all=*/true)) ranges.push_back(gap);
  }
  // The genesis file gives version 0 again.
  Subtract(ranges, {Version{0}, Version{0}});
  for (const Holding& member : staying) {
    const bool is_as_good =
        member.custody == Custody::kPrunes && leaver.custody == Custody::kPrunes;
    if (member.custody != Custody::kKeeps && !is_as_good) continue;
    for (const VersionRange& held : member.older) Subtract(ranges, held);
    Subtract(ranges, {member.versions->first,
                      KeepsUp(member, staying) ? Version{UINT64_MAX} : member.versions->last});
  }
  return ranges;
}

Status CheckLeavers(const Target& target, const std::function<bool(const Member&)>& leaves,
                    Assurance assurance) {
  const std::vector<Sighting> members = SurveyNetwork(target);
  std::vector<Holding> staying;
  std::vector<const Member*> stayers;
  for (const Sighting& sighting : members) {
    Holding holding = HoldingOf(sighting.status);
    holding.serving = sighting.status.state() == StateName(ReplicaState::kServing);
    if (leaves(*sighting.member) || !holding.versions) continue;
    staying.push_back(holding);
    stayers.push_back(sighting.member);
  }
  if (staying.empty()) {
    return Error(Code::kUnavailable,
                 "no member that stays says what it holds, so one that leaves may hold a last "
                 "copy. Start one, or give --last-copy");
  }
  const auto judge = [&]() -> Status {
    for (const Sighting& sighting : members) {
      if (!leaves(*sighting.member)) continue;
      const Ranges stranded = Stranded(sighting.status, staying);
      if (stranded.empty()) continue;
      return Error(Code::kDenied,
                   "{0} may hold the last copy of {1}, which no member that stays is sure to keep. "
                   "Wait until one has copied that, or back {0} up and give --last-copy",
                   sighting.member->endpoint.name, RangeText(stranded.front()));
    }
    return {};
  };
  TF_TRY(judge());
  // Nobody knows of damage until it is read.
  for (std::size_t i = 0; assurance == Assurance::kReadBack && i < staying.size(); ++i) {
    const Custody said = std::exchange(staying[i].custody, Custody::kDamaged);
    const Status without = judge();
    if (!without.ok() && ReadBackOn(target, *stayers[i]) != ReadBackProgress::Stage::kWhole)
      return without.During(
          fmt::format("{} did not read its stores back whole", stayers[i]->endpoint.name));
    staying[i].custody = said;
  }
  return {};
}

}  // namespace

Status CheckHistoryStays(const Target& target, const Proposal& proposal, Assurance assurance) {
  const auto leaves = [&](const Member& member) {
    return member.key &&
           std::ranges::count(proposal.removed, *member.key, &Proposal::Party::key) > 0 &&
           std::ranges::count(proposal.added, member.endpoint.name, &Proposal::Party::name) == 0;
  };
  if (target.network.cards->epoch() >= proposal.epoch ||
      std::ranges::none_of(target.network.members, leaves))
    return {};
  return CheckLeavers(target, leaves, assurance);
}

Status CheckHistoryStaysWithout(const Target& target, const std::string& follower) {
  const auto leaves = [&](const Member& member) { return member.endpoint.name == follower; };
  return CheckLeavers(target, leaves, Assurance::kReadBack);
}

}  // namespace tallyfold
