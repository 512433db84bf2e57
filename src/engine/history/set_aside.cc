#include "engine/history/set_aside.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/history/older.h"
#include "engine/history/space_margin.h"
#include "engine/repair/remake.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/lost_catalog.h"
#include "engine/store_set.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

// It is empty if it is lost, and cannot be made again.
Result<sealed::Catalog> FindCatalog(const Site& site, const OverallMarker& marker) {
  if (marker.catalog == Hash{}) return sealed::Catalog();
  Result<sealed::Catalog> catalog = ReadCatalogOf(site, marker);
  if (catalog.status().code() != Code::kCorrupt) return catalog;
  const auto stores = StoreSet::Open(site, marker, Access::kReadOnly);
  const Status examined = stores.ok() ? (*stores)->Examine().status() : stores.status();
  catalog = examined.ok() ? RebuildCatalog(**stores) : examined;
  return IsSealedDamage(catalog.status()) ? sealed::Catalog() : catalog;
}

// As far as every series has been sealed.
std::optional<OlderRange> LiveRangeOf(const sealed::Catalog& catalog, Version floor,
                                      std::uint64_t id) {
  const Version point = Previous(sealed::FirstGap(catalog, floor).first);
  std::optional<OlderRange> range;
  for (const ListedFile& file : catalog.Series(sealed::Kind::kRecords)) {
    const sealed::Description& held = file.description;
    if (floor <= held.last && held.last <= point) {
      range = {id, floor, held.last, held.last_header, held.end_leaf};
    }
  }
  return range;
}

Result<sealed::Boundary> StartOf(const sealed::Workshop& workshop, const sealed::Catalog& catalog,
                                 const OlderRange& range) {
  const ListedFile* const file = catalog.Part(range.id).Find(
      sealed::Kind::kRecords, 0, std::min(Next(range.first), range.last));
  if (file == nullptr) return Error(Code::kCorrupt, "a range has lost its first records");
  TF_ASSIGN(const auto records, workshop.Open<sealed::Records>(*file));
  sealed::RecordsCursor cursor(*records);
  if (file->description.first > range.first) return cursor.Start();
  TF_ASSIGN(const auto summary, cursor.Summarise(range.first));
  return summary.end;
}

// The range and all that lead up to it, oldest first. Those that were filled in have no certificate
// of their own.
Result<std::vector<OlderRange>> JoinedTo(StoreSet& stores, const sealed::Catalog& catalog,
                                         const OlderRange& newest) {
  const sealed::Workshop workshop = stores.sealed().WorkshopOn(stores.site().disk);
  std::vector<OlderRange> all = stores.opened_at().set_aside;
  std::ranges::sort(all, [](const OlderRange& one, const OlderRange& other) {
    return std::pair(other.last, one.first) < std::pair(one.last, other.first);
  });
  std::vector<OlderRange> joined = {newest};
  for (const OlderRange& range : all) {
    if (range.last != joined.front().first || range.id == newest.id) continue;
    TF_ASSIGN(const sealed::Boundary start, StartOf(workshop, catalog, joined.front()));
    if (HeaderHash(start.header) == range.last_header) joined.insert(joined.begin(), range);
  }
  return joined;
}

}  // namespace

Result<sealed::Catalog> ReadCatalogOf(const Site& site, const OverallMarker& marker) {
  TF_ASSIGN(sealed::Catalog catalog,
            ReadCatalog(site.disk, site.options.directory, marker.catalog));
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
  for (const std::span<const ListedFile> files : {catalog.listed(), catalog.retired()}) {
    for (const ListedFile& file : files) highest = std::max(highest, file.range);
  }
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges) highest = std::max(highest, range.id);
  }
  return highest + 1;
}

std::vector<std::uint8_t> ShardsWithNoStart(const sealed::Catalog& catalog,
                                            const OlderRange& range) {
  std::vector<std::uint8_t> shards;
  for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
    if (!sealed::StandsAlone(catalog.Part(range.id), shard, range.first, range.last))
      shards.push_back(shard);
  }
  return shards;
}

Status FetchStarts(const Site& site, Gate& gate, std::uint64_t margin_bytes, RepairSource& peers,
                   const std::function<Status(const ListedFile&)>& publish) {
  const auto read_catalog = [&]() -> Result<sealed::Catalog> {
    TF_ASSIGN(const Gate::Pass pass, gate.Enter());
    return *pass->stores->sealed().catalog().Pin();
  };
  const auto fetch = [&](const OlderRange& range) -> Status {
    TF_ASSIGN(const sealed::Catalog catalog, read_catalog());
    for (const std::uint8_t shard : ShardsWithNoStart(catalog, range)) {
      Drafts drafts(site, [&] { return peers.stopped(); });
      const sealed::Workshop& workshop = drafts.workshop();
      TF_TRY(CheckMargin(workshop.disk, workshop.table_folders[shard], margin_bytes));
      TF_ASSIGN(const sealed::Boundary start, StartOf(workshop, catalog, range));
      TF_ASSIGN(ListedFile snapshot, FetchSnapshotAt(workshop, shard, start, peers));
      snapshot.range = range.id;
      snapshot.is_set_aside = true;
      TF_TRY(publish(snapshot));
    }
    return {};
  };
  Status obstacle;
  const View view{gate.marker()};
  for (const OlderRange& range : view.marker->set_aside) {
    const Status status = range.first < view.floor() ? fetch(range) : Status();
    // The filler fetches what is too damaged to be used.
    if (!status.ok() && status.code() != Code::kPruned && !IsSealedDamage(status))
      obstacle = status;
  }
  return obstacle;
}

Result<OverallMarker> MarkerOfSetAside(StoreSet& stores, Version last) {
  TF_TRY(stores.LoadCatalog());
  const std::shared_ptr<const sealed::Catalog> catalog = stores.sealed().catalog().Pin();
  const OverallMarker& own = stores.opened_at();
  for (const OlderRange& range : own.set_aside) {
    const ListedFile* const file = catalog->Part(range.id).Find(sealed::Kind::kRecords, 0, last);
    // The stores would answer for a version that they hold too.
    if (range.last != last || file == nullptr || file->certificate.empty() ||
        (own.commit_point() && last >= own.floor)) {
      continue;
    }
    TF_ASSIGN(const auto records, stores.sealed().Open<sealed::Records>(*file));
    TF_ASSIGN(const auto summary, sealed::RecordsCursor(*records).Summarise(last));
    TF_ASSIGN(std::vector<OlderRange> joined, JoinedTo(stores, *catalog, range));
    return OverallMarker{.phase = Phase::kLive,
                         .identity = own.identity,
                         .committed = {summary.end.header, file->certificate},
                         .floor = Next(last),
                         .older = std::move(joined)};
  }
  std::string ranges;
  for (const OlderRange& range : own.set_aside) {
    ranges += fmt::format(", {} to {}", Number(range.first), Number(range.last));
  }
  return Error(Code::kNotFound,
               "no history that is set aside below the floor has a certificate of version {}. The "
               "ranges that are set aside are: {}",
               Number(last), ranges.empty() ? "none" : ranges.substr(2));
}

Result<std::vector<std::string>> CarryHistory(const Site& site, const OverallMarker& before,
                                              Keeping keeping, OverallMarker& empty) {
  std::vector<OlderRange> ranges = before.set_aside;
  ranges.insert(ranges.end(), before.older.begin(), before.older.end());
  std::vector<std::string> paths;
  if (ranges.empty() && keeping == Keeping::kOlderHistory) return paths;

  TF_ASSIGN(const sealed::Catalog catalog, FindCatalog(site, before));
  const std::uint64_t id = before.former_live_range != 0 && catalog.files().empty()
                               ? before.former_live_range
                               : UnusedRange(catalog, before);
  const std::optional<OlderRange> live =
      keeping == Keeping::kOlderHistory ? std::nullopt : LiveRangeOf(catalog, before.floor, id);
  if (keeping == Keeping::kEveryVersion &&
      before.commit_point() > (live ? live->last : Version{0})) {
    return Error(Code::kNotReady, "version {} is not sealed", Number(before.version()));
  }
  if (live) ranges.push_back(*live);
  if (ranges.empty()) return paths;

  empty.set_aside = std::move(ranges);
  empty.catalog = before.catalog;
  empty.cold = before.cold;
  empty.former_live_range = id;
  SealedFiles files(site);
  const sealed::Workshop workshop = files.WorkshopOn(site.disk);
  for (const ListedFile& file : catalog.files()) {
    if (!live && !file.is_cold()) paths.push_back(workshop.AddressOf(file).path());
  }
  return paths;
}

}  // namespace tallyfold
