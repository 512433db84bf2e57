#pragma once

// Fills the cache after a start. Left to the traffic, each bucket would be a read of its own on the
// path of a commit. Here they come beside the commits: from all the pages, in runs, if they fit
// whole, and otherwise from the files of hot keys. It also reads what the start left unread of the
// tree and of the base's indexes.

#include <atomic>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "stores/paged/shard.h"
#include "tallyfold/runtime.h"

namespace tallyfold::paged {

class Warmer {
 public:
  // The shards have been resumed or loaded, and must outlive it.
  Warmer(const StateOptions& options, Shards shards);
  // Waits for the reads that are under way.
  ~Warmer() { stopping_ = true; }

 private:
  // Returns false if they turn out not to fit.
  bool ReadWhole(Shard& shard);
  void ReadHotFiles(Shard& shard);
  // Those that were saved whole, for as long as the cache has room.
  void ReadPagesOf(Shard& shard, std::span<const Hash> key_hashes);

  std::atomic<bool> stopping_ = false;
  std::atomic<std::size_t> next_shard_ = 0;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold::paged
