#include "sync/history_replay.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/worker_pool.h"
#include "settlement/execution.h"

namespace tallyfold {
namespace {

// Small blocks are prefetched together, so that their reads keep the disk busy.
constexpr std::size_t kGroupTransactions = 4096;

std::size_t GroupSize(std::span<const HistoryVersion> versions) {
  std::size_t count = 0;
  for (std::size_t transactions = 0; count < versions.size() && transactions < kGroupTransactions;
       ++count) {
    transactions += versions[count].block->transactions.size();
  }
  return count;
}

Status PrepareGroup(Engine& engine, std::span<const HistoryVersion> group) {
  std::vector<BlockPlan> plans;
  std::vector<Hash> touched;
  plans.reserve(group.size());
  for (const HistoryVersion& version : group) {
    TF_ASSIGN(BlockPlan plan, PlanBlock(version.block, engine.workers()));
    touched.insert(touched.end(), plan.key_hashes.begin(), plan.key_hashes.end());
    plans.push_back(std::move(plan));
  }
  std::ranges::sort(touched);
  touched.erase(std::unique(touched.begin(), touched.end()), touched.end());
  TF_ASSIGN(const std::unique_ptr<Pin> pin, engine.Prefetch(touched));

  for (std::size_t i = 0; i < group.size(); ++i) {
    TF_ASSIGN(const AppliedBlock applied, ApplyBlock(engine, plans[i]));
    if (applied.header != group[i].header) {
      return Error(Code::kMismatch,
                   "replaying version {} gave a header that is not the certified one",
                   Number(group[i].header.version));
    }
  }
  return {};
}

}  // namespace

Status ReplayHistory(Engine& engine, std::span<const HistoryVersion> versions,
                     std::string_view certificate) {
  TF_CHECK(!versions.empty());
  for (std::span<const HistoryVersion> rest = versions; !rest.empty();) {
    const std::size_t count = GroupSize(rest);
    TF_TRY(PrepareGroup(engine, rest.first(count)));
    rest = rest.subspan(count);
  }
  return engine.Commit(versions.back().header, certificate);
}

}  // namespace tallyfold
