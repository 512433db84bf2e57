#include "node/host/fault_seams.h"

#include <absl/strings/str_split.h>

#include <csignal>
#include <map>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "disk/fault_command.h"
#include "replica/wrong_state.h"
#include "stores/built_in_state.h"

namespace tallyfold {
namespace {

FaultDiskOptions DiskOptions(const NodeConfig& config, const Path& config_directory,
                             Runtime& runtime) {
  return {.seed = runtime.Random(),
          .root = config.data_dir.string(),
          .quota_file = config.data_dir.empty() ? "" : (config_directory / "fault-quota").string(),
          .on_crash = [] { std::raise(SIGKILL); }};
}

Result<std::vector<NodeId>> ParsePeers(const Network& network, const std::string& list) {
  std::vector<NodeId> peers;
  if (list == "all") {
    for (std::uint32_t index = 0; index < network.members.size(); ++index) {
      peers.push_back(NodeId{index});
    }
    return peers;
  }
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(list, ','))) {
    TF_TRY(network.Find(name).status());
    // A validator whose key was replaced has a number for each key.
    for (std::uint32_t index = 0; index < network.members.size(); ++index) {
      if (network.members[index].endpoint.name == name) peers.push_back(NodeId{index});
    }
  }
  return peers;
}

}  // namespace

std::string FaultHelp() {
  return std::string(FaultCommandHelp()) + R"(Beyond the disk:
  partition [peers=NAME,NAME|all] [direction=both|in|out]
                                      lose what passes to and from those members, but not clients
  heal                                end every partition
  execute-wrongly                     compute wrong roots, until clear or a restart
  export-wrongly                      send false snapshots of recent versions, for as long
)";
}

FaultSeams::FaultSeams(const MemberSetup& setup, const LiveMembers& members,
                       const Path& config_directory, Disk& disk, Transport& transport,
                       Runtime& runtime)
    : setup_(setup),
      members_(members),
      runtime_(runtime),
      disk_(NewFaultDisk(disk, runtime, DiskOptions(setup.config, config_directory, runtime))),
      partition_(transport) {}

StateOpener FaultSeams::WrapState(StateOpener inner) const {
  return WrongState(inner ? std::move(inner) : OpenBuiltInState, executes_wrongly_,
                    &exports_wrongly_);
}

Result<std::string> FaultSeams::Run(std::string_view command) {
  runtime_.Log(Severity::kWarning, "fault command: " + Quote(command));
  const std::vector<std::string> words =
      absl::StrSplit(std::string(command), ' ', absl::SkipEmpty());
  if (words.empty()) return Error(Code::kInvalid, "the fault command is empty");
  if (words[0] == "partition") return CutOff(std::span(words).subspan(1));
  if (words == std::vector<std::string>{"heal"}) {
    partition_.Heal();
    return "every partition has ended";
  }
  if (setup_.member().role == Role::kStub) {
    return Error(Code::kInvalid, "a stub has no disk, and takes only partition and heal");
  }
  if (words == std::vector<std::string>{"execute-wrongly"}) {
    executes_wrongly_ = true;
    return "every balance and sequence that execution reads is now wrong";
  }
  if (words == std::vector<std::string>{"export-wrongly"}) {
    exports_wrongly_ = true;
    return "every chunk of a version that the logs hold now has one wrong bit";
  }
  if (words == std::vector<std::string>{"clear"}) executes_wrongly_ = exports_wrongly_ = false;
  return RunFaultCommand(*disk_, command);
}

Result<std::string> FaultSeams::CutOff(std::span<const std::string> settings) {
  std::map<std::string, std::string> values = {{"peers", "all"}, {"direction", "both"}};
  for (const std::string& setting : settings) {
    const std::pair<std::string, std::string> pair =
        absl::StrSplit(setting, absl::MaxSplits('=', 1));
    if (!values.contains(pair.first)) {
      return Error(Code::kInvalid, "partition has no setting {}", Quote(pair.first));
    }
    values[pair.first] = pair.second;
  }
  const std::map<std::string, Partition::Direction> directions = {
      {"both", Partition::kBoth}, {"in", Partition::kIn}, {"out", Partition::kOut}};
  const auto direction = directions.find(values["direction"]);
  if (direction == directions.end()) {
    return Error(Code::kInvalid, "the direction is one of both, in and out");
  }
  TF_ASSIGN(const std::vector<NodeId> peers,
            ParsePeers({.members = members_.Members()}, values["peers"]));
  for (const NodeId peer : peers) partition_.Cut(peer, direction->second);
  return fmt::format("cut off from {}, direction {}", values["peers"], direction->first);
}

}  // namespace tallyfold
