#include "rpc/services/caller.h"

#include <algorithm>
#include <chrono>
#include <future>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestWait = 30s;
// A quorum may acknowledge a version a moment before this node commits it.
constexpr Duration kLagAllowance = 500ms;
// A node that has just started must first ask what the pins hold, even of its oldest versions.
constexpr Duration kPinAllowance = 5s;
// How often a waiting read looks whether its caller is still there.
constexpr Duration kCallerStep = 100ms;

}  // namespace

Duration TimeLeft(const ServerCall& call) {
  const auto now = std::chrono::system_clock::now();
  return std::max<Duration>(std::min(call.deadline(), now + kLongestWait) - now, 0s) * 9 / 10;
}

Status CheckCaller(const ServerCall& call) {
  return call.IsCancelled() ? Error(Code::kCancelled, "the caller has gone") : call.CheckRight();
}

Result<SnapshotPointer> ReadFreshFor(const ServerCall& call, Replica& replica, Duration timeout) {
  TF_TRY(call.caller().RequirePresentNode());
  // The callback shares the promise, since it may run after this call has given up.
  const auto promise = std::make_shared<std::promise<Result<Version>>>();
  std::future<Result<Version>> fresh = promise->get_future();
  replica.FreshVersion(
      timeout, [promise](Result<Version> version) { promise->set_value(std::move(version)); });
  while (fresh.wait_for(kCallerStep) != std::future_status::ready) TF_TRY(CheckCaller(call));
  TF_ASSIGN(const Version version, fresh.get());
  return replica.ReadAt(version);
}

Result<SnapshotPointer> ReadPinned(const Replica& replica, Version version) {
  Result<SnapshotPointer> snapshot = replica.ReadAt(version);
  if (!snapshot.ok() || version <= replica.pinned()) return snapshot;
  return Error(Code::kNotYetCommitted, "no quorum's pins are known to hold version {}",
               Number(version));
}

Result<SnapshotPointer> ReadFor(const ServerCall& call, Replica& replica, CommitPoint version) {
  if (!version) return ReadFreshFor(call, replica, TimeLeft(call));
  Result<SnapshotPointer> snapshot = ReadPinned(replica, *version);
  if (snapshot.status().code() != Code::kNotYetCommitted) return snapshot;
  TF_TRY(call.caller().RequirePresentNode());
  if (*version > replica.status().ordered) return snapshot;
  const Duration allowance = replica.ReadAt(*version).ok() ? kPinAllowance : kLagAllowance;
  TF_TRY(replica.WaitForVersion(*version, std::min(allowance, TimeLeft(call))).status());
  return replica.ReadAt(*version);
}

}  // namespace tallyfold
