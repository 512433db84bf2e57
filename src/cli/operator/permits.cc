#include "cli/operator/permits.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "base/check.h"
#include "cli/operator/outlook.h"
#include "cli/operator/reach.h"
#include "lab/cluster/layout.h"
#include "node/config/member_setup.h"
#include "node/config/storage_checks.h"
#include "node/host/console.h"
#include "protocol/era.h"
#include "protocol/status.h"
#include "replica/voting/permit.h"
#include "replica/voting/pin.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

std::optional<Path> ConfigIn(const Path& directory, const Member& member) {
  const Path path = directory / member.endpoint.name / kConfigFile;
  return Exists(path) ? std::optional(path) : std::nullopt;
}

Status Denial(const std::string& name, Version reached, Version version, std::string_view way_out) {
  return Error(Code::kDenied,
               "{} knows that the ledger reached version {}, so it cannot go on from {}. Restore "
               "that version or start a member that holds it. To give up the later versions, {}",
               name, Number(reached), Number(version), way_out);
}

// What all the nodes hold and know.
struct Inquiry {
  MemberChain chain;
  bool going_on = false;  // So no permit can give anything up, and the ledger is always ahead.
  std::vector<std::pair<std::string, Reach>> nodes;
  std::vector<std::pair<std::string, Handover>> closers;
  Fence fence;  // The latest that the network has agreed on.

  CommitPoint HighestHeld() const {
    CommitPoint highest;
    for (const auto& [name, reach] : nodes) highest = std::max(highest, reach.held);
    return highest;
  }

  // Past every term that they remember, in case this machine's clock is behind.
  Term NewEra() const {
    Term era = std::max(PresentEra(), NextEra(fence.term));
    for (const auto& [name, reach] : nodes) era = std::max(era, NextEra(reach.term));
    return era;
  }

  // A pin holds no versions, so it denies no permit: the newest backup is nearly always behind it.
  void WarnOfLosses(const replica::Permit& permit) const {
    const Version version = permit.version;
    if (permit.closes) {
      return PrintNote(
          fmt::format("Closing gives up any other version {}, and all that followed it, though it "
                      "was acknowledged. The nodes know of versions up to {}",
                      Number(version), Number(Furthest(&Reach::known).second.known)));
    }
    const auto ahead =
        std::ranges::max_element(nodes, {}, [](const auto& node) { return node.second.pinned; });
    if (going_on || ahead == nodes.end() || ahead->second.pinned <= version) return;
    PrintNote(fmt::format(
        "{}'s pin shows that the ledger reached version {}. Going on gives up what followed {}",
        ahead->first, Number(ahead->second.pinned), Number(version)));
  }

  // Too few validators are left for a quorum.
  bool CanOnlyEnd() const {
    return chain.newest().validators.size() - closers.size() < chain.newest().quorum();
  }

  // Rule M7.3.
  Result<replica::Permit> PermitToClose() const {
    if (!CanOnlyEnd()) {
      return Error(Code::kDenied,
                   "{} validators have closed epoch {}, so the others can go on without --close",
                   closers.size(), Number(chain.epoch()));
    }
    const auto term_of = [](const auto& closer) { return closer.second.certificate.term; };
    const Handover& closing = std::ranges::max_element(closers, {}, term_of)->second;
    return replica::Permit{.version = closing.version(),
                           .term = NewEra(),
                           .epoch = chain.epoch(),
                           .closes = closing.header().block};
  }

  Result<replica::Permit> PermitFor(Version version, bool go_back) const {
    TF_TRY(CheckNotBelowHandover(chain.floor(), version));
    if (CanOnlyEnd()) {
      return Error(Code::kDenied,
                   "{} validators have closed epoch {}, so it can only end. Start the others, and "
                   "if they do not close it too, give them permits with --close",
                   closers.size(), Number(chain.epoch()));
    }
    for (const auto& [closer, closing] : closers) {
      if (!going_on && !fence.Voids(closing.certificate))
        TF_TRY(CheckNotBelowClosing(closer, closing, version));
    }
    replica::Permit permit{version, NewEra(), fence};
    permit.epoch = chain.epoch();
    if (nodes.empty()) return permit;
    const auto& [name, reach] = Furthest(&Reach::known);
    const auto& [hearer, hearsay] = Furthest(&Reach::heard);
    if (going_on) {
      const Version newest = std::max(reach.known, hearsay.heard);
      if (version <= newest) return permit;
      return Error(
          Code::kDenied,
          "the ledger is going on at version {}, and a permit for {} would stop the validator",
          Number(newest), Number(version));
    }
    if (reach.known > version && reach.held == reach.known) {
      return Error(Code::kDenied,
                   "{} holds version {}, which going on from {} would give up. Give the permit for "
                   "that version",
                   name, Number(reach.known), Number(version));
    }
    constexpr std::string_view kByRestores = "restore every node with --go-back";
    if (reach.known > version) return Denial(name, reach.known, version, kByRestores);
    if (hearsay.heard <= version) return permit;
    if (!IsOfLatestHistory(version)) return Denial(hearer, hearsay.heard, version, kByRestores);
    if (!go_back) return Denial(hearer, hearsay.heard, version, "give the permits with --go-back");
    PrintNote(
        fmt::format("Going back gives up versions {} to {}, which no node that was asked holds",
                    Number(Next(version)), Number(hearsay.heard)));
    permit.goes_back = true;
    return permit;
  }

 private:
  const std::pair<std::string, Reach>& Furthest(Version Reach::* field) const {
    return *std::ranges::max_element(nodes, {}, [field](auto& node) { return node.second.*field; });
  }

  // Up to a fence's version, only a certificate of its era tells the ledger from a history that an
  // earlier fence voided.
  bool IsOfLatestHistory(Version version) const {
    const auto is_in_doubt = [&](const auto& node) {
      return node.second.held == version && EraOf(node.second.confirmed_in) < EraOf(fence.term);
    };
    const bool was_handed_over = chain.epoch() > Epoch{0} && version == chain.floor();
    return HighestHeld() == version &&
           (was_handed_over || std::ranges::none_of(nodes, is_in_doubt));
  }
};

bool IsGoingOn(std::size_t quorum, std::span<const Sighting> members) {
  const auto commits = [](const Sighting& sighting) {
    return sighting.member->role == Role::kValidator &&
           sighting.state == StateName(ReplicaState::kServing) && sighting.status.stall().empty();
  };
  return std::cmp_greater_equal(std::ranges::count_if(members, commits), quorum);
}

Result<std::set<std::string>> ParseNames(const Network& network, const PermitOptions& options) {
  std::set<std::string> names;
  for (const std::string& list : options.without) {
    const Names parts = absl::StrSplit(list, ',', absl::SkipEmpty());
    names.insert(parts.begin(), parts.end());
  }
  for (const std::string& name : names) {
    TF_ASSIGN(const NodeId place, network.Find(name));
    if (options.close && network.members[Number(place)].role == Role::kValidator) {
      return Error(Code::kInvalid,
                   "--close must hear every validator, since {} may have closed on a later change",
                   name);
    }
  }
  return names;
}

Result<Inquiry> Inquire(const Network& network, std::span<const Sighting> members,
                        const Locate& locate, const std::set<std::string>& without) {
  Inquiry inquiry{.chain = network.cards->chain()};
  const std::size_t quorum = inquiry.chain.newest().quorum();
  inquiry.going_on = IsGoingOn(quorum, members);
  Fence intended;
  std::size_t gone_back = 0;
  for (const Sighting& sighting : members) {
    if (without.contains(sighting.member->endpoint.name)) continue;
    const replica::FenceRecord fences = FindFences(network, sighting, locate(*sighting.member));
    inquiry.fence = std::max(inquiry.fence, fences.agreed);
    if (sighting.member->role != Role::kValidator || fences.intended <= fences.agreed) continue;
    intended = std::max(intended, fences.intended);
    ++gone_back;
  }
  // A restore's word is the network's only once a quorum has gone back.
  const bool goes_back = gone_back >= quorum && intended > inquiry.fence;
  const Fence fence = goes_back ? intended : inquiry.fence;
  Names unknown;
  Status first;
  for (const Sighting& sighting : members) {
    const std::string& name = sighting.member->endpoint.name;
    if (sighting.member->role == Role::kStub || without.contains(name)) continue;
    const std::optional<Path> config_path = locate(*sighting.member);
    const Result<std::optional<Handover>> closing = FindClosing(network, sighting, config_path);
    if (closing.ok() && *closing) inquiry.closers.emplace_back(name, **closing);
    const Result<Reach> reach =
        closing.ok() ? FindReach(network, sighting, config_path, fence) : closing.status();
    // Even short of a quorum, its fence keeps it from ever holding those versions.
    if (reach.ok() && reach->outlived_going_back && !inquiry.going_on) {
      return Error(Code::kDenied,
                   "{} was restored to go back, but its pin shows later commits which that restore "
                   "did not see. To keep them, empty its data directory. To give them up too, "
                   "restore it again with --config and --go-back",
                   name);
    }
    if (reach.ok()) {
      inquiry.nodes.emplace_back(name, *reach);
      continue;
    }
    unknown.push_back(name);
    if (first.ok()) first = reach.status().During(name);
  }
  if (unknown.empty() || (inquiry.going_on && !inquiry.CanOnlyEnd())) return inquiry;
  return Error(first.code(),
               "no permit was given, since {0} may hold a later version ({1}). Start or mend each, "
               "or give up whatever only they hold with --without {0}",
               fmt::format("{}", fmt::join(unknown, ",")), first.message());
}

Result<NodeConfig> LoadChecked(const Path& config_path) {
  TF_ASSIGN(const MemberSetup setup, LoadMemberSetup(config_path));
  return setup.config;
}

Status GivePermit(const Network& network, const NodeConfig& validator,
                  const replica::Permit& permit) {
  TF_ASSIGN(const Path pin, FindPin(validator, network));
  TF_TRY(replica::WritePermitOverPin(*NewRealDisk(), *NewRealRuntime(), validator.data_dir, pin,
                                     permit));
  PrintLine(fmt::format("{} may {} once it holds version {}", validator.name,
                        permit.closes ? "close the epoch" : "go on", Number(permit.version)));
  return {};
}

}  // namespace

Status PermitValidator(const Path& config_path, Version version, const PermitOptions& options) {
  TF_ASSIGN(const NodeConfig validator, LoadChecked(config_path));
  TF_ASSIGN(Target target, ResolveMember({.config = config_path}));
  const Path around = AbsolutePath(config_path).parent_path().parent_path();
  const Locate locate = [&](const Member& member) -> std::optional<Path> {
    if (member.endpoint.name == validator.name) return config_path;
    return IsCluster(around) ? ConfigIn(around, member) : std::nullopt;
  };
  const std::vector<Sighting> members =
      SurveyNewestEpoch(target.network, locate, [&] { return SurveyNetwork(target); });
  TF_ASSIGN(const NodeId place, target.network.Find(validator.name));
  if (const Role role = target.network.members[Number(place)].role; role != Role::kValidator) {
    return Error(Code::kInvalid, "{} is a {}, and only validators take permits", validator.name,
                 RoleName(role));
  }
  TF_ASSIGN(std::set<std::string> left_out, ParseNames(target.network, options));
  // The same list may be given on every machine, but a node cannot go on without itself.
  left_out.erase(validator.name);
  TF_ASSIGN(const Inquiry inquiry, Inquire(target.network, members, locate, left_out));
  TF_ASSIGN(const replica::Permit permit,
            options.close ? inquiry.PermitToClose() : inquiry.PermitFor(version, options.go_back));
  if (permit.version != version) {
    return Error(Code::kDenied,
                 "the change to close on is at version {}: give the permit for that version",
                 Number(permit.version));
  }
  inquiry.WarnOfLosses(permit);
  return GivePermit(target.network, validator, permit);
}

Status PermitCluster(const Path& directory, Network network, const PermitOptions& options) {
  std::vector<const Member*> members;
  const Locate locate = std::bind_front(ConfigIn, directory);
  const std::vector<Sighting> sightings = SurveyNewestEpoch(network, locate, [&] {
    members.clear();
    for (const Member& member : network.members) {
      if (member.role != Role::kStub) members.push_back(&member);
    }
    return Survey(directory, members);
  });
  TF_ASSIGN(const std::set<std::string> left_out, ParseNames(network, options));
  TF_ASSIGN(const Inquiry inquiry, Inquire(network, sightings, locate, left_out));
  const CommitPoint highest = inquiry.HighestHeld();
  if (!highest) {
    return Error(Code::kNotFound, "no node holds any version: restore a backup on one first");
  }
  TF_ASSIGN(const replica::Permit permit,
            options.close ? inquiry.PermitToClose() : inquiry.PermitFor(*highest, options.go_back));
  inquiry.WarnOfLosses(permit);

  // One validator that cannot take its permit stops them all.
  std::vector<NodeConfig> validators;
  for (const Member* member : members) {
    const std::string& name = member->endpoint.name;
    if (member->role != Role::kValidator || left_out.contains(name)) continue;
    if (const std::optional<Path> config_path = locate(*member)) {
      TF_ASSIGN(validators.emplace_back(), LoadChecked(*config_path));
    } else {
      PrintNote(fmt::format("{} runs on another host: give it its permit there", name));
    }
  }
  for (const NodeConfig& validator : validators) TF_TRY(GivePermit(network, validator, permit));
  return {};
}

void AddPermitOptions(Command& command, PermitOptions& options) {
  command
      .Add("--without", options.without,
           "Do not consult these nodes, and give up what only they hold")
      .Named("NAME,...");
  command.AddFlag(
      "--close", options.close,
      "Finish a change that too many validators have closed on, giving up any rival history");
  command.AddFlag("--go-back", options.go_back,
                  "Give up later versions that nodes know of, but none holds");
}

}  // namespace tallyfold
