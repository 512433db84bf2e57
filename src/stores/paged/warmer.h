#pragma once

// Reads every bucket into the cache after a start, if they all fit. Left to the traffic, each would
// be a read of its own on the path of a commit. Here they are read in runs, beside the commits.

#include <atomic>
#include <memory>

#include "stores/paged/shard.h"
#include "tallyfold/runtime.h"

namespace tallyfold::paged {

class Warmer {
 public:
  // The shards have been resumed or loaded, and must outlive it.
  Warmer(Runtime& runtime, Shards shards);
  // Waits for the reads that are under way.
  ~Warmer() { stopping_ = true; }

 private:
  // Returns false if the other shards are not worth trying.
  bool Warm(Shard& shard);

  std::atomic<bool> stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold::paged
