#include "lab/chaos/host_rounds.h"

#include <algorithm>

#include "base/check.h"
#include "lab/chaos/nemesis.h"

namespace tallyfold::chaos {
namespace {

// Time to undo a host's own faults, so that it is punctual for the joint one.
constexpr Duration kCalm = 4s;
// Time for every host to cut its power and look at its disks, before any starts again.
constexpr Duration kJointFault = 5s;

bool IsJoint(const FaultKind& kind) {
  return kind.aim == Aim::kEverything || kind.aim == Aim::kOverAThird;
}

Duration WallClock() { return std::chrono::microseconds(Timestamp()); }

Status AwaitFirstCommit(Session& session, Duration patience) {
  const auto committed = [&] {
    const Result<v1::NodeStatus> status = session.AskStatus(session.nodes().front());
    return status.ok() && status->version() > 0;
  };
  if (session.Await(patience, committed)) return {};
  return Error(Code::kUnavailable, "nothing has been committed: start `chaos observe` as well");
}

void PlayJointFault(Arena& arena, const FaultKind& kind, Duration began, Dice& dice) {
  std::vector<MemberIndex> victims = arena.LocalMembers();
  if (kind.aim == Aim::kOverAThird) {
    victims = arena.LocalValidators();
    std::ranges::shuffle(victims, dice.generator());
    if (!victims.empty()) victims.resize(UnderAThird(victims.size()) + 1);
  }
  StrikeAll(arena, kind, victims, kJointFault, dice.Below(UINT64_MAX));
  if (kind.aim != Aim::kEverything) return;
  arena.session.runtime().Sleep(std::max<Duration>(began + kJointFault - WallClock(), 0s));
  for (const MemberIndex member : victims) Victim(arena, member).Start();
}

}  // namespace

Status PlayRounds(Session& session, const Machines& machines, const Rounds& rounds,
                  const std::atomic<bool>& interrupted) {
  if (rounds.round <= kCalm + kJointFault) {
    return Error(Code::kInvalid, "a round must last over {} s", (kCalm + kJointFault) / 1s);
  }
  Arena arena{.session = session, .machines = machines, .patience = rounds.patience};
  std::vector<FaultKind> own;
  std::vector<FaultKind> joint;
  for (const FaultKind& kind : rounds.kinds) {
    if (kind.aim == Aim::kStub && arena.Local(session.stubs()).empty()) continue;
    (IsJoint(kind) ? joint : own).push_back(kind);
  }
  TF_TRY(AwaitFirstCommit(session, rounds.patience));

  Dice dice((rounds.seed << 16) + machines.begin()->first);
  const Duration end = WallClock() + rounds.duration;
  const auto reach = [&](Duration time) {
    while (!interrupted && WallClock() < std::min(time, end)) session.runtime().Sleep(10ms);
    return !interrupted && time < end;
  };
  for (auto number = (WallClock() + kCalm) / rounds.round + 1;; ++number) {
    const Duration together = joint.empty() ? end + kCalm : number * rounds.round;
    {
      std::optional<Nemesis> nemesis;
      if (!own.empty()) nemesis.emplace(arena, own, rounds.gap, dice.Fork());
      reach(together - kCalm);
    }
    arena.healing = false;
    if (!reach(together)) return {};
    PlayJointFault(arena, joint[number % joint.size()], together, dice);
  }
}

}  // namespace tallyfold::chaos
