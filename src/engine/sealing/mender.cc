#include "engine/sealing/mender.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/repair/remake.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

constexpr Duration kLeastRetryPause = std::chrono::minutes(1);
constexpr int kPausePerTry = 10;

}  // namespace

Mender::Mender(StoreSet& stores, Gate& gate, const sealed::Workshop& workshop, Publisher& publisher,
               BackgroundPace& pace, RoomCheck has_room, Runner run)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      workshop_(workshop),
      publisher_(publisher),
      pace_(pace),
      has_room_(std::move(has_room)),
      run_(std::move(run)) {}

Result<bool> Mender::Publish(const sealed::CatalogChange& change) {
  TF_TRY(publisher_.Publish(change));
  // What has come back may be what the others lacked, but records come back one by one.
  const std::vector<LostFiles::Lost> left = site_.lost_files.List();
  if (left.empty() || left.front().file.description.kind != Kind::kRecords) retry_at_.clear();
  return true;
}

// A repair fetches a base at the floor, which leaves no need for the pruned versions.
Status Mender::AskForBase(std::size_t shard) {
  const std::string& store = StoreNames()[kStoreCount - kShardCount + shard];
  Status damage = Error(Code::kCorrupt, "{} has lost writes whose records have been pruned", store)
                      .At({.store = store});
  stores_.NoteDamage(damage);
  return damage;
}

Status Mender::CheckForGaps() {
  const sealed::Catalog catalog = Current();
  const OverallMarker& marker = stores_.opened_at();
  Status found;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (LacksPrunedWrites(catalog, shard, stores_.state().HistoryOf(shard)->base_version(),
                          marker.floor,
                          marker.horizons[kStoreCount - kShardCount + shard].version)) {
      found = AskForBase(shard);
    }
  }
  return found;
}

Result<bool> Mender::Mend() {
  if (!std::exchange(has_checked_for_gaps_, true)) TF_TRY(CheckForGaps());
  site_.lost_files.KeepListed(*stores_.sealed().catalog().Pin());
  const std::vector<LostFiles::Lost> all = site_.lost_files.List();
  if (all.empty()) return false;
  const sealed::CatalogChange change = GivingUp(all, *gate_.marker(), stores_);
  if (!change.given_up.empty()) return Publish(change);

  const sealed::Catalog catalog = Current();
  for (const LostFiles::Lost& lost : all) {
    const sealed::Description& range = lost.file.description;
    const ListedFile* const file = catalog.CoverOf(lost.file);
    if (file == nullptr || file->identity != lost.file.identity) continue;
    if (lost.replacement) return Publish(Replacing(*file, *lost.replacement));
    const Time began = site_.runtime.Now();
    if (began < retry_at_[file->identity]) continue;
    const auto postpone = [&] {
      retry_at_[file->identity] =
          began + kLeastRetryPause + kPausePerTry * (site_.runtime.Now() - began);
    };
    postpone();
    // Someone may have put it back.
    TF_ASSIGN(const bool is_back, CheckSealedFile(site_, workshop_, *file));
    postpone();
    if (is_back) stores_.sealed().Close(file->identity);
    if (is_back || range.kind == Kind::kRecords || StartsRange(*file, *gate_.marker())) continue;
    TF_ASSIGN(const bool has_room, has_room_(2 * file->file_bytes));
    if (!has_room) continue;

    const Result<ListedFile> remade =
        run_([&] { return Remake(catalog.Part(file->range), *file); });
    if (remade.ok()) return Publish(Replacing(*file, *remade));
    postpone();
    if (!IsSealedDamage(remade.status())) return remade.status();
    site_.runtime.Log(Severity::kWarning,
                      "a lost sealed file cannot be made again yet: " + remade.status().message());
    return true;
  }
  return false;
}

Result<ListedFile> Mender::Remake(const sealed::Catalog& catalog, const ListedFile& file) {
  const sealed::Description& range = file.description;
  const ShardHistory::BaseScan base =
      stores_.state().HistoryOf(range.shard)->ScanBase(Prefix::Nth(range.shard, kShardBits));
  OldVersions versions(site_, workshop_, catalog.Series(Kind::kRecords), nullptr,
                       [this] { return pace_.stopping(); });
  const bool is_live = file.range == sealed::kLiveRange;
  if (range.kind == Kind::kTable && !is_live) {
    const std::span<const ListedFile> snapshots = catalog.Series(Kind::kSnapshot, range.shard);
    const Version start = snapshots.empty() ? Version{0} : snapshots.front().description.last;
    return RemakeTable(workshop_, file, start, versions, SealerBytes(site_.options));
  }
  if (range.kind == Kind::kTable) {
    if (base.version >= gate_.marker()->floor ||
        !NeedsPrunedRecords(catalog, range, base.version)) {
      return RemakeTable(workshop_, file, base.version, versions, SealerBytes(site_.options));
    }
    return AskForBase(range.shard);
  }
  TF_ASSIGN(const auto below, StackBelow(catalog, range.shard, range.last,
                                         is_live ? std::optional(base.version) : std::nullopt));
  Result<ListedFile> remade =
      RemakeSnapshot(workshop_, file, below, [&] { return stores_.Watch(base.next()); }, versions);
  if (IsSealedDamage(remade.status())) {
    for (const ListedFile& input : below.All()) site_.lost_files.Suspect(input.identity);
  }
  return remade;
}

}  // namespace tallyfold
