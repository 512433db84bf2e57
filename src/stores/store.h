#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "log/log.h"
#include "log/progress.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// One of the 22 writers of a commit. Its owner stages each version in memory, in order, and the
// engine drives the rest through this interface, from one list.
class Store {
 public:
  virtual ~Store() = default;

  // "transactions", "events", "write_sets", "merkle", "accumulator", "metadata", or "state_00"
  // to "state_15".
  virtual const std::string& name() const = 0;

  using Standing = Log::Standing;
  using Found = Log::Found;
  // Read-only. Compares the store with the progress that the overall marker holds for it.
  virtual Result<Found> Examine(const std::optional<Progress>& marked) = 0;

  // Durably drops everything after `keep`, or everything, and readies the store for writing.
  virtual Status Cut(const std::optional<Progress>& keep) = 0;

  // Writes and syncs every staged version up to `version`. It may run while later versions are
  // staged. After an error the store takes no more writes.
  virtual Status Flush(Version version) = 0;

  // The progress at the end of a version that is staged or flushed, and not yet released.
  virtual Progress ProgressAt(Version version) const = 0;
  // Says that the overall marker for `version` is durable, so earlier progress can be forgotten.
  virtual void Release(Version version) = 0;

  // Null if the store keeps no log, in which case its layout is never sealed.
  virtual Log* commit_log() { return nullptr; }

  // The size of all the store's files. Any thread may call it, and it does no I/O.
  virtual std::uint64_t disk_bytes() const { return 0; }
};

}  // namespace tallyfold
