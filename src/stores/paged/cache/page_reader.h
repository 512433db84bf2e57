#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "base/worker_pool.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

template <typename T>
std::vector<T*> PointersTo(std::span<T> items) {
  std::vector<T*> pointers;
  pointers.reserve(items.size());
  for (T& item : items) pointers.push_back(&item);
  return pointers;
}

std::vector<std::uint64_t> TopsOf(std::span<const Hash> hashes);

struct LoadOptions {
  bool cache = true;  // A scan leaves the cache alone.
  std::size_t gap_bytes = 0;
  WorkerPool* workers = nullptr;  // Shares the hashing. The reads are always the caller's.
  // A bucket whose delta grows while its page is read is then loaded as it is by then.
  bool follow_tip = false;
};

// Gives each handle its bucket. The handles may belong to any shards of one disk. Each page is
// hashed and compared with the root that the tree holds for it, so a page that is wrong under a
// valid checksum is never used.
Status LoadBuckets(Disk& disk, std::span<BucketHandle* const> handles, const LoadOptions& options);
Status LoadBuckets(Disk& disk, std::span<BucketHandle> handles, const LoadOptions& options);

// The two steps of that, for a scan that wants only some of the buckets. The handles have none yet,
// and are in the order of their pages. Nothing in a body can be trusted until it is adopted.
Result<std::vector<std::string>> ReadBodies(Disk& disk, std::span<BucketHandle* const> handles);
Status AdoptBodies(std::span<BucketHandle* const> handles, std::span<const std::string> bodies);

// The entry for each hash, from the loaded bucket beside it. A key that has none gets a deleted
// entry with no history. Inline values are not hashed.
std::vector<Entry> FindEntries(std::span<const Hash> key_hashes,
                               std::span<const BucketHandle* const> handles);

}  // namespace tallyfold::paged
