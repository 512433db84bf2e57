#pragma once

// The bound that a stub keeps and that replicas size their memory by, and the one way in which both
// answer a Want.

#include <algorithm>
#include <cstddef>
#include <functional>
#include <vector>

#include "protocol/wire.h"
#include "settlement/block_limit.h"

namespace tallyfold {

// A stub cuts no block while this much is ordered and not yet acknowledged.
inline constexpr std::size_t kWindowVersions = 64;
inline constexpr std::size_t kWindowBytes = std::size_t{8} << 20;
// Where every member has the memory, the window may hold more, and a slow commit then still carries
// a high rate. A transfer costs over 16 times its size, so its cost is the tighter bound.
inline std::size_t WindowBytesUnder(const BlockLimit& limit) {
  return std::clamp<std::size_t>(limit.shared_cost_bytes() / 16, kWindowBytes, 3 * kWindowBytes);
}
// An answer to a Want ends with the block that brings it to this size.
inline constexpr std::size_t kSupplyBytes = std::size_t{1} << 20;

// Roughly the memory that transactions take.
inline std::size_t ListBytes(const ByteList& list) {
  return list.bytes().size() + list.size() * sizeof(std::size_t);
}
inline std::size_t BlockBytes(const Block& block) {
  return sizeof(Block) + ListBytes(block.transactions);
}

// The wanted blocks that `find` has, newest first, as many as suit one message.
inline std::vector<BlockPointer> GatherWanted(
    const wire::Want& want, const std::function<BlockPointer(const wire::BlockId&)>& find) {
  std::vector<BlockPointer> blocks;
  std::size_t bytes = 0;
  for (wire::BlockId id = want.block; id.version > want.above && bytes < kSupplyBytes;) {
    BlockPointer block = find(id);
    if (block == nullptr) break;
    id = wire::ParentOf(*block);
    bytes += BlockBytes(*block);
    blocks.push_back(std::move(block));
  }
  return blocks;
}

}  // namespace tallyfold
