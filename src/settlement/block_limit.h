#pragma once

// What a block costs the members that commit it, and the most that a network lets one cost.
//
// The cost is an estimate, from above, of the memory that the block takes on its way through one
// validator. It depends on nothing but the transactions' bytes, and is at most the sum of their
// costs. The limit is checked only before ordering, so changing it changes no root, and whatever is
// in a ledger replays.

#include <cstddef>
#include <cstdint>
#include <set>
#include <string_view>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// A value is held as a submission, a block, write sets and three frames.
inline constexpr std::uint64_t kCostPerValueByte = 6;

struct BlockCost {
  std::uint64_t keys = 0;  // Each mention of a key of the state.
  std::uint64_t memory_bytes = 0;
  // The part of that for owners and opened supplies. Earlier releases ordered blocks without it.
  std::uint64_t owner_bytes = 0;

  BlockCost& operator+=(const BlockCost& other);
};

struct Transaction;

// Adds up the cost of one block's transactions, whose bytes must outlive it.
class CostMeter {
 public:
  void Add(const Transaction& transaction);
  const BlockCost& total() const { return total_; }

 private:
  BlockCost total_;
  std::set<std::string_view> asked_;  // The prefixes whose owners have been counted.
  std::string_view last_asset_;
};

// Bytes that are no transaction cost nothing. CheckBlock refuses those.
BlockCost CostOf(std::string_view transaction);
BlockCost CostOf(const ByteList& transactions);

class BlockLimit {
 public:
  // With this much, 100,000 transfers fit in one block, and so do 64 MiB of values.
  static constexpr std::uint64_t kUsualMemoryBytes = 512 << 20;

  BlockLimit() = default;
  // The limit of a network whose members each have this much memory or more.
  explicit BlockLimit(std::uint64_t least_memory_bytes) : least_memory_bytes_(least_memory_bytes) {}

  std::uint64_t least_memory_bytes() const { return least_memory_bytes_; }
  std::uint64_t cost_bytes() const;
  // Blocks up to this cost may be joined, or be under way together. A dearer one goes alone.
  std::uint64_t shared_cost_bytes() const { return cost_bytes() / 4; }
  // Whether a block of this size is dearer than that, whatever it holds.
  bool IsSurelyDear(std::uint64_t block_bytes) const { return block_bytes > most_bytes() / 4; }

  // No block within the limit has more of these, so a reader may stop at them before it parses.
  std::uint64_t most_keys() const;
  std::uint64_t most_bytes() const;

  // kInvalid, with the memory that such a block needs.
  Status Check(const BlockCost& cost) const;
  // Whether a block that is in a ledger may be run in this memory. The highest limit takes any.
  bool TakesOrdered(const BlockCost& cost) const;

 private:
  std::uint64_t least_memory_bytes_ = kUsualMemoryBytes;
};

}  // namespace tallyfold
