#pragma once

// Finds where two copies of a ledger part. This is for diagnosis, so it proves nothing that either
// side says.

#include <optional>
#include <string>
#include <vector>

#include "base/worker_pool.h"
#include "sync/source.h"

namespace tallyfold {

struct KeyDifference {
  std::size_t shard = 0;
  std::string key;
  Value here;
  Value there;
};

struct Difference {
  Version version{};
  // The sides may have parted earlier, in history that one of them no longer holds.
  bool is_oldest_shared = false;
  std::vector<std::string> stores;
  std::optional<std::size_t> first_transaction;
  std::vector<KeyDifference> keys;  // The first kMaxListedKeys.
};
inline constexpr std::size_t kMaxListedKeys = 20;

struct Comparison {
  Version newest_here{};
  Version newest_there{};
  std::optional<Difference> difference;
};

// Compares the versions that both sides hold.
Result<Comparison> CompareLedgers(Source& here, Source& there);

// A node that halts keeps nothing of the version that it disagreed on. This executes the other
// side's next block over `here`, writing nothing, and compares the results.
Result<std::optional<Difference>> CompareNextBlock(const Snapshot& here, Source& there,
                                                   WorkerPool& workers);

}  // namespace tallyfold
