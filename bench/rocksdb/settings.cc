#include "bench/rocksdb/settings.h"

#include <rocksdb/cache.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <cstdarg>
#include <memory>

#include "tallyfold/types.h"

namespace tallyfold::rocks {
namespace {

constexpr std::uint64_t kKiB = 1 << 10;
constexpr std::uint64_t kMiB = 1 << 20;

// For compactions, and for versions that are not yet written.
constexpr std::uint64_t kWorkingBytes = 128 * kMiB;
// Shares of the other memory.
constexpr std::uint64_t kRecordCachePercent = 50;
constexpr std::uint64_t kBlockCachePercent = 15;
constexpr std::uint64_t kShardMemtablesPercent = 12;
constexpr std::uint64_t kMerkleMemtablesPercent = 12;
constexpr int kMemtablesPerDatabase = 3;

// Errors reach the caller as statuses, and a read-only open must not write a log file.
class SilentLogger final : public rocksdb::Logger {
 public:
  using rocksdb::Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options DatabaseOptions(std::uint64_t memtables_bytes, std::size_t threads) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.info_log = std::make_shared<SilentLogger>();
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.max_file_opening_threads = 1;
  options.max_background_jobs = static_cast<int>(std::max<std::size_t>(2, threads));
  // The first error latches, and the engine reopens the stores (C4).
  options.max_bgerror_resume_count = 0;
  options.avoid_flush_during_shutdown = true;

  options.use_direct_reads = true;
  options.use_direct_io_for_flush_and_compaction = true;
  options.compaction_readahead_size = 256 * kKiB;
  // Records are mostly hashes, which do not compress.
  options.compression = rocksdb::kNoCompression;

  // Each database has one writer whose batches are sorted, which the serial memtable rewards.
  options.allow_concurrent_memtable_write = false;
  options.max_write_buffer_number = kMemtablesPerDatabase;
  options.write_buffer_size =
      std::clamp(memtables_bytes / kMemtablesPerDatabase, 256 * kKiB, 128 * kMiB);
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = std::max(8 * options.write_buffer_size, 64 * kMiB);
  options.target_file_size_base = 32 * kMiB;
  // The tree names the exact key of every record that is read, so lookups never miss.
  options.optimize_filters_for_hits = true;
  return options;
}

}  // namespace

Settings SettingsFor(std::uint64_t memory_bytes, std::size_t threads) {
  const std::uint64_t shared_bytes = memory_bytes - std::min(kWorkingBytes, memory_bytes / 3);
  const auto share = [&](std::uint64_t percent) { return shared_bytes * percent / 100; };
  Settings settings{.shard = DatabaseOptions(share(kShardMemtablesPercent) / kShardCount, threads),
                    .merkle = DatabaseOptions(share(kMerkleMemtablesPercent), threads),
                    .record_cache_bytes = share(kRecordCachePercent)};
  // Memtables gain nothing past a certain size, so the cache gets what they leave.
  const std::uint64_t merkle_bytes = kMemtablesPerDatabase * settings.merkle.write_buffer_size;
  settings.record_cache_bytes +=
      std::max(share(kMerkleMemtablesPercent), merkle_bytes) - merkle_bytes;

  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(share(kBlockCachePercent));
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.checksum = rocksdb::kXXH3;
  // Node keys start with their version, so Merkle files never overlap and need no filter.
  settings.merkle.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));

  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.partition_filters = true;
  settings.shard.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  settings.shard.memtable_whole_key_filtering = true;
  settings.shard.memtable_prefix_bloom_size_ratio = 0.02;
  return settings;
}

}  // namespace tallyfold::rocks
