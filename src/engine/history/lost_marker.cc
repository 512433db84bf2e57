#include "engine/history/lost_marker.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "engine/history/set_aside.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/lost_catalog.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

using sealed::Description;
using sealed::Kind;
using sealed::ListedFile;

// Only the marker knew the floor. It lay within the oldest records if a snapshot does, or if they
// have no tables, and otherwise just before them.
Version FirstVersion(const Description& oldest, std::span<const ListedFile> files) {
  std::optional<Version> start;
  bool has_tables = false;
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    has_tables = has_tables || (held.kind == Kind::kTable && held.Holds(oldest.last));
    if (held.kind == Kind::kSnapshot && held.last < oldest.last)
      start = std::min(held.last, start.value_or(held.last));
  }
  if (!has_tables && oldest.first == oldest.last) return oldest.first;
  return std::max(Previous(oldest.first), start.value_or(Version{0}));
}

void AddRange(std::uint64_t id, const Description& oldest, const Description& newest,
              std::span<const ListedFile> files, OverallMarker& marker) {
  marker.set_aside.push_back(
      {id, FirstVersion(oldest, files), newest.last, newest.last_header, newest.end_leaf});
}

void AddParts(const sealed::Catalog& catalog, OverallMarker& marker) {
  marker.catalog = Sha256(catalog.Encode());
  marker.cold = catalog.cold();
  marker.former_live_range = UnusedRange(catalog, marker);
  std::set<std::uint64_t> ids;
  for (const ListedFile& file : catalog.listed()) ids.insert(file.range);
  for (const std::uint64_t id : ids) {
    const std::span<const ListedFile> records = catalog.Part(id).Series(Kind::kRecords);
    if (records.empty()) continue;
    AddRange(id == sealed::kLiveRange ? marker.former_live_range : id, records.front().description,
             records.back().description, catalog.Part(id).files(), marker);
  }
}

// Each run of records that follow one another by their headers becomes a range.
void AddRuns(std::vector<ListedFile> files, OverallMarker& marker) {
  std::ranges::stable_sort(files, {}, [](const ListedFile& file) { return file.description.last; });
  std::map<Hash, Description> oldest;  // Of the longest run that ends with each header.
  std::set<Hash> passed;
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind != Kind::kRecords) continue;
    const auto before = oldest.find(held.parent_header);
    const Description start = before == oldest.end() ? held : before->second;
    Description& best = oldest.emplace(held.last_header, start).first->second;
    if (start.first < best.first) best = start;
    passed.insert(held.parent_header);
  }
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind != Kind::kRecords || !passed.insert(held.last_header).second) continue;
    AddRange(marker.set_aside.size() + 1, oldest.at(held.last_header), held, files, marker);
  }
  // No catalog has this hash, so one is made from the files.
  if (!marker.set_aside.empty()) marker.catalog = Sha256("lost");
}

}  // namespace

Status FindUnmarkedHistory(const Site& site, OverallMarker& empty) {
  TF_ASSIGN(const sealed::Catalog catalog, ReadNewestCatalog(site.disk, site.options.directory));
  if (catalog.listed().empty()) {
    TF_ASSIGN(std::vector<ListedFile> files, FindHotFiles(site, empty.identity.ledger));
    AddRuns(std::move(files), empty);
  } else if (catalog.listed().front().description.ledger == empty.identity.ledger) {
    AddParts(catalog, empty);
  }
  return {};
}

}  // namespace tallyfold
