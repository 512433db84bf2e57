#include "engine/cold/cold_folder.h"

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "disk/files.h"
#include "engine/cold/cold_volume.h"
#include "engine/sealing/deletion.h"

namespace tallyfold {
namespace {

std::string_view NameIn(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// What follows the node's name in the name of the folder that was at `path`.
std::string NameEnd(std::string_view directory, std::string_view path) {
  return fmt::format("-{:08x}-{}", Checksum(directory) >> 32, path.substr(path.rfind('-') + 1));
}

std::string OwnName(const EngineOptions& options, std::string_view path) {
  return "history-" + options.cold_owner + NameEnd(options.directory, path);
}

// The name depends on how the node spells its path.
bool NamesDirectory(const std::string& path, const std::string& directory) {
  std::error_code ignored;
  const std::filesystem::path whole =
      (std::filesystem::absolute(directory, ignored) / "").lexically_normal();
  const auto spellings = std::to_array<std::string>(
      {directory, whole, whole.parent_path(), std::filesystem::canonical(directory, ignored)});
  return std::ranges::any_of(spellings, [&](const std::string& spelling) {
    return path.ends_with(NameEnd(spelling, path));
  });
}

struct StampCopy {
  std::string path;
  Result<std::string> bytes;
  sealed::ColdFolder folder;
  std::optional<ColdOwner> owner;  // None if it was written for a folder of another name.
};

Result<StampCopy> ReadCopy(Disk& disk, const std::string& folder, std::string_view name) {
  const std::string path = JoinPath(folder, name);
  StampCopy copy{path, ReadCheckedFile(disk, path), {folder}};
  const Code code = copy.bytes.status().code();
  if (code == Code::kNotFound || code == Code::kCorrupt || code == Code::kIo) return copy;
  TF_TRY(copy.bytes.status());
  Reader reader(*copy.bytes);
  copy.folder = {folder, reader.ReadFixed64(), reader.ReadFixed64()};
  if (name == kColdOwnerName && reader.ReadBytes() == NameIn(folder)) {
    copy.owner = ColdOwner{reader.ReadFixed64()};
    if (copy.owner == ColdOwner::kUnknown) copy.owner.reset();
  }
  return copy;
}

struct ColdStamp {
  StampCopy plain;
  StampCopy full;
};

Result<ColdStamp> ReadOwnStamp(Disk& disk, const sealed::ColdFolder& own, ColdOwner owner) {
  TF_ASSIGN(const StampCopy plain, ReadCopy(disk, own.path, kColdStampName));
  TF_ASSIGN(const StampCopy full, ReadCopy(disk, own.path, kColdOwnerName));
  const auto refuse = [&](std::string_view user) {
    return Error(
        Code::kMismatch,
        "{} has used {}, so this node only reads it: if no other node needs that folder, remove {}",
        user, own.path, plain.path);
  };
  // A folder with no stamp has had no moves, or has been handed over.
  if (plain.bytes.status().code() == Code::kNotFound) return ColdStamp{plain, full};
  if (full.bytes.status().code() == Code::kIo || (!plain.bytes.ok() && !full.bytes.ok())) {
    return refuse("a data directory whose stamp cannot be read");
  }
  for (const StampCopy* const copy : {&plain, &full}) {
    if (copy->bytes.ok() && copy->folder != own && copy->folder.moves >= own.moves) {
      return refuse("a later copy of this data directory");
    }
  }
  if (full.owner && full.owner != owner) return refuse("another copy of this data directory");
  return ColdStamp{plain, full};
}

Status WriteCopy(Disk& disk, const StampCopy& copy, const std::string& bytes) {
  if (copy.bytes.ok() && *copy.bytes == bytes) return {};
  if (copy.bytes.status().code() == Code::kNotFound)
    return WriteCheckedFile(disk, copy.path, bytes);
  TF_ASSIGN(const auto file, disk.Open(copy.path, OpenMode::kWrite));
  TF_TRY(OverwriteCheckedFile(*file, bytes));
  const Result<std::string> stored = ReadCheckedFile(disk, copy.path);
  if (stored.ok() && *stored == bytes) return {};
  return Error(Code::kIo, "{} does not read back as it was written", copy.path);
}

Status RaiseStamp(Disk& disk, const sealed::ColdFolder& own, ColdOwner owner) {
  TF_ASSIGN(const ColdStamp found, ReadOwnStamp(disk, own, owner));
  if (own.moves == 0) return disk.SyncDirectory(own.path);
  std::string plain;
  PutFixed64(plain, own.moves);
  PutFixed64(plain, own.last_move);
  std::string full = plain;
  PutBytes(full, NameIn(own.path));
  PutFixed64(full, static_cast<std::uint64_t>(owner));

  const bool is_damaged =
      !found.plain.bytes.ok() && found.plain.bytes.status().code() != Code::kNotFound;
  if (is_damaged) TF_TRY(WriteCopy(disk, found.plain, plain));
  // A volume that release 0.4.0 has filled has room for the second file only after a deletion.
  const Status written = WriteCopy(disk, found.full, full);
  if (written.code() != Code::kDiskFull || found.full.bytes.status().code() != Code::kNotFound)
    TF_TRY(written);
  if (!is_damaged) TF_TRY(WriteCopy(disk, found.plain, plain));
  return disk.SyncDirectory(own.path);
}

}  // namespace

Result<ColdOwner> ColdOwnerAt(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const PathFacts own, disk.Stat(directory));
  const Result<PathFacts> token = disk.Stat(JoinPath(directory, kColdTokenName));
  if (token.status().code() == Code::kNotFound) return ColdOwner::kUnknown;
  TF_TRY(token.status());
  std::string signs;
  for (const std::uint64_t sign : {own.id.inode, token->id.inode, token->id.birth_ns})
    PutFixed64(signs, sign);
  return ColdOwner{Checksum(signs)};
}

Result<ColdOwner> BecomeColdOwner(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const ColdOwner owner, ColdOwnerAt(disk, directory));
  if (owner == ColdOwner::kUnknown) {
    const Status made = disk.Open(JoinPath(directory, kColdTokenName), OpenMode::kCreate).status();
    if (made.code() == Code::kDiskFull) return owner;
    TF_TRY(made);
  }
  TF_TRY(disk.SyncDirectory(directory));
  return ColdOwnerAt(disk, directory);
}

std::string OwnColdPath(const EngineOptions& options, std::string_view path) {
  if (options.cold_directory.empty()) return {};
  return JoinPath(options.cold_directory, OwnName(options, path));
}

std::string CopiedColdPath(std::string_view directory, std::string_view path) {
  return JoinPath(directory, NameIn(path));
}

bool IsNamedFor(const EngineOptions& options, std::string_view path) {
  return NameIn(path) == OwnName(options, path);
}

Result<bool> IsColdFolderOf(Disk& disk, Disk& cold_disk, const std::string& directory,
                            const std::string& path) {
  TF_ASSIGN(const ColdOwner own, ColdOwnerAt(disk, directory));
  TF_ASSIGN(const StampCopy plain, ReadCopy(cold_disk, path, kColdStampName));
  TF_ASSIGN(const StampCopy full, ReadCopy(cold_disk, path, kColdOwnerName));
  if (full.owner && plain.bytes.status().code() != Code::kNotFound) return full.owner == own;
  // A handover or release 0.4.0 leaves only the name.
  return NamesDirectory(path, directory);
}

std::string ColdPathToRead(Disk& disk, Disk& cold_disk, const std::string& directory,
                           const sealed::Catalog& catalog) {
  const std::string& path = catalog.cold().path;
  std::string copied = CopiedColdPath(directory, path);
  if (!disk.Stat(copied).ok()) return path;
  const bool is_whole = std::ranges::all_of(catalog.listed(), [&](const sealed::ListedFile& file) {
    const std::string own = JoinPath(copied, NameOf(file.identity));
    return !file.is_cold() || disk.Stat(own).ok() || disk.Stat(DraftOf(own)).ok();
  });
  const bool is_named = NamesDirectory(path, directory);
  // The original's volume may hang.
  if (is_whole && !is_named) return copied;
  const Result<bool> is_own = IsColdFolderOf(disk, cold_disk, directory, path);
  return (is_own.ok() ? *is_own : is_named && !is_whole) ? path : copied;
}

Result<bool> OwnsColdFolder(Disk& disk, Disk& cold_disk, const EngineOptions& options,
                            const sealed::ColdFolder& folder) {
  if (!IsNamedFor(options, folder.path)) return false;
  TF_ASSIGN(const ColdOwner owner, ColdOwnerAt(disk, options.directory));
  const Status checked = CheckColdStamp(cold_disk, folder, owner);
  if (checked.code() != Code::kMismatch) TF_TRY(checked);
  return checked.ok();
}

Status CheckColdStamp(Disk& disk, const sealed::ColdFolder& folder, ColdOwner owner) {
  return ReadOwnStamp(disk, folder, owner).status();
}

Result<sealed::ColdFolder> FindColdFolder(Disk& disk, const EngineOptions& options,
                                          sealed::ColdFolder noted) {
  if (noted.moves == 0) return noted;
  const std::string own = OwnColdPath(options, noted.path);
  if (!own.empty() && disk.List(own).ok()) noted.path = own;
  TF_TRY(disk.List(noted.path).status().During("making the lost catalog again"));
  return noted;
}

Result<std::vector<sealed::ColdFolder>> ListOwnColdFolders(Disk& disk, Disk& cold_disk,
                                                           const EngineOptions& options) {
  std::vector<sealed::ColdFolder> folders;
  if (options.cold_directory.empty()) return folders;
  TF_ASSIGN(const ColdOwner owner, ColdOwnerAt(disk, options.directory));
  Result<std::vector<std::string>> names = cold_disk.List(options.cold_directory);
  if (names.status().code() == Code::kNotFound) names = std::vector<std::string>();
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    if (!IsNamedFor(options, name)) continue;
    const std::string path = JoinPath(options.cold_directory, name);
    TF_ASSIGN(const StampCopy plain, ReadCopy(cold_disk, path, kColdStampName));
    TF_ASSIGN(const StampCopy full, ReadCopy(cold_disk, path, kColdOwnerName));
    folders.push_back(std::ranges::max({plain.folder, full.folder, sealed::ColdFolder{path, 1}}, {},
                                       &sealed::ColdFolder::moves));
  }
  if (!folders.empty() || owner == ColdOwner::kUnknown) return folders;
  return Error(Code::kUnavailable,
               "{} has no folder of this node's: mount its volume, or remove {} if that is lost",
               options.cold_directory, JoinPath(options.directory, kColdTokenName));
}

Status TidyColdFolder(Disk& disk, const sealed::Catalog& catalog, ColdOwner owner,
                      const std::set<sealed::Identity>& deletable) {
  const std::string& folder = catalog.cold().path;
  TF_ASSIGN(const std::vector<std::string> names, disk.List(folder));
  TF_TRY(RaiseStamp(disk, catalog.cold(), owner));
  for (const std::string& name : names) {
    const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
    if (!identity || (name == NameOf(*identity) && !deletable.contains(*identity))) continue;
    const bool is_listed =
        std::ranges::count(catalog.listed(), *identity, &sealed::ListedFile::identity) > 0;
    const std::string path = JoinPath(folder, name);
    TF_TRY(is_listed ? disk.Rename(path, JoinPath(folder, NameOf(*identity)))
                     : DeleteSealedFile(disk, catalog, path));
  }
  return disk.SyncDirectory(folder);
}

}  // namespace tallyfold
