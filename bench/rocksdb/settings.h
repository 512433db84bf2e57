#pragma once

#include <rocksdb/options.h>

#include <cstddef>
#include <cstdint>

namespace tallyfold::rocks {

// How the 17 databases are set up. They share one block cache, which also holds their indexes
// and filters, so that the cache, the memtables and the record cache bound the layout's memory.
struct Settings {
  rocksdb::Options shard;
  rocksdb::Options merkle;
  std::uint64_t record_cache_bytes = 0;
};

Settings SettingsFor(std::uint64_t memory_bytes, std::size_t threads);

}  // namespace tallyfold::rocks
