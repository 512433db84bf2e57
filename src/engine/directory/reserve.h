#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/blocking_mutex.h"
#include "engine/site.h"

namespace tallyfold {

inline constexpr std::string_view kReserveName = "reserve";
std::uint64_t ReserveBytes(const EngineOptions& options);
// The part of it that sealing leaves to recovery and to catalogs.
std::uint64_t RecoveryBytes(const EngineOptions& options);
inline constexpr std::uint64_t kLeastRecoveryBytes = 32 << 10;

// A file of zeros that makes a full disk stop commits before it stops recovery (C6). It is given
// up when the disk fills, so that recovery and pruning have room, and no block is prepared until
// it is back. Any thread may call it.
class Reserve {
 public:
  explicit Reserve(const Site& site);

  bool held() const { return held_; }
  // kDiskFull unless as much again would still be free afterwards.
  Status Take();
  // Makes it at least this large from now on, as soon as there is room.
  Status Grow(std::uint64_t bytes);
  // Ceases to hold a reserve whose removal would no longer free its space: one that is gone, or
  // whose blocks a copy or a snapshot has come to share. Says whether it did.
  Result<bool> DropIfHollow();
  Status Release();
  // Keeps the reserve if the volume that filled up is not the one that holds it.
  Status ReleaseIfNeeded();

 private:
  Status Hold();
  Status Make();
  // Zero if there is no file.
  Result<std::uint64_t> OwnedBytes() const;

  const Site& site_;
  const std::string path_;
  BlockingMutex mutex_;
  std::uint64_t size_bytes_;      // Guarded by mutex_.
  std::uint64_t made_bytes_ = 0;  // Guarded by mutex_. The size of the file that is held.
  // Guarded by mutex_. It is below the size on a file system that only pretends to allocate.
  std::uint64_t owned_bytes_ = 0;
  std::atomic<bool> held_ = false;  // Changes under mutex_.
};

// Whether the path is free for a reserve: it holds nothing, or a file that starts with zeros.
Result<bool> IsMissingOrAReserve(Disk& disk, const std::string& path);

}  // namespace tallyfold
