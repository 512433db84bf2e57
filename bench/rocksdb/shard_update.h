#pragma once

#include <cstdint>
#include <span>

#include "bench/rocksdb/records.h"
#include "tallyfold/block.h"

namespace tallyfold::rocks {

// What one version does to one shard and to the part of the tree above it.
struct ShardUpdate {
  Node::Child root;
  RecordList nodes;
  VersionWrites entries;
  std::int64_t added_keys = 0;
};

// Writes no database, but leaves the new records in the cache. Shards may run in parallel.
Result<ShardUpdate> UpdateShard(Records& records, Version version, std::size_t shard,
                                const Node::Child& old_root, std::span<const Update> updates);

// Appends a node to `nodes` and leaves it in the cache.
void AddNode(Records& records, const RecordId& id, const Node& node, RecordList& nodes);

}  // namespace tallyfold::rocks
