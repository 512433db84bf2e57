// The operator's way out of kLocked (placed_folders.h).

#include <filesystem>

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/directory/placed_folders.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// The folder's name says which store it holds, wherever it is.
Result<Folder> FolderAt(Disk& disk, std::string path, const std::string& directory) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  TF_TRY(disk.List(path).status());
  Folder folder{.directory = directory,
                .store = std::filesystem::path(path).filename(),
                .path = path,
                .placed = true};
  TF_ASSIGN(folder.facts, disk.Stat(path));
  const std::string as_archive = ArchiveOptions({.directory = directory}).directory;
  if (folder.is_store() || JoinPath(directory, folder.store) == as_archive) return folder;
  return Error(Code::kInvalid, "{} is not named after a store: give the path that was refused",
               path);
}

// An I/O error in both copies may last until they are written.
Result<StampFiles> ReadToOverwrite(Disk& disk, const std::string& folder) {
  Result<StampFiles> files = StampFiles::Read(disk, folder);
  if (files.status().code() == Code::kIo) return StampFiles(disk, folder);
  return files;
}

std::string DescribeRisk(const Folder& folder, const std::optional<Stamp>& stamp,
                         const CommitPoint& kept, bool was_sealed_since) {
  std::string risk = "any later version in it";
  if (!folder.is_store()) {
    risk = "the history in it, when retention or a command says so";
  } else if (!kept) {
    risk = "every version in it";
  } else if (was_sealed_since) {
    risk =
        "any later version in it, and lose every earlier one that the other has sealed or pruned "
        "since";
  } else if (stamp && stamp->progress && stamp->progress->version > *kept) {
    risk =
        fmt::format("versions {} to {} in it", Number(*kept) + 1, Number(stamp->progress->version));
  }
  return fmt::format(
      "{} was last used by {}, which loses the use of it. {} has {}, and may then delete {}.",
      folder.path, DescribeUser(stamp), folder.directory,
      kept ? fmt::format("version {}", Number(*kept)) : "no version", risk);
}

}  // namespace

Result<std::size_t> AdoptFolders(const std::string& directory,
                                 const std::vector<std::string>& folders, Disk& raw_disk,
                                 const std::function<Status(const std::string&)>& confirm) {
  GuardedDisk disk(raw_disk);
  FolderLocks locks;
  TF_ASSIGN(locks.emplace_back(), disk.Hold(directory));
  TF_ASSIGN(const MarkerFiles markers, MarkerFiles::Read(disk, directory));
  const std::optional<OverallMarker>& found = markers.found();

  std::vector<std::pair<StampFiles, Stamp>> writes;
  std::string risks;
  for (const std::string& path : folders) {
    TF_ASSIGN(const Folder folder, FolderAt(disk, path, directory));
    TF_ASSIGN(locks.emplace_back(), disk.Hold(folder.path));
    TF_ASSIGN(StampFiles files, ReadToOverwrite(disk, folder.path));
    TF_ASSIGN(const bool may, MayWrite(disk, folder, files.stamp(), found));
    if (may && StampFiles::Read(disk, folder.path).ok()) continue;
    // The stamp takes this marker's progress, so that it admits no copy that is older still.
    TF_ASSIGN(Stamp stamp, StampFor(disk, folder, found ? &*found : nullptr));
    if (files.stamp()) stamp.mounted = files.stamp()->mounted;
    if (!risks.empty()) risks += '\n';
    TF_ASSIGN(const bool is_behind, WasSealedSince(disk, directory, files.stamp(), found));
    risks += DescribeRisk(folder, files.stamp(), found ? found->commit_point() : std::nullopt,
                          is_behind);
    writes.emplace_back(std::move(files), std::move(stamp));
  }
  if (!writes.empty()) TF_TRY(confirm(risks));
  for (auto& [files, stamp] : writes) TF_TRY(files.Write(stamp));
  TF_TRY(disk.Check());
  return writes.size();
}

}  // namespace tallyfold
