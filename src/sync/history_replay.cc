#include "sync/history_replay.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"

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
    bytes += versions[count].content_bytes();
  }
  return count;
}

Result<std::vector<Header>> PrepareRecords(Engine& engine, std::span<const HistoryVersion> run) {
  std::vector<ExecutedBlock> blocks;
  std::vector<const ExecutedBlock*> pointers;
  blocks.reserve(run.size());
  for (const HistoryVersion& version : run) {
    const BlockRecords& records = version.records->records;
    TF_ASSIGN(std::vector<Update> updates, UpdatesOf(records.write_sets));
    blocks.push_back({.block_hash = version.header.block,
                      .transactions = &records.transactions,
                      .outcomes = &records.outcomes,
                      .events = &records.events,
                      .write_sets = &records.write_sets,
                      .updates = std::move(updates),
                      .validators = version.header.validators});
    pointers.push_back(&blocks.back());
  }
  return engine.PrepareRun(pointers);
}

Result<std::vector<Header>> PrepareBlocks(Engine& engine, std::span<const HistoryVersion> run,
                                          const RunExecutor& execute) {
  if (!execute) {
    return Error(Code::kInvalid, "the history holds blocks that this program cannot execute");
  }
  std::vector<BlockPointer> blocks;
  blocks.reserve(run.size());
  for (const HistoryVersion& version : run) blocks.push_back(version.block);
  return execute(engine, blocks);
}

Status PrepareRun(Engine& engine, std::span<const HistoryVersion> run, const RunExecutor& execute) {
  TF_ASSIGN(const std::vector<Header> headers, run.front().records
                                                   ? PrepareRecords(engine, run)
                                                   : PrepareBlocks(engine, run, execute));
  for (std::size_t i = 0; i < run.size(); ++i) {
    if (headers[i] == run[i].header) continue;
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
    TF_TRY(PrepareRun(engine, run, policy.execute));
    TF_TRY(engine.Commit(run.back().header, certificate));
  }
  return {};
}

}  // namespace tallyfold
