#pragma once

// What an engine gives to the one who fills the gaps in its history: a place for new files, a way
// to publish them, and the shares of time, memory and space that commits can spare (H4). It uses no
// store, so a rollback may run beside it.

#include <atomic>
#include <functional>
#include <memory>

#include "engine/history/older.h"
#include "engine/sealing/missing_marks.h"
#include "engine/sealing/pace.h"

namespace tallyfold {

class Lifecycle;

// The engine must outlive it. Any thread may call it, but for Hurry.
class Intake {
 public:
  Intake(Lifecycle& lifecycle, std::function<bool()> stopped);

  const EngineOptions& options() const { return site_.options; }
  // Files that are written here and never published are removed after this has been destroyed.
  const sealed::Workshop& workshop() { return drafts_.workshop(); }
  Status Publish(OlderBatch batch);
  // These three are for versions that the engine holds already.
  Result<std::vector<MissingMarks>> FindMissingMarks() const;
  Result<sealed::Catalog> FilesOf(std::uint64_t range) const;
  Status PublishMarks(const sealed::ListedFile& file);
  // Gives up all that has been written and not published.
  void EndDrafts() { site_.lost_files.EndDrafts(&drafts_); }
  // For the map of the engine's history, which says whether a gap may yet close.
  void NoteSearch(VersionSpan versions, bool was_in_vain) {
    site_.lost_files.NoteSearch(versions, was_in_vain);
  }

  // The memory for one thread's work.
  std::uint64_t share_bytes() const { return memory_bytes_ / most_threads_; }
  // More memory, until the result is destroyed. Commits may wait for it, so it must not be held
  // during a request to a source.
  Result<std::shared_ptr<void>> Borrow(std::uint64_t bytes);

  // These are as in BackgroundPace.
  WorkerPool* Hurry() { return pace_.Hurry(most_threads_); }
  Status Yield();
  // Says that the time since Yield was spent waiting, and earns no rest.
  void HasWaited() { pace_.EndRest(); }

  // kDiskFull unless the space that is left to commits would outlast so many more bytes.
  Status CheckRoom(std::uint64_t more_bytes) { return ShareOfRoom(more_bytes).status(); }
  // The same, but it gives one thread's share of what would then be spare.
  Result<std::uint64_t> ShareOfRoom(std::uint64_t more_bytes);

 private:
  Lifecycle& lifecycle_;
  const Site& site_;
  const std::function<bool()> stopped_;
  const std::uint64_t memory_bytes_;
  const std::uint64_t most_threads_;
  BackgroundPace pace_;
  std::atomic<int> loans_ = 0;
  Drafts drafts_{site_, [this] { return !Yield().ok(); }};
};

}  // namespace tallyfold
