#include "cli/operator/survey.h"

#include <algorithm>

#include "base/worker_pool.h"
#include "lab/cluster/launcher.h"
#include "node/config/node_config.h"
#include "rpc/client/client.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostAtOnce = 64;

// A member may always read its own status, whichever clients it lists.
TlsIdentity IdentityIn(const Member& member, const Path& own, const Path& client) {
  const Path& holder = Exists(own / kTlsKeyFile) ? own : client;
  Result<TlsIdentity> identity =
      LoadOwnIdentity(member, holder / kTlsCertificateFile, holder / kTlsKeyFile);
  return identity.ok() ? *std::move(identity) : TlsIdentity();
}

Sighting Look(const Path& directory, const Member& member, const TlsIdentity* asker) {
  const Path own = directory / member.endpoint.name;
  Sighting sighting{.member = &member, .local = Exists(own / kConfigFile), .state = "down"};
  // A local member with no pid file may have been started by hand, so it is asked all the same.
  Client client({.nodes = {member.endpoint},
                 .identity = asker != nullptr
                                 ? *asker
                                 : IdentityIn(member, own, directory / kClientDirectory),
                 .attempt_timeout = std::chrono::seconds(3),
                 .patience = Duration::zero()});
  v1::GetStatusRequest request;
  request.set_with_lineage(true);
  Result<v1::NodeStatus> status = client.Call(&v1::Ledger::Stub::GetStatus, request);
  if (status.ok()) {
    sighting.status = *std::move(status);
    sighting.lineage = sighting.status.lineage();
    sighting.status.clear_lineage();
    sighting.state = sighting.status.state();
    sighting.pid = static_cast<pid_t>(sighting.status.process().pid());
  } else {
    sighting.pid = RunningProcess(own);
    if (sighting.pid) sighting.state = "unreachable";
    // A refusal is an answer, and the member may well be serving others.
    const Code code = status.status().code();
    if (code == Code::kDenied || code == Code::kOverloaded) {
      sighting.state = CodeName(code);
      sighting.status.set_reason(status.status().message());
    }
  }
  return sighting;
}

}  // namespace

std::vector<Sighting> Survey(const Path& directory, std::span<const Member* const> members,
                             const TlsIdentity* asker) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "survey", std::clamp<std::size_t>(members.size(), 1, kMostAtOnce));
  std::vector<Sighting> sightings(members.size());
  workers.ForEach(members.size(), [&](std::size_t index) {
    sightings[index] = Look(directory, *members[index], asker);
  });
  return sightings;
}

}  // namespace tallyfold
