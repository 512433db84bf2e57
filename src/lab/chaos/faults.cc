#include "lab/chaos/faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/text.h"

namespace tallyfold::chaos {
namespace {

// A setting that aims a disk fault at one store, the marker or the vote log.
std::string PickFiles(Dice& dice) {
  if (dice.OneIn(3)) return fmt::format("store=state_{:02}", dice.Below(kShardCount));
  return dice.Pick(std::array{"store=transactions", "store=events", "store=write_sets",
                              "store=accumulator", "store=metadata", "store=merkle", "store=votes",
                              "path=marker"});
}

std::string MaybePickFiles(Dice& dice) { return dice.OneIn(3) ? "" : PickFiles(dice); }

// Sometimes the power fails again while the node recovers or syncs.
void Restart(Strike& strike) {
  strike.victim.Start();
  while (strike.dice.OneIn(4) && !strike.arena.healing) {
    strike.victim.Hold(strike.dice.Between(0s, 500ms));
    strike.victim.CutPower();
    strike.victim.Start();
  }
}

void StayDown(Strike& strike) {
  strike.victim.Hold(strike.duration);
  Restart(strike);
}

void Kill(Strike& strike) {
  strike.victim.Kill();
  StayDown(strike);
}

void CutPower(Strike& strike) {
  if (strike.dice.OneIn(3)) {
    strike.victim.CutPower();
  } else {
    const std::string files = MaybePickFiles(strike.dice);
    strike.victim.CrashDuringIo(fmt::format("power-cut after={} {}", strike.dice.Below(20), files));
  }
  StayDown(strike);
}

// The disk misbehaves for a while, and the power may fail before it stops.
void SpoilDisk(Strike& strike, const std::string& command) {
  strike.victim.Command(command);
  strike.victim.Hold(strike.duration);
  if (strike.dice.OneIn(4)) {
    strike.victim.CutPower();
    strike.victim.Start();
    strike.victim.Hold(strike.duration / 2);
  }
  strike.victim.Command("clear");
}

void FillDisk(Strike& strike) { SpoilDisk(strike, "full"); }

// A node rightly halts after ten failures in a row, so there are fewer.
void Fail(Strike& strike, std::string_view operations) {
  Dice& dice = strike.dice;
  const std::string files = MaybePickFiles(dice);
  const char* effect = dice.Pick(std::array{"none", "partial", "full"});
  const std::uint64_t after = dice.Below(10);
  SpoilDisk(strike, fmt::format("fail op={} effect={} after={} times={} {}", operations, effect,
                                after, 1 + dice.Below(3), files));
}

void FailWrite(Strike& strike) { Fail(strike, "write"); }
void FailSync(Strike& strike) { Fail(strike, "sync,sync-directory"); }

void SlowDisk(Strike& strike) {
  const std::string files = MaybePickFiles(strike.dice);
  SpoilDisk(strike, strike.dice.OneIn(4) ? "hold " + PickFiles(strike.dice)
                                         : fmt::format("slow op=all delay={}ms {}",
                                                       5 << strike.dice.Below(6), files));
}

void Corrupt(Strike& strike) {
  const std::string files = PickFiles(strike.dice);
  strike.victim.Note("damaged", {{"store", files.substr(files.find('=') + 1)}});
  strike.victim.Command("corrupt " + files);
  strike.victim.Hold(strike.duration);
  // Only a start reads the vote log and the marker, and the node is lost until it has.
  strike.victim.Kill();
  Restart(strike);
}

void Pause(Strike& strike) {
  strike.victim.machine().Signal(SIGSTOP);
  strike.victim.Hold(strike.duration);
  strike.victim.machine().Signal(SIGCONT);
}

// The victims still reach each other. A quarter of the time they are cut off from only some.
void CutOff(Strike& strike, std::string_view direction, bool from_all) {
  const Session& session = strike.arena.session;
  std::vector<std::string_view> peers;
  for (MemberIndex member = 0; member < session.network().members.size(); ++member) {
    if (std::ranges::count(strike.all, member) > 0) continue;
    if (from_all || peers.empty() || strike.dice.OneIn(2)) peers.push_back(session.NameOf(member));
  }
  strike.victim.Command(
      fmt::format("partition direction={} peers={}", direction, fmt::join(peers, ",")));
  strike.victim.Hold(strike.duration);
  strike.victim.Command("heal");
}

void Partition(Strike& strike) { CutOff(strike, "both", !strike.dice.OneIn(4)); }
void PartitionWholly(Strike& strike) { CutOff(strike, "both", true); }

void PartitionOneWay(Strike& strike) {
  const char* direction = strike.dice.Pick(std::array{"in", "out"});
  CutOff(strike, direction, !strike.dice.OneIn(4));
}

void PartitionStub(Strike& strike) {
  strike.dice.OneIn(2) ? Partition(strike) : PartitionOneWay(strike);
}

void EmptyDisk(Strike& strike) {
  strike.victim.Kill();
  strike.victim.Note("disk-replaced");
  strike.victim.Expect(strike.victim.machine().EmptyDisk());
  StayDown(strike);
}

void RestoreOldImage(Strike& strike) {
  Victim& victim = strike.victim;
  victim.Kill();
  victim.Expect(victim.machine().SaveImage());
  victim.Start();
  victim.AwaitState("serving", 30s);
  victim.Hold(strike.duration);
  victim.Kill();
  victim.Note("disk-replaced");
  victim.Expect(victim.machine().RestoreImage());
  Restart(strike);
}

void ExecuteWrongly(Strike& strike) {
  Victim& victim = strike.victim;
  victim.Command("execute-wrongly");
  const bool halted = victim.AwaitState("halted", 20s);
  victim.Hold(strike.duration);
  if (halted && strike.dice.OneIn(2)) {
    victim.Command("clear");
  } else {
    // A halt must outlast this. Without one, it discards blocks that would cause one later.
    victim.Kill();
    victim.Start();
  }
  std::string state;
  const auto settled = [&] {
    state = victim.State();
    return state == "halted" || state == "serving" || !victim.machine().running();
  };
  strike.arena.session.Await(2 * strike.arena.patience, settled, 200ms);
  if (state != "halted") return;
  victim.Hold(strike.duration / 2);
  strike.dice.OneIn(3) ? victim.Resync() : victim.ClearHalt();
  strike.arena.session.Await(strike.arena.patience, [&] { return victim.State() != "halted"; });
}

// The validator is lost from the change until its new key has healed.
void ReplaceKey(Strike& strike) {
  Victim& victim = strike.victim;
  Arena& arena = strike.arena;
  const std::string name = victim.machine().directory().filename();
  // A change that is in doubt may yet take effect, so it is never given up.
  Status changed;
  const auto holds = [&] { return (changed = arena.keys.change(name)).ok(); };
  while (!arena.session.Await(arena.patience, holds, 200ms) && !arena.healing) continue;
  victim.Expect(changed);
  victim.Hold(strike.dice.Between(0s, 500ms));
  victim.Kill();
  const Result<PublicKey> key = arena.keys.install(name);
  victim.Expect(key.status());
  if (key.ok()) victim.Note("new-key", {{"key", ToHex(key->view())}});
  Restart(strike);
}

void KillStub(Strike& strike) {
  strike.victim.Kill();
  strike.victim.Hold(strike.duration);
  strike.victim.Start();
}

void LosePower(Strike& strike) {
  strike.victim.machine().has_disk() ? strike.victim.CutPower() : strike.victim.Kill();
}

constexpr auto kKinds = std::to_array<FaultKind>({
    {"kill", Aim::kNodes, 8, Kill},
    {"power-cut", Aim::kNodes, 12, CutPower},
    {"full-disk", Aim::kNodes, 6, FillDisk},
    {"failed-write", Aim::kNodes, 8, FailWrite},
    {"failed-sync", Aim::kNodes, 8, FailSync},
    {"slow-disk", Aim::kNodes, 5, SlowDisk},
    {"pause", Aim::kNodes, 5, Pause},
    {"partition", Aim::kNodes, 5, Partition},
    {"one-way-partition", Aim::kNodes, 5, PartitionOneWay},
    {"corruption", Aim::kNodesThatLoseData, 5, Corrupt},
    {"empty-disk", Aim::kNodesThatLoseData, 6, EmptyDisk},
    {"old-image", Aim::kNodesThatLoseData, 4, RestoreOldImage},
    {"wrong-execution", Aim::kNodesThatLoseData, 5, ExecuteWrongly},
    {"no-quorum", Aim::kOverAThird, 1, PartitionWholly},
    {"stub-kill", Aim::kStub, 2, KillStub},
    {"stub-pause", Aim::kStub, 2, Pause},
    {"stub-partition", Aim::kStub, 2, PartitionStub},
    {"blackout", Aim::kEverything, 1, LosePower},
});

}  // namespace

std::span<const FaultKind> FaultKinds() { return kKinds; }

FaultKind NewKeyFault() { return {"new-key", Aim::kNextValidator, 10, ReplaceKey}; }

}  // namespace tallyfold::chaos
