#include "disk/tracked_names.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

bool IsUnder(const std::string& path, const std::string& directory) {
  return path.size() > directory.size() && path.starts_with(directory) &&
         path[directory.size()] == '/';
}

}  // namespace

bool TrackedNames::Change::Precedes(const Change& later) const {
  if (later.kind == Kind::kRemoveDirectory && IsUnder(path, later.path)) return true;
  return path == later.path || path == later.old_path || old_path == later.path ||
         old_path == later.old_path;
}

Result<std::shared_ptr<TrackedFile>> TrackedNames::OpenLocked(const std::string& path) {
  if (const auto found = files_.find(path); found != files_.end()) {
    // Someone else may have removed or replaced it.
    if (CheckStillAtPath(base_, path, found->second->cache().id()).ok()) return found->second;
    files_.erase(found);
  }
  TF_ASSIGN(std::unique_ptr<File> file, base_.Open(path, OpenMode::kWrite));
  return files_[path] = std::make_shared<TrackedFile>(std::move(file));
}

Result<std::shared_ptr<TrackedFile>> TrackedNames::Open(const std::string& path) {
  const std::lock_guard lock(mutex_);
  return OpenLocked(path);
}

Status TrackedNames::CreateFile(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (OpenLocked(path).ok()) return {};
  TF_TRY(base_.Open(path, OpenMode::kCreate).status());
  changes_.push_back({Change::Kind::kCreate, path, path});
  return {};
}

Status TrackedNames::CreateDirectory(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (base_.List(path).ok()) return {};
  TF_TRY(base_.CreateDirectory(path));
  changes_.push_back({Change::Kind::kCreate, path, path});
  return {};
}

Status TrackedNames::Remove(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const auto file = OpenLocked(path);
  TF_TRY(base_.Remove(path));
  files_.erase(path);
  changes_.push_back(file.ok() ? Change{Change::Kind::kRemoveFile, path, path, *file}
                               : Change{Change::Kind::kRemoveDirectory, path, path});
  return {};
}

void TrackedNames::MovePaths(const std::string& from, const std::string& to) {
  const auto moved = [&](const std::string& path) {
    return IsUnder(path, from) ? to + path.substr(from.size()) : path;
  };
  for (Change& change : changes_) {
    change.path = moved(change.path);
    change.old_path = moved(change.old_path);
  }
  files_.erase(to);
  for (auto& [path, file] : std::exchange(files_, {})) {
    files_[path == from ? to : moved(path)] = std::move(file);
  }
}

Status TrackedNames::Rename(const std::string& from, const std::string& to) {
  const std::lock_guard lock(mutex_);
  const auto displaced = OpenLocked(to);
  TF_TRY(base_.Rename(from, to));
  MovePaths(from, to);
  changes_.push_back({Change::Kind::kRename, to, from, displaced.ok() ? *displaced : nullptr});
  return {};
}

Status TrackedNames::SyncDirectory(const std::string& path) {
  TF_TRY(base_.SyncDirectory(path));
  const std::lock_guard lock(mutex_);
  const std::string directory = ParentOf(JoinPath(path, "child"));
  std::vector<Change> durable;
  for (std::size_t i = changes_.size(); i-- > 0;) {
    const auto precedes = [&](const Change& later) { return changes_[i].Precedes(later); };
    if (ParentOf(changes_[i].path) == directory || std::ranges::any_of(durable, precedes)) {
      durable.push_back(std::move(changes_[i]));
      changes_.erase(changes_.begin() + static_cast<std::ptrdiff_t>(i));
    }
  }
  return {};
}

Status TrackedNames::Undo(const Change& change) {
  switch (change.kind) {
    case Change::Kind::kCreate:
      return RemoveAll(base_, change.path);
    case Change::Kind::kRemoveDirectory:
      return base_.CreateDirectory(change.path);
    case Change::Kind::kRename:
      TF_TRY(base_.Rename(change.path, change.old_path));
      MovePaths(change.path, change.old_path);
      break;
    case Change::Kind::kRemoveFile:
      break;
  }
  if (!change.displaced) return {};
  TF_ASSIGN(const std::unique_ptr<File> file, base_.Open(change.path, OpenMode::kCreate));
  return CopyContents(change.displaced->cache(), *file);
}

Status TrackedNames::LosePower(Survival survival, std::mt19937_64& random) {
  const std::lock_guard lock(mutex_);
  for (const auto& [path, file] : std::exchange(files_, {})) {
    if (!file->durable()) TF_TRY(file->LosePower(survival, random));
  }
  std::uint64_t kept_quarters = std::array{0, 2, 2, 3, 4}[random() % 5];
  if (survival != Survival::kSeeded) kept_quarters = survival == Survival::kEverything ? 4 : 0;
  std::vector<Change> kept;
  while (!changes_.empty()) {
    Change change = std::move(changes_.back());
    changes_.pop_back();
    const auto precedes = [&](const Change& later) { return change.Precedes(later); };
    if (random() % 4 < kept_quarters || std::ranges::any_of(kept, precedes)) {
      kept.push_back(std::move(change));
      continue;
    }
    if (change.displaced) TF_TRY(change.displaced->LosePower(survival, random));
    // A name cannot come back into a directory that has gone.
    if (const Status undone = Undo(change); undone.code() != Code::kNotFound) TF_TRY(undone);
  }
  return {};
}

void TrackedNames::Close(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(path);
  if (found != files_.end() && found->second.use_count() == 1 && found->second->durable()) {
    files_.erase(found);
  }
}

void TrackedNames::CloseAll() {
  const std::lock_guard lock(mutex_);
  std::erase_if(files_, [](const auto& entry) { return entry.second->durable(); });
}

}  // namespace tallyfold
