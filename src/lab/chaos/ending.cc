#include "lab/chaos/ending.h"

#include <algorithm>

#include "base/check.h"
#include "base/worker_pool.h"
#include "lab/cluster/launcher.h"
#include "node/host/process.h"
#include "sync/remote_source.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold::chaos {
namespace {

// The nodes share these, so that the ending of a large network takes no longer than a small one's.
constexpr std::uint64_t kTransactionsToStream = 12'000'000;
constexpr std::uint64_t kAccountsToRead = 1'500'000;
constexpr int kKeysPerRead = 2'000;

bool ReadKeys(Session& session, MemberIndex node, std::uint64_t version,
              const std::vector<v1::Key>& keys) {
  v1::GetBatchRequest request;
  request.set_version(version);
  for (const v1::Key& key : keys) {
    *request.add_keys() = key;
    if (request.keys_size() < kKeysPerRead && &key != &keys.back()) continue;
    if (!session.Call(node, &v1::Ledger::Stub::GetBatch, request, 30s).ok()) return false;
    request.clear_keys();
  }
  return true;
}

// A reading that meets damage fails, and the node then mends itself.
void AwaitWholeStores(Session& session, MemberIndex node, Duration patience) {
  const RemoteCall call = [&](std::string_view request, Duration timeout) -> Result<std::string> {
    v1::Payload payload;
    payload.mutable_data()->assign(request);
    TF_ASSIGN(const v1::Payload reply,
              session.Send(node, &v1::Admin::Stub::ReadBack, payload, timeout));
    return reply.data();
  };
  std::uint64_t ticket = 0;
  const auto is_whole = [&] {
    using enum ReadBackProgress::Stage;
    const Result<ReadBackProgress> progress = AskToReadBack(call, ticket, kCallTimeout);
    if (progress.ok()) ticket = progress->stage == kFailed ? 0 : progress->ticket;
    return progress.ok() && progress->stage == kWhole;
  };
  session.Await(patience, is_whole, 200ms);
}

}  // namespace

std::uint64_t AwaitConvergence(Session& session, Duration patience) {
  std::vector<std::optional<std::uint64_t>> serving(session.network().members.size());
  std::uint64_t highest = 0;
  const auto level = [&] {
    session.ForEach(session.nodes(), 32, [&](MemberIndex node) {
      const Result<v1::NodeStatus> status = session.AskStatus(node);
      serving[node].reset();
      if (status.ok() && status->state() == "serving") serving[node] = status->version();
    });
    const std::uint64_t before = std::exchange(highest, std::ranges::max(serving).value_or(0));
    return highest == before && std::ranges::all_of(session.nodes(), [&](MemberIndex node) {
             return serving[node] == highest;
           });
  };
  const bool converged = session.Await(patience, level, 500ms);
  session.notes().Add(converged ? "converged" : "gave-up", "", {{"version", highest}});
  return highest;
}

void RecordFinalLedgers(Session& session, const Workload& workload, std::uint64_t last,
                        Duration patience) {
  const std::uint64_t nodes = session.nodes().size();
  const auto record = [&](MemberIndex node) {
    const Result<v1::NodeStatus> status = session.AskStatus(node);
    if (!status.ok() || status->state() != "serving" || status->version() < last) return false;
    const std::uint64_t leaves_per_version = status->header().accumulator_size() / (last + 1) + 1;
    const std::uint64_t versions = kTransactionsToStream / nodes / leaves_per_version;
    // The version at the floor of a synced node has a state, but no transactions.
    const std::uint64_t floor = status->storage().floor();
    const std::uint64_t first =
        std::max(floor == 0 ? 0 : floor + 1, last - std::min(last, versions));
    Dice dice(node);
    return RecordDigests(session, node, first, last).ok() &&
           ReadKeys(session, node, last, workload.AllKeys(dice, kAccountsToRead / nodes));
  };
  session.ForEach(session.nodes(), 16, [&](MemberIndex node) {
    // These reads may be the first to meet a flipped bit, which the node must then repair.
    session.Await(patience, [&] { return record(node); }, 500ms);
    AwaitWholeStores(session, node, patience);
  });
}

Status RecordFinalDisks(const Machines& by_member, NoteFile& notes) {
  std::vector<Machine> machines;
  machines.reserve(by_member.size());
  for (const auto& [member, machine] : by_member) machines.push_back(machine);
  std::vector<Path> directories(machines.size());
  std::ranges::transform(machines, directories.begin(), &Machine::directory);
  TF_TRY(StopProcesses(directories));
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool(*runtime, "collect", DefaultThreads())
      .ForEach(machines.size(), [&](std::size_t index) {
        machines[index].NoteDisk(notes);
        machines[index].NoteVerification(notes);
        machines[index].NoteLog(notes);
      });
  return {};
}

}  // namespace tallyfold::chaos
