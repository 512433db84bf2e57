#pragma once

// Which subtrees of a snapshot are still to be fetched. No I/O.

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/types.h"

namespace tallyfold {

// The largest subtrees under `within` that no prefix in `done` touches, from left to right.
std::vector<Prefix> Uncovered(const Prefix& within, std::span<const Prefix> done);

// The part of all key hashes that lie under the prefix.
double ShareOf(const Prefix& prefix);

// "chunk-", the prefix's bits in hex, "-", and its length: "chunk-a4-6" for the bits 101001.
std::string NameOf(const Prefix& prefix);
std::optional<Prefix> PrefixNamed(std::string_view name);

// Hands out each missing subtree once. One thread at a time may use it.
class ChunkPlan {
 public:
  explicit ChunkPlan(std::span<const Prefix> done);

  // The shards take turns, so that writes spread over their files. Within a shard the smallest
  // subtree goes first, which keeps the plan to a few prefixes for each level of the tree.
  std::optional<Prefix> Take();
  // Of a prefix that was taken, only `part` came. The rest is missing again.
  void Reopen(const Prefix& taken, const Prefix& part);

  bool empty() const;
  // The ShareOf all that can be taken.
  double share() const;

 private:
  void Add(const std::vector<Prefix>& ascending);

  std::array<std::vector<Prefix>, kShardCount> missing_;  // The next to take is at the back.
  std::size_t next_shard_ = 0;
};

}  // namespace tallyfold
