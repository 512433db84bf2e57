#include "engine/directory/folders.h"

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "engine/cold/cold_folder.h"
#include "engine/directory/reserve.h"
#include "engine/directory/spare_copy.h"
#include "engine/history/certificates.h"
#include "engine/history/landmarks.h"
#include "engine/history/opening_proof.h"
#include "engine/history/unproved.h"
#include "engine/repair/lost_files.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/seams.h"
#include "log/log_files.h"
#include "stores/built_in_state.h"

namespace tallyfold {
namespace {

bool IsStoreFileName(std::string_view name) {
  return IsSegmentName(name) || IsBuiltInStateFileName(name);
}

bool IsSealedFileName(std::string_view name) { return sealed::IdentityOf(name).has_value(); }

bool IsStoreOrSealedFileName(std::string_view name) {
  return IsStoreFileName(name) || IsSealedFileName(name);
}

bool IsSpareCopyName(std::string_view name) { return WithoutDraftSuffix(name) == kSpareCopyName; }

bool IsTopFileName(std::string_view name) {
  return IsMarkerFileName(name) || name == kReserveName || name == kOpeningProofName ||
         name == kLostFilesName || name == kSeamsName || name == kColdTokenName ||
         name == kLandmarksName || IsCatalogFileName(name) || IsCertificateFileName(name) ||
         VersionsOfUnprovedFile(name).has_value() || IsSpareCopyName(name);
}

// A link that leads nowhere is not a directory.
Result<bool> IsDirectory(Disk& disk, const std::string& path) {
  const Result<PathFacts> facts = disk.Stat(path);
  if (facts.status().code() == Code::kNotFound) return false;
  TF_TRY(facts.status());
  if (facts->kind != PathFacts::Kind::kLink) return facts->kind == PathFacts::Kind::kDirectory;
  const Status listed = disk.List(path).status();
  if (listed.code() == Code::kNotFound || listed.code() == Code::kInvalid) return false;
  TF_TRY(listed);
  return true;
}

// The directory that must be there for this store, or nothing if the engine may make its folder.
std::optional<std::string> NeededFor(const EngineOptions& options, Disk& disk,
                                     const std::optional<OverallMarker>& found,
                                     const std::string& name) {
  std::string folder = StoreFolderOf(options, name);
  if (found && found->store_directories.contains(name)) return folder;
  if (const auto facts = disk.Stat(folder); facts.ok() && facts->kind == PathFacts::Kind::kLink) {
    return folder;
  }
  if (!options.store_directories.contains(name)) return std::nullopt;
  return found && found->phase != Phase::kEmpty ? folder : options.store_directories.at(name);
}

Status AppendPaths(const EngineOptions& options, Disk& disk, std::vector<std::string>& paths) {
  const auto append = [&](const std::string& folder, const NameTest& is_own) -> Status {
    TF_ASSIGN(const bool exists, IsDirectory(disk, folder));
    if (!exists) return {};
    paths.push_back(folder);
    TF_ASSIGN(const std::vector<std::string> files, ListOwnFiles(disk, folder, is_own));
    paths.insert(paths.end(), files.begin(), files.end());
    return {};
  };
  TF_TRY(append(options.directory, IsTopFileName));
  for (const std::string& name : StoreNames()) {
    TF_TRY(append(StoreFolderOf(options, name), IsStoreOrSealedFileName));
  }
  return {};
}

Status RemoveWithReserve(Disk& disk, const std::string& folder, const NameTest& is_wanted) {
  TF_ASSIGN(const bool exists, IsDirectory(disk, folder));
  if (!exists) return {};
  TF_ASSIGN(const bool is_own, IsMissingOrAReserve(disk, JoinPath(folder, kReserveName)));
  return RemoveOwnFiles(disk, folder, [&](std::string_view name) {
    return is_wanted(name) || (is_own && name == kReserveName);
  });
}

}  // namespace

std::string StoreFolderOf(const EngineOptions& options, std::string_view store_name) {
  const auto outside = options.store_directories.find(std::string(store_name));
  return JoinPath(outside == options.store_directories.end() ? options.directory : outside->second,
                  store_name);
}

bool IsDataFileName(std::string_view name) {
  return IsStoreFileName(name) || IsMarkerFileName(name);
}

Status CheckStoreFolders(const EngineOptions& options, Disk& disk,
                         const std::optional<OverallMarker>& found) {
  for (const std::string& name : StoreNames()) {
    const std::optional<std::string> needed = NeededFor(options, disk, found, name);
    if (!needed) continue;
    TF_ASSIGN(const bool there, IsDirectory(disk, *needed));
    if (there) continue;
    const bool moved = found && found->store_directories.contains(name) &&
                       JoinPath(found->store_directories.at(name), name) != *needed;
    return Error(Code::kNotFound,
                 "{} is missing: is the volume of the {} store mounted?{} If its data is gone for "
                 "good, create that folder, and the store is rebuilt there",
                 *needed, name,
                 moved ? fmt::format(" It was last in {}.", found->store_directories.at(name)) : "")
        .At({.store = name, .file = *needed});
  }
  return {};
}

Status CheckIdentity(const std::string& directory, const OverallMarker& marker,
                     const Identity& expected) {
  const Identity& found = marker.identity;
  if (marker.phase == Phase::kEmpty || found == expected) return {};
  const bool same_ledger = found.ledger == expected.ledger;
  return Error(Code::kMismatch, "{} belongs to another {} ({})", directory,
               same_ledger ? "validator set" : "ledger",
               ToHex(same_ledger ? found.validators : found.ledger));
}

Result<bool> HoldsStoreFiles(Disk& disk, const std::string& folder) {
  TF_ASSIGN(const bool exists, IsDirectory(disk, folder));
  if (!exists) return false;
  TF_ASSIGN(const std::vector<std::string> files,
            ListOwnFiles(disk, folder, IsStoreOrSealedFileName));
  return !files.empty();
}

Result<std::vector<std::string>> ListStoresWithData(const EngineOptions& options, Disk& disk) {
  std::vector<std::string> stores;
  for (const std::string& name : StoreNames()) {
    TF_ASSIGN(const bool has_data, HoldsStoreFiles(disk, StoreFolderOf(options, name)));
    if (has_data) stores.push_back(name);
  }
  return stores;
}

Result<bool> HasArchiveFiles(const EngineOptions& options, Disk& disk) {
  const EngineOptions archive = ArchiveOptions(options);
  TF_ASSIGN(const bool exists, IsDirectory(disk, archive.directory));
  if (!exists) return false;
  TF_ASSIGN(const auto markers, ListOwnFiles(disk, archive.directory, IsMarkerFileName));
  if (!markers.empty()) return true;
  TF_ASSIGN(const std::vector<std::string> stores, ListStoresWithData(archive, disk));
  return stores.empty() ? HasArchiveFiles(archive, disk) : true;
}

Status CheckNothingInTheWay(const EngineOptions& options, Disk& disk) {
  const auto in_the_way = [&](const std::string& path) {
    return Error(Code::kInvalid, "{} has no ledger yet, and {} is in the way of one: move it",
                 options.directory, path);
  };
  TF_ASSIGN(const bool archived, HasArchiveFiles(options, disk));
  if (archived) return in_the_way(ArchiveOptions(options).directory);
  const std::string reserve = JoinPath(options.directory, kReserveName);
  TF_ASSIGN(const bool free, IsMissingOrAReserve(disk, reserve));
  return free ? Status() : in_the_way(reserve);
}

Result<std::vector<std::string>> ListEnginePaths(const EngineOptions& options, Disk& disk) {
  std::vector<std::string> paths;
  for (EngineOptions level = options;; level = ArchiveOptions(level)) {
    TF_TRY(AppendPaths(level, disk, paths));
    TF_ASSIGN(const bool archived, HasArchiveFiles(level, disk));
    if (!archived) break;
  }
  return paths;
}

Status EmptyStoreFiles(const EngineOptions& options, Disk& disk) {
  for (const std::string& name : StoreNames()) {
    TF_ASSIGN(const auto paths, ListOwnFiles(disk, StoreFolderOf(options, name), IsStoreFileName));
    for (const std::string& path : paths) {
      const Result<std::unique_ptr<File>> file = disk.Open(path, OpenMode::kWrite);
      if (file.status().code() == Code::kNotFound) continue;
      TF_TRY(file.ok() ? (*file)->Truncate(0) : file.status());
    }
  }
  return {};
}

Status RemoveUnsealedFiles(const EngineOptions& options, Disk& disk) {
  for (const std::string& name : StoreNames()) {
    TF_TRY(RemoveUnsealedFilesIn(disk, StoreFolderOf(options, name)));
  }
  return {};
}

Status RemoveUnsealedFilesIn(Disk& disk, const std::string& folder) {
  return RemoveWithReserve(disk, folder, IsStoreFileName);
}

Status RemoveEngineFiles(const EngineOptions& options, Disk& disk) {
  const std::string& directory = options.directory;
  TF_TRY(RemoveOtherCatalogs(disk, directory, {}));
  for (const std::string& name : StoreNames()) {
    TF_TRY(RemoveWithReserve(disk, StoreFolderOf(options, name), IsStoreOrSealedFileName));
    TF_TRY(RemoveIfEmpty(disk, StoreFolderOf(options, name)));
  }
  TF_TRY(RemoveFile(disk, JoinPath(directory, kReserveName)));
  TF_TRY(RemoveOwnFiles(disk, directory, IsSpareCopyName));
  TF_TRY(RemoveFile(disk, JoinPath(directory, kOpeningProofName)));
  TF_TRY(RemoveFile(disk, JoinPath(directory, kLandmarksName)));
  return RemoveOwnFiles(disk, directory, IsMarkerFileName);
}

}  // namespace tallyfold
