#include "engine/sealing/mender.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/repair/remake.h"
#include "engine/sealing/deletion.h"
#include "engine/sealing/lost_range.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

constexpr Duration kLeastRetryPause = std::chrono::minutes(1);
constexpr Duration kPauseAfterError = std::chrono::seconds(5);
constexpr int kPausePerTry = 10;

// The files that a table or a snapshot may be made from.
std::vector<ListedFile> SourcesOf(const sealed::Catalog& part, const sealed::Description& lost) {
  std::vector<ListedFile> sources;
  std::ranges::copy_if(part.files(), std::back_inserter(sources), [&](const ListedFile& file) {
    const sealed::Description& held = file.description;
    return held.first <= lost.last &&
           (held.kind == Kind::kRecords
                ? held.last >= lost.first
                : lost.kind == Kind::kSnapshot && FormOf(held.kind) == Kind::kTable &&
                      held.shard == lost.shard);
  });
  return sources;
}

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
  site_.lost_files.CountRepair();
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

// A resync by release 0.4.0 could drop records from the catalog. Only what is listed can be lost,
// and so be reported and fetched.
Status Mender::ListHoles() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const sealed::Catalog catalog = Current();
  sealed::CatalogChange change;
  for (const auto* const ranges : {&marker->older, &marker->set_aside}) {
    for (const OlderRange& range : *ranges) {
      std::ranges::copy(FilesForHolesIn(range, catalog.Part(range.id), site_.runtime),
                        std::back_inserter(change.added));
    }
  }
  if (change.added.empty()) return {};
  TF_TRY(publisher_.Publish(change));
  for (const ListedFile& file : change.added) site_.lost_files.Suspect(file.identity);
  return {};
}

void Mender::Warn(const Status& trouble) {
  if (pace_.stopping() || std::exchange(last_warning_, trouble.message()) == trouble.message())
    return;
  site_.runtime.Log(Severity::kWarning, trouble.During("mending history").ToString());
}

// The cold volume may be slow, and sealing must not wait for it.
Result<bool> Mender::IsWhole(const ListedFile& file) {
  Result<bool> is_whole = false;
  const auto check = [&] { return (is_whole = CheckSealedFile(site_, workshop_, file)).status(); };
  TF_TRY(file.is_cold() ? run_({&file, 1}, check) : check());
  // An open file remembers that it needed parity.
  stores_.sealed().Close(file.identity);
  return is_whole;
}

bool Mender::CheckSuspect() {
  const std::optional<sealed::Identity> suspect = site_.lost_files.TakeSuspect();
  if (!suspect) return false;
  const sealed::Catalog catalog = Current();
  const auto file = std::ranges::find(catalog.listed(), *suspect, &ListedFile::identity);
  if (file == catalog.listed().end()) return true;
  const Time began = site_.runtime.Now();
  if (const Status checked = IsWhole(*file).status(); !checked.ok()) {
    const Time now = site_.runtime.Now();
    site_.lost_files.Postpone(*suspect, now + kPauseAfterError + kPausePerTry * (now - began));
    Warn(checked);
  }
  return true;
}

Result<bool> Mender::Mend(std::uint64_t memory_bytes) {
  if (!std::exchange(has_checked_for_gaps_, true)) TF_TRY(CheckForGaps());
  if (site_.runtime.Now() >= list_holes_at_) {
    const Status listed = ListHoles();
    list_holes_at_ = listed.ok() ? Time::max() : site_.runtime.Now() + kPauseAfterError;
    if (!listed.ok()) Warn(listed);
  }
  const bool has_checked = CheckSuspect();
  site_.lost_files.KeepListed(*stores_.sealed().catalog().Pin());
  if (site_.runtime.Now() >= save_at_) {
    const Status saved = site_.lost_files.Save(site_.disk, site_.options.directory);
    if (!saved.ok()) {
      save_at_ = site_.runtime.Now() + kLeastRetryPause;
      Warn(saved);
    }
  }
  TF_ASSIGN(const bool has_mended, MendAny(memory_bytes));
  return has_checked || has_mended;
}

Result<bool> Mender::MendAny(std::uint64_t memory_bytes) {
  const std::vector<LostFiles::Lost> all = site_.lost_files.ListWithSetAside();
  if (all.empty()) return false;
  // Nothing is sealed meanwhile, so the logs that are to replace a file stay.
  const auto is_whole = [&](const ListedFile& file) {
    return CheckSealedFile(site_, workshop_, file);
  };
  const sealed::CatalogChange change = GivingUp(all, *gate_.marker(), stores_, is_whole);
  if (!change.given_up.empty()) return Publish(change);

  const sealed::Catalog catalog = Current();
  for (const auto& [file, cause, replacement] : all) {
    if (!catalog.Lists(file) || !MayNeed(*gate_.marker(), file)) continue;
    TF_ASSIGN(const bool has_worked,
              replacement ? TakeOffer(file, *replacement) : MendFile(file, memory_bytes));
    if (has_worked) return true;
  }
  return false;
}

// A discard or a repair may have come between the fetch and now, and moved the floor or removed the
// draft. What is left of the lost file may be the only copy, so the offer is then fetched again.
Result<bool> Mender::TakeOffer(const ListedFile& lost, const ListedFile& offered) {
  const sealed::Catalog catalog = Current();
  const sealed::CatalogChange change = Taking(catalog, lost, offered);
  const Status found =
      sealed::SectorReader::Open(workshop_.disk, workshop_.AddressOf(offered)).status();
  if (!IsSealedDamage(found)) TF_TRY(found);
  const bool is_taken = found.ok() && catalog.With(change).ok();
  if (is_taken) TF_TRY(Publish(change).status());
  site_.lost_files.Offer(lost.identity, std::nullopt);
  if (!is_taken) publisher_.ExpectDrafts();
  return is_taken;
}

sealed::CatalogChange Mender::Taking(const sealed::Catalog& catalog, const ListedFile& lost,
                                     const ListedFile& offered) const {
  const sealed::Description& had = lost.description;
  const sealed::Description& has = offered.description;
  const Version needed = NeededFrom(catalog.Part(lost.range), lost);
  sealed::CatalogChange change = Replacing(lost, offered, needed);
  if (has.kind == Kind::kSnapshot) {
    // A range's new start replaces no file. Those below it are dropped as usual.
    if (had.kind != Kind::kSnapshot || had.last != has.last) change.retired.clear();
    return change;
  }
  // A retired file is spared only while the one that has its last version is lost.
  const auto stands_in = [&](const ListedFile& retired) {
    const ListedFile* const cover = catalog.CoverOf(retired);
    return cover != nullptr && cover->identity == lost.identity;
  };
  const bool is_end = has.first > std::max(needed, had.first) && has.last == had.last &&
                      std::ranges::none_of(catalog.retired(), stands_in);
  return is_end ? ReplacingEnd(lost, offered) : change;
}

Result<bool> Mender::MendFile(const ListedFile& file, std::uint64_t memory_bytes) {
  if (is_remaking_ && file.description.kind != Kind::kRecords) return false;
  const Time began = site_.runtime.Now();
  if (began < retry_at_[file.identity]) return false;
  const auto postpone = [&] {
    retry_at_[file.identity] =
        began + kLeastRetryPause + kPausePerTry * (site_.runtime.Now() - began);
  };
  postpone();
  // Someone may have put it back.
  const Result<bool> is_back = IsWhole(file);
  postpone();
  if (!is_back.ok()) Warn(is_back.status());
  if (!is_back.ok() || *is_back) return false;
  TF_TRY(publisher_.TakeBackInputsOf(file));
  const sealed::Catalog catalog = Current();
  if (!site_.lost_files.Has(file.identity) || !catalog.Lists(file)) return true;

  const sealed::Description& range = file.description;
  const sealed::Catalog& part = catalog.Part(file.range);
  const bool needs_peers =
      range.kind == Kind::kRecords ||
      NeedsNewStart(part, file, FirstKept(*gate_.marker(), file).value_or(range.last));
  if (needs_peers || range.kind == Kind::kMarks) return false;
  TF_ASSIGN(const bool has_room, has_room_(2 * file.file_bytes));
  if (!has_room) return false;

  Result<ListedFile> remade = file;
  is_remaking_ = true;
  const Status made = run_(SourcesOf(part, range),
                           [&] { return (remade = Remake(part, file, memory_bytes)).status(); });
  is_remaking_ = false;
  postpone();
  if (!Current().Lists(file)) return true;
  if (made.ok()) return Publish(Replacing(file, *remade, NeededFrom(part, file)));
  if (!IsSealedDamage(made) && made.code() != Code::kUnavailable) return made;
  site_.runtime.Log(Severity::kWarning,
                    "a lost sealed file cannot be made again yet: " + made.message());
  return true;
}

Version Mender::NeededFrom(const sealed::Catalog& part, const ListedFile& file) const {
  const sealed::Description& range = file.description;
  const Version first = FirstKept(*gate_.marker(), file).value_or(range.last);
  if (range.kind != Kind::kTable) return first;
  if (file.range == sealed::kLiveRange)
    return Next(stores_.state().HistoryOf(range.shard)->base_version());
  const ListedFile* const start = part.SnapshotAt(range.shard, first);
  return Next(start == nullptr ? Version{0} : start->description.last);
}

Result<ListedFile> Mender::Remake(const sealed::Catalog& catalog, const ListedFile& file,
                                  std::uint64_t memory_bytes) {
  const sealed::Description& range = file.description;
  const ShardHistory::BaseScan base =
      stores_.state().HistoryOf(range.shard)->ScanBase(Prefix::Nth(range.shard, kShardBits));
  OldVersions versions(site_, workshop_, catalog.Series(Kind::kRecords), nullptr,
                       [this] { return pace_.stopping(); });
  const bool is_live = file.range == sealed::kLiveRange;
  if (is_live && base.version < gate_.marker()->floor &&
      NeedsPrunedRecords(catalog, range, base.version)) {
    return AskForBase(range.shard);
  }
  if (range.kind == Kind::kTable) {
    const Version start = Previous(NeededFrom(catalog, file));
    return RemakeTable(workshop_, file, start, versions, memory_bytes);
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
