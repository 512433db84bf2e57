#pragma once

// Executes a block in three steps, so that only the second must wait for the block before it:
//
//   PlanBlock     decodes it, verifies its signatures, and finds every key that it may touch
//   ExecuteBlock  runs its transactions in order over the values that were read for the plan
//   the engine    prepares the result
//
// The first two are pure, and their results do not depend on the number of workers.

#include <cstdint>
#include <deque>
#include <functional>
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
    // Each transaction's keys in turn, as ForEachKey lists them. From `first_shared_key` on come
    // those that any of the block's may consult: the rules, the time, owners and supplies.
    ByteList keys;
    std::size_t first_shared_key = 0;
    std::vector<Slot> slots;     // For each of `keys`.
    std::vector<Hash> contents;  // Of each payment in turn.
  };

  // What a cover's bytes and its batch's decide by themselves.
  struct CheckedCover {
    std::size_t index = 0;           // In the block.
    Outcome outcome = Outcome::kOk;  // Or kInvalid, or kUnauthorized.
    Sender start;                    // Of its batch.
    Slot client = 0;
  };

  BlockPointer block;
  Header earlier;
  std::vector<Part> parts;
  std::vector<CheckedCover> covers;    // In order.
  std::vector<Hash> key_hashes;        // By slot, ascending.
  std::vector<std::string_view> keys;  // By slot.
  // All of `key_hashes` but the records, which are written without being read.
  std::vector<Hash> read_hashes;
  std::vector<Slot> read_slots;  // For each of read_hashes.
  bool omits_owners =
      false;  // It has names with prefixes, and was made for a ledger with no registrar.
};

// `earlier` is any header before the block, for the two hashes that covers and changes sign.
// `has_registrar` is asked only if some name has a prefix. Without a registrar nothing is owned, so
// no owner is read.
Result<BlockPlan> PlanBlock(
    BlockPointer block, const Header& earlier, WorkerPool& workers,
    const std::function<Result<bool>()>& has_registrar = [] { return true; });
// The same for an engine's ledger, on its workers, by the rules of its newest prepared version.
// Those are not to be relied on if a change lies between that version and the block.
Result<BlockPlan> PlanBlock(BlockPointer block, Engine& engine, bool follows_a_change = false);

// It points into its plan, which must outlive it.
struct Execution {
  ByteList outcomes;
  ByteList events;
  ByteList write_sets;
  std::vector<Update> updates;
  // The values of the updates, which are empty for a deletion. Those of records are not here, and
  // point into the write sets.
  ByteList values;
};

// `values` are those of the plan's read_hashes before the block. It refuses a plan that omits
// owners if they show a registrar.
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

// The values of a plan's read_hashes. Each is as it was at `version`, or at some later one that is
// still before the plan's block.
struct Reads {
  Version version{};
  std::vector<Value> values;
};

// Executes consecutive blocks, which may have been read before those ahead of them were prepared.
// It remembers what the last few wrote, and lays that over the reads. For one thread.
class Executor {
 public:
  // For a ledger that has had no change.
  explicit Executor(WorkerPool& workers) : workers_(workers) {}
  // For the blocks after the engine's newest prepared version, on its workers.
  static Result<Executor> After(Engine& engine);

  // The reads are no older than the last call's, and every block since them has come through here.
  Result<std::unique_ptr<PendingBlock>> Execute(const BlockPlan& plan, Reads reads);

 private:
  // What one block wrote, but for records, in ascending order of key hash.
  struct Written {
    Version version{};
    std::vector<Hash> key_hashes;
    ByteList values;
  };

  WorkerPool& workers_;
  std::deque<Written> recent_;
  std::optional<Hash> validators_;  // The hash of `m/members`, which the next header names.
};

// Tells the engine what the block will cost. Call it before planning the block.
Status MakeRoomFor(Engine& engine, const Block& block);
// False for a block so small that, even if it is all keys, its cost is not worth finding.
bool MayNeedRoom(const Block& block);

// Prepares the next blocks as one run. See Engine::PrepareRun.
Result<std::vector<AppliedBlock>> PrepareBlocks(
    Engine& engine, std::span<const PendingBlock* const> pending,
    const std::function<void()>& on_room = [] {});
// Reads, executes and prepares a block whose parent is prepared.
Result<AppliedBlock> ApplyBlock(Engine& engine, const BlockPlan& plan);

}  // namespace tallyfold
