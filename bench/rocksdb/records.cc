#include "bench/rocksdb/records.h"

#include <utility>

#include "base/check.h"

namespace tallyfold::rocks {

Records::Records(const StateOptions& options, const Settings& settings)
    : cache_(settings.record_cache_bytes) {
  databases_.push_back(std::make_unique<Database>(options, "merkle", settings.merkle));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    databases_.push_back(
        std::make_unique<Database>(options, fmt::format("state_{:02}", shard), settings.shard));
  }
}

Result<std::vector<std::string>> Records::Read(std::span<const RecordId> ids,
                                               RecordCache::Match match) {
  std::vector<std::string> records(ids.size());
  std::vector<std::size_t> misses;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if (!cache_.Find(ids[i], match, records[i])) misses.push_back(i);
  }
  for (std::size_t begin = 0, end = 0; begin < misses.size(); begin = end) {
    Database& database = DatabaseOf(ids[misses[begin]]);
    ByteList keys;
    for (; end < misses.size() && &DatabaseOf(ids[misses[end]]) == &database; ++end) {
      PutRecordKey(keys.buffer(), ids[misses[end]]);
      keys.EndItem();
    }
    TF_ASSIGN(std::vector<std::string> values, database.MultiGet(keys));
    for (std::size_t i = 0; i < values.size(); ++i) {
      const std::size_t index = misses[begin + i];
      cache_.Insert(ids[index], values[i]);
      records[index] = std::move(values[i]);
    }
  }
  return records;
}

Result<std::string> Records::Read(const RecordId& id) {
  std::string bytes;
  if (cache_.Find(id, RecordCache::Match::kExact, bytes)) return bytes;
  TF_ASSIGN(bytes, DatabaseOf(id).Get(RecordKey(id)));
  cache_.Insert(id, bytes);
  return bytes;
}

Result<Node> Records::ReadNode(const RecordId& id) {
  TF_ASSIGN(const std::string bytes, Read(id));
  return DecodeNode(bytes);
}

}  // namespace tallyfold::rocks
