#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "disk/fault.h"
#include "disk/tracked_file.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// The names under the fault disk. It changes them on the disk underneath, and remembers each
// change until its directory is synced, so that a power cut can undo any subset. Changes to one
// name keep their order, and a rename is atomic. Any thread may call any method.
class TrackedNames {
 public:
  explicit TrackedNames(Disk& base) : base_(base) {}

  // All who open one file share its tracking.
  Result<std::shared_ptr<TrackedFile>> Open(const std::string& path);

  Status CreateFile(const std::string& path);
  Status CreateDirectory(const std::string& path);
  Status Remove(const std::string& path);
  Status Rename(const std::string& from, const std::string& to);
  Status SyncDirectory(const std::string& path);

  // Settles the contents of every file, and then the names.
  Status LosePower(Survival survival, std::mt19937_64& random);
  // Stops tracking the file if it is durable and nobody has it open.
  void Close(const std::string& path);
  // Stops tracking every durable file.
  void CloseAll();

 private:
  struct Change {
    enum class Kind : std::uint8_t { kCreate, kRemoveFile, kRemoveDirectory, kRename };
    Kind kind = Kind::kCreate;
    std::string path;
    std::string old_path;  // Of a rename, and otherwise the same as `path`.
    // The file that had `path` before. Being open keeps its bytes.
    std::shared_ptr<TrackedFile> displaced;

    // Whether this change was made under one of the other's names, or to one of them.
    bool Precedes(const Change& later) const;
  };

  Result<std::shared_ptr<TrackedFile>> OpenLocked(const std::string& path);
  void MovePaths(const std::string& from, const std::string& to);
  Status Undo(const Change& change);

  Disk& base_;
  std::mutex mutex_;                                           // Guards all below.
  std::map<std::string, std::shared_ptr<TrackedFile>> files_;  // Open or not durable.
  std::vector<Change> changes_;                                // Oldest first.
};

}  // namespace tallyfold
