#pragma once

// Loads the bases of all the shards. A large shard is read back from the disk (S3) as soon as it is
// whole, by the thread that brought its last chunk, so that this overlaps with loading the others.
// Only the chunks outlast a crash: the next Begin undoes the rest.

#include <array>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>

#include "stores/paged/shard.h"

namespace tallyfold::paged {

// Any thread may call it, but all calls of one step end before the next step begins.
class BaseLoad {
 public:
  // A smaller shard takes milliseconds to read back, and waits for Finish.
  static constexpr std::uint64_t kLargeShardBytes = 8 << 20;

  // Returns the shard's chunks that are already durable.
  Result<std::vector<Prefix>> Begin(Shard& shard, Version version);
  Status Add(Shard& shard, const Prefix& prefix, const EntryList& entries);
  // Only this reports a shard that does not read back, however early that was found.
  Status Finish(Shard& shard);

 private:
  struct ShardLoad {
    std::set<Prefix> durable;  // Two halves are kept as their whole.
    std::uint64_t added_bytes = 0;
    std::optional<Status> read_back;  // Set from when that begins.

    // Says whether the shard is now whole.
    bool Note(Prefix prefix);
  };

  ShardLoad& LoadOf(const Shard& shard) { return loads_[shard.place().bits >> (64 - kShardBits)]; }

  std::mutex mutex_;
  std::array<ShardLoad, kShardCount> loads_;  // Guarded by mutex_.
};

}  // namespace tallyfold::paged
