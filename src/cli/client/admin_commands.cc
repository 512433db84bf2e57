// `tallyfold halt`, `resync` and `fault`. The first two also work on a node that is stopped.

#include <fmt/format.h>

#include <functional>
#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/target.h"
#include "cli/host/fault_seams.h"
#include "cli/program.h"
#include "rpc/node_status.h"
#include "tallyfold/v1/admin.grpc.pb.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

struct AdminArguments {
  TargetArguments target;
  bool json = false;
  bool yes = false;
  std::vector<std::string> words;
};

// A node that is reached through its files if it is stopped, and its admin service if it runs.
class AdministeredNode {
 public:
  static Result<AdministeredNode> Reach(const TargetArguments& arguments) {
    AdministeredNode node;
    TF_ASSIGN(node.target_, ResolveMember(arguments));
    if (!node.target_.config) return node;
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*node.target_.config));
    if (config.data_dir.empty()) return Error(Code::kInvalid, "an ordering stub stores nothing");
    node.data_dir_ = config.data_dir;
    Result<std::unique_ptr<DirectoryLock>> lock = node.disk_->Lock(node.data_dir_);
    if (lock.status().code() == Code::kLocked) return node;
    TF_ASSIGN(node.lock_, std::move(lock));
    return node;
  }

  const std::string& name() const { return target_.client.nodes[0].name; }
  bool stopped() const { return lock_ != nullptr; }
  std::string where() const { return data_dir_.empty() ? "its data directory" : data_dir_; }

  Result<std::optional<v1::Halt>> Halt() {
    std::optional<v1::Halt> halt;
    if (stopped()) {
      TF_ASSIGN(const std::optional<HaltRecord> record, ReadHaltRecord(*disk_, data_dir_));
      if (record) ToMessage(*record, halt.emplace());
    } else {
      TF_ASSIGN(const v1::NodeStatus status,
                Client(target_.client).Call(&v1::Ledger::Stub::GetStatus, v1::GetStatusRequest()));
      if (status.has_halt()) halt = status.halt();
    }
    return halt;
  }

  Status ClearHalt() {
    if (stopped()) return ClearHaltRecord(*disk_, data_dir_);
    return Client(target_.client)
        .Call(&v1::Admin::Stub::ClearHalt, v1::ClearHaltRequest())
        .status();
  }

  Status Resync() {
    if (stopped()) return RequestResync(*disk_, data_dir_);
    return Client(target_.client).Call(&v1::Admin::Stub::Resync, v1::ResyncRequest()).status();
  }

  const Network& network() const { return target_.network; }

 private:
  Target target_;
  std::unique_ptr<Disk> disk_ = NewRealDisk();
  std::string data_dir_;
  std::unique_ptr<DirectoryLock> lock_;
};

Json ToJson(const v1::Header& header) {
  return {{"version", header.version()},
          {"block", ToHex(header.block())},
          {"state_root", ToHex(header.state_root())},
          {"accumulator_root", ToHex(header.accumulator_root())}};
}

std::string ToText(const v1::Header& header) {
  return fmt::format(
      "version {}\n  block            {}\n  state root       {}\n  accumulator root {}",
      header.version(), ToHex(header.block()), ToHex(header.state_root()),
      ToHex(header.accumulator_root()));
}

std::vector<std::string> Signers(const Network& network, const v1::Certificate& certificate) {
  std::vector<std::string> names;
  for (const v1::Certificate::Vote& vote : certificate.votes()) {
    if (vote.validator() >= network.members.size()) continue;
    names.push_back(network.members[vote.validator()].endpoint.name);
  }
  return names;
}

Status ShowHalt(const AdminArguments& arguments) {
  TF_ASSIGN(AdministeredNode node, AdministeredNode::Reach(arguments.target));
  TF_ASSIGN(const std::optional<v1::Halt> halt, node.Halt());
  if (arguments.json) {
    Json json = {{"name", node.name()}, {"halted", halt.has_value()}};
    if (halt) json.update({{"reason", halt->reason()}, {"message", halt->message()}});
    if (halt && halt->has_own()) json["own"] = ToJson(halt->own());
    if (halt && halt->has_others()) {
      json["others"] = ToJson(halt->others().header());
      json["signers"] = Signers(node.network(), halt->others());
    }
    PrintJson(json);
  } else if (!halt) {
    PrintLine(fmt::format("{} is not halted", node.name()));
  } else {
    PrintLine(fmt::format("{} is halted ({}): {}", node.name(), halt->reason(), halt->message()));
    if (halt->has_own()) PrintLine("It computed " + ToText(halt->own()));
    if (halt->has_others()) {
      PrintLine(fmt::format("{} signed {}",
                            fmt::join(Signers(node.network(), halt->others()), ", "),
                            ToText(halt->others().header())));
    }
  }
  return {};
}

Status ClearHalt(const AdminArguments& arguments) {
  TF_ASSIGN(AdministeredNode node, AdministeredNode::Reach(arguments.target));
  TF_ASSIGN(const std::optional<v1::Halt> halt, node.Halt());
  if (!halt) {
    PrintLine(fmt::format("{} is not halted", node.name()));
    return {};
  }
  TF_TRY(Confirm(fmt::format("This deletes the record of why {} halted ({}): {}", node.name(),
                             halt->reason(), halt->message()),
                 arguments.yes));
  TF_TRY(node.ClearHalt());
  PrintLine(fmt::format(
      "{} checks itself against the validators' certificates {}, and halts again if the cause "
      "remains",
      node.name(), node.stopped() ? "when it next starts" : "now"));
  return {};
}

Status Resync(const AdminArguments& arguments) {
  TF_ASSIGN(AdministeredNode node, AdministeredNode::Reach(arguments.target));
  if (node.network().members.size() - node.network().Count(Role::kStub) == 1) {
    return Error(Code::kInvalid, "{} is the only node, so it has nobody to sync from", node.name());
  }
  TF_TRY(Confirm(fmt::format("This deletes all state and history that {} holds in {}, and any halt "
                             "record. It keeps its keys and its vote log, and serves nothing until "
                             "it has synced from its peers.",
                             node.name(), node.where()),
                 arguments.yes));
  TF_TRY(node.Resync());
  PrintLine(fmt::format("{} syncs afresh {}", node.name(),
                        node.stopped() ? "when it next starts" : "now"));
  return {};
}

Status InjectFault(const AdminArguments& arguments) {
  TF_ASSIGN(const Target target, ResolveMember(arguments.target));
  v1::InjectFaultRequest request;
  request.set_command(fmt::format("{}", fmt::join(arguments.words, " ")));
  TF_TRY(CheckName("the fault command", request.command()));
  TF_ASSIGN(const auto reply, Client(target.client).Call(&v1::Admin::Stub::InjectFault, request));
  PrintLine(reply.result());
  return {};
}

std::shared_ptr<AdminArguments> Declare(Command& command, Status (*action)(const AdminArguments&)) {
  auto arguments = std::make_shared<AdminArguments>();
  AddTargetOptions(command, arguments->target);
  command.Run([arguments, action] { return action(*arguments); });
  return arguments;
}

}  // namespace

void AddAdminCommands(Command program) {
  Command halt = program.Group("halt", "See why a node halted, or let it try again");
  Command show = halt.Subcommand("show", "Show the reason and the evidence");
  show.AddFlag("--json", Declare(show, ShowHalt)->json, "Print JSON");
  Command clear = halt.Subcommand("clear", "Have the node check itself again");
  clear.AddFlag("--yes", Declare(clear, ClearHalt)->yes, "Do not ask");

  Command resync = program.Subcommand("resync", "Discard a node's data and sync it from its peers");
  resync.AddFlag("--yes", Declare(resync, Resync)->yes, "Do not ask");

  Command fault = program.Subcommand("fault", "Break a node that runs with --allow-faults");
  fault.Add("command", Declare(fault, InjectFault)->words, "See below").Named("").Required();
  fault.Footer(FaultHelp());
}

}  // namespace tallyfold
