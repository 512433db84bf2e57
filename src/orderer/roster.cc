#include "orderer/roster.h"

#include <algorithm>
#include <functional>
#include <random>

namespace tallyfold::orderer {
namespace {

// One that stays late is down or catching up, and is reminded less often.
constexpr std::size_t kQuickReminders = 4;

}  // namespace

Roster::Roster(const StubContext& context, const std::map<NodeId, Duration>& granters, Time now)
    : context_(context), members_(context.genesis.validators.size(), Member{now}) {
  Duration longest{};
  for (const auto& [validator, round_trip] : granters) {
    route_.push_back(validator);
    members_[Number(validator)].round_trip = round_trip;
    longest = std::max(longest, round_trip);
  }
  for (std::size_t i = 0; i < members_.size(); ++i) {
    const NodeId validator = Genesis::Validator(i);
    if (granters.contains(validator)) continue;
    route_.push_back(validator);
    members_[i].round_trip = longest;
  }
  turns_ = route_;
  std::ranges::shuffle(turns_, std::mt19937_64(now.time_since_epoch().count()));
  ReplaceFarRelays();
}

void Roster::NoteBallot(NodeId validator, CommitPoint committed, bool can_vote, Time now) {
  Member& member = members_[Number(validator)];
  member.heard = now;
  member.can_vote = can_vote;
  if (committed) member.committed = *committed;
  if (committed && can_vote) member.ready_at = now;
}

bool Roster::NoteVote(NodeId validator, Version version, Duration delay) {
  Member& member = members_[Number(validator)];
  if (version <= member.voted) return false;
  member.delay = member.voted == Version{0} ? delay : member.delay + (delay - member.delay) / 8;
  member.voted = version;
  return true;
}

std::vector<NodeId> Roster::Review(const Due& due, Time now) {
  const Duration heartbeat = context_.timing.heartbeat;
  std::vector<NodeId> to_remind;
  for (std::size_t i = 0; i < members_.size(); ++i) {
    Member& member = members_[i];
    member.silent = now > member.heard + heartbeat + due.patience;
    member.late = std::max(member.voted, member.committed) < due.voted ||
                  member.committed < due.committed || member.silent;
    if (!member.late) {
      member.reminders = 0;
    } else if (now >= member.remind_at) {
      to_remind.push_back(Genesis::Validator(i));
      const bool quick = ++member.reminders < kQuickReminders;
      member.remind_at = now + (quick ? std::min(due.patience, 2 * heartbeat) : 2 * heartbeat);
    }
  }
  ReplaceSlowRelays(due.patience);
  ReplaceFarRelays();
  return to_remind;
}

std::vector<NodeId> Roster::Holders(Version version) const {
  std::vector<NodeId> holders;
  const auto add_from = [&](std::span<const NodeId> validators) {
    for (const NodeId validator : validators) {
      const Member& member = members_[Number(validator)];
      if (!member.silent && std::max(member.voted, member.committed) >= version) {
        holders.push_back(validator);
      }
    }
  };
  add_from(std::span(route_).subspan(relays()));
  if (holders.empty()) add_from(std::span(route_).first(relays()));
  return holders;
}

std::vector<NodeId> Roster::NextShardHolders(std::size_t most) {
  // When most are late, the few others could not carry the load.
  const auto are_few = [this](bool Member::* flag) {
    return members_.size() - std::ranges::count_if(members_, flag) >= context_.genesis.quorum();
  };
  const bool skips_late = are_few(&Member::late);
  const bool skips_silent = are_few(&Member::silent);
  std::vector<NodeId> holders;
  for (std::size_t tried = 0; tried < turns_.size() && holders.size() < most; ++tried) {
    const NodeId validator = turns_[next_turn_++ % turns_.size()];
    const Member& member = members_[Number(validator)];
    if ((skips_late && member.late) || (skips_silent && member.silent)) continue;
    holders.push_back(validator);
  }
  return holders;
}

Version Roster::QuorumCommitted() const {
  std::vector<Version> markers;
  markers.reserve(members_.size());
  for (const Member& member : members_) markers.push_back(member.committed);
  const auto last = markers.begin() + static_cast<std::ptrdiff_t>(context_.genesis.quorum() - 1);
  std::ranges::nth_element(markers, last, std::greater());
  return *last;
}

std::size_t Roster::CountHolding(Version version) const {
  return std::ranges::count_if(members_, [&](const Member& member) {
    return member.can_vote && !member.silent && member.followed >= version;
  });
}

std::size_t Roster::HeardSince(Time time) const {
  return std::ranges::count_if(members_,
                               [&](const Member& member) { return member.heard >= time; });
}

std::size_t Roster::VotersSince(Time time) const {
  return std::ranges::count_if(
      members_, [&](const Member& member) { return member.can_vote && member.heard >= time; });
}

std::size_t Roster::ReadySince(Time time) const {
  return std::ranges::count_if(members_,
                               [&](const Member& member) { return member.ready_at >= time; });
}

void Roster::ReplaceSlowRelays(Duration patience) {
  const Duration longest_silence = context_.timing.heartbeat + context_.timing.retry / 2;
  const auto leaves = route_.begin() + static_cast<std::ptrdiff_t>(relays());
  const Time newest = std::ranges::max_element(members_, {}, &Member::heard)->heard;
  const auto slowness = [&](NodeId validator) {
    const Member& member = members_[Number(validator)];
    // One that has not voted yet has shown nothing, and may be catching up.
    const std::uint64_t behind = member.late ? UINT64_MAX - Number(member.voted) : 0;
    // One that died with the relay is not late yet, and looks as fast as ever.
    const bool is_quiet = member.heard + longest_silence < newest;
    return std::tuple{behind, member.voted == Version{0}, is_quiet, member.delay};
  };
  for (auto relay = route_.begin(); relay != leaves; ++relay) {
    const auto fastest = std::ranges::min_element(leaves, route_.end(), {}, slowness);
    const Member& current = members_[Number(*relay)];
    const Member& candidate = members_[Number(*fastest)];
    const bool much_faster =
        candidate.voted != Version{0} && IsMuchLonger(current.delay, candidate.delay);
    // A swap costs nothing, so it need not wait until the relay is late. And while many relays are
    // dead everyone is late, and would stay so until they were replaced.
    const bool outlives = candidate.voted > current.voted &&
                          candidate.heard > current.heard + std::min(patience, longest_silence);
    if (candidate.late ? current.late && outlives : current.late || outlives || much_faster) {
      std::iter_swap(relay, fastest);
    }
  }
}

// Votes cannot show who is near, since every validator waits for shards from other sites.
void Roster::ReplaceFarRelays() {
  const auto leaves = route_.begin() + static_cast<std::ptrdiff_t>(relays());
  for (auto relay = route_.begin(); relay != leaves; ++relay) {
    const Member& current = members_[Number(*relay)];
    const auto nearer = std::ranges::find_if(leaves, route_.end(), [&](NodeId validator) {
      const Member& leaf = members_[Number(validator)];
      return IsMuchLonger(current.round_trip, leaf.round_trip) && !leaf.late &&
             leaf.voted >= current.voted && leaf.heard >= current.heard &&
             !IsMuchLonger(leaf.delay, current.delay);
    });
    if (nearer != route_.end()) std::iter_swap(relay, nearer);
  }
}

}  // namespace tallyfold::orderer
