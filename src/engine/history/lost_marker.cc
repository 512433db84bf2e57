#include "engine/history/lost_marker.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>

#include "base/check.h"
#include "engine/cold/cold_folder.h"
#include "engine/history/landmarks.h"
#include "engine/history/set_aside.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/lost_catalog.h"
#include "engine/sealing/lost_range.h"
#include "engine/store_set.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

using sealed::Description;
using sealed::Kind;
using sealed::ListedFile;

// For each shard, a version whose state is stored whole, if any is.
using Starts = std::array<std::optional<Version>, kShardCount>;

// What the directory shows of how far pruning had got.
struct Traces {
  Starts bases;
  std::optional<Version> pruned_through;  // By the landmarks, which may be of an earlier range.
};

Result<Traces> ReadTraces(const Site& site) {
  TF_ASSIGN(const auto stores,
            StoreSet::Open(site, {.identity = site.identity()}, Access::kReadOnly));
  Traces traces;
  // Doing without them only keeps more.
  const Result<Landmarks> landmarks = ReadLandmarks(site.disk, site.options.directory);
  if (landmarks.ok() && !landmarks->marks.empty())
    traces.pruned_through = landmarks->marks.back().version;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const std::unique_ptr<ShardHistory> history = stores->state().HistoryOf(shard);
    if (history == nullptr) break;
    const Result<BaseScan> base = history->ScanStoredBase();
    if (IsSealedDamage(base.status())) continue;
    TF_TRY(base.status());
    traces.bases[shard] = base->newest;
  }
  return traces;
}

Starts WithOldestSnapshots(Starts starts, std::span<const ListedFile> files) {
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind == Kind::kSnapshot)
      starts[held.shard] = std::min(held.last, starts[held.shard].value_or(held.last));
  }
  return starts;
}

// The records begin at the floor if they lack its parent's roots, and otherwise follow it or have
// outlasted pruning.
Version LowestFloor(const Site& site, const ListedFile& oldest) {
  SealedFiles opener(site);
  if (const auto records = opener.WorkshopOn(site.disk).Open<sealed::Records>(oldest);
      records.ok()) {
    const Result<sealed::Boundary> before = sealed::RecordsCursor(**records).Start();
    if (before.ok() && !before->MatchesHeader()) return oldest.description.first;
  }
  return Previous(oldest.description.first);
}

// Only the marker knew the floor. A guess that is too high gives versions up, and one that is too
// low leaves the range with no start, so that it is never served again. The floor lay within the
// oldest records if every shard's state begins there. And pruning had reached any base that is the
// oldest state of its shard. A version whose records it has deleted must not come back without
// them.
Version FirstVersion(const Site& site, const ListedFile& oldest, std::span<const ListedFile> files,
                     const Traces& traces, Version bases_below) {
  Version first = LowestFloor(site, oldest);
  if (first > Version{0} && first <= traces.pruned_through) first = oldest.description.first;
  const Starts& bases = traces.bases;
  const Starts starts = WithOldestSnapshots(bases, files);
  if (const auto least = std::ranges::min(starts); least && *least < oldest.description.last)
    first = std::max(first, *least);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (bases[shard] && bases[shard] == starts[shard] && *bases[shard] < bases_below)
      first = std::max(first, *bases[shard]);
  }
  return first;
}

Version FirstOfPart(const Site& site, const sealed::Catalog& catalog, std::uint64_t id,
                    const Traces& traces) {
  const sealed::FileList own_files = catalog.Part(id).files();
  const std::vector<ListedFile> files(own_files.begin(), own_files.end());
  const std::span<const ListedFile> records = catalog.Part(id).Series(Kind::kRecords);
  // A range that leads up to this one has its first records, and can give it its start. That counts
  // for more than the bases, which may be those of an unfinished restore.
  const Version lowest = LowestFloor(site, records.front());
  const bool is_joined = std::ranges::any_of(catalog.listed(), [&](const ListedFile& file) {
    const Description& held = file.description;
    return file.range != id && held.kind == Kind::kRecords && held.last == lowest;
  });
  if (id == sealed::kLiveRange) {
    const Version last = records.back().description.last;
    return is_joined ? lowest : FirstVersion(site, records.front(), files, traces, last);
  }
  const Traces own{.pruned_through = is_joined ? std::nullopt : traces.pruned_through};
  const Version first = FirstVersion(site, records.front(), files, own, {});
  if (records.front().is_set_aside) return first;
  // It was served, so it had a snapshot of every shard at or below its first version.
  return std::max(first, std::ranges::max(WithOldestSnapshots({}, files)).value_or(first));
}

void AddRange(std::uint64_t id, Version first, const Description& newest, OverallMarker& marker) {
  marker.set_aside.push_back({id, first, newest.last, newest.last_header, newest.end_leaf});
}

void AddParts(const Site& site, const sealed::Catalog& catalog, const Traces& traces,
              OverallMarker& marker) {
  marker.cold = catalog.cold();
  marker.former_live_range = UnusedRange(catalog, marker);
  std::set<std::uint64_t> ids;
  for (const ListedFile& file : catalog.listed()) ids.insert(file.range);
  for (const std::uint64_t id : ids) {
    const std::span<const ListedFile> records = catalog.Part(id).Series(Kind::kRecords);
    if (records.empty()) continue;
    AddRange(id == sealed::kLiveRange ? marker.former_live_range : id,
             FirstOfPart(site, catalog, id, traces), records.back().description, marker);
  }
}

// The first file of the longest run of records that ends with this header. The files ascend.
std::optional<ListedFile> StartOfRun(std::span<const ListedFile> files, const Hash& last_header) {
  std::map<Hash, const ListedFile*> oldest;  // Of the longest run that ends with each header.
  for (const ListedFile& file : files) {
    const Description& held = file.description;
    if (held.kind != Kind::kRecords) continue;
    const auto before = oldest.find(held.parent_header);
    const ListedFile* const start = before == oldest.end() ? &file : before->second;
    const ListedFile*& best = oldest.emplace(held.last_header, start).first->second;
    if (start->description.first < best->description.first) best = start;
  }
  const auto found = oldest.find(last_header);
  return found == oldest.end() ? std::nullopt : std::optional(*found->second);
}

// Each run of records that follow one another by their headers becomes a range. A file can be in
// only one, so of runs that begin alike the longest has those files, and each other begins where it
// branches off. The catalog is later made by the same division (sealing/lost_range.h).
void AddRuns(const Site& site, std::vector<ListedFile> files, const Traces& traces,
             OverallMarker& marker) {
  std::ranges::stable_sort(files, {}, [](const ListedFile& file) { return file.description.last; });
  std::set<Hash> parents;
  std::set<Hash> ends;
  for (const ListedFile& file : files) {
    if (file.description.kind != Kind::kRecords) continue;
    parents.insert(file.description.parent_header);
    ends.insert(file.description.last_header);
  }
  std::vector<ListedFile> left = files;
  for (const ListedFile& file : files | std::views::reverse) {
    const Description& held = file.description;
    if (held.kind != Kind::kRecords || !parents.insert(held.last_header).second) continue;
    const std::optional<ListedFile> start = StartOfRun(left, held.last_header);
    if (!start) continue;
    // A branch can get its start from the run that it leaves. Any other may have begun as an older
    // range, which the bases say nothing of.
    const Version first = ends.contains(start->description.parent_header)
                              ? LowestFloor(site, *start)
                              : FirstVersion(site, *start, files, traces, start->description.last);
    AddRange(marker.set_aside.size() + 1, first, held, marker);
    TakeFilesOf(marker.set_aside.back(), held.ledger, {}, left, site.runtime);
  }
  std::ranges::stable_sort(marker.set_aside, {}, &OlderRange::first);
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
  TF_ASSIGN(const FoundCatalog found, ReadNewestCatalog(site.disk, site.options.directory));
  const sealed::Catalog& catalog = found.catalog;
  TF_ASSIGN(const Traces traces, ReadTraces(site));
  if (catalog.listed().empty()) {
    TF_ASSIGN(std::vector<ListedFile> files, FindHotFiles(site, empty.identity.ledger));
    TF_TRY(AddColdFiles(site, files, empty));
    AddRuns(site, std::move(files), traces, empty);
  } else if (catalog.listed().front().description.ledger == empty.identity.ledger) {
    empty.catalog = found.hash;
    AddParts(site, catalog, traces, empty);
  }
  return {};
}

}  // namespace tallyfold
