#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

#include "merkle/sparse_tree.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

// The roots of the buckets on and beside the last old path that a shard rebuilt. The next path is
// often a neighbour's at the same version. Any thread may call it.
class LastBucketRoots {
 public:
  // By the bits and the depth of each bucket's place.
  using Roots = std::map<std::pair<std::uint64_t, std::uint8_t>, Subtree>;

  Roots At(Version version) const {
    const std::lock_guard lock(mutex_);
    return version == version_ ? roots_ : Roots();
  }
  void Keep(Version version, Roots roots) {
    const std::lock_guard lock(mutex_);
    version_ = version;
    roots_ = std::move(roots);
  }

 private:
  mutable std::mutex mutex_;
  Version version_{};  // Guarded by mutex_.
  Roots roots_;        // Guarded by mutex_.
};

}  // namespace tallyfold::paged
