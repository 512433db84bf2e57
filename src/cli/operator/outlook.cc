#include "cli/operator/outlook.h"

#include <fmt/format.h>

#include "base/check.h"
#include "cli/operator/export_call.h"
#include "protocol/genesis.h"
#include "protocol/status.h"
#include "rpc/messages.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {

namespace {

// Every member lets the others read.
TlsIdentity SurveyorOf(const Target& target) {
  if (!target.config) return target.client.identity;
  const Result<NodeConfig> config = LoadNodeConfig(*target.config);
  if (!config.ok()) return target.client.identity;
  const Result<NodeId> self = target.network.Find(config->name);
  if (!self.ok()) return target.client.identity;
  Result<TlsIdentity> own = LoadOwnIdentity(target.network.members[Number(*self)],
                                            config->tls_certificate, config->tls_key);
  return own.ok() ? *std::move(own) : target.client.identity;
}

Result<Header> HeaderOf(const Member& member, Version version, const TlsIdentity& asker) {
  Client client({.nodes = {member.endpoint},
                 .identity = asker,
                 .attempt_timeout = std::chrono::seconds(3),
                 .patience = Duration::zero()});
  v1::GetHeaderRequest request;
  request.set_version(Number(version));
  TF_ASSIGN(const v1::GetHeaderReply reply, client.Call(&v1::Ledger::Stub::GetHeader, request));
  return FromMessage(reply.confirmation().header());
}

}  // namespace

ReadBackProgress::Stage ReadBackOn(const Target& target, const Member& member) {
  constexpr Duration kPatience = std::chrono::seconds(10);
  constexpr Duration kPause = std::chrono::milliseconds(50);
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const RemoteCall call = NewReadBackCall(member.endpoint, SurveyorOf(target));
  ReadBackProgress known;
  for (Time moved_at = runtime->Now(); runtime->Now() < moved_at + kPatience;) {
    if (const Result<ReadBackProgress> progress = AskToReadBack(call, known.ticket, kPatience);
        progress.ok()) {
      if (progress->checked_bytes > known.checked_bytes) moved_at = runtime->Now();
      known = *progress;
    }
    if (known.stage != ReadBackProgress::Stage::kUnderWay) break;
    runtime->Sleep(kPause);
  }
  return known.stage;
}

Holding HoldingOf(const v1::NodeStatus& status) {
  Holding holding{.custody = static_cast<Custody>(status.history().custody())};
  if (status.history().has_held()) {
    const v1::VersionRange& held = status.history().held();
    holding.versions = {Version{held.first()}, Version{held.last()}};
  }
  for (const v1::VersionRange& held : status.history().older())
    holding.older.push_back({Version{held.first()}, Version{held.last()}});
  return holding;
}

std::vector<Sighting> SurveyNetwork(const Target& target) {
  const TlsIdentity surveyor = SurveyorOf(target);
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

Status CheckPeersHold(const Target& target, const Stake& stake) {
  std::vector<const Member*> members;
  std::vector<NamedHolding> peers;
  for (const Sighting& sighting : SurveyNetwork(target)) {
    if (!sighting.status.has_history()) continue;
    members.push_back(sighting.member);
    peers.push_back({.name = sighting.member->endpoint.name,
                     .holding = HoldingOf(sighting.status),
                     .is_validator = sighting.member->role == Role::kValidator});
  }
  const TlsIdentity asker = SurveyorOf(target);
  for (std::size_t i = 0; i < peers.size(); ++i) {
    NamedHolding& peer = peers[i];
    if (IsWorthAsking(stake, peer)) {
      const Result<Header> header = HeaderOf(*members[i], stake.header.version, asker);
      if (header.ok()) peer.header = *header;
    }
    if (!AwaitsReadBack(stake, peers, peer)) continue;
    peer.read_back = ReadBackOn(target, *members[i]);
    if (peer.read_back != ReadBackProgress::Stage::kWhole) continue;
    // Read-backs may have taken hours, in which it may have come to hold less.
    const Sighting now = Survey({}, std::span(&members[i], 1), &asker).front();
    peer.holding = now.status.has_history() ? HoldingOf(now.status) : Holding{};
    const Result<Header> header = HeaderOf(*members[i], stake.header.version, asker);
    peer.header = header.ok() ? std::optional(*header) : std::nullopt;
    if (CheckHeldElsewhere(stake, peers).ok()) break;
  }
  TF_TRY(CheckHeldElsewhere(stake, peers));
  return CheckEnoughAnswered(stake, peers,
                             {.validators = target.network.cards->chain().newest().validators});
}

}  // namespace tallyfold
