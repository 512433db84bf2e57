#include "lab/chaos/victim.h"

#include <csignal>

#include "base/check.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold::chaos {
namespace {

using Admin = v1::Admin::Stub;

constexpr Duration kCommandTimeout = 20s;

v1::InjectFaultRequest RequestFor(const std::string& command) {
  v1::InjectFaultRequest request;
  request.set_command(command);
  return request;
}

}  // namespace

std::vector<MemberIndex> Arena::Local(std::vector<MemberIndex> members) const {
  std::erase_if(members, [this](MemberIndex member) { return !machines.contains(member); });
  return members;
}

std::vector<MemberIndex> Arena::LocalMembers() const {
  std::vector<MemberIndex> members;
  members.reserve(machines.size());
  for (const auto& [member, machine] : machines) members.push_back(member);
  return members;
}

std::vector<MemberIndex> Arena::LocalValidators() const {
  std::vector<MemberIndex> members = LocalMembers();
  std::erase_if(members, [this](MemberIndex node) { return node >= session.validator_count(); });
  return members;
}

std::optional<std::pair<MemberIndex, std::uint64_t>> Arena::FindOrderingStub() const {
  std::optional<std::pair<MemberIndex, std::uint64_t>> found;
  for (const MemberIndex stub : session.stubs()) {
    const Result<v1::NodeStatus> status = session.AskStatus(stub);
    if (!status.ok() || status->state() != "ordering") continue;
    if (!found || status->term() > found->second) found = {stub, status->term()};
  }
  return found;
}

void Victim::Note(std::string_view event, const Json& details) {
  arena_.session.notes().Add(event, arena_.session.NameOf(member_), details);
}

void Victim::Expect(const Status& status) {
  if (!status.ok()) Note("harness-error", {{"error", status.ToString()}});
}

void Victim::Command(const std::string& command) {
  Result<v1::InjectFaultReply> reply = Error(Code::kUnavailable, "its process has gone");
  const bool settled = arena_.session.Await(arena_.patience, [&] {
    if (!machine().running()) return true;
    reply = arena_.session.Send(member_, &Admin::InjectFault, RequestFor(command), kCommandTimeout);
    return reply.status().code() != Code::kUnavailable;
  });
  Note("command",
       {{"command", command.substr(0, 200)},
        {"result", reply.ok() ? reply->result().substr(0, 200) : reply.status().ToString()}});
  const Code code = reply.status().code();
  if (!settled || code == Code::kInvalid || code == Code::kDenied) Expect(reply.status());
}

bool Victim::ExpectRunning() {
  if (machine().running()) return true;
  Note("crash", {{"error", "its process ended unasked"}});
  return false;
}

void Victim::AwaitExit() {
  if (!machine().AwaitExit(arena_.patience)) {
    Expect(Error(Code::kUnavailable, "its process would not end"));
  }
  Note("down");
  machine().NoteDisk(arena_.session.notes());
}

void Victim::Kill() {
  if (ExpectRunning()) machine().Signal(SIGKILL);
  AwaitExit();
}

void Victim::CutPower() {
  if (ExpectRunning()) FinishCuttingPower();
  AwaitExit();
}

void Victim::CrashDuringIo(const std::string& command) {
  if (ExpectRunning()) Command(command);
  if (!machine().AwaitExit(2s)) FinishCuttingPower();
  AwaitExit();
}

// The process ends before it can reply.
void Victim::FinishCuttingPower() {
  arena_.session.Await(arena_.patience, [this] {
    (void)arena_.session.Send(member_, &Admin::InjectFault, RequestFor("power-cut"),
                              kCommandTimeout);
    return machine().AwaitExit(100ms);
  });
}

void Victim::Start() {
  Note("start");
  Expect(machine().Start());
}

void Victim::ReviveIfCrashed() {
  if (!ExpectRunning()) Start();
}

void Victim::ClearHalt() {
  Note("clear-halt");
  Expect(arena_.session.Send(member_, &Admin::ClearHalt, v1::ClearHaltRequest(), arena_.patience)
             .status());
}

void Victim::Resync() {
  Note("resync");
  const auto send = [this](bool last_copy) {
    v1::ResyncRequest request;
    request.set_last_copy(last_copy);
    return arena_.session.Send(member_, &Admin::Resync, request, arena_.patience).status();
  };
  // It is refused wherever all the peers prune.
  const Status answer = send(/*last_copy=*/false);
  Expect(answer.code() == Code::kDenied ? send(/*last_copy=*/true) : answer);
}

std::string Victim::State() {
  const Result<v1::NodeStatus> status = arena_.session.AskStatus(member_);
  return status.ok() ? status->state() : "";
}

void Victim::Hold(Duration duration) {
  arena_.session.Await(duration, [this] { return arena_.healing.load(); }, 10ms);
}

bool Victim::AwaitState(std::string_view state, Duration timeout) {
  bool reached = false;
  const auto settled = [&] {
    reached = State() == state;
    return reached || arena_.healing || !machine().running();
  };
  arena_.session.Await(timeout, settled, 200ms);
  return reached;
}

}  // namespace tallyfold::chaos
