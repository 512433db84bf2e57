#include "sync/backup/index.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/check.h"
#include "base/coding.h"
#include "sync/backup/layout.h"
#include "sync/backup/lineage.h"

namespace tallyfold::backup {
namespace {

constexpr std::string_view kMagic = "tallyfold-index-1";

// The part before the last slash, if the path is that of a backup's file.
std::optional<std::string_view> FolderOf(std::string_view path) {
  const std::size_t slash = path.rfind('/');
  if (slash == std::string_view::npos) return std::nullopt;
  const std::string_view name = path.substr(slash + 1);
  if (name != kPlanFile && name != kManifestFile && !IsContents(name)) return std::nullopt;
  std::string_view folder = path.substr(0, slash);
  const std::string apart = JoinPath(kAfterGap, "");
  while (folder.starts_with(apart)) folder.remove_prefix(apart.size());
  if (folder.find('/') != std::string_view::npos || !FolderAt(std::string(folder)))
    return std::nullopt;
  return path.substr(0, slash);
}

Result<std::vector<StoredFile>> FilesToPublish(Store& store, const std::string& directory) {
  TF_ASSIGN(std::vector<StoredFile> files, store.ListAll(directory));
  std::erase_if(files, [](const StoredFile& file) { return !FolderOf(file.path); });
  std::set<std::string, std::less<>> unfinished;
  for (const StoredFile& file : files) {
    if (file.path.ends_with(kPlanFile)) unfinished.emplace(*FolderOf(file.path));
  }
  for (const StoredFile& file : files) {
    if (file.path.ends_with(kManifestFile)) unfinished.erase(std::string(*FolderOf(file.path)));
  }
  std::erase_if(files,
                [&](const StoredFile& file) { return unfinished.contains(*FolderOf(file.path)); });
  return files;
}

}  // namespace

// Whichever job writes last also looks last, so none leaves an index that lacks another's backup.
Status WriteIndex(Store& store, const std::string& directory) {
  std::optional<std::vector<StoredFile>> written;
  while (true) {
    TF_ASSIGN(std::vector<StoredFile> files, FilesToPublish(store, directory));
    if (files == written) return {};
    TF_TRY(store.Write(JoinPath(directory, kIndexFile), EncodeIndex(files)));
    written = std::move(files);
  }
}

std::string EncodeIndex(const std::vector<StoredFile>& files) {
  std::string out(kMagic);
  PutVarint(out, files.size());
  for (const StoredFile& file : files) {
    PutBytes(out, file.path);
    PutVarint(out, file.bytes);
  }
  return out;
}

Result<std::vector<StoredFile>> DecodeIndex(std::string_view bytes) {
  Reader reader(bytes);
  if (reader.ReadRaw(kMagic.size()) != kMagic) reader.Fail();
  std::vector<StoredFile> files;
  for (std::size_t left = reader.ReadCount(); left > 0 && reader.ok(); --left) {
    StoredFile file{.path = std::string(reader.ReadBytes())};
    file.bytes = reader.ReadVarint();
    if (!FolderOf(file.path) || (!files.empty() && file.path <= files.back().path)) reader.Fail();
    files.push_back(std::move(file));
  }
  TF_TRY(reader.Finish("index of backups"));
  return files;
}

}  // namespace tallyfold::backup
