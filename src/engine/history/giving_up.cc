#include "engine/history/giving_up.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "engine/history/certificates.h"
#include "engine/history/range_starts.h"
#include "engine/history/set_aside.h"
#include "engine/recovery.h"
#include "engine/sealing/deletion.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

// A retired file is needed for as long as its cover is, since nothing here reads that back.
std::set<sealed::Identity> NeededFiles(const OverallMarker& marker,
                                       const sealed::Catalog& catalog) {
  std::set<sealed::Identity> needed;
  for (const OlderRange& range : marker.set_aside) {
    const sealed::Catalog& part = catalog.Part(range.id);
    for (const ListedFile& file : part.files()) needed.insert(file.identity);
    for (const ListedFile& file : sealed::Outside(part, range.first, range.last))
      needed.erase(file.identity);
  }
  for (const ListedFile& file : catalog.retired()) {
    const ListedFile* const cover = catalog.CoverOf(file);
    if (cover != nullptr && needed.contains(cover->identity)) needed.insert(file.identity);
  }
  return needed;
}

// With no `needed`, all that the catalog names is.
Status RemoveFiles(const Site& site, const OverallMarker& marker, const sealed::Catalog& catalog,
                   const std::set<sealed::Identity>* needed) {
  std::set<sealed::Identity> named;
  for (const ListedFile& file : catalog.listed()) named.insert(file.identity);
  for (const ListedFile& file : catalog.retired()) named.insert(file.identity);
  const NameTest goes = [&](std::string_view name) {
    const std::optional<sealed::Identity> identity = sealed::IdentityOf(name);
    return identity && !(needed != nullptr ? *needed : named).contains(*identity) &&
           (named.contains(*identity) || name != NameOf(*identity));
  };
  for (const std::string& store : StoreNames()) {
    const std::string folder = site.DirectoryOf(store);
    TF_ASSIGN(const std::vector<std::string> paths, ListOwnFiles(site.disk, folder, goes));
    for (const std::string& path : paths)
      TF_TRY(DeleteSealedFile(site.disk, marker, catalog, path));
    if (!paths.empty()) TF_TRY(site.disk.SyncDirectory(folder));
  }
  return {};
}

}  // namespace

Status GiveUpAll(const Site& /*site*/, OverallMarker& marker) {
  marker.set_aside.clear();
  return {};
}

Status GiveUpInDirectory(const EngineOptions& options, Disk& disk, Runtime& runtime,
                         const GiveUp& give_up) {
  const Site site(options, disk, runtime);
  TF_ASSIGN(const std::unique_ptr<DirectoryLock> lock, site.disk.Hold(options.directory));
  return RecoverAndClose(site, {.discard = true, .give_up = give_up});
}

Status GiveUpCopied(const Site& site, const ProvedCopy& copy, OverallMarker& marker) {
  TF_ASSIGN(const sealed::Catalog catalog, FindCatalog(site, marker));
  SealedFiles files(site);
  const sealed::Workshop workshop = files.WorkshopOn(site.disk);
  const auto [first, last] = copy.versions;
  const auto rest_of = [&](OlderRange range) -> Result<std::optional<OlderRange>> {
    const bool surrounds = range.first < first && range.last > last;
    if (range.last < first || range.first > last || surrounds) return std::optional(range);
    // A header stands for all the versions before it.
    const sealed::Catalog& part = catalog.Part(range.id);
    const Version shared = std::min(range.last, last);
    TF_ASSIGN(const Header copied, copy.header_at(shared));
    if (range.last > last) {
      const Result<sealed::Boundary> own = BoundaryIn(workshop, part, shared);
      if (own.ok() && own->header == copied) range.first = last;
      return std::optional(range);
    }
    if (HeaderHash(copied) != range.last_header) return std::optional(range);
    if (range.first >= first) return std::nullopt;
    const ListedFile* const file = part.Find(sealed::Kind::kRecords, 0, first);
    if (file == nullptr || file->description.last >= range.last) return std::optional(range);
    const sealed::Description& end = file->description;
    return std::optional(
        OlderRange{range.id, range.first, end.last, end.last_header, end.end_leaf});
  };
  for (const OlderRange& range : std::exchange(marker.set_aside, {})) {
    TF_ASSIGN(const std::optional<OlderRange> rest, rest_of(range));
    if (rest) marker.set_aside.push_back(*rest);
  }
  return {};
}

Status RemoveGivenUp(const Site& site, const OverallMarker& marker,
                     const sealed::Catalog& catalog) {
  const std::set<sealed::Identity> needed = NeededFiles(marker, catalog);
  TF_TRY(RemoveFiles(site, marker, catalog, &needed));
  return RemoveOtherCertificates(site, marker);
}

Status RemoveUnlistedDrafts(const Site& site, const sealed::Catalog& catalog) {
  return RemoveFiles(site, {}, catalog, nullptr);
}

}  // namespace tallyfold
