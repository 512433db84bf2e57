#pragma once

// The buckets that a shard's checkpoints saved of its cache (saved_bucket.h). Each checkpoint has a
// file, with its number, of those that had no good record yet. A bucket's newest record counts.
//
// They only spare reads, so any may be missing or damaged. Each names its checkpoint and the one
// before by their checksums, and a scan goes back from the checkpoint of a start for as long as the
// names agree.

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/files.h"

namespace tallyfold::paged {

// Any thread may call the const methods after Restored. One at a time may call the rest.
class HotFiles {
 public:
  struct Checkpoint {
    std::uint64_t number = 0;
    std::uint64_t checksum = 0;
  };

  explicit HotFiles(const FileFamily& checkpoints) : family_(HotFamilyOf(checkpoints)) {}

  void Restored(const Checkpoint& checkpoint) { restored_ = newest_ = checkpoint; }
  // Removes the files of later checkpoints, and learns of the rest. Needs no free space.
  Status RemoveLeftovers();
  // Takes over the files of another tree, only to remove them.
  void Succeed(const HotFiles& other) {
    for (const Stored& file : other.files_) Keep(file);
  }

  // It comes before its checkpoint, whose publishing makes its name durable. `started` is the files
  // of pages that are new since the one before. With no room for it, all are given up.
  Status Write(const Checkpoint& checkpoint, const FileSet& started, std::string_view buckets);
  Status RemoveBefore(std::uint64_t number);
  // The next file then follows none.
  Status GiveUp();

  // Goes through the files up to the restored checkpoint, newest first, until `visit` returns
  // false. The files of pages in `renewed` were started after those buckets were saved.
  using Visitor = std::function<bool(std::string_view buckets, const FileSet& renewed)>;
  void Scan(const Visitor& visit) const;
  std::uint64_t disk_bytes() const { return disk_bytes_; }

 private:
  struct Stored {
    std::uint64_t number;
    std::uint64_t size_bytes;
  };

  void Keep(const Stored& file);

  const FileFamily family_;
  std::optional<Checkpoint> restored_;
  std::optional<Checkpoint> newest_;
  std::deque<Stored> files_;  // Oldest first.
  std::atomic<std::uint64_t> disk_bytes_ = 0;
};

}  // namespace tallyfold::paged
