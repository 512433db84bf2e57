#include "engine/history/set_aside.h"

#include <algorithm>

#include "base/check.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/lost_catalog.h"
#include "engine/store_set.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

// As far as its records have been sealed.
std::optional<OlderRange> LiveRangeOf(const sealed::Catalog& catalog, Version floor,
                                      std::uint64_t id) {
  const std::span<const ListedFile> records = catalog.Series(sealed::Kind::kRecords);
  if (records.empty() || records.back().description.last < floor) return std::nullopt;
  const sealed::Description& newest = records.back().description;
  return OlderRange{id, floor, newest.last, newest.last_header, newest.end_leaf};
}

}  // namespace

Result<sealed::Catalog> ReadCatalogOf(const Site& site, const OverallMarker& marker) {
  TF_ASSIGN(const sealed::Catalog catalog,
            ReadCatalog(site.disk, site.options.directory, marker.catalog));
  return Corrected(catalog, marker);
}

Result<sealed::Catalog> Corrected(const sealed::Catalog& catalog, const OverallMarker& marker) {
  if (marker.former_live_range == 0) return catalog;
  sealed::CatalogChange change{.moved = {catalog.listed().begin(), catalog.listed().end()}};
  for (ListedFile& file : change.moved) {
    file.log_span = {};
    if (file.range == sealed::kLiveRange) file.range = marker.former_live_range;
    file.is_set_aside = true;
  }
  return catalog.With(change);
}

std::uint64_t UnusedRange(const sealed::Catalog& catalog, const OverallMarker& marker) {
  std::uint64_t highest = marker.former_live_range;
  for (const ListedFile& file : catalog.listed()) highest = std::max(highest, file.range);
  for (const ListedFile& file : catalog.retired()) highest = std::max(highest, file.range);
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges) highest = std::max(highest, range.id);
  }
  return highest + 1;
}

Result<sealed::Catalog> FindCatalog(const Site& site, const OverallMarker& marker) {
  if (marker.catalog == Hash{}) return sealed::Catalog();
  Result<sealed::Catalog> catalog = ReadCatalogOf(site, marker);
  if (catalog.status().code() != Code::kCorrupt) return catalog;
  const auto stores = StoreSet::Open(site, marker, Access::kReadOnly);
  const Status examined = stores.ok() ? (*stores)->Examine().status() : stores.status();
  catalog = examined.ok() ? RebuildCatalog(**stores) : examined;
  return IsSealedDamage(catalog.status()) ? sealed::Catalog() : catalog;
}

Status CarryHistory(const OverallMarker& before, const sealed::Catalog& catalog, Keeping keeping,
                    OverallMarker& empty) {
  if (keeping == Keeping::kEveryVersion &&
      before.commit_point() >= sealed::FirstGap(catalog, before.floor).first) {
    return Error(Code::kNotReady, "version {} is not sealed", Number(before.version()));
  }
  empty.set_aside = before.set_aside;
  empty.set_aside.insert(empty.set_aside.end(), before.older.begin(), before.older.end());
  if (before.catalog == Hash{}) return {};
  empty.catalog = before.catalog;
  empty.cold = before.cold;
  empty.former_live_range = before.former_live_range != 0 && catalog.files().empty()
                                ? before.former_live_range
                                : UnusedRange(catalog, before);
  const std::optional<OlderRange> live =
      LiveRangeOf(catalog, before.floor, empty.former_live_range);
  if (live && keeping != Keeping::kOlderHistory) empty.set_aside.push_back(*live);
  return {};
}

}  // namespace tallyfold
