#pragma once

// What a node looks for in a block before it logs or runs it (A14).

#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/genesis.h"
#include "settlement/block_limit.h"

namespace tallyfold {

// A third of the life of the supplied clients' signatures, so no tick ends one that is new.
inline constexpr std::uint64_t kMostTickLeadMs = 20'000;

// So many validators leave no quorum without them. Their votes back a block, and their objections
// end a term.
inline std::size_t BlockingCount(const Genesis& genesis) {
  return genesis.validators.size() - genesis.quorum() + 1;
}

struct BlockFindings {
  // Otherwise nobody can run it, so nobody has voted for it.
  bool decodes = true;
  Status fault;  // It does not decode, or is past a limit.
  BlockCost cost;
  std::uint64_t latest_tick_ms = 0;

  // The fault, or else a tick that is far ahead of this clock.
  Status Judge(std::optional<std::uint64_t> clock_ms) const;
};

// Decodes each transaction once.
BlockFindings ExamineBlock(const ByteList& transactions, const BlockLimit& limit);

}  // namespace tallyfold
