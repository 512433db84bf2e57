#pragma once

#include "merkle/ordered_block.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Checks every transaction and the limits of a block, naming the first transaction that fails.
Status CheckBlock(const ByteList& transactions);

// The part of that which is about the whole block. `bytes` are those that CheckTransaction counts.
Status CheckBlockSize(std::size_t transactions, std::size_t bytes);

struct Transaction;
// Fails if it names an asset that is too long for a network.
Status CheckNetworkAssets(const Transaction& transaction);

// What a network asks beyond CheckBlock, which they have passed. Only a stub makes ticks, a change
// comes alone, and a cover that will share a block must bring its whole batch.
Status CheckSubmitted(const ByteList& transactions, bool as_block);

// Fails if any of them needs later settlement rules than that number.
Status CheckUnderRules(const ByteList& transactions, std::uint64_t rules);

}  // namespace tallyfold
