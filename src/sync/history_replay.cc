#include "sync/history_replay.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/worker_pool.h"
#include "settlement/execution.h"

namespace tallyfold {
namespace {

// A transfer of 40 bytes holds up to 14 KB until it commits, mostly in the buckets that it
// replaced.
constexpr std::uint64_t kMemoryPerRunByte = 2048;
constexpr std::uint64_t kLeastRunBytes = 8 << 10;
constexpr std::uint64_t kMostRunBytes = 256 << 10;

std::size_t RunLength(std::span<const HistoryVersion> versions, std::uint64_t memory_bytes) {
  const std::uint64_t limit_bytes =
      std::clamp(memory_bytes / kMemoryPerRunByte, kLeastRunBytes, kMostRunBytes);
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < versions.size() && bytes < limit_bytes; ++count) {
    bytes += versions[count].block->transactions.bytes().size();
  }
  return count;
}

// The blocks are prefetched together, so that the reads of small ones keep the disk busy.
Status PrepareRun(Engine& engine, std::span<const HistoryVersion> run) {
  std::vector<BlockPlan> plans;
  std::vector<Hash> touched;
  plans.reserve(run.size());
  for (const HistoryVersion& version : run) {
    TF_ASSIGN(BlockPlan plan, PlanBlock(version.block, engine.workers()));
    touched.insert(touched.end(), plan.key_hashes.begin(), plan.key_hashes.end());
    plans.push_back(std::move(plan));
  }
  std::ranges::sort(touched);
  touched.erase(std::unique(touched.begin(), touched.end()), touched.end());
  TF_ASSIGN(const std::unique_ptr<Pin> pin, engine.Prefetch(touched));

  Executor executor(engine.workers());
  std::vector<std::unique_ptr<PendingBlock>> executed;
  std::vector<const PendingBlock*> pending;
  for (const BlockPlan& plan : plans) {
    Reads reads{.version = Previous(run.front().header.version)};
    TF_ASSIGN(reads.values, engine.ReadTip(plan.read_hashes));
    TF_ASSIGN(executed.emplace_back(), executor.Execute(plan, std::move(reads)));
    pending.push_back(executed.back().get());
  }
  TF_ASSIGN(const std::vector<AppliedBlock> applied, PrepareBlocks(engine, pending));
  for (std::size_t i = 0; i < run.size(); ++i) {
    if (applied[i].header == run[i].header) continue;
    return Error(Code::kMismatch,
                 "replaying version {} gave a header that is not the certified one",
                 Number(run[i].header.version));
  }
  return {};
}

}  // namespace

Status ReplayHistory(Engine& engine, std::span<const HistoryVersion> versions,
                     const ReplayPolicy& policy) {
  while (!versions.empty()) {
    const auto run = versions.first(RunLength(versions, policy.memory_bytes));
    versions = versions.subspan(run.size());
    std::string certificate;
    if (policy.certificate_of) {
      TF_ASSIGN(certificate, policy.certificate_of(run.back()));
    }
    TF_TRY(PrepareRun(engine, run));
    TF_TRY(engine.Commit(run.back().header, certificate));
  }
  return {};
}

}  // namespace tallyfold
