#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bench/rocksdb/database.h"
#include "bench/rocksdb/format.h"
#include "bench/rocksdb/record_cache.h"
#include "bench/rocksdb/settings.h"

namespace tallyfold::rocks {

// The 17 databases behind the record cache. Any thread may read.
class Records {
 public:
  Records(const StateOptions& options, const Settings& settings);

  // The Merkle database, then the shards in order.
  std::span<const std::unique_ptr<Database>> databases() const { return databases_; }
  Database& merkle() { return *databases_.front(); }
  Database& shard(std::size_t index) { return *databases_.at(1 + index); }
  RecordCache& cache() { return cache_; }

  // Neighbours in `ids` that miss the cache and share a database are read together.
  Result<std::vector<std::string>> Read(std::span<const RecordId> ids, RecordCache::Match match);
  Result<std::string> Read(const RecordId& id);
  Result<Node> ReadNode(const RecordId& id);

 private:
  Database& DatabaseOf(const RecordId& id) {
    return id.is_entry() ? shard(ShardOf(id.path.bits)) : merkle();
  }

  std::vector<std::unique_ptr<Database>> databases_;
  RecordCache cache_;
};

}  // namespace tallyfold::rocks
