#include "lab/chaos/nemesis.h"

#include <algorithm>

namespace tallyfold::chaos {
namespace {

bool LosesData(Aim aim) { return aim == Aim::kNodesThatLoseData || aim == Aim::kNextValidator; }

}  // namespace

std::size_t UnderAThird(std::size_t count) { return count == 0 ? 0 : (count - 1) / 3; }

void StrikeAll(Arena& arena, const FaultKind& kind, const std::vector<MemberIndex>& victims,
               Duration duration, std::uint64_t seed) {
  arena.session.ForEach(victims, victims.size(), [&](MemberIndex member) {
    Victim victim(arena, member);
    victim.Note("fault", {{"kind", kind.name}});
    Strike strike{arena, victim, Dice(seed + member), duration, victims};
    kind.strike(strike);
    victim.Note("fault-end", {{"kind", kind.name}});
  });
}

Nemesis::Nemesis(Arena& arena, std::vector<FaultKind> kinds, Duration gap, Dice dice)
    : arena_(arena),
      session_(arena.session),
      kinds_(std::move(kinds)),
      gap_(gap),
      uses_(session_.network().members.size()),
      director_(session_.runtime().Spawn("nemesis", [this, dice] { Direct(dice); })) {}

Nemesis::~Nemesis() {
  arena_.healing = true;
  director_.reset();
  episodes_.clear();
  ReviveIdleMembers();
}

void Nemesis::Direct(Dice dice) {
  std::vector<FaultKind> first_round = kinds_;
  std::ranges::shuffle(first_round, dice.generator());
  while (!session_.Await(dice.Between(0s, 2 * gap_), [this] { return arena_.healing.load(); })) {
    const FaultKind kind = first_round.empty() ? DrawKind(dice) : first_round.back();
    if (!first_round.empty()) first_round.pop_back();
    const Dice choices = dice.Fork();
    const Dice own = dice.Fork();
    std::vector<MemberIndex> victims;
    // A network too small to spare a node skips the fault, once nothing else is going on.
    Until([&] {
      episodes_.remove_if([](const Episode& episode) { return episode.over.load(); });
      ReviveIdleMembers();
      Dice same = choices;
      victims = Claim(kind.aim, same);
      return !victims.empty() || episodes_.empty();
    });
    if (victims.empty()) continue;
    Episode& episode = episodes_.emplace_back();
    episode.thread = session_.runtime().Spawn("fault", [this, &episode, kind, victims, own] {
      Play(kind, victims, own);
      Release(victims);
      episode.over = true;
    });
  }
}

FaultKind Nemesis::DrawKind(Dice& dice) const {
  std::vector<double> weights(kinds_.size());
  std::ranges::transform(kinds_, weights.begin(), &FaultKind::weight);
  return kinds_[std::discrete_distribution<std::size_t>(weights.begin(),
                                                        weights.end())(dice.generator())];
}

std::vector<MemberIndex> Nemesis::Claim(Aim aim, Dice& dice) {
  std::vector<MemberIndex> members;
  if (aim == Aim::kEverything) {
    members = arena_.LocalMembers();
  } else if (aim == Aim::kStub) {
    const auto ordering = arena_.FindOrderingStub();
    const std::vector<MemberIndex> stubs = arena_.Local(session_.stubs());
    const bool orders_here = ordering && arena_.machines.contains(ordering->first);
    members = {orders_here && !dice.OneIn(8) ? ordering->first : dice.Pick(stubs)};
  } else {
    return ClaimNodes(aim, dice);
  }
  return TryClaim(members) ? members : std::vector<MemberIndex>();
}

std::vector<MemberIndex> Nemesis::ClaimNodes(Aim aim, Dice& dice) {
  const std::size_t validators = session_.validator_count();
  const std::size_t tolerated = UnderAThird(arena_.LocalValidators().size());
  std::vector<MemberIndex> candidates = arena_.Local(session_.nodes());
  std::ranges::shuffle(candidates, dice.generator());
  if (aim == Aim::kNextValidator) {
    std::erase_if(candidates, [&](MemberIndex node) { return node != turns_ % validators; });
  }
  const bool over_a_third = aim == Aim::kOverAThird;
  const bool loses_data = LosesData(aim);
  const std::size_t wanted =
      over_a_third ? tolerated + 1 : 1 + dice.Below(candidates.size() / 25 + 1);
  // Most faults leave a quorum alone, since a ledger that stands still shows little.
  const bool may_stall = over_a_third || dice.OneIn(5);

  const std::lock_guard lock(mutex_);
  const std::span<const Use> voters(uses_.data(), validators);
  auto busy = static_cast<std::size_t>(std::ranges::count(voters, true, &Use::busy));
  auto lost = static_cast<std::size_t>(std::ranges::count(voters, true, &Use::lost));
  std::vector<MemberIndex> chosen;
  for (const MemberIndex node : candidates) {
    if (chosen.size() == wanted || uses_[node].busy) continue;
    if (node < validators) {
      const bool may_lose =
          arena_.writers != nullptr ? lost < tolerated : node < UnderAThird(validators);
      if ((!may_stall && busy >= tolerated) || (loses_data && !may_lose)) continue;
      ++busy;
      if (loses_data) ++lost;
    } else if (over_a_third) {
      continue;
    }
    chosen.push_back(node);
  }
  if (over_a_third && chosen.size() < wanted) return {};
  for (const MemberIndex node : chosen) uses_[node] = {.busy = true, .lost = loses_data};
  if (aim == Aim::kNextValidator) turns_ += chosen.size();
  return chosen;
}

bool Nemesis::TryClaim(const std::vector<MemberIndex>& members) {
  const std::lock_guard lock(mutex_);
  const auto is_busy = [this](MemberIndex member) { return uses_[member].busy; };
  if (std::ranges::any_of(members, is_busy)) return false;
  for (const MemberIndex member : members) uses_[member].busy = true;
  return true;
}

void Nemesis::Release(const std::vector<MemberIndex>& members) {
  const std::lock_guard lock(mutex_);
  for (const MemberIndex member : members) uses_[member] = {};
}

void Nemesis::Play(const FaultKind& kind, const std::vector<MemberIndex>& victims, Dice dice) {
  const Duration duration = dice.Between(100ms, dice.OneIn(8) ? 10s : 3s);
  StrikeAll(arena_, kind, victims, duration, dice.Below(UINT64_MAX));
  if (kind.aim == Aim::kEverything) {
    for (const MemberIndex member : victims) Victim(arena_, member).Start();
  }

  std::vector<MemberIndex> validators = victims;
  std::erase_if(validators,
                [this](MemberIndex node) { return node >= session_.validator_count(); });
  if (LosesData(kind.aim) && !validators.empty() && arena_.writers != nullptr) {
    AwaitHealed(validators);
  } else if (kind.aim != Aim::kStub && (kind.aim == Aim::kEverything || !dice.OneIn(3))) {
    // Otherwise the next fault may meet the node while it recovers.
    session_.ForEach(victims, victims.size(), [&](MemberIndex member) {
      Victim victim(arena_, member);
      if (victim.machine().has_disk()) victim.AwaitState("serving", 20s);
    });
  }
}

void Nemesis::AwaitHealed(const std::vector<MemberIndex>& validators) {
  for (const MemberIndex validator : validators) {
    Until([&] {
      Victim victim(arena_, validator);
      victim.ReviveIfCrashed();
      return victim.State() == "serving";
    });
  }
}

void Nemesis::Until(const std::function<bool()>& condition) {
  while (!arena_.healing && !condition()) session_.runtime().Sleep(100ms);
}

void Nemesis::ReviveIdleMembers() {
  for (const auto& [member, machine] : arena_.machines) {
    if (machine.running() || !TryClaim({member})) continue;
    Victim(arena_, member).ReviveIfCrashed();
    Release({member});
  }
}

}  // namespace tallyfold::chaos
