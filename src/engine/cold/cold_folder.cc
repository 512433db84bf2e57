#include "engine/cold/cold_folder.h"

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "engine/cold/cold_volume.h"

namespace tallyfold {
namespace {

// A folder with no stamp has had no moves.
Result<sealed::ColdFolder> ReadColdStamp(Disk& disk, const std::string& path) {
  const Result<std::string> bytes = ReadCheckedFile(disk, JoinPath(path, kColdStampName));
  if (bytes.status().code() == Code::kNotFound) return sealed::ColdFolder{path};
  TF_TRY(bytes.status());
  Reader reader(*bytes);
  sealed::ColdFolder folder{path, reader.ReadFixed64(), reader.ReadFixed64()};
  TF_TRY(reader.Finish("the cold folder's stamp"));
  return folder;
}

Status RaiseStamp(Disk& disk, const sealed::ColdFolder& own) {
  TF_ASSIGN(const sealed::ColdFolder found, ReadColdStamp(disk, own.path));
  if (found == own) return disk.SyncDirectory(own.path);
  const std::string path = JoinPath(own.path, kColdStampName);
  if (found.moves >= own.moves) {
    return Error(Code::kMismatch,
                 "a later copy of this data directory has used {}, so no file moves there: if that "
                 "copy is gone for good, remove {}",
                 own.path, path);
  }
  std::string bytes;
  PutFixed64(bytes, own.moves);
  PutFixed64(bytes, own.last_move);
  return WriteCheckedFile(disk, path, bytes);
}

}  // namespace

std::string OwnColdPath(const EngineOptions& options, std::string_view path) {
  if (options.cold_directory.empty()) return {};
  return JoinPath(options.cold_directory,
                  fmt::format("history-{}-{:08x}-{}", options.cold_owner,
                              Checksum(options.directory) >> 32, path.substr(path.rfind('-') + 1)));
}

Result<sealed::ColdFolder> FindColdFolder(Disk& disk, const EngineOptions& options,
                                          sealed::ColdFolder noted) {
  if (noted.moves == 0) return noted;
  const std::string own = OwnColdPath(options, noted.path);
  if (!own.empty() && disk.List(own).ok()) noted.path = own;
  TF_TRY(disk.List(noted.path).status().During("making the lost catalog again"));
  return noted;
}

Status TidyColdFolder(Disk& disk, const sealed::Catalog& catalog,
                      const std::set<sealed::Identity>& deletable) {
  const std::string& folder = catalog.cold().path;
  TF_ASSIGN(const std::vector<std::string> names, disk.List(folder));
  TF_TRY(RaiseStamp(disk, catalog.cold()));
  for (const std::string& name : names) {
    const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
    if (!identity || (name == NameOf(*identity) && !deletable.contains(*identity))) continue;
    const bool is_listed =
        std::ranges::count(catalog.listed(), *identity, &sealed::ListedFile::identity) > 0;
    const std::string path = JoinPath(folder, name);
    TF_TRY(is_listed ? disk.Rename(path, JoinPath(folder, NameOf(*identity))) : disk.Remove(path));
  }
  return disk.SyncDirectory(folder);
}

}  // namespace tallyfold
