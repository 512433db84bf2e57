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
constexpr std::string_view kBaseMagic = "TFCATBAS";
constexpr std::string_view kAmendmentMagic = "TFCATAMD";
// A new base is due once an amendment has this share of the files, or this many.
constexpr std::size_t kFilesPerAmendedFile = 4;
constexpr std::size_t kMostAmendedFiles = 4096;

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

Result<std::string> ReadEitherCopy(Disk& disk, const std::string& directory, const Hash& hash) {
  Status failure;
  for (const std::string& path : PathsOf(directory, hash)) {
    Result<std::string> bytes = ReadCopy(disk, path, hash);
    if (bytes.ok()) return bytes;
    if (failure.ok() || failure.code() == Code::kCorrupt) failure = bytes.status();
  }
  return failure;
}

Result<Hash> WriteCopies(Disk& disk, const std::string& directory, std::string_view bytes) {
  const Hash hash = Sha256(bytes);
  for (const std::string& path : PathsOf(directory, hash)) {
    TF_TRY(WriteCheckedFile(disk, path, bytes));
  }
  return hash;
}

// What the copies of one file hold, if either is right.
struct Copies {
  Copies(Disk& disk, const std::string& directory, const Hash& hash) {
    for (const std::string& path : PathsOf(directory, hash)) {
      Result<std::string> read = ReadCopy(disk, path, hash);
      if (read.ok()) {
        bytes = *std::move(read);
      } else {
        wrong_paths.push_back(path);
      }
    }
  }

  Status Mend(Disk& disk) const {
    for (const std::string& path : wrong_paths) TF_TRY(WriteCheckedFile(disk, path, bytes));
    return {};
  }

  std::string bytes;
  std::vector<std::string> wrong_paths;
};

Hash BaseOf(std::string_view bytes) {
  return bytes.starts_with(kAmendmentMagic)
             ? Reader(bytes.substr(kAmendmentMagic.size())).ReadHash()
             : Hash{};
}

Result<sealed::Catalog> DecodeStored(Disk& disk, const std::string& directory,
                                     std::string_view bytes) {
  if (!bytes.starts_with(kAmendmentMagic)) return sealed::Catalog::Decode(bytes);
  Reader reader(bytes.substr(kAmendmentMagic.size()));
  const Hash base_hash = reader.ReadHash();
  std::vector<sealed::Identity> removed(reader.ReadCount(sizeof(sealed::Identity)));
  for (sealed::Identity& identity : removed) identity = sealed::ReadIdentity(reader);
  TF_ASSIGN(const sealed::Catalog amendment, sealed::Catalog::Decode(reader.rest()));
  TF_ASSIGN(const std::string base_bytes, ReadEitherCopy(disk, directory, base_hash));
  Reader base_reader(base_bytes);
  if (base_reader.ReadRaw(kBaseMagic.size()) != kBaseMagic || !reader.ok()) {
    return Error(Code::kCorrupt, "the catalog amends no base");
  }
  TF_ASSIGN(const sealed::Catalog base, sealed::Catalog::Decode(base_reader.rest()));
  return amendment.Over(base, removed);
}

// Notes which of the base's files the change takes away, and what takes their places.
void Amend(CatalogStore::Stored& stored, const sealed::Catalog& next,
           const sealed::CatalogChange& change) {
  const auto remove = [&](const sealed::Identity& identity) {
    if (stored.added.erase(identity) == 0) stored.removed.insert(identity);
  };
  std::ranges::for_each(change.given_up, remove);
  std::ranges::for_each(change.retired, remove);
  std::ranges::for_each(change.moved, remove, &sealed::ListedFile::identity);
  for (const std::vector<sealed::ListedFile>* files : {&change.moved, &change.added}) {
    for (const sealed::ListedFile& file : *files) stored.added[file.identity] = *next.CoverOf(file);
  }
}

}  // namespace

bool IsCatalogFileName(std::string_view name) {
  name = WithoutDraftSuffix(name);
  return name.size() == kPrefix.size() + kDigits + 2 && name.starts_with(kPrefix) &&
         (name.ends_with(".0") || name.ends_with(".1")) &&
         FromHex(name.substr(kPrefix.size(), kDigits)).ok();
}

Result<sealed::Catalog> ReadCatalog(Disk& disk, const std::string& directory, const Hash& hash) {
  TF_ASSIGN(const std::string bytes, ReadEitherCopy(disk, directory, hash));
  return DecodeStored(disk, directory, bytes);
}

Result<FoundCatalog> ReadNewestCatalog(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> paths, ListOwnFiles(disk, directory, IsCatalogFileName));
  FoundCatalog newest;
  for (const std::string& path : paths) {
    const Result<std::string> bytes = ReadCheckedFile(disk, path);
    if (bytes.status().code() == Code::kCorrupt) continue;
    TF_TRY(bytes.status());
    const Hash hash = Sha256(*bytes);
    if (bytes->starts_with(kBaseMagic) || std::ranges::count(PathsOf(directory, hash), path) == 0)
      continue;
    Result<sealed::Catalog> catalog = DecodeStored(disk, directory, *bytes);
    if (catalog.status().code() == Code::kCorrupt && BaseOf(*bytes) != Hash{}) continue;
    TF_TRY(catalog.status());
    if (catalog->sequence() > newest.catalog.sequence()) newest = {*std::move(catalog), hash};
  }
  return newest;
}

Result<Hash> WriteCatalog(Disk& disk, const std::string& directory,
                          const sealed::Catalog& catalog) {
  return WriteCopies(disk, directory, catalog.Encode());
}

Status RemoveOtherCatalogs(Disk& disk, const std::string& directory, const Hash& kept,
                           const Hash& base) {
  const NameTest is_other = [stem = StemOf(kept), base_stem = StemOf(base)](std::string_view name) {
    return IsCatalogFileName(name) && !name.starts_with(stem) && !name.starts_with(base_stem);
  };
  TF_ASSIGN(const std::vector<std::string> others, ListOwnFiles(disk, directory, is_other));
  return others.empty() ? Status() : RemoveOwnFiles(disk, directory, is_other);
}

CatalogStore::CatalogStore(Disk& disk, std::string directory, const Hash& published)
    : disk_(disk), directory_(std::move(directory)), published_{.hash = published} {
  if (published == Hash{}) published_.base = Hash{};
}

Result<CatalogStore::Stored> CatalogStore::Write(const sealed::Catalog& next,
                                                 const sealed::CatalogChange& change) const {
  const std::size_t file_count = next.listed().size();
  if (file_count < kLeastBaseFiles) {
    TF_ASSIGN(const Hash hash, WriteCatalog(disk_, directory_, next));
    return Stored{.hash = hash, .base = Hash{}};
  }
  Stored stored = published_;
  Amend(stored, next, change);
  if (stored.sequence != next.sequence() - 1 || stored.cold_path != next.cold().path ||
      stored.removed.size() + stored.added.size() >
          std::min(file_count / kFilesPerAmendedFile, kMostAmendedFiles)) {
    TF_ASSIGN(const Hash base,
              WriteCopies(disk_, directory_, std::string(kBaseMagic) + next.Encode()));
    stored = {.base = base, .cold_path = next.cold().path};
  }
  stored.sequence = next.sequence();
  std::string bytes(kAmendmentMagic);
  PutHash(bytes, stored.base.value_or(Hash{}));
  PutVarint(bytes, stored.removed.size());
  for (const sealed::Identity& identity : stored.removed) PutIdentity(bytes, identity);
  const auto added = std::views::values(stored.added);
  bytes += next.EncodeWith({added.begin(), added.end()});
  TF_ASSIGN(stored.hash, WriteCopies(disk_, directory_, bytes));
  return stored;
}

Result<bool> CatalogStore::Mend(const sealed::Catalog& published) {
  const auto give_up = [this] {
    published_.sequence.reset();
    return false;
  };
  Copies own(disk_, directory_, published_.hash);
  if (own.bytes.empty()) {
    own.bytes = published.Encode();
    if (Sha256(own.bytes) != published_.hash) return give_up();
  }
  const Hash base_hash = published_.base.emplace(BaseOf(own.bytes));
  TF_TRY(own.Mend(disk_));
  if (base_hash == Hash{}) return true;
  const Copies base(disk_, directory_, base_hash);
  if (base.bytes.empty()) return give_up();
  TF_TRY(base.Mend(disk_));
  return true;
}

Status CatalogStore::RemoveOthers() const {
  if (!published_.base) return {};
  return RemoveOtherCatalogs(disk_, directory_, published_.hash, *published_.base);
}

}  // namespace tallyfold
