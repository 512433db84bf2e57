#include "engine/sealing/catalog_files.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

constexpr std::string_view kPrefix = "catalog-";
constexpr std::size_t kDigits = 16;

std::string StemOf(const Hash& hash) {
  return std::string(kPrefix) + ToHex(hash).substr(0, kDigits);
}

std::array<std::string, 2> PathsOf(const std::string& directory, const Hash& hash) {
  const std::string stem = JoinPath(directory, StemOf(hash));
  return {stem + ".0", stem + ".1"};
}

Result<std::string> ReadCopy(Disk& disk, const std::string& path, const Hash& hash) {
  Result<std::string> bytes = ReadCheckedFile(disk, path);
  if (bytes.ok() ? Sha256(*bytes) == hash : bytes.status().code() != Code::kNotFound) return bytes;
  return Error(Code::kCorrupt, "{} is missing, or is not the overall marker's", path);
}

}  // namespace

bool IsCatalogFileName(std::string_view name) {
  name = WithoutDraftSuffix(name);
  return name.size() == kPrefix.size() + kDigits + 2 && name.starts_with(kPrefix) &&
         (name.ends_with(".0") || name.ends_with(".1")) &&
         FromHex(name.substr(kPrefix.size(), kDigits)).ok();
}

Result<sealed::Catalog> ReadCatalog(Disk& disk, const std::string& directory, const Hash& hash) {
  Status failure;
  for (const std::string& path : PathsOf(directory, hash)) {
    const Result<std::string> bytes = ReadCopy(disk, path, hash);
    if (bytes.ok()) return sealed::Catalog::Decode(*bytes);
    if (failure.ok() || failure.code() == Code::kCorrupt) failure = bytes.status();
  }
  return failure;
}

Result<sealed::Catalog> ReadNewestCatalog(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> paths, ListOwnFiles(disk, directory, IsCatalogFileName));
  sealed::Catalog newest;
  for (const std::string& path : paths) {
    const Result<std::string> bytes = ReadCheckedFile(disk, path);
    if (bytes.status().code() == Code::kCorrupt) continue;
    TF_TRY(bytes.status());
    if (std::ranges::count(PathsOf(directory, Sha256(*bytes)), path) == 0) continue;
    TF_ASSIGN(sealed::Catalog catalog, sealed::Catalog::Decode(*bytes));
    if (catalog.sequence() > newest.sequence()) newest = std::move(catalog);
  }
  return newest;
}

Result<Hash> WriteCatalog(Disk& disk, const std::string& directory,
                          const sealed::Catalog& catalog) {
  const std::string bytes = catalog.Encode();
  const Hash hash = Sha256(bytes);
  for (const std::string& path : PathsOf(directory, hash)) {
    TF_TRY(WriteCheckedFile(disk, path, bytes));
  }
  return hash;
}

Status MendCatalog(Disk& disk, const std::string& directory, const sealed::Catalog& catalog) {
  const std::string bytes = catalog.Encode();
  const Hash hash = Sha256(bytes);
  for (const std::string& path : PathsOf(directory, hash)) {
    if (!ReadCopy(disk, path, hash).ok()) TF_TRY(WriteCheckedFile(disk, path, bytes));
  }
  return {};
}

Status RemoveOtherCatalogs(Disk& disk, const std::string& directory, const Hash& kept) {
  const NameTest is_other = [stem = StemOf(kept)](std::string_view name) {
    return IsCatalogFileName(name) && !name.starts_with(stem);
  };
  TF_ASSIGN(const std::vector<std::string> others, ListOwnFiles(disk, directory, is_other));
  return others.empty() ? Status() : RemoveOwnFiles(disk, directory, is_other);
}

}  // namespace tallyfold
