// `tallyfold halt`, `resync`, `history` and `fault`. The first two also work on a node that is
// stopped.

#include <fmt/format.h>

#include <functional>
#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "cli/common/target_options.h"
#include "cli/operator/outlook.h"
#include "cli/program.h"
#include "disk/guarded_disk.h"
#include "engine/directory/restore_record.h"
#include "engine/directory/visit.h"
#include "engine/history/giving_up.h"
#include "node/config/storage_checks.h"
#include "node/host/fault_seams.h"
#include "replica/lifecycle/halt_fence.h"
#include "replica/lifecycle/second_halt_record.h"
#include "replica/side_files.h"
#include "rpc/cards/courier.h"
#include "rpc/messages.h"
#include "rpc/services/node_status.h"
#include "tallyfold/directory.h"
#include "tallyfold/v1/admin.grpc.pb.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

struct AdminArguments {
  TargetArguments target;
  bool json = false;
  bool yes = false;
  bool last_copy = false;
  bool attached = false;
  std::vector<std::string> words;
};

// A node that is reached through its admin service if it answers, and otherwise through its files.
class AdministeredNode {
 public:
  static Result<AdministeredNode> Reach(const TargetArguments& arguments) {
    AdministeredNode node;
    TF_ASSIGN(node.target_, ResolveMember(arguments));
    if (node.member().role == Role::kStub) {
      return Error(Code::kInvalid, "an ordering stub stores nothing, and never halts");
    }
    NodeConfig& config = node.config_;
    if (node.target_.config) {
      TF_ASSIGN(config, LoadNodeConfig(*node.target_.config));
      node.data_dir_ = config.data_dir;
    }
    const auto status = node.Call(&v1::Ledger::Stub::GetStatus, v1::GetStatusRequest());
    if (status.ok()) {
      TF_TRY(node.CheckIsConfigured(status->process()));
      if (status->has_halt()) node.halt_ = status->halt();
      node.halting_ = status->state() == StateName(ReplicaState::kHalting);
      return node;
    }
    // A node that refuses the call is running.
    if (node.data_dir_.empty() || status.status().code() != Code::kUnavailable)
      return status.status();
    node.stopped_ = true;
    TF_TRY(CheckStorage(config, node.network()));
    TF_ASSIGN(const std::optional<HaltRecord> record, node.ReadHalt());
    if (record) ToMessage(*record, node.halt_.emplace());
    // One that runs and does not answer may have halted with no record.
    if (!record)
      TF_TRY(node.disk_->Lock(node.data_dir_).status().During(node.name() + " does not answer"));
    return node;
  }

  const Target& target() const { return target_; }
  const Network& network() const { return target_.network; }
  const std::string& name() const { return target_.client.nodes[0].name; }
  const Member& member() const { return network().members[Number(*network().Find(name()))]; }
  const std::optional<v1::Halt>& halt() const { return halt_; }
  bool halting() const { return halting_; }
  std::string where() const { return data_dir_.empty() ? "its data directory" : data_dir_; }
  std::string_view when() const { return stopped_ ? "when it next starts" : "now"; }

  Status ClearHalt() {
    if (!stopped_) return Call(&v1::Admin::Stub::ClearHalt, v1::ClearHaltRequest()).status();
    return ChangeFiles([&](Disk& disk, const std::string& directory) {
      TF_TRY(replica::SaveFenceOfHalt(disk, directory, SecondHaltDirectoryOf(config_)));
      return ClearHaltRecord(disk, directory);
    });
  }

  // A running node asks its peers itself. A stopped one does when it starts, but by then nobody is
  // waiting for the answer.
  Status Resync(ResyncRequest request) {
    if (!stopped_) {
      v1::ResyncRequest message;
      message.set_last_copy(request.last_copy);
      return Client(Patient(!request.last_copy)).Call(&v1::Admin::Stub::Resync, message).status();
    }
    return ChangeFiles([&](Disk& disk, const std::string& directory) {
      TF_ASSIGN(const std::optional<HaltRecord> halt, ReadHalt());
      TF_TRY(CheckResyncOfHalt(halt, request));
      if (!request.last_copy) TF_TRY(CheckPeersHoldAll());
      // A request that is withdrawn puts back only a halt that the data directory had.
      TF_ASSIGN(const std::optional<HaltRecord> first, replica::SideFiles(disk, directory).Halt());
      if (halt && halt != first) TF_TRY(WriteHaltRecord(disk, directory, *halt));
      return RequestResync(disk, directory, request);
    });
  }

  // Gives the node's description of what it deletes.
  Result<std::string> DropHistory(const v1::DropHistoryRequest& request) const {
    if (stopped_ && CheckNoUnfinishedRestore({data_dir_}, *disk_).code() == Code::kNotReady)
      return DropBesideRestore(request);
    if (stopped_) {
      return Error(Code::kUnavailable, "{} is not running: start it, even if its disk is full",
                   name());
    }
    TF_ASSIGN(const v1::DropHistoryReply reply,
              Client(Patient(!request.dry_run())).Call(&v1::Admin::Stub::DropHistory, request));
    return reply.description();
  }

 private:
  // A node may answer only once a peer has read all its stores back, which has no limit of time.
  ClientOptions Patient(bool waits) const {
    ClientOptions options = target_.client;
    if (waits) options.attempt_timeout = std::chrono::days(365);
    return options;
  }

  template <typename Stub, typename Request, typename Reply>
  Result<Reply> Call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                     const Request& request) const {
    return Client(target_.client).Call(method, request);
  }

  Result<std::optional<HaltRecord>> ReadHalt() const {
    return replica::ReadEitherHaltRecord(*disk_, data_dir_, SecondHaltDirectoryOf(config_));
  }

  // A copy of a configuration has the same name and address, whatever its data directory. One whose
  // directory is not on this machine can only mean the node that answers.
  Status CheckIsConfigured(const v1::Process& process) const {
    if (data_dir_.empty() || process.data_dir().empty()) return {};
    const std::string id = DirectoryIdOf(*disk_, data_dir_);
    if (id.empty() ? data_dir_ == process.data_dir() : id == process.data_dir_id()) return {};
    return Error(Code::kMismatch,
                 "the {} that is running does not use this machine's {}, but its own {}. Give the "
                 "configuration that it runs with, on its machine, or stop it first",
                 name(), data_dir_, process.data_dir());
  }

  Status CheckPeersHoldAll() const {
    const Result<Inspection> found = InspectDirectory({data_dir_}, *disk_, *NewRealRuntime());
    if (!found.ok()) return CheckPeersHold(target_, {Stake::Kind::kUnknown});
    const Stake stake = StakeOf(found->floor_on_disk, found->committed);
    return CheckPeersHold(target_, stake);
  }

  // No node starts on an unfinished restore, which may need the room of what it has set aside.
  Result<std::string> DropBesideRestore(const v1::DropHistoryRequest& request) const {
    TF_TRY(CheckStorage(config_, network()));
    const std::unique_ptr<Runtime> runtime = NewRealRuntime();
    TF_ASSIGN(const Visit visit, VisitDirectory({data_dir_}, *disk_, *runtime));
    const Result<RestoreRecord> record = ReadRestoreRecord(*disk_, data_dir_);
    const bool holds_old_ledger = visit.marker.commit_point() && !(record.ok() && record->target);
    if (visit.marker.set_aside.empty() || holds_old_ledger) {
      return Error(Code::kNotFound, "the unfinished restore in {} has set no history aside",
                   data_dir_);
    }
    std::vector<std::string> ranges;
    ranges.reserve(visit.marker.set_aside.size());
    for (const OlderRange& range : visit.marker.set_aside)
      ranges.push_back(RangeText({range.first, range.last}));
    std::string description = fmt::format("{}", fmt::join(ranges, " and "));
    if (!request.last_copy()) {
      return Error(Code::kDenied,
                   "{} cannot ask its peers about {} during a restore, so this takes --last-copy",
                   name(), description);
    }
    TF_TRY(CheckIsConfirmed(request.confirmed(), description));
    if (!request.dry_run())
      TF_TRY(GiveUpInDirectory(visit.site->options, *disk_, *runtime, GiveUpAll));
    return description;
  }

  // The lock refuses a node that runs but does not answer. The volumes are checked again, since
  // the operator may have taken any time over the question.
  Status ChangeFiles(const std::function<Status(Disk&, const std::string&)>& change) {
    GuardedDisk disk(*disk_);
    TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, disk.Hold(data_dir_));
    TF_TRY(CheckStorage(config_, network()));
    const Status changed = change(disk, data_dir_);
    TF_TRY(disk.Check());
    TF_TRY(changed);
    // Every such change lifts the halt.
    return replica::ClearSecondHaltRecord(*disk_, SecondHaltDirectoryOf(config_));
  }

  Target target_;
  NodeConfig config_;
  std::unique_ptr<Disk> disk_ = NewRealDisk();
  std::string data_dir_;  // Empty if it is on another machine.
  bool stopped_ = false;
  bool halting_ = false;  // The halt's record is not durable.
  std::optional<v1::Halt> halt_;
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

// A vote gives a place in the list of the certificate's own epoch.
std::vector<std::string> Signers(const Network& network, const v1::Certificate& certificate) {
  CardBook& book = *network.cards;
  const Result<Header> header = FromMessage(certificate.header());
  const auto knows_epoch = [&] { return book.chain().NamedBy(*header) != nullptr; };
  const bool has_heard = header.ok() && !knows_epoch() && SeekNews(book, knows_epoch);
  const MemberChain chain = book.chain();
  const ValidatorSet* set = header.ok() ? chain.NamedBy(*header) : nullptr;
  // A network that has never changed has no other list to go by.
  if (set == nullptr && has_heard && chain.epoch() == Epoch{0}) set = &chain.founders();
  std::vector<std::string> names;
  for (const v1::Certificate::Vote& vote : certificate.votes()) {
    const bool is_known = set != nullptr && vote.validator() < set->validators.size();
    names.push_back(is_known ? network.NameOf(set->validators[vote.validator()])
                             : fmt::format("validator {}", vote.validator()));
  }
  return names;
}

Status ShowHalt(const AdminArguments& arguments) {
  TF_ASSIGN(AdministeredNode node, AdministeredNode::Reach(arguments.target));
  const std::optional<v1::Halt>& halt = node.halt();
  if (arguments.json) {
    Json json = {
        {"name", node.name()}, {"halted", halt && !node.halting()}, {"halting", node.halting()}};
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
    PrintLine(fmt::format("{} is {} ({}): {}", node.name(), node.halting() ? "halting" : "halted",
                          halt->reason(), halt->message()));
    if (node.halting()) PrintLine("Its halt record is not durable yet, so a restart may forget it");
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
  const std::optional<v1::Halt>& halt = node.halt();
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
      node.name(), node.when()));
  return {};
}

Status Resync(const AdminArguments& arguments) {
  TF_ASSIGN(AdministeredNode node, AdministeredNode::Reach(arguments.target));
  if (node.network().members.size() - node.network().Count(Role::kStub) == 1) {
    return Error(Code::kInvalid, "{} is the only node, so it has nobody to sync from", node.name());
  }
  const std::string consequence = fmt::format(
      "This deletes the state that {} holds in {}, and any halt record. It keeps its keys and its "
      "vote log, sets its history aside{}, and serves nothing until it has synced from its peers.",
      node.name(), node.where(),
      arguments.last_copy ? " but for versions that damage keeps it from sealing, which go even if "
                            "no peer has a copy"
                          : "");
  std::string pause;
  if (const std::optional<std::string> why =
          WhyCommitsStop(SurveyNetwork(node.target()), node.member())) {
    pause = fmt::format(" Nothing can commit meanwhile: {}.", *why);
  }
  TF_TRY(Confirm(consequence + pause, arguments.yes));
  TF_TRY(node.Resync({arguments.last_copy}));
  PrintLine(fmt::format("{} syncs afresh {}.{}", node.name(), node.when(), pause));
  return {};
}

Status DropHistory(const AdminArguments& arguments) {
  TF_ASSIGN(const AdministeredNode node, AdministeredNode::Reach(arguments.target));
  v1::DropHistoryRequest request;
  request.set_attached(arguments.attached);
  request.set_last_copy(arguments.last_copy);
  request.set_dry_run(true);
  TF_ASSIGN(const std::string planned, node.DropHistory(request));
  TF_TRY(Confirm(fmt::format("This deletes {} from {}{}.", planned, node.name(),
                             arguments.last_copy ? ", even if no peer has a copy" : ""),
                 arguments.yes));
  request.set_dry_run(false);
  if (!arguments.yes) request.set_confirmed(planned);
  TF_ASSIGN(const std::string dropped, node.DropHistory(request));
  PrintLine(fmt::format("{} has dropped {}", node.name(), dropped));
  return {};
}

Status InjectFault(const AdminArguments& arguments) {
  TF_ASSIGN(const Target target, ResolveMember(arguments.target));
  v1::InjectFaultRequest request;
  request.set_command(fmt::format("{}", fmt::join(arguments.words, " ")));
  TF_TRY(CheckName("the fault command", request.command()));
  Client client(target.client);
  TF_TRY(client.Call(&v1::Ledger::Stub::GetStatus, v1::GetStatusRequest()).status());
  const auto reply = client.Call(&v1::Admin::Stub::InjectFault, request);
  // These two end the process before it can reply.
  const bool fatal = request.command() == "kill" || request.command() == "power-cut";
  if (fatal && reply.status().code() == Code::kUnavailable) {
    PrintLine(target.client.nodes[0].name + " has gone down");
    return {};
  }
  TF_TRY(reply.status());
  PrintLine(reply->result());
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
  const std::shared_ptr<AdminArguments> resync_arguments = Declare(resync, Resync);
  resync.AddFlag("--yes", resync_arguments->yes, "Do not ask");
  resync.AddFlag("--last-copy", resync_arguments->last_copy,
                 "Go ahead even if no peer keeps the history that this deletes");

  Command history = program.Group("history", "Manage a node's older history");
  Command drop = history.Subcommand("drop", "Delete a running node's history below a gap");
  const std::shared_ptr<AdminArguments> drop_arguments = Declare(drop, DropHistory);
  drop.AddFlag("--attached", drop_arguments->attached,
               "Delete all that lies below its last snapshot");
  drop.AddFlag("--yes", drop_arguments->yes, "Do not ask");
  drop.AddFlag("--last-copy", drop_arguments->last_copy,
               "Go ahead even if no peer keeps the history that this deletes");

  Command fault = program.Subcommand("fault", "Break a node that runs with --allow-faults");
  fault.Add("command", Declare(fault, InjectFault)->words, "See below").Named("").Required();
  fault.Footer(FaultHelp());
}

}  // namespace tallyfold
