#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <string_view>

#include "lab/chaos/machine.h"
#include "lab/chaos/writers.h"

namespace tallyfold::chaos {

// The two steps that replace a validator's keys. Each may be repeated until it succeeds.
struct KeyChanger {
  std::function<Status(const std::string& name)> change;
  // The member has stopped by then.
  std::function<Result<PublicKey>(const std::string& name)> install;
};

// What every fault works with.
struct Arena {
  Session& session;
  const Machines& machines;
  const Writers* writers =
      nullptr;  // Null where the clients, and other faults, run on other hosts.
  Duration patience{};
  std::atomic<bool> healing = false;  // Faults now undo themselves without delay.
  KeyChanger keys;

  // Those of the members that run on this host.
  std::vector<MemberIndex> Local(std::vector<MemberIndex> members) const;
  std::vector<MemberIndex> LocalMembers() const;
  std::vector<MemberIndex> LocalValidators() const;
  // The stub that orders in the highest term, with that term.
  std::optional<std::pair<MemberIndex, std::uint64_t>> FindOrderingStub() const;
};

// The steps that faults are made of, on one member. Each leaves a note for the checker. One thread
// at a time may call it.
class Victim {
 public:
  Victim(Arena& arena, MemberIndex member) : arena_(arena), member_(member) {}

  const Machine& machine() const { return arena_.machines.at(member_); }
  void Note(std::string_view event, const Json& details = Json::object());
  // Notes a step of the harness that failed, which makes the run count for nothing.
  void Expect(const Status& status);

  // Gives a `fault` command, again and again until the member has taken it or has gone.
  void Command(const std::string& command);
  // Both return once the process has gone.
  void Kill();
  void CutPower();
  // Gives a command that ends the process at a later I/O, and cuts the power if none comes.
  void CrashDuringIo(const std::string& command);
  void Start();
  // Notes a crash, and starts the member, if it is down.
  void ReviveIfCrashed();

  void ClearHalt();
  void Resync();

  // Empty if the member does not answer.
  std::string State();
  // These two end early when healing begins.
  void Hold(Duration duration);
  bool AwaitState(std::string_view state, Duration timeout);

 private:
  bool ExpectRunning();
  void FinishCuttingPower();
  void AwaitExit();

  Arena& arena_;
  MemberIndex member_;
};

}  // namespace tallyfold::chaos
