#include "engine/cold/cold_folder.h"

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "engine/cold/cold_volume.h"

namespace tallyfold {
namespace {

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

Result<sealed::ColdFolder> ReadColdStamp(Disk& disk, const std::string& path) {
  const Result<std::string> bytes = ReadCheckedFile(disk, JoinPath(path, kColdStampName));
  if (bytes.status().code() == Code::kNotFound) return sealed::ColdFolder{path};
  TF_TRY(bytes.status());
  Reader reader(*bytes);
  sealed::ColdFolder folder{path, reader.ReadFixed64(), reader.ReadFixed64()};
  TF_TRY(reader.Finish("the cold folder's stamp"));
  return folder;
}

Result<sealed::ColdFolder> FindColdFolder(Disk& disk, const std::string& directory) {
  sealed::ColdFolder own;
  if (directory.empty()) return own;
  TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
  for (const std::string& name : names) {
    if (!name.starts_with(kColdFolderStem)) continue;
    TF_ASSIGN(const sealed::ColdFolder folder, ReadColdStamp(disk, JoinPath(directory, name)));
    if (folder.moves == 0) continue;
    if (own.moves > 0) {
      return Error(
          Code::kMismatch,
          "the catalog is lost, and either {} or {} may be this node's: move the other away",
          own.path, folder.path);
    }
    own = folder;
  }
  return own;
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
