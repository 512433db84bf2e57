#pragma once

// Executes a block in three steps, so that only the second must wait for the block before it:
//
//   PlanBlock     decodes it and finds every key that it may touch, which can then be prefetched
//   ExecuteBlock  runs its transactions in order over the values that were read for the plan
//   the engine    prepares the result
//
// The first two are pure, and their results do not depend on the number of workers.

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/worker_pool.h"
#include "settlement/block.h"
#include "settlement/transaction.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// A slot is the index of a key among the distinct keys of a block.
using Slot = std::uint32_t;

struct BlockPlan {
  // A run of consecutive transactions: the unit of parallel work.
  struct Part {
    std::vector<Transaction> transactions;
    // Each transaction's keys in turn: its client's, if any, then its operation's in order.
    ByteList keys;
    std::vector<Slot> slots;  // For each of `keys`.
  };

  BlockPointer block;
  std::vector<Part> parts;
  std::vector<Hash> key_hashes;        // By slot, ascending.
  std::vector<std::string_view> keys;  // By slot.
  // The accounts and clients among `key_hashes`. Records are written without being read.
  std::vector<Hash> read_hashes;
  std::vector<Slot> read_slots;  // For each of read_hashes.
};

Result<BlockPlan> PlanBlock(BlockPointer block, WorkerPool& workers);

// It points into its plan, which must outlive it.
struct Execution {
  ByteList outcomes;
  ByteList events;
  ByteList write_sets;
  std::vector<Update> updates;
  // The updates' values point into this, or for records into the write sets.
  std::vector<std::uint64_t> big_endian_numbers;
};

// `values` are those of the plan's read_hashes before the block.
Result<Execution> ExecuteBlock(const BlockPlan& plan, std::span<const Value> values,
                               WorkerPool& workers);

struct AppliedBlock {
  BlockPointer block;
  Header header;
  ByteList outcomes;
};

// A block that is executed and not yet prepared. Its members point into each other, and
// preparing it needs its plan to be alive.
struct PendingBlock {
  BlockPointer block;
  Execution execution;
  ExecutedBlock executed;
};

// Reads and executes a block. Every earlier block must be prepared, but for `parent`, which
// another thread may be preparing meanwhile.
Result<std::unique_ptr<PendingBlock>> ExecuteNext(Engine& engine, const BlockPlan& plan,
                                                  const PendingBlock* parent);
Result<AppliedBlock> PrepareBlock(Engine& engine, const PendingBlock& pending);
// Both steps, for a block whose parent is prepared.
Result<AppliedBlock> ApplyBlock(Engine& engine, const BlockPlan& plan);

}  // namespace tallyfold
