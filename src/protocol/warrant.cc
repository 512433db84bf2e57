#include "protocol/warrant.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "protocol/era.h"

namespace tallyfold {
namespace {

constexpr std::size_t kPledgesPerTask = 8;

Status Unsound(std::string_view why) { return Error(Code::kCorrupt, "its warrant {}", why); }

bool AreSigned(const Genesis& genesis, const wire::SecondRound& round,
               const std::vector<wire::Pledge>& pledges, WorkerPool* workers,
               const KeyTables* tables) {
  std::atomic<bool> are_signed = true;
  const auto check = [&](std::size_t begin, std::size_t end) {
    for (const wire::Pledge& pledge : std::span(pledges).subspan(begin, end - begin)) {
      const PublicKey& key = genesis.validators[Number(pledge.validator)];
      const std::string message = wire::PledgeMessage(round, pledge);
      if ((tables == nullptr || !tables->Confirms(key, message, pledge.signature)) &&
          !IsSignedBy(key, message, pledge.signature)) {
        are_signed = false;
      }
    }
  };
  if (workers != nullptr) {
    workers->ForRanges(pledges.size(), kPledgesPerTask, check);
  } else {
    check(0, pledges.size());
  }
  return are_signed;
}

}  // namespace

// A block's hash covers its ancestors, so the base stands for every version below it, and the head
// for every one above.
wire::BlockId Heritage::RequiredFor(Version version) const {
  version = std::min(version, head());
  if (version <= base.version) return base;
  return blocks[Number(version) - Number(base.version) - 1].vote.block;
}

bool Heritage::IsPassedBy(const Certificate& returned) const {
  return returned.header.version > head() && !fence.Voids(returned);
}

void Heritage::GoOnFrom(const Certificate& returned) {
  *this = {.base = wire::IdOf(returned.header), .fence = fence};
}

wire::Pledge PledgeOf(NodeId validator, const wire::Grant& grant) {
  wire::Pledge pledge{.validator = validator,
                      .ticket = grant.ticket,
                      .voted = grant.voted,
                      .fence = grant.fence,
                      .blank = grant.blank,
                      .founding = grant.founding,
                      .can_vote = grant.can_vote,
                      .signature = grant.signature.value_or(Signature{})};
  if (grant.certificate) {
    pledge.base = wire::IdOf(grant.certificate->header);
    pledge.certified_in = grant.certificate->term;
  } else if (grant.confirmed) {
    pledge.base = wire::IdOf(grant.confirmed->header);
    pledge.certified_in = TermOf(*grant.confirmed);
  }
  return pledge;
}

std::optional<Heritage> Inherit(const Genesis& genesis, Term term, const Pledges& pledges,
                                const wire::BlockId& floor) {
  Heritage heritage{floor};
  for (const wire::Pledge& pledge : std::views::values(pledges)) {
    if (pledge.base.version > heritage.base.version) heritage.base = pledge.base;
    heritage.fence = std::max(heritage.fence, pledge.fence);
  }
  const std::map<Version, LatestVote> latest = LatestVotes(genesis, pledges, heritage.fence);
  for (wire::BlockId parent = heritage.base;;) {
    const auto next = latest.find(Next(parent.version));
    if (next == latest.end()) return heritage;
    if (next->second.is_open) return std::nullopt;
    const wire::Voted& vote = next->second.vote;
    if (vote.parent != parent.hash) return heritage;
    heritage.drops_change = vote.ends_epoch && EraOf(vote.term) != EraOf(term);
    if (heritage.drops_change) return heritage;
    heritage.blocks.push_back(next->second);
    parent = vote.block;
  }
}

wire::BlockId FloorOf(const EpochView& view) {
  const Certificate* const floor = view.floor_certificate();
  return floor != nullptr ? wire::IdOf(floor->header) : wire::BlockId{};
}

Result<Heritage> CheckWarrant(const EpochView& view, NodeId stub, Term term,
                              const wire::Warrant& warrant, WorkerPool* workers,
                              const KeyTables* tables) {
  const Genesis& genesis = view.genesis();
  Pledges pledges;
  for (const wire::Pledge& pledge : warrant.pledges) {
    if (!genesis.IsValidator(pledge.validator) ||
        !pledges.emplace(pledge.validator, pledge).second) {
      return Unsound("has a stranger's or a repeated grant");
    }
    const std::size_t place = Number(pledge.validator);
    if (place >= warrant.roll.size() || warrant.roll[place] != pledge.ticket)
      return Unsound("has a second grant from outside the first round");
  }
  if (!Headcount(genesis, pledges).suffices()) return Unsound("has too few grants that count");
  const wire::SecondRound round{wire::BadgeOf(genesis, stub), view.epoch(), term,
                                wire::HashOf(warrant.roll)};
  if (!AreSigned(genesis, round, warrant.pledges, workers, tables))
    return Unsound("has a forged grant");

  std::optional<Heritage> heritage = Inherit(genesis, term, pledges, FloorOf(view));
  if (!heritage) return Unsound("leaves open which of two blocks may have been certified");
  const auto is_given_up = [&](const wire::Pledge& pledge) {
    return heritage->fence.Voids(pledge.base.version, pledge.certified_in) ||
           pledge.fence.Voids(pledge.base.version, pledge.certified_in);
  };
  if (std::ranges::any_of(warrant.pledges, is_given_up))
    return Unsound("has a grant from a history that was given up");
  if (const std::optional<Certificate>& returned = warrant.returned) {
    if (!heritage->IsPassedBy(*returned)) return Unsound("goes on from a certificate that is past");
    TF_TRY(CheckCertificate(genesis, *returned, workers, tables));
    heritage->GoOnFrom(*returned);
  }
  return *std::move(heritage);
}

wire::Warrant MakeWarrant(const Genesis& genesis, NodeId stub, Term term, Pledges pledges,
                          const SignAs& sign) {
  wire::Warrant warrant{wire::Roll(genesis.validators.size())};
  const wire::SecondRound round{wire::BadgeOf(genesis, stub), genesis.epoch(), term,
                                wire::HashOf(warrant.roll)};
  for (auto& [validator, pledge] : pledges) {
    pledge.validator = validator;
    pledge.signature = sign(validator, wire::PledgeMessage(round, pledge));
    warrant.pledges.push_back(std::move(pledge));
  }
  return warrant;
}

Pledges EmptyPledges(const Genesis& genesis) {
  Pledges pledges;
  while (pledges.size() < genesis.quorum()) pledges.try_emplace(Genesis::Validator(pledges.size()));
  return pledges;
}

}  // namespace tallyfold
