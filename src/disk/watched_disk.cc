#include "disk/watched_disk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kNoEntry = 0;

}  // namespace

Result<std::unique_ptr<File>> WatchedDisk::Open(const std::string& path, OpenMode mode) {
  const std::uint64_t serial = BeginLook(path);
  Result<std::unique_ptr<File>> file = below().Open(path, mode);
  EndLook(path, serial, file.ok() ? std::optional((*file)->id()) : std::nullopt);
  return file;
}

Status WatchedDisk::Remove(const std::string& path) {
  return Change({path}, [&] { return below().Remove(path); });
}

Status WatchedDisk::Rename(const std::string& from, const std::string& to) {
  TF_TRY(Change({from, to}, [&] { return below().Rename(from, to); }));
  // The rename has happened, whether or not its result can be watched.
  static_cast<void>(Watch(to));
  return {};
}

Status WatchedDisk::WatchAllIn(const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> paths, ListOwnFiles(below(), directory, is_watched_));
  for (const std::string& path : paths) TF_TRY(Watch(path));
  return {};
}

Status WatchedDisk::Check(std::size_t most_files) {
  std::unique_lock lock(mutex_);
  for (std::size_t left = std::min(most_files, entries_.size()); left > 0 && !entries_.empty();
       --left) {
    const auto next = entries_.upper_bound(last_checked_);
    const auto [path, entry] = next == entries_.end() ? *entries_.begin() : *next;
    last_checked_ = path;
    if (!entry.id) continue;
    lock.unlock();
    Status checked = CheckStillAtPath(below(), path, *entry.id);
    lock.lock();
    const auto now = entries_.find(path);
    if (!checked.ok() && now != entries_.end() && now->second.serial == entry.serial)
      return checked;
  }
  return {};
}

void WatchedDisk::ForgetAll() {
  const std::lock_guard lock(mutex_);
  entries_.clear();
}

std::uint64_t WatchedDisk::BeginLook(const std::string& path) {
  if (!is_watched_(std::string_view(path).substr(path.rfind('/') + 1))) return kNoEntry;
  const std::lock_guard lock(mutex_);
  if (changing_.contains(path)) return kNoEntry;
  return entries_.try_emplace(path, Entry{.serial = ++last_serial_}).first->second.serial;
}

void WatchedDisk::EndLook(const std::string& path, std::uint64_t serial,
                          const std::optional<FileId>& id) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(path);
  if (found == entries_.end() || found->second.serial != serial || found->second.id) return;
  if (id) {
    found->second.id = id;
  } else {
    entries_.erase(found);
  }
}

Status WatchedDisk::Watch(const std::string& path) {
  const std::uint64_t serial = BeginLook(path);
  const Result<PathFacts> facts = below().Stat(path);
  EndLook(path, serial, facts.ok() ? std::optional(facts->id) : std::nullopt);
  return facts.status().code() == Code::kNotFound ? Status() : facts.status();
}

Status WatchedDisk::Change(const std::vector<std::string>& paths,
                           const std::function<Status()>& change) {
  std::unique_lock lock(mutex_);
  for (const std::string& path : paths) {
    entries_.erase(path);
    changing_.insert(path);
  }
  lock.unlock();
  Status changed = change();
  lock.lock();
  for (const std::string& path : paths) changing_.erase(changing_.find(path));
  return changed;
}

}  // namespace tallyfold
