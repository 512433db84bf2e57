#pragma once

// Files that were merged before a size was set may each hold many times that size. Pruning frees
// only whole files, so once it has passed most of one, this step writes the rest again from the
// records, as if the file had been lost (repair/remake.h). Marks are copied.

#include <functional>
#include <span>

#include "engine/sealing/pace.h"
#include "engine/sealing/publisher.h"
#include "engine/sealing/room.h"

namespace tallyfold {

// For the sealer's thread.
class Trimmer {
 public:
  // Runs long work that writes drafts, and meanwhile drops none of these files.
  using Runner =
      std::function<Status(std::span<const sealed::ListedFile>, const std::function<Status()>&)>;
  Trimmer(StoreSet& stores, const sealed::Workshop& workshop, Publisher& publisher,
          BackgroundPace& pace, const SealingRoom& room, Runner run)
      : stores_(stores),
        workshop_(workshop),
        publisher_(publisher),
        pace_(pace),
        room_(room),
        run_(std::move(run)) {}

  // Whether so much of a file lies below `first` that the rest is worth writing again.
  static bool IsOverdue(const EngineOptions& options, const sealed::ListedFile& file, Version first);

  // Trims one file at most, and says whether it did.
  Result<bool> Step(std::uint64_t memory_bytes);

 private:
  Result<sealed::ListedFile> Write(const sealed::Catalog& catalog, const sealed::ListedFile& file, Version first,
                    std::uint64_t memory_bytes);

  StoreSet& stores_;
  const sealed::Workshop& workshop_;
  Publisher& publisher_;
  BackgroundPace& pace_;
  const SealingRoom& room_;
  const Runner run_;
};

}  // namespace tallyfold
