#include "cli/cluster/permits.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/check.h"
#include "cli/cluster/outlook.h"
#include "cli/cluster/survey.h"
#include "cli/config/member_setup.h"
#include "cli/console.h"
#include "replica/permit.h"
#include "replica/status.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

Path ConfigOf(const Path& directory, const Member& member) {
  return directory / member.endpoint.name / kConfigFile;
}

Result<CommitPoint> HeldBy(const Path& directory, const Sighting& node) {
  if (node.status.has_version()) return CommitPoint(Version{node.status.version()});
  if (!node.local) {
    if (!node.status.name().empty()) return CommitPoint();
    return Error(Code::kUnavailable,
                 "{} does not say what it holds: start it, or name a version with `tallyfold "
                 "permit` on each validator",
                 node.member->endpoint.name);
  }
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(ConfigOf(directory, *node.member)));
  if (!Exists(config.data_dir)) return CommitPoint();
  TF_ASSIGN(const EngineOptions options, EngineOptionsOf(config));
  const Result<Inspection> found = InspectDirectory(options, *NewRealDisk(), *NewRealRuntime());
  if (found.status().code() == Code::kCorrupt) {
    fmt::print(stderr, "{} is left out: {}\n", node.member->endpoint.name,
               found.status().message());
    return CommitPoint();
  }
  TF_TRY(found.status().During(node.member->endpoint.name));
  return found->committed ? CommitPoint(found->committed->header.version) : CommitPoint();
}

// A ledger that is already going on again needs no such care, and is always ahead.
Status CheckNoneIsAhead(std::span<const Sighting> members, Version version) {
  const Sighting* ahead = nullptr;
  for (const Sighting& sighting : members) {
    const v1::NodeStatus& status = sighting.status;
    if (sighting.member->role == Role::kStub) continue;
    if (sighting.state == StateName(ReplicaState::kServing) && status.stall().empty()) return {};
    if (status.version() > (ahead ? ahead->status.version() : Number(version))) ahead = &sighting;
  }
  if (ahead == nullptr) return {};
  return Error(Code::kDenied,
               "{} holds version {}, which going on from {} would give up. Give the permit for "
               "that version",
               ahead->member->endpoint.name, ahead->status.version(), Number(version));
}

Status GivePermit(const Path& config_path, Version version) {
  TF_ASSIGN(const MemberSetup setup, LoadMemberSetup(config_path));
  if (setup.member().role != Role::kValidator) {
    return Error(Code::kInvalid, "{} is a {}, and only validators take permits", setup.config.name,
                 RoleName(setup.member().role));
  }
  TF_TRY(replica::WritePermit(*NewRealDisk(), setup.config.data_dir, version));
  PrintLine(fmt::format("If its disk is blank, {} may go on once it holds version {}",
                        setup.config.name, Number(version)));
  return {};
}

}  // namespace

Status DeclareNewLedger(const Path& data_dir) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  TF_ASSIGN(const std::optional<Identity> identity, ReadIdentity(data_dir, *disk));
  if (identity) {
    return Error(Code::kExists, "{} already holds a ledger, so it cannot start a new one",
                 data_dir.string());
  }
  return replica::WritePermit(*disk, data_dir, Version{0});
}

Status PermitValidator(const Path& config_path, Version version) {
  TF_ASSIGN(const Target target, ResolveMember({.config = config_path}));
  TF_TRY(CheckNoneIsAhead(SurveyNetwork(target), version));
  return GivePermit(config_path, version);
}

Status PermitCluster(const Path& directory, const Network& network) {
  std::vector<const Member*> members;
  for (const Member& member : network.members) {
    if (member.role != Role::kStub) members.push_back(&member);
  }
  const std::vector<Sighting> nodes = Survey(directory, members);
  CommitPoint highest;
  for (const Sighting& node : nodes) {
    TF_ASSIGN(const CommitPoint held, HeldBy(directory, node));
    highest = std::max(highest, held);
  }
  if (!highest) {
    return Error(Code::kNotFound, "no node holds any version: restore a backup on one first");
  }

  // One node's knowledge of a later version stops every permit.
  for (const Sighting& node : nodes) {
    if (!node.local) continue;
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(ConfigOf(directory, *node.member)));
    TF_TRY(replica::CheckPermit(*NewRealDisk(), config.data_dir, *highest));
  }
  for (const Sighting& node : nodes) {
    if (node.member->role != Role::kValidator) continue;
    if (node.local) {
      TF_TRY(GivePermit(ConfigOf(directory, *node.member), *highest));
    } else {
      fmt::print(stderr, "{} runs on another host: give it its permit there\n",
                 node.member->endpoint.name);
    }
  }
  return {};
}

}  // namespace tallyfold
