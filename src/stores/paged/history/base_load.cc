#include "stores/paged/history/base_load.h"

#include <utility>

#include "base/check.h"

namespace tallyfold::paged {

bool BaseLoad::ShardLoad::Note(Prefix prefix) {
  while (prefix.length > kShardBits) {
    const Prefix parent = Prefix::Of(prefix.bits, prefix.length - 1);
    if (durable.erase(parent.Child(!prefix.bits.Bit(parent.length))) == 0) break;
    prefix = parent;
  }
  durable.insert(prefix);
  return prefix.length == kShardBits;
}

Result<std::vector<Prefix>> BaseLoad::Begin(Shard& shard, Version version) {
  TF_ASSIGN(std::vector<Prefix> chunks, shard.BeginLoad(version));
  const std::lock_guard lock(mutex_);
  ShardLoad& load = LoadOf(shard) = {};
  for (const Prefix& prefix : chunks) load.Note(prefix);
  return chunks;
}

Status BaseLoad::Add(Shard& shard, const Prefix& prefix, const EntryList& entries) {
  ShardLoad& load = LoadOf(shard);
  Status status = shard.LoadChunk(prefix, entries);
  {
    const std::lock_guard lock(mutex_);
    // The shard was whole already, and takes no more chunks.
    if (load.read_back) return {};
    TF_TRY(status);
    load.added_bytes += entries.keys.bytes().size() + entries.values.bytes().size();
    if (!load.Note(prefix) || load.added_bytes < kLargeShardBytes) return {};
    load.read_back = Error(Code::kInvalid, "a chunk is still being loaded");
  }
  status = shard.FinishLoad();
  const std::lock_guard lock(mutex_);
  load.read_back = status;
  return status.code() == Code::kCorrupt ? Status() : status;
}

Status BaseLoad::Finish(Shard& shard) {
  std::unique_lock lock(mutex_);
  const ShardLoad load = std::exchange(LoadOf(shard), {});
  lock.unlock();
  return load.read_back ? *load.read_back : shard.FinishLoad();
}

}  // namespace tallyfold::paged
