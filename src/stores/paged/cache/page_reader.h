#pragma once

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

struct LoadOptions {
  bool cache = true;  // A scan leaves the cache alone.
  std::size_t gap_bytes = 0;
  WorkerPool* workers = nullptr;  // Shares the hashing. The reads are always the caller's.
};

// Gives each handle its bucket. The handles may belong to any shards of one disk. What is taken
// from a page is hashed and compared with the root that the tree holds for it, so an entry that is
// wrong under a valid checksum is never used. Either all the handles are of reservations or none
// is, and the buckets of those go only to the cache.
Status LoadBuckets(Disk& disk, std::span<BucketHandle* const> handles, const LoadOptions& options);
Status LoadBuckets(Disk& disk, std::span<BucketHandle> handles, const LoadOptions& options);

// For the tree's writer. Locates the buckets of these updates, and loads any that it must.
Result<Located> LoadAndLocate(Disk& disk, Tree& tree, std::span<const Update> updates,
                              std::size_t gap_bytes);

// The entry for each hash, from sources whose handles are loaded. A key that has none gets a
// deleted entry with no history. Inline values are not hashed.
std::vector<Entry> FindEntries(std::span<const Hash> key_hashes, const KeySources& found);

}  // namespace tallyfold::paged
