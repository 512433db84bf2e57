#include "disk/guarded_disk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

Status CheckSame(Disk& disk, const std::string& directory, const FileId& id, Code otherwise) {
  const Result<PathFacts> facts = disk.Stat(directory);
  if (facts.ok() && facts->id == id) return {};
  const Code code = facts.status().code();
  if (!facts.ok() && code != Code::kNotFound && code != Code::kInvalid) return facts.status();
  return Error(otherwise,
               "{} is no longer the directory that was opened: see that its volume is mounted, and "
               "restart",
               directory);
}

}  // namespace

struct GuardedDisk::Handle final : DirectoryLock {
  std::unique_ptr<DirectoryLock> lock;
  std::shared_ptr<const Guarded> guarded;
};

Result<std::unique_ptr<DirectoryLock>> GuardedDisk::Hold(const std::string& directory) {
  return Guard(directory, /*locks=*/true);
}

Result<std::unique_ptr<DirectoryLock>> GuardedDisk::Watch(const std::string& directory) {
  return Guard(directory, /*locks=*/false);
}

Status GuardedDisk::Check() {
  for (const Guarded& guarded : AllGuarded()) {
    TF_TRY(CheckSame(below(), guarded.directory, guarded.id, Code::kNotFound));
  }
  return {};
}

Result<std::unique_ptr<File>> GuardedDisk::Open(const std::string& path, OpenMode mode) {
  if (mode == OpenMode::kRead) return below().Open(path, mode);
  TF_TRY(Admit(path));
  TF_ASSIGN(std::unique_ptr<File> file, below().Open(path, mode));
  // The directory may have changed between the look and the opening.
  TF_TRY(Admit(path));
  return file;
}

Status GuardedDisk::Remove(const std::string& path) {
  TF_TRY(Admit(path));
  return below().Remove(path);
}

Status GuardedDisk::Rename(const std::string& from, const std::string& to) {
  TF_TRY(Admit(from));
  TF_TRY(Admit(to));
  return below().Rename(from, to);
}

Status GuardedDisk::CreateDirectory(const std::string& path) {
  TF_TRY(Admit(path));
  return below().CreateDirectory(path);
}

// A sync of another directory would make nothing durable that its caller did.
Status GuardedDisk::SyncDirectory(const std::string& path) {
  Status synced = below().SyncDirectory(path);
  TF_TRY(Admit(path));
  return synced;
}

Result<std::unique_ptr<DirectoryLock>> GuardedDisk::Lock(const std::string& path) {
  TF_TRY(Admit(path));
  const bool held = std::ranges::any_of(AllGuarded(), [&](const Guarded& guarded) {
    return guarded.locked && guarded.directory == path;
  });
  if (held) return std::make_unique<DirectoryLock>();
  return below().Lock(path);
}

Result<std::unique_ptr<DirectoryLock>> GuardedDisk::Guard(const std::string& directory,
                                                          bool locks) {
  auto handle = std::make_unique<Handle>();
  const Result<PathFacts> facts = below().Stat(directory);
  if (locks) {
    TF_TRY(Admit(directory));
    TF_ASSIGN(handle->lock, below().Lock(directory));
  }
  TF_TRY(facts.status());
  // Only a look on each side of the lock shows which directory was locked.
  TF_TRY(CheckSame(below(), directory, facts->id, Code::kNotFound));
  handle->guarded = std::make_shared<const Guarded>(Guarded{directory, facts->id, locks});
  const std::lock_guard lock(mutex_);
  std::erase_if(guarded_, [](const auto& guarded) { return guarded.expired(); });
  guarded_.push_back(handle->guarded);
  return handle;
}

std::vector<GuardedDisk::Guarded> GuardedDisk::AllGuarded() {
  std::vector<Guarded> all;
  const std::lock_guard lock(mutex_);
  for (const std::weak_ptr<const Guarded>& weak : guarded_) {
    if (const std::shared_ptr<const Guarded> guarded = weak.lock()) all.push_back(*guarded);
  }
  return all;
}

Status GuardedDisk::Admit(const std::string& path) {
  for (const Guarded& guarded : AllGuarded()) {
    if (!PathBelow(guarded.directory, path)) continue;
    TF_TRY(CheckSame(below(), guarded.directory, guarded.id, Code::kIo));
  }
  return {};
}

}  // namespace tallyfold
