#include "rpc/services/period_end.h"

#include <algorithm>
#include <chrono>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr Duration kLongestWait = std::chrono::seconds(3);
constexpr Duration kAskingInterval = std::chrono::milliseconds(50);

}  // namespace

Result<SnapshotPointer> ReadPast(std::uint64_t time_ms, SnapshotPointer fresh,
                                 const ServerCall& call, Replica& replica) {
  const auto deadline = std::chrono::steady_clock::now() + std::min(kLongestWait, TimeLeft(call));
  TF_ASSIGN(const Rules rules, RulesAt(*fresh));
  while (rules.number > 0) {
    const Version version = fresh->header().version;
    TF_ASSIGN(const std::uint64_t reached_ms, TimeAtVersion(*replica.engine(), version));
    if (reached_ms > time_ms) break;
    TF_TRY(CheckCaller(call));
    if (std::chrono::steady_clock::now() >= deadline) {
      return Error(Code::kUnavailable,
                   "ledger time has yet to pass {0}, so versions after {1} may still be within it: "
                   "ask again, or ask as of version {1}",
                   time_ms, Number(version));
    }
    replica.AskForTick(time_ms);
    const Result<Version> later = replica.WaitForVersion(Next(version), kAskingInterval);
    if (later.status().code() == Code::kNotYetCommitted) continue;
    TF_TRY(later.status());
    TF_ASSIGN(fresh, replica.ReadAt(*later));
  }
  return fresh;
}

}  // namespace tallyfold
