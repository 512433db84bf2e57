#pragma once

#include <cstdint>
#include <string>

#include "engine/site.h"

namespace tallyfold {

// A file of zeros that makes a full disk stop commits before it stops recovery (C6). It is given
// up when the disk fills, so that recovery and pruning have room, and no block is prepared until
// it is back. One thread at a time may call it.
class Reserve {
 public:
  explicit Reserve(const Site& site);

  bool held() const { return held_; }
  // kDiskFull unless as much again would still be free afterwards.
  Status Take();
  Status Release();
  // Keeps the reserve if the volume that filled up is not the one that holds it.
  Status ReleaseIfNeeded();

 private:
  Status Write();

  const Site& site_;
  const std::string path_;
  const std::uint64_t size_bytes_;
  bool held_ = false;
};

}  // namespace tallyfold
