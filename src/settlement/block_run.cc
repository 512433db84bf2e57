#include "settlement/block_run.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "settlement/execution.h"

namespace tallyfold {

Result<std::vector<Header>> ExecuteRun(Engine& engine, std::span<const BlockPointer> blocks) {
  std::vector<BlockPlan> plans;
  std::vector<Hash> touched;
  plans.reserve(blocks.size());
  bool follows_a_change = false;
  for (const BlockPointer& block : blocks) {
    TF_TRY(MakeRoomFor(engine, *block));
    TF_ASSIGN(BlockPlan plan, PlanBlock(block, engine, follows_a_change));
    follows_a_change = follows_a_change || IsLoneChange(block->transactions);
    touched.insert(touched.end(), plan.key_hashes.begin(), plan.key_hashes.end());
    plans.push_back(std::move(plan));
  }
  std::ranges::sort(touched);
  touched.erase(std::unique(touched.begin(), touched.end()), touched.end());
  TF_ASSIGN(const std::unique_ptr<Pin> pin, engine.Prefetch(touched));

  TF_ASSIGN(Executor executor, Executor::After(engine));
  std::vector<std::unique_ptr<PendingBlock>> executed;
  std::vector<const PendingBlock*> pending;
  for (const BlockPlan& plan : plans) {
    Reads reads{.version = Previous(blocks.front()->version)};
    TF_ASSIGN(reads.values, engine.ReadTip(plan.read_hashes));
    TF_ASSIGN(executed.emplace_back(), executor.Execute(plan, std::move(reads)));
    pending.push_back(executed.back().get());
  }
  TF_ASSIGN(const std::vector<AppliedBlock> applied, PrepareBlocks(engine, pending));
  std::vector<Header> headers;
  headers.reserve(applied.size());
  for (const AppliedBlock& block : applied) headers.push_back(block.header);
  return headers;
}

}  // namespace tallyfold
