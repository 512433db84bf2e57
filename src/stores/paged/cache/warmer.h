#pragma once

// Fills the cache after a start. Left to the traffic, each bucket would be a read of its own on the
// path of a commit. Here they are read in runs, beside the commits: all of them if they fit whole,
// and otherwise for the sake of their hot keys.

#include <atomic>
#include <cstddef>
#include <memory>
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
  void ReadHotKeys(Shard& shard);

  std::atomic<bool> stopping_ = false;
  std::atomic<std::size_t> next_shard_ = 0;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold::paged
