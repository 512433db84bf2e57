#pragma once

// Keeps a writer to the directories that it began with (H7).
//
// A path outlasts what it leads to. Once a volume is unmounted, or another is mounted over it, the
// same path names a directory that nobody has locked or looked into. So this layer notes which
// directory each guarded path led to, and refuses any change at or under a path that has come to
// lead elsewhere. Reads pass.
//
// A refusal is kIo, since callers take kNotFound for a file that is already gone. Check gives the
// answer for an operator, and a writer calls it before it claims success.

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "disk/forwarding_disk.h"

namespace tallyfold {

// Any thread may call it.
class GuardedDisk final : public ForwardingDisk {
 public:
  using ForwardingDisk::ForwardingDisk;

  // Locks a directory, and guards it until the result is destroyed.
  Result<std::unique_ptr<DirectoryLock>> Hold(const std::string& directory);
  // The same without the lock.
  Result<std::unique_ptr<DirectoryLock>> Watch(const std::string& directory);
  // kNotFound, with the way back, unless every guarded path still leads to its directory.
  Status Check();

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Status Remove(const std::string& path) override;
  Status Rename(const std::string& from, const std::string& to) override;
  Status CreateDirectory(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  // What this layer holds, it holds for its users too, so their locks on it succeed.
  Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) override;

 private:
  struct Guarded {
    std::string directory;
    FileId id;
    bool locked = false;
  };
  struct Handle;

  Result<std::unique_ptr<DirectoryLock>> Guard(const std::string& directory, bool locks);
  std::vector<Guarded> AllGuarded();
  Status Admit(const std::string& path);

  std::mutex mutex_;
  std::vector<std::weak_ptr<const Guarded>> guarded_;  // Guarded by mutex_.
};

}  // namespace tallyfold
