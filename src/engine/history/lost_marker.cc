#include "engine/history/lost_marker.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "engine/cold/cold_folder.h"
#include "engine/history/set_aside.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/lost_catalog.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

using sealed::Description;
using sealed::Kind;
using sealed::ListedFile;

// Only the marker knew the floor. It lay within the oldest records if a snapshot does, at their
// first version if they lack its parent's roots, and otherwise just before them.
Version FirstVersion(const Site& site, const ListedFile& oldest,
                     std::span<const ListedFile> files) {
  std::optional<Version> start;
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind == Kind::kSnapshot && held.last < oldest.description.last)
      start = std::min(held.last, start.value_or(held.last));
  }
  Version first = Previous(oldest.description.first);
  SealedFiles opener(site);
  if (const auto records = opener.WorkshopOn(site.disk).Open<sealed::Records>(oldest);
      records.ok()) {
    const Result<sealed::Boundary> before = sealed::RecordsCursor(**records).Start();
    if (before.ok() && !before->MatchesHeader()) first = oldest.description.first;
  }
  return std::max(first, start.value_or(Version{0}));
}

void AddRange(const Site& site, std::uint64_t id, const ListedFile& oldest,
              const Description& newest, std::span<const ListedFile> files, OverallMarker& marker) {
  marker.set_aside.push_back(
      {id, FirstVersion(site, oldest, files), newest.last, newest.last_header, newest.end_leaf});
}

void AddParts(const Site& site, const sealed::Catalog& catalog, OverallMarker& marker) {
  marker.catalog = Sha256(catalog.Encode());
  marker.cold = catalog.cold();
  marker.former_live_range = UnusedRange(catalog, marker);
  std::set<std::uint64_t> ids;
  for (const ListedFile& file : catalog.listed()) ids.insert(file.range);
  for (const std::uint64_t id : ids) {
    const std::span<const ListedFile> records = catalog.Part(id).Series(Kind::kRecords);
    if (records.empty()) continue;
    AddRange(site, id == sealed::kLiveRange ? marker.former_live_range : id, records.front(),
             records.back().description, catalog.Part(id).files(), marker);
  }
}

// Each run of records that follow one another by their headers becomes a range.
void AddRuns(const Site& site, std::vector<ListedFile> files, OverallMarker& marker) {
  std::ranges::stable_sort(files, {}, [](const ListedFile& file) { return file.description.last; });
  std::map<Hash, ListedFile> oldest;  // Of the longest run that ends with each header.
  std::set<Hash> passed;
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind != Kind::kRecords) continue;
    const auto before = oldest.find(held.parent_header);
    const ListedFile start = before == oldest.end() ? file : before->second;
    ListedFile& best = oldest.emplace(held.last_header, start).first->second;
    if (start.description.first < best.description.first) best = start;
    passed.insert(held.parent_header);
  }
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind != Kind::kRecords || !passed.insert(held.last_header).second) continue;
    AddRange(site, marker.set_aside.size() + 1, oldest.at(held.last_header), held, files, marker);
  }
  // No catalog has this hash, so one is made from the files.
  if (!marker.set_aside.empty()) marker.catalog = Sha256("lost");
}

// An earlier data directory at this path may have left a folder too, with older versions.
Status AddColdFiles(const Site& site, std::vector<ListedFile>& files, OverallMarker& marker) {
  TF_ASSIGN(const auto folders, ListOwnColdFolders(site.disk, site.cold->disk(), site.options));
  const auto end_of = [](std::span<const ListedFile> some) {
    CommitPoint end;
    for (const ListedFile& file : some) end = std::max(end, CommitPoint(file.description.last));
    return end;
  };
  std::vector<ListedFile> newest;
  for (const sealed::ColdFolder& folder : folders) {
    TF_ASSIGN(auto found, FindColdFiles(site, marker.identity.ledger, folder.path));
    if (end_of(found) <= end_of(newest)) continue;
    newest = std::move(found);
    marker.cold = folder;
  }
  files.insert(files.end(), newest.begin(), newest.end());
  return {};
}

}  // namespace

Status FindUnmarkedHistory(const Site& site, OverallMarker& empty) {
  TF_ASSIGN(const sealed::Catalog catalog, ReadNewestCatalog(site.disk, site.options.directory));
  if (catalog.listed().empty()) {
    TF_ASSIGN(std::vector<ListedFile> files, FindHotFiles(site, empty.identity.ledger));
    TF_TRY(AddColdFiles(site, files, empty));
    AddRuns(site, std::move(files), empty);
  } else if (catalog.listed().front().description.ledger == empty.identity.ledger) {
    AddParts(site, catalog, empty);
  }
  return {};
}

}  // namespace tallyfold
