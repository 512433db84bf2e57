#pragma once

// The disk space that sealed files may take. Commits come first (H4).

#include <cstdint>

#include "engine/store_set.h"

namespace tallyfold {

// The smallest files of a range, marks included, take this much. A range must free more.
inline constexpr std::uint64_t kLeastRoomBytes = 384 << 10;
// A range takes this much room for each byte of its memory.
inline constexpr std::uint64_t kRoomPerRangeByte = 3;

// Any thread may call it.
class SealingRoom {
 public:
  SealingRoom(const StoreSet& stores, const sealed::Workshop& workshop)
      : site_(stores.site()), stores_(stores), workshop_(workshop) {}

  Result<std::uint64_t> ToSeal() const;
  // For work that frees nothing: whether every folder would keep the space that is left to commits.
  Result<bool> Has(std::uint64_t more_bytes) const;

 private:
  const Site& site_;
  const StoreSet& stores_;
  const sealed::Workshop& workshop_;
};

}  // namespace tallyfold
