#pragma once

// Sorts the write sets of a range of versions into each shard's entries. It holds them all in
// memory, so the caller bounds the range by `memory_bytes`, and merges tables to get longer ones.
//
// One thread at a time may add. After the last Add, threads may write different shards at once.

#include <array>
#include <cstddef>
#include <string>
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
  struct Row {
    Position position;
    std::size_t offset = 0;  // In `bytes`, of the key and then the value.
    std::uint32_t key_bytes = 0;
    std::optional<std::uint32_t> value_bytes;
  };
  struct Shard {
    std::vector<Row> rows;
    std::string bytes;
  };

  std::array<Shard, kShardCount> shards_;
};

}  // namespace tallyfold::sealed
