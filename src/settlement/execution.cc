#include "settlement/execution.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "merkle/sha256.h"
#include "settlement/block_limit.h"
#include "settlement/part_records.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

// Both lists of hashes are ascending. The steps have no branch to mispredict.
void Overlay(std::span<const Hash> written, const ByteList& written_values,
             std::span<const Hash> read, std::span<Value> values) {
  for (std::size_t from = 0, to = 0; from < written.size() && to < read.size();) {
    const std::uint64_t written_top = written[from].top();
    const std::uint64_t read_top = read[to].top();
    if (written_top != read_top) {
      from += written_top < read_top ? 1 : 0;
      to += written_top < read_top ? 0 : 1;
    } else if (written[from] == read[to]) {
      if (const std::string_view value = written_values[from++]; value.empty()) {
        values[to++].reset();
      } else {
        values[to++] = value;
      }
    } else {
      ++(written[from] < read[to] ? from : to);
    }
  }
}

// Empties the parts as it goes, so that a large block is not held twice. Returns the values of
// their puts by number, which point into the execution.
std::vector<std::string_view> Join(std::vector<PartRecords>& parts, std::size_t put_count,
                                   Execution& execution) {
  const std::size_t transactions = execution.outcomes.size();
  std::size_t event_bytes = 0;
  std::size_t write_bytes = 0;
  for (const PartRecords& part : parts) {
    event_bytes += part.events.bytes().size();
    write_bytes += part.write_sets.bytes().size();
  }
  execution.events.Reserve(transactions, event_bytes);
  // Bytes that fit inside a string would move with the execution.
  execution.write_sets.Reserve(transactions, std::max(write_bytes, sizeof(std::string)));

  std::vector<std::string_view> puts(put_count);
  for (PartRecords& waiting : parts) {
    const PartRecords part = std::move(waiting);
    const std::size_t start = execution.write_sets.bytes().size();
    execution.events.Append(part.events);
    execution.write_sets.Append(part.write_sets);
    for (const auto& [number, offset, length] : part.puts) {
      puts[number] = execution.write_sets.bytes().substr(start + offset, length);
    }
  }
  return puts;
}

}  // namespace

Result<Execution> ExecuteBlock(const BlockPlan& plan, std::span<const Value> values,
                               WorkerPool& workers) {
  const std::size_t count = plan.block->transactions.size();
  BlockState state(plan);
  TF_ASSIGN(Rules rules, state.Load(values));
  if (rules.registrar && plan.omits_owners) {
    return Error(Code::kInternal, "version {} was planned before the ledger had a registrar",
                 Number(plan.block->version));
  }
  Execution execution;
  Settler settler(plan, state, std::move(rules));
  execution.outcomes.Reserve(count, count);
  std::vector<PartEffects> effects;
  effects.reserve(plan.parts.size());
  for (const BlockPlan::Part& part : plan.parts) {
    for (const PartEffects::Effect& effect : effects.emplace_back(settler.Run(part)).effects) {
      AppendVerdict(execution.outcomes.buffer(), effect.verdict);
      execution.outcomes.EndItem();
    }
  }

  std::vector<PartRecords> records(plan.parts.size());
  const std::size_t tasks = plan.parts.size() + 1;
  workers.ForRanges(
      tasks, plan.parts.size() > 1 ? 1 : tasks, [&](std::size_t begin, std::size_t end) {
        for (std::size_t task = begin; task < end; ++task) {
          if (task == 0) {
            state.CollectUpdates(execution);
          } else {
            records[task - 1] =
                RecordPart(plan, state, plan.parts[task - 1], std::move(effects[task - 1]));
          }
        }
      });
  state.AttachRecords(Join(records, state.put_count(), execution), execution.updates);
  return execution;
}

Result<Executor> Executor::After(Engine& engine) {
  Executor executor(engine.workers());
  TF_ASSIGN(const std::vector<Value> values, engine.ReadTip(std::array{Sha256(kMembersKey)}));
  if (values[0]) executor.validators_ = Sha256(*values[0]);
  return executor;
}

Result<std::unique_ptr<PendingBlock>> Executor::Execute(const BlockPlan& plan, Reads reads) {
  while (!recent_.empty() && recent_.front().version <= reads.version) recent_.pop_front();
  TF_CHECK(Number(reads.version) + recent_.size() + 1 == Number(plan.block->version));
  for (const Written& written : recent_) {
    Overlay(written.key_hashes, written.values, plan.read_hashes, reads.values);
  }
  auto pending = std::make_unique<PendingBlock>();
  pending->block = plan.block;
  TF_ASSIGN(pending->execution, ExecuteBlock(plan, reads.values, workers_));
  Execution& execution = pending->execution;

  Written& written = recent_.emplace_back(plan.block->version);
  written.values = execution.values;
  written.key_hashes.reserve(written.values.size());
  for (const Update& update : execution.updates) {
    if (!update.key.starts_with(kRecordPrefix)) written.key_hashes.push_back(update.key_hash);
  }
  TF_CHECK(written.key_hashes.size() == written.values.size());

  pending->executed = {.block_hash = plan.block->hash,
                       .transactions = &plan.block->transactions,
                       .outcomes = &execution.outcomes,
                       .events = &execution.events,
                       .write_sets = &execution.write_sets,
                       .updates = std::move(execution.updates),
                       .validators = validators_};
  if (IsLoneChange(plan.block->transactions)) {
    for (const Update& update : pending->executed.updates) {
      if (update.key == kMembersKey) validators_ = Sha256(*update.value);
    }
  }
  return pending;
}

bool MayNeedRoom(const Block& block) {
  constexpr std::size_t kSmallBlockBytes = 256 << 10;
  return block.transactions.bytes().size() > kSmallBlockBytes;
}

Status MakeRoomFor(Engine& engine, const Block& block) {
  return MayNeedRoom(block) ? engine.MakeRoom(CostOf(block.transactions).memory_bytes) : Status();
}

Result<std::vector<AppliedBlock>> PrepareBlocks(Engine& engine,
                                                std::span<const PendingBlock* const> pending,
                                                const std::function<void()>& on_room) {
  std::vector<const ExecutedBlock*> executed;
  executed.reserve(pending.size());
  for (const PendingBlock* one : pending) executed.push_back(&one->executed);
  TF_ASSIGN(const std::vector<Header> headers, engine.PrepareRun(executed, on_room));
  std::vector<AppliedBlock> applied;
  for (std::size_t i = 0; i < pending.size(); ++i) {
    TF_CHECK(headers[i].version == pending[i]->block->version);
    applied.push_back({pending[i]->block, headers[i], pending[i]->execution.outcomes});
  }
  return applied;
}

Result<AppliedBlock> ApplyBlock(Engine& engine, const BlockPlan& plan) {
  Reads reads{.version = Previous(plan.block->version)};
  TF_ASSIGN(reads.values, engine.ReadTip(plan.read_hashes));
  TF_ASSIGN(Executor executor, Executor::After(engine));
  TF_ASSIGN(const std::unique_ptr<const PendingBlock> pending,
            executor.Execute(plan, std::move(reads)));
  TF_ASSIGN(std::vector<AppliedBlock> applied, PrepareBlocks(engine, std::array{pending.get()}));
  return std::move(applied.front());
}

}  // namespace tallyfold
