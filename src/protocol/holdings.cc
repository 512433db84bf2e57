#include "protocol/holdings.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "protocol/window.h"

namespace tallyfold {
namespace {

using Stage = ReadBackProgress::Stage;

constexpr std::size_t kPeersNamed = 4;

// Why a peer cannot be relied on for `needed`. Empty if it can.
std::string Shortcoming(const Holding& peer, const VersionRange& needed) {
  switch (peer.custody) {
    case Custody::kKeeps:
      break;
    case Custody::kPrunes:
      return "prunes";
    case Custody::kDiscards:
      return "is being resynced, or is dropping history";
    case Custody::kDamaged:
      return "is damaged";
    default:
      return "is halted";
  }
  if (!peer.versions) return "holds nothing";
  const auto covers = [&](const VersionRange& held) {
    return held.first <= needed.first && held.last >= needed.last;
  };
  if (covers(*peer.versions) || std::ranges::any_of(peer.older, covers)) return {};
  return "holds only " + RangeText(*peer.versions);
}

// Stores that cannot be read may hold all that any peer does. Peers answer at different moments, so
// the newest few versions are not asked of them.
VersionRange WholeLedger(std::span<const NamedHolding> peers) {
  std::uint64_t newest = 0;
  for (const NamedHolding& peer : peers) {
    if (peer.holding.versions) newest = std::max(newest, Number(peer.holding.versions->last));
  }
  return {Version{0}, Version{newest - std::min<std::uint64_t>(newest, kWindowVersions)}};
}

VersionRange Needed(const Stake& stake, std::span<const NamedHolding> peers) {
  return stake.kind == Stake::Kind::kVersions ? stake.versions : WholeLedger(peers);
}

// As above, and also if the peer has not shown the same history.
std::string Shortcoming(const Stake& stake, const NamedHolding& peer, const VersionRange& needed) {
  std::string shortcoming = Shortcoming(peer.holding, needed);
  if (!shortcoming.empty() || stake.kind != Stake::Kind::kVersions) return shortcoming;
  const Hash wanted = stake.header_hash.value_or(HeaderHash(stake.header));
  if (peer.header && HeaderHash(*peer.header) == wanted) return {};
  return fmt::format("{} version {}",
                     peer.header ? "has another history at" : "did not show its header of",
                     Number(stake.header.version));
}

}  // namespace

std::string RangeText(const VersionRange& range) {
  if (range.size() == 1) return fmt::format("version {}", Number(range.first));
  return fmt::format("versions {} to {}", Number(range.first), Number(range.last));
}

std::vector<VersionRange> Holding::Gaps(bool keeps_all) const {
  std::vector<VersionRange> gaps;
  CommitPoint next = keeps_all ? CommitPoint(Version{0}) : std::nullopt;
  const auto pass = [&](const VersionRange& held) {
    if (next && *next < held.first) gaps.push_back({*next, Previous(held.first)});
    next = Next(held.last);
  };
  std::ranges::for_each(older, pass);
  if (versions) pass(*versions);
  return gaps;
}

bool Holding::HasAnyOf(const VersionRange& range) const {
  const auto meets = [&](const VersionRange& held) {
    return held.first <= range.last && range.first <= held.last;
  };
  return (versions && meets(*versions)) || std::ranges::any_of(older, meets);
}

std::vector<HeldRange> CountHolders(std::span<const Holding> members, Version newest) {
  std::map<Version, std::ptrdiff_t> changes{{Version{0}, 0}};
  const auto count = [&](const VersionRange& held, bool grows) {
    if (held.first > std::min(newest, held.last)) return;
    ++changes[held.first];
    if (!grows && held.last < newest) --changes[Next(held.last)];
  };
  for (const Holding& member : members) {
    if (!member.versions || member.awaits_repair || member.custody == Custody::kDiscards ||
        member.custody == Custody::kContradicted)
      continue;
    for (const VersionRange& held : member.older) count(held, /*grows=*/false);
    count(*member.versions, member.serving);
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

Stake StakeOf(CommitPoint floor, const std::optional<Committed>& committed) {
  if (!committed || committed->header.version == Version{0}) return {Stake::Kind::kNothing};
  return {Stake::Kind::kVersions,
          {floor.value_or(Version{0}), committed->header.version},
          committed->header};
}

Status CheckEnoughAnswered(const Stake& stake, std::span<const NamedHolding> peers,
                           const Genesis& genesis) {
  const auto knows = [](const NamedHolding& peer) {
    return peer.is_validator && peer.holding.versions;
  };
  const auto heard = static_cast<std::size_t>(std::ranges::count_if(peers, knows));
  const std::size_t needed = genesis.validators.size() - genesis.quorum() + 1;
  if (stake.kind != Stake::Kind::kUnknown || heard >= needed) return {};
  return Error(Code::kDenied,
               "this would delete stores that may hold every version, and it takes {} other "
               "validators to tell how far the ledger has got, of which {} did. Start them, or "
               "copy this node's directory and give --last-copy",
               needed, heard);
}

bool IsWorthAsking(const Stake& stake, const NamedHolding& peer) {
  return stake.kind == Stake::Kind::kVersions && !peer.header &&
         Shortcoming(peer.holding, stake.versions).empty();
}

bool AwaitsReadBack(const Stake& stake, std::span<const NamedHolding> peers,
                    const NamedHolding& peer) {
  return stake.kind != Stake::Kind::kNothing && peer.read_back == Stage::kUnderWay &&
         Shortcoming(stake, peer, Needed(stake, peers)).empty();
}

Status CheckHeldElsewhere(const Stake& stake, std::span<const NamedHolding> peers) {
  if (stake.kind == Stake::Kind::kNothing) return {};
  const bool known = stake.kind == Stake::Kind::kVersions;
  const VersionRange needed = Needed(stake, peers);
  std::vector<std::string> reasons;
  for (const NamedHolding& peer : peers) {
    std::string shortcoming = Shortcoming(stake, peer, needed);
    if (shortcoming.empty()) {
      if (peer.read_back == Stage::kWhole) return {};
      shortcoming = peer.read_back == Stage::kFailed ? "could not read its stores back whole"
                                                     : "did not read its stores back";
    }
    if (reasons.size() < kPeersNamed)
      reasons.push_back(fmt::format("{} {}", peer.name, shortcoming));
  }
  if (peers.empty()) reasons.emplace_back("none answered");
  if (peers.size() > kPeersNamed)
    reasons.push_back(fmt::format("{} more", peers.size() - kPeersNamed));
  return Error(Code::kDenied,
               "this would delete {}, which no peer is sure to keep ({}). Wait until one holds "
               "it all, or back this node up and give --last-copy",
               known ? RangeText(needed) : "stores that may hold every version",
               fmt::join(reasons, ", "));
}

}  // namespace tallyfold
