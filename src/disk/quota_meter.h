#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "disk/fault.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// A file's size, less the holes that have been punched in it if it is a segment of a log.
Result<std::uint64_t> ChargedBytes(File& file);

// Keeps what lies under a directory within a quota. A file counts at its size. Any thread may
// call it.
class QuotaMeter {
 public:
  // Takes up the quota in `saved_path`, if that is given and exists.
  QuotaMeter(Disk& base, std::string root, std::string saved_path);

  // Nothing may change the files during these three.
  Status Set(const Quota& quota);
  Status Recount();
  Result<Quota> Measure() const;

  // Grants as much of `wanted` as fits.
  std::uint64_t TakeBytes(std::uint64_t wanted);
  bool TakeInode();
  void GiveBack(std::uint64_t bytes, std::uint64_t inodes);
  std::uint64_t free_bytes() const;

 private:
  Disk& base_;
  const std::string root_;
  const std::string saved_path_;
  mutable std::mutex mutex_;  // Guards all below.
  Quota quota_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t used_inodes_ = 0;
};

}  // namespace tallyfold
