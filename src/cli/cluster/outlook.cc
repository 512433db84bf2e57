#include "cli/cluster/outlook.h"

#include <fmt/format.h>

#include "replica/genesis.h"
#include "replica/status.h"

namespace tallyfold {

std::vector<Sighting> SurveyNetwork(const Target& target) {
  TlsIdentity surveyor = target.client.identity;
  if (target.config) {
    // Every member lets the others read its status.
    if (const Result<NodeConfig> config = LoadNodeConfig(*target.config); config.ok()) {
      Result<TlsIdentity> own = LoadTlsIdentity(config->tls_certificate, config->tls_key);
      if (own.ok()) surveyor = *std::move(own);
    }
  }
  std::vector<const Member*> members;
  members.reserve(target.network.members.size());
  for (const Member& member : target.network.members) members.push_back(&member);
  return Survey({}, members, &surveyor);
}

std::optional<std::string> WhyCommitsStop(std::span<const Sighting> members, const Member& absent) {
  Genesis shape;
  std::size_t voting = 0;
  std::size_t stubs = 0;
  for (const Sighting& sighting : members) {
    const Role role = sighting.member->role;
    if (role == Role::kValidator) shape.validators.emplace_back();
    if (sighting.member == &absent) continue;
    if (role == Role::kValidator && sighting.state == StateName(ReplicaState::kServing)) ++voting;
    if (role == Role::kStub && sighting.status.has_process()) ++stubs;
  }
  if (absent.role == Role::kValidator && voting < shape.quorum()) {
    return fmt::format("only {} other validators are serving, and commits need {}", voting,
                       shape.quorum());
  }
  if (absent.role == Role::kStub && stubs == 0) return "no other ordering stub is running";
  return std::nullopt;
}

std::vector<NamedHolding> HoldingsOf(std::span<const Sighting> members) {
  std::vector<NamedHolding> holdings;
  for (const Sighting& sighting : members) {
    const v1::NodeStatus& status = sighting.status;
    if (!status.has_history()) continue;
    Holding holding{.custody = static_cast<Custody>(status.history().custody())};
    if (status.history().has_held()) {
      const v1::VersionRange& held = status.history().held();
      holding.versions = {Version{held.first()}, Version{held.last()}};
    }
    holdings.push_back({sighting.member->endpoint.name, holding});
  }
  return holdings;
}

}  // namespace tallyfold
