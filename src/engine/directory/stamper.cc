#include "engine/directory/stamper.h"

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"

namespace tallyfold {
namespace {

// An attached archive is only read, so no recovery of its own stamps a store that was moved.
Status StampArchiveFolder(Disk& disk, const Folder& folder) {
  TF_ASSIGN(StampFiles files, StampFiles::Read(disk, folder.path));
  std::optional<OverallMarker> found;
  if (folder.is_store()) {
    if (files.written()) return {};
    TF_ASSIGN(const MarkerFiles markers, MarkerFiles::Read(disk, folder.directory));
    found = markers.found();
    TF_ASSIGN(const bool may, MayWrite(disk, folder, files.stamp(), found));
    if (!may || !found || !found->commit_point()) return {};
  }
  TF_ASSIGN(const Stamp stamp, StampFor(disk, folder, found ? &*found : nullptr));
  return files.Write(stamp);
}

// An archive never stops its engine, so one that cannot be stamped now is stamped at the next
// start.
void StampArchives(const EngineOptions& options, Disk& disk) {
  // An archive that is built while its engine runs is stamped by its own recovery.
  const EngineOptions outer{.directory = ParentOf(options.directory)};
  const bool is_archive = ArchiveOptions(outer).directory == options.directory;
  const auto folders = ListPlacedArchiveFolders(is_archive ? outer : options, disk);
  if (!folders.ok()) return;
  for (const Folder& folder : *folders) {
    const bool is_held = folder.is_store() && folder.directory == options.directory;
    if (!is_held) std::ignore = StampArchiveFolder(disk, folder);
  }
}

}  // namespace

Result<Stamper> Stamper::Begin(const Site& site, FolderLocks& locks) {
  GuardedDisk& disk = site.disk;
  for (const auto& [store, directory] : site.options.store_directories) {
    const std::string path = site.DirectoryOf(store);
    const bool is_new = disk.Stat(path).status().code() == Code::kNotFound;
    TF_TRY(CreateDirectories(disk, path));
    if (!is_new) continue;
    TF_ASSIGN(locks.emplace_back(), disk.Hold(path));
  }
  Stamper stamper(site);
  TF_ASSIGN(const std::vector<Folder> folders, ListStoreFolders(site.options, disk));
  for (const Folder& folder : folders) {
    if (!folder.placed) {
      stamper.inner_.push_back(folder);
      continue;
    }
    TF_ASSIGN(Stamp stamp, StampFor(disk, folder, nullptr));
    TF_ASSIGN(StampFiles files, StampFiles::Read(disk, folder.path));
    stamper.held_.push_back({folder, std::move(stamp), std::move(files)});
  }
  StampArchives(site.options, disk);
  return stamper;
}

Status Stamper::Release(bool may_empty) {
  Status released = WriteAll(Stamp::Kind::kReleased, nullptr);
  if (released.code() != Code::kDiskFull || !may_empty) return released;
  bool any_has_data = false;
  for (const Held& held : held_) {
    if (held.files.stamp() == held.stamp) continue;
    TF_TRY(RemoveUnsealedFilesIn(site_->watched_disk, held.folder.path));
    TF_ASSIGN(const bool has_data, HoldsStoreFiles(site_->disk, held.folder.path));
    any_has_data = any_has_data || has_data;
  }
  return any_has_data ? WriteAll(Stamp::Kind::kReleased, nullptr) : Status();
}

Status Stamper::Raise(const OverallMarker& marker) {
  TF_TRY(WriteAll(Stamp::Kind::kCommitted, &marker));
  TF_TRY(ClearInnerFolders());
  raised_ = true;
  return {};
}

Status Stamper::WithdrawLowerStamps(const OverallMarker& marker) {
  for (Held& held : held_) TF_TRY(held.files.WithdrawUnlessAt(held.folder.ProgressIn(&marker)));
  return {};
}

// One volume that is full must not keep the others from being stamped, nor hide their errors.
Status Stamper::WriteAll(Stamp::Kind kind, const OverallMarker* marker) {
  raised_ = false;
  if (held_.empty()) return {};
  TF_ASSIGN(layout_, LayoutOf(site_->disk, site_->options.directory, marker, layout_));
  std::vector<Status> outcomes(held_.size());
  TF_TRY(site_->writers->TryEach(held_.size(), [&](std::size_t index) {
    Held& held = held_[index];
    held.stamp.kind = kind;
    held.stamp.progress = held.folder.ProgressIn(marker);
    // A restart alone changes no stamp.
    const Stamp::Layout found = held.files.stamp().value_or(Stamp{}).layout;
    const bool still_holds = found.digest == layout_.digest && found.since <= layout_.since;
    held.stamp.layout = still_holds ? found : layout_;
    outcomes[index] = Write(held).During("stamping " + held.folder.store);
    return outcomes[index].code() == Code::kDiskFull ? Status() : outcomes[index];
  }));
  for (const Status& outcome : outcomes) TF_TRY(outcome);
  return {};
}

// The note is there only while the stamp says that the folder is mounted.
Status Stamper::Write(Held& held) const {
  Disk& disk = site_->disk;
  Folder& folder = held.folder;
  if (folder.was_mounted && !held.stamp.mounted) {
    TF_TRY(RemoveFile(disk, folder.mount_note()));
    folder.was_mounted = false;
  }
  TF_TRY(held.files.Write(held.stamp));
  if (held.stamp.mounted && !folder.was_mounted) {
    TF_TRY(disk.Open(folder.mount_note(), OpenMode::kCreate).status());
    TF_TRY(disk.SyncDirectory(folder.directory));
    folder.was_mounted = true;
  }
  return {};
}

// A stamp that nothing raises would admit an older copy, if the folder were moved out again.
Status Stamper::ClearInnerFolders() {
  for (; !inner_.empty(); inner_.pop_back()) {
    const Folder& folder = inner_.back();
    if (folder.was_mounted) TF_TRY(RemoveFile(site_->disk, folder.mount_note()));
    TF_TRY(StampFiles::Remove(site_->disk, folder.path));
  }
  return {};
}

}  // namespace tallyfold
