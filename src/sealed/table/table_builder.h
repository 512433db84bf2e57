#pragma once

// Sorts the write sets of a range of versions into each shard's entries. It holds them all in
// memory, so the caller bounds the range by `memory_bytes`, and merges tables to get longer ones.
//
// One thread at a time may add. After the last Add, threads may write different shards at once.

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "sealed/table/table.h"

namespace tallyfold::sealed {

class TableBuilder {
 public:
  // Each version is added once. If a write set is malformed, it adds nothing and is kCorrupt.
  Status Add(Version version, const ByteList& write_sets);
  void Add(const Entry& entry);
  std::size_t memory_bytes() const;

  // Adds the shard's entries to `out` in order, and forgets them.
  Status Drain(std::size_t shard, TableWriter& out);

 private:
  // Entries are kept packed and without their hashes, since a longer range needs fewer syncs and
  // merges.
  struct Shard {
    std::vector<ByteSink> chunks;
    std::size_t open_chunk = 0;  // The one that takes short rows.
    std::size_t room_bytes = 0;  // In that.
    std::size_t chunk_bytes = 0;
    std::size_t row_count = 0;
  };

  std::optional<Version> first_;  // That was added.
  ByteSink packed_;               // Scratch for one entry.
  std::array<Shard, kShardCount> shards_;
};

}  // namespace tallyfold::sealed
