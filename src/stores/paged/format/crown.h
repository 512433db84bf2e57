#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "merkle/sparse_tree.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// The top of the tree at one version, down to the shards' roots. Those 16 are the version's frame
// in the Merkle store.
class Crown {
 public:
  explicit Crown(std::span<const Subtree, kShardCount> shard_roots);
  static Result<Crown> Decode(std::string_view frame);
  std::string Encode() const;

  const Hash& root() const { return nodes_[1].hash; }
  const Subtree& shard(std::size_t index) const { return nodes_[kShardCount + index]; }
  // The node beside the way to a shard, `depth` levels down, from 1 to kShardBits.
  const Subtree& sibling(std::size_t shard, std::size_t depth) const {
    return nodes_[((kShardCount + shard) >> (kShardBits - depth)) ^ 1];
  }

 private:
  std::array<Subtree, 2 * kShardCount> nodes_;  // The children of node N are 2N and 2N + 1.
};

}  // namespace tallyfold::paged
