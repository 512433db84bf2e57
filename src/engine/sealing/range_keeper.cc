#include "engine/sealing/range_keeper.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "disk/files.h"
#include "engine/accumulator_nodes.h"
#include "engine/cold/cold_folder.h"
#include "engine/history/certificates.h"
#include "engine/history/range_starts.h"
#include "engine/history/set_aside.h"
#include "engine/history/space_margin.h"
#include "engine/repair/remake.h"
#include "engine/repair/sealed_scrub.h"
#include "engine/sealing/range_draft.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_state.h"
#include "stores/paged/repair/refetch.h"

namespace tallyfold {

using sealed::Kind;
using sealed::ListedFile;

namespace {

// Parts are chosen to be far smaller.
constexpr std::size_t kMostExportBytes = 256 << 20;

constexpr Duration kPauseBetweenSplits = std::chrono::minutes(1);

// The first version from which the range's files give the state of every shard to its end.
std::optional<Version> FirstWithState(const sealed::Catalog& catalog, OlderRange range) {
  std::set<Version> candidates = {range.first};
  for (const ListedFile& file : catalog.Part(range.id).files()) {
    if (file.description.kind == Kind::kSnapshot && range.Holds(file.description.last))
      candidates.insert(file.description.last);
  }
  for (const Version first : candidates) {
    range.first = first;
    if (ShardsWithNoStart(catalog, range).empty()) return first;
  }
  return std::nullopt;
}

void Expire(const ListedFile& file, sealed::CatalogChange& change) {
  change.retired.push_back(file.identity);
  change.expired_through = std::max(change.expired_through, Next(file.description.last));
}

// The first header whose accumulator has that size or more, unless it may be of one that is not
// held.
Result<std::optional<Header>> HeaderOfSize(const View& view, std::uint64_t size) {
  for (auto [low, high] : view.marker->held() | std::views::reverse) {
    TF_ASSIGN(VersionSummary found, SummaryAt(view, low));
    if (found.header.accumulator_size > size) continue;
    if (found.header.accumulator_size == size) return std::optional(found.header);
    TF_ASSIGN(found, SummaryAt(view, high));
    if (found.header.accumulator_size < size) break;
    while (Next(low) < found.header.version) {
      const Version middle{std::midpoint(Number(low), Number(found.header.version))};
      TF_ASSIGN(const VersionSummary probed, SummaryAt(view, middle));
      if (probed.header.accumulator_size < size) {
        low = middle;
      } else {
        found = probed;
      }
    }
    return std::optional(found.header);
  }
  return std::nullopt;
}

// A table outlasts the records of its first versions, so it is its own source. The copy has a
// digest only if one vouches for the original.
Result<ListedFile> CopyPartOfTable(const sealed::Workshop& workshop, const ListedFile& file,
                                   const sealed::Description& part) {
  constexpr auto kCopied = sealed::TableCursor::LargeValues::kCopied;
  TF_ASSIGN(const auto table, workshop.Open<sealed::Table>(file));
  sealed::WriteSum sum(workshop.runtime, kCopied);
  TF_TRY(sum.Add(*table, Version{0}, part.last));
  const auto fill = [&](sealed::TableWriter& writer) -> Status {
    sealed::TableCursor cursor(*table, kCopied);
    TF_ASSIGN(bool found, cursor.SeekFirst());
    while (found) {
      if (cursor.position().version <= part.last) TF_TRY(writer.Add(cursor));
      TF_ASSIGN(found, cursor.Next());
    }
    return {};
  };
  TF_ASSIGN(ListedFile copy, sealed::WriteTable(workshop, part, sum, fill));
  if (!file.digest) copy.digest.reset();
  return copy;
}

struct Crossing {
  Header anchor;
  std::vector<Hash> path;
};

// If the bridge's own anchor is not held, its nodes may still lead to the next version that is.
Result<std::optional<Crossing>> FindCrossing(const View& view, const OlderRange& aside) {
  if (view.Holds(aside.last) || aside.last > view.marker->version()) return std::nullopt;
  const std::vector<Hash>& hashes = aside.bridge.hashes;
  TF_ASSIGN(const std::optional<Header> own, HeaderOfSize(view, aside.bridge.tree_size));
  if (own) return std::optional(Crossing{*own, {std::next(hashes.begin()), hashes.end()}});

  TF_ASSIGN(const VersionSummary next, SummaryAt(view, view.FloorAt(aside.last)));
  const TreeHead tree{next.header.accumulator_size, next.header.accumulator_root};
  if (tree.size > aside.bridge.tree_size || tree.size <= aside.end_leaf) return std::nullopt;
  AccumulatorNodes held(view, next.header);
  const auto path = ProveInclusion(aside.end_leaf, tree.size, [&](AccumulatorNode node) {
    const std::optional<Hash> bridged = aside.BridgeNode(node);
    return bridged ? *bridged : held.Node(node);
  });
  if (!IsLostForGood(path.status())) TF_TRY(path.status());
  if (!path.ok() || !VerifyInclusion(tree, aside.end_leaf, hashes.front(), *path).ok())
    return std::nullopt;
  return std::optional(Crossing{next.header, *path});
}

}  // namespace

RangeKeeper::RangeKeeper(StoreSet& stores, Gate& gate, Committer& committer,
                         const sealed::Workshop& workshop, Publisher& publisher,
                         BackgroundPace& pace, Runner run)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      committer_(committer),
      workshop_(workshop),
      publisher_(publisher),
      pace_(pace),
      run_(std::move(run)) {}

Status RangeKeeper::Publish(const sealed::CatalogChange& change, const OverallMarker& before,
                            const OverallMarker& after) {
  bool fits = false;
  TF_TRY(publisher_.Publish(change, [&](OverallMarker& marker) {
    const auto has_ranges_of = [&](const OverallMarker& other) {
      return marker.older == other.older && marker.set_aside == other.set_aside;
    };
    // Under steady commits a window may move on more often than a long step ends.
    const Version kept_from = has_ranges_of(before) ? Version{0} : marker.oldest_kept();
    OverallMarker trimmed = before;
    trimmed.KeepFrom(kept_from);
    fits = marker.floor == before.floor && has_ranges_of(trimmed);
    if (!fits) return false;
    std::tie(marker.older, marker.set_aside) = std::tie(after.older, after.set_aside);
    marker.KeepFrom(kept_from);
    return true;
  }));
  if (!fits) return Error(Code::kPruned, "older history was dropped meanwhile");
  // What Cut has listed as missing is mended once it has been looked for.
  for (const ListedFile& file : change.added) {
    if (file.file_bytes == 0) stores_.sealed().Suspect(file.identity);
  }
  return {};
}

// A repair or a discard removes every draft.
Status RangeKeeper::CheckDrafts(std::span<const ListedFile> files) const {
  for (const ListedFile& file : files) {
    TF_TRY(site_.disk.Stat(DraftOf(workshop_.AddressOf(file).path())).status());
  }
  return {};
}

Status RangeKeeper::AddStart(const ListedFile& snapshot) {
  TF_TRY(CheckDrafts({&snapshot, 1}));
  sealed::CatalogChange change{.added = {snapshot}};
  const sealed::Catalog catalog = Current();
  const ListedFile* const lost = catalog.CoverOf(snapshot);
  if (lost != nullptr && snapshot.is_set_aside && site_.lost_files.Has(lost->identity))
    change.retired.push_back(lost->identity);
  return publisher_.Publish(change);
}

Status RangeKeeper::Add(OlderBatch batch) {
  TF_TRY(CheckDrafts(batch.files));
  OverallMarker before;
  const auto plan = [&]() -> Result<OlderChange> {
    TF_ASSIGN(const Gate::Pass pass, gate_.Enter());
    before = *pass->marker;
    return PlanBatch(*pass, std::move(batch));
  };
  TF_ASSIGN(const OlderChange change, plan());
  return Publish(change.files, before, {.set_aside = before.set_aside, .older = change.ranges});
}

Result<sealed::Boundary> RangeKeeper::FirstReadable() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const sealed::Catalog catalog = Current();
  for (Version version = marker->floor;; version = Next(version)) {
    TF_TRY(pace_.Yield());
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(version));
    Result<sealed::Boundary> end = SealedLedger(*pass).EndOf(version);
    const ListedFile* const next = catalog.Find(Kind::kRecords, 0, Next(version));
    if (!IsSealedDamage(end.status()) || next == nullptr) return end;
    if (IsSealedDamage(stores_.sealed().Open<sealed::Records>(*next).status()))
      version = Previous(next->description.last);
  }
}

Status RangeKeeper::ExportShard(std::size_t shard, Version version,
                                const std::function<Status(const sealed::BaseReader&)>& use) {
  StateRepair logs;
  logs.fetch = [&](Version, const Prefix& part) -> Result<EntryList> {
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(version));
    TF_ASSIGN(auto chunk,
              pass->IsLogged(version)
                  ? stores_.Watch(stores_.state().Export(version, part, kMostExportBytes))
                  : SealedState(gate_, *pass).Export(version, part, kMostExportBytes));
    if (!chunk) return Error(Code::kOverloaded, "a part of the state is too large to export");
    return std::move(chunk->entries);
  };
  const auto place = paged::Place::Of(Prefix::Nth(shard, kShardBits).bits.top(), kShardBits);
  return use(paged::FetchInOrder(place, version, logs));
}

Result<ListedFile> RangeKeeper::ExportStart(std::size_t shard, const sealed::Boundary& start) {
  ListedFile snapshot;
  TF_TRY(ExportShard(shard, start.header.version, [&](const sealed::BaseReader& read) -> Status {
    TF_ASSIGN(snapshot, sealed::WriteSnapshot(workshop_, shard, nullptr, read, start));
    return {};
  }));
  return snapshot;
}

// A version needs the damaged bytes only until their keys have been written again.
Result<std::optional<ListedFile>> RangeKeeper::ExportLaterStart(std::size_t shard,
                                                                VersionSpan within) {
  const auto drain = [](const sealed::BaseReader& read) -> Status {
    while (true) {
      TF_ASSIGN(const EntryList entries, read());
      if (entries.size() == 0) return {};
    }
  };
  while (within.first < within.last) {
    TF_TRY(pace_.Yield());
    const Version middle{std::midpoint(Number(within.first), Number(within.last))};
    const Status read = ExportShard(shard, middle, drain);
    if (!IsSealedDamage(read)) TF_TRY(read);
    within = read.ok() ? VersionSpan{within.first, middle} : VersionSpan{Next(middle), within.last};
  }
  const sealed::Catalog catalog = Current();
  if (catalog.SnapshotAt(shard, within.last) != nullptr) return std::nullopt;
  TF_ASSIGN(const sealed::Boundary start, BoundaryIn(workshop_, catalog, within.last));
  TF_ASSIGN(ListedFile snapshot, ExportStart(shard, start));
  return std::optional(std::move(snapshot));
}

Result<Version> RangeKeeper::SetAsideFrom(Version first) {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  publisher_.ExpectDrafts();
  sealed::CatalogChange change;
  OlderRange range{UnusedRange(Current(), *marker), Previous(first), Previous(first)};
  for (Status obstacle; obstacle.ok() && range.last < marker->version();) {
    const RangeDraft::Plan plan{.first = Next(range.last),
                                .memory_bytes = SealerBytes(site_.options),
                                .notes_log_spans = false};
    TF_ASSIGN(SealedRange more, SealRange(gate_, workshop_, pace_, plan, marker->version()));
    obstacle = more.obstacle;
    if (!IsSealedDamage(obstacle)) TF_TRY(obstacle);
    if (more.files.empty()) break;
    const sealed::Description& end = more.files[0].description;
    range = {range.id, range.first, end.last, end.last_header, end.end_leaf};
    if (end.last == marker->version()) more.files[0].certificate = marker->committed.certificate;
    change.added.insert(change.added.end(), more.files.begin(), more.files.end());
  }
  const auto is_same = [&](const OlderRange& other) {
    return other.last_header == range.last_header && other.first <= range.first;
  };
  if (change.added.empty() || std::ranges::any_of(marker->set_aside, is_same))
    return Next(range.last);

  TF_ASSIGN(const auto records, workshop_.Open<sealed::Records>(change.added[0]));
  TF_ASSIGN(const sealed::Boundary start, sealed::RecordsCursor(*records).Start());
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    Result<ListedFile> snapshot = ExportStart(shard, start);
    if (IsOldDamage(snapshot.status())) continue;
    TF_ASSIGN(change.added.emplace_back(), std::move(snapshot));
  }
  for (ListedFile& file : change.added)
    std::tie(file.range, file.is_set_aside) = std::pair(range.id, true);
  OverallMarker after = *marker;
  after.set_aside.push_back(range);
  TF_TRY(Publish(change, *marker, after));
  return Next(range.last);
}

Status RangeKeeper::SetAsideBeyondDamage() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  Version damaged = sealed::FirstGap(Current(), marker->log_floor()).first;
  while (damaged < marker->version()) {
    TF_ASSIGN(damaged, SetAsideFrom(Next(damaged)));
  }
  return {};
}

// Damage to the oldest records must not cost the later ones their state.
Status RangeKeeper::StandAlone() {
  TF_ASSIGN(const sealed::Boundary end, FirstReadable());
  const Version floor = end.header.version;
  const sealed::Catalog catalog = Current();
  const Version point = Previous(sealed::FirstGap(catalog, floor).first);
  const auto write = [&](std::size_t shard) -> Result<ListedFile> {
    const ShardHistory::BaseScan base =
        stores_.state().HistoryOf(shard)->ScanBase(Prefix::Nth(shard, kShardBits));
    if (base.version == floor || StackBelow(catalog, shard, floor, base.version).ok())
      return WriteStart(workshop_, catalog, shard, base, end);
    // Pruning overtook the sealer, so only the logs lead from the base to the floor.
    return ExportStart(shard, end);
  };
  publisher_.ExpectDrafts();
  sealed::CatalogChange change;
  Status failure;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (sealed::StandsAlone(catalog, shard, floor, point)) continue;
    const Result<ListedFile> snapshot = write(shard);
    if (snapshot.status().code() == Code::kDiskFull) return snapshot.status();
    if (snapshot.ok()) change.added.push_back(*snapshot);
    if (!snapshot.ok() && (failure.ok() || IsSealedDamage(failure))) failure = snapshot.status();
    if (!IsOldDamage(snapshot.status())) continue;
    const Result<std::optional<ListedFile>> later = ExportLaterStart(shard, {floor, point});
    if (later.ok() && *later) change.added.push_back(**later);
    if (!later.ok() && !IsOldDamage(later.status())) failure = later.status();
  }
  if (const ListedFile* const last = catalog.Find(Kind::kRecords, 0, gate_.marker()->version())) {
    change.moved.emplace_back(*last).certificate = gate_.marker()->committed.certificate;
  }
  TF_TRY(publisher_.Publish(change));
  return failure;
}

Status RangeKeeper::Join() {
  // A restore verifies its directory, and must not fail for damage to what it did not write.
  if (site_.options.within_restore) return {};
  Status failure;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    const std::shared_ptr<const OverallMarker> marker = gate_.marker();
    for (const OlderRange& aside : marker->set_aside) {
      Result<bool> changed = DropIfHeld(aside);
      if (changed.ok() && !*changed) changed = JoinOne(aside);
      if (!changed.ok()) failure = changed.status();
      has_changed = has_changed || (changed.ok() && *changed);
    }
  }
  return failure;
}

Result<bool> RangeKeeper::DropIfHeld(const OlderRange& aside) {
  if (differing_.contains({aside.id, aside.last}) || stores_.damaged()) return false;
  std::shared_ptr<const OverallMarker> held;
  {
    TF_ASSIGN(const Gate::Pass pass, gate_.Enter());
    held = pass->marker;
    if (!pass->Holds(aside.last) || pass->FloorAt(aside.last) > aside.first) return false;
    TF_ASSIGN(const VersionSummary own, SummaryAt(*pass, aside.last));
    if (HeaderHash(own.header) != aside.last_header) {
      differing_.emplace(aside.id, aside.last);
      return false;
    }
  }
  TF_ASSIGN(const bool is_whole, ReadBackCopyOf({aside.first, aside.last}, *held));
  if (!is_whole) return false;
  TF_ASSIGN(const bool has_first_records, ShareFirstRecords(aside));
  if (!has_first_records) return false;
  TF_TRY(committer_.Amend([&](OverallMarker& marker) {
    if (marker.older == held->older) std::erase(marker.set_aside, aside);
  }));
  return true;
}

Result<bool> RangeKeeper::ServesRecordsOf(Version version) {
  if (version == Version{0}) return true;
  TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(version));
  TF_ASSIGN(const VersionSummary served, SummaryAt(*pass, version));
  return served.has_records;
}

Result<bool> RangeKeeper::ShareFirstRecords(const OlderRange& aside) {
  const sealed::Catalog catalog = Current();
  const ListedFile* const own = catalog.Part(aside.id).Find(Kind::kRecords, 0, aside.first);
  if (own == nullptr) return true;
  TF_ASSIGN(const bool are_served, ServesRecordsOf(aside.first));
  if (are_served) return true;
  const Part part = View{gate_.marker()}.PartAt(aside.first);
  if (part.is_live() || own->description.first != own->description.last) return false;
  sealed::CatalogChange change;
  ListedFile& file = change.moved.emplace_back(*own);
  std::tie(file.range, file.is_set_aside) = std::pair(part.id, false);
  TF_TRY(publisher_.Publish(change));
  return true;
}

// The state at those versions rests on earlier tables too (H6).
Result<bool> RangeKeeper::ReadBackCopyOf(VersionSpan versions, const OverallMarker& marker) {
  const sealed::Catalog catalog = Current();
  if (sealed::FirstGap(catalog, marker.floor).first <= versions.last) return false;
  std::vector<ListedFile> files;
  for (const Part& part : PartsOf(marker)) {
    if (part.last < versions.first) continue;
    for (const ListedFile& file : catalog.Part(part.id).files()) {
      const sealed::Description& range = file.description;
      const bool is_needed = range.last >= versions.first || FormOf(range.kind) == Kind::kTable;
      if (!is_needed || range.first > versions.last) continue;
      if (site_.lost_files.Has(file.identity)) return false;
      files.push_back(file);
    }
  }
  bool is_whole = true;
  const auto read = [&]() -> Status {
    // The owner of borrowed files may delete them at any time.
    if (std::ranges::any_of(files, &ListedFile::is_cold)) {
      TF_ASSIGN(is_whole,
                OwnsColdFolder(site_.disk, *workshop_.cold_disk, site_.options, catalog.cold()));
    }
    for (auto file = files.begin(); is_whole && file != files.end(); ++file) {
      TF_ASSIGN(is_whole, CheckSealedFile(site_, workshop_, *file));
    }
    return {};
  };
  TF_TRY(run_(read));
  return is_whole;
}

Result<bool> RangeKeeper::JoinOne(const OlderRange& aside) {
  const std::vector<VersionSpan> held = gate_.marker()->held();
  const auto above = std::ranges::upper_bound(held, aside.first, {}, &VersionSpan::first);
  if (above == held.end()) return false;
  if (above->first > aside.last) return CrossOwnBridge(aside);
  if (differing_.contains({aside.id, above->first})) return false;
  return AdoptThrough(aside, above->first, {}, {});
}

Result<bool> RangeKeeper::AdoptThrough(const OlderRange& aside, Version last, const Header& anchor,
                                       std::span<const Hash> path) {
  const sealed::Catalog catalog = Current();
  const ListedFile* const file = catalog.Part(aside.id).Find(Kind::kRecords, 0, last);
  if (file == nullptr || !MayAdopt(aside, last)) return false;
  TF_ASSIGN(const auto records, workshop_.Open<sealed::Records>(*file));
  TF_ASSIGN(const auto shared,
            sealed::RecordsCursor(*records, &stores_.sealed().large_piece_turn()).Summarise(last));
  Result<bool> adopted = Error(Code::kMismatch, "the records do not end with the marker's header");
  if (last != aside.last || HeaderHash(shared.end.header) == aside.last_header)
    adopted = Adopt(aside, shared.end.header, anchor, path);
  if (adopted.status().code() != Code::kMismatch) return adopted;
  differing_.emplace(aside.id, last);
  return false;
}

// If its first version is held, FetchStarts gives it a start there with no need to split it.
bool RangeKeeper::MayAdopt(const OlderRange& aside, Version last) {
  const std::optional<Version> first = FirstWithState(Current(), aside);
  return first == aside.first ||
         (first && *first < last && !View{gate_.marker()}.Holds(aside.first) &&
          site_.runtime.Now() >= split_at_[aside.id]);
}

// No peer may hold the range's last version any more.
Result<bool> RangeKeeper::CrossOwnBridge(const OlderRange& aside) {
  if (aside.bridge.hashes.empty() || differing_.contains({aside.id, aside.last})) return false;
  const auto find = [&]() -> Result<std::optional<Crossing>> {
    TF_ASSIGN(const Gate::Pass pass, gate_.Enter());
    return FindCrossing(*pass, aside);
  };
  TF_ASSIGN(const std::optional<Crossing> crossing, find());
  if (!crossing) return false;
  return AdoptThrough(aside, aside.last, crossing->anchor, crossing->path);
}

Status RangeKeeper::Bridge(const Header& last, const Header& anchor, std::span<const Hash> path) {
  // Any lower gap comes first, since an adoption keeps nothing below its own. Damage where a
  // range meets what is held must not keep its earlier versions, or other ranges, from being
  // served.
  if (const Status joined = Join(); !IsOldDamage(joined)) TF_TRY(joined);
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  Status outcome;
  if (View{marker}.Holds(last.version)) return outcome;
  for (const OlderRange& aside : marker->set_aside) {
    if (aside.last_header == HeaderHash(last)) {
      return MayAdopt(aside, last.version) ? Adopt(aside, last, anchor, path).status() : Status();
    }
  }
  for (const OlderRange& aside : marker->set_aside) {
    if (aside.first < last.version && last.version < aside.last) {
      TF_ASSIGN(const bool is_adopted, AdoptThrough(aside, last.version, anchor, path));
      if (is_adopted) return {};
    }
    if (aside.last != last.version && !differing_.contains({aside.id, last.version})) continue;
    outcome = Error(Code::kMismatch, "the version {} that is set aside is of another history",
                    Number(last.version));
  }
  return outcome;
}

Result<ListedFile> RangeKeeper::Cut(const sealed::Catalog& part, const ListedFile& file,
                                    const OlderRange& range) {
  ListedFile wanted = file;
  sealed::Description& held = wanted.description;
  std::tie(held.last, held.last_header, held.end_leaf) =
      std::tie(range.last, range.last_header, range.end_leaf);
  const sealed::Identity identity = sealed::Identity::Random(site_.runtime);
  if (held.kind == Kind::kRecords) {
    OldVersions versions(site_, workshop_, part.Series(Kind::kRecords), nullptr,
                         [this] { return pace_.stopping(); });
    return RemakeRecords(workshop_, wanted, range.first, identity, versions);
  }
  Result<ListedFile> copied = CopyPartOfTable(workshop_, file, held);
  if (!IsOldDamage(copied.status())) return copied;
  stores_.sealed().Suspect(file.identity);
  return ListedFile{identity, held};
}

// A copy gives way only to one that has just been read back. One that fails is set aside instead.
Status RangeKeeper::SettleOverlap(OlderRange& range, OverallMarker& marker) {
  while (true) {
    const auto above = std::ranges::lower_bound(marker.older, range.last, {}, &OlderRange::last);
    if (above == marker.older.begin() || std::prev(above)->last <= range.first) return {};
    const OlderRange below = *std::prev(above);
    bool is_whole =
        View{std::make_shared<OverallMarker>(marker)}.FloorAt(below.last) <= range.first;
    if (is_whole) {
      TF_ASSIGN(is_whole, ReadBackCopyOf({range.first, below.last}, marker));
    }
    if (is_whole) {
      TF_ASSIGN(is_whole, ServesRecordsOf(range.first));
    }
    if (is_whole) {
      range.first = below.last;
      return {};
    }
    marker.set_aside.push_back(below);
    marker.older.erase(std::prev(above));
  }
}

// The versions that stay set aside rest on the files that leave them, which a window deletes first.
// What damage or a lack of room prevents here is left to FetchStarts.
Status RangeKeeper::StartTheRest(const sealed::Catalog& part, Version first,
                                 std::vector<ListedFile>& starts) {
  const std::uint64_t margin_bytes = MarginBytes(0, stores_.Statistics());
  const auto write = [&](std::size_t shard) -> Status {
    TF_TRY(CheckMargin(workshop_.disk, workshop_.table_folders[shard], margin_bytes));
    TF_ASSIGN(const sealed::Boundary start, BoundaryIn(workshop_, part, first));
    TF_ASSIGN(
        ListedFile snapshot,
        sealed::WriteSnapshot(workshop_, sealed::StackAt(part, shard, first), nullptr, start));
    std::tie(snapshot.range, snapshot.is_set_aside) = std::pair(part.files().front().range, true);
    starts.push_back(std::move(snapshot));
    return {};
  };
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Status written = write(shard);
    if (written.code() == Code::kDiskFull || written.code() == Code::kUnavailable) break;
    if (!IsOldDamage(written)) TF_TRY(written);
  }
  return {};
}

Result<sealed::CatalogChange> RangeKeeper::HandOver(const sealed::Catalog& part,
                                                    const OlderRange& aside,
                                                    const OlderRange& lower, bool is_set_aside) {
  sealed::CatalogChange change;
  const auto divide = [&]() -> Status {
    for (const ListedFile& file : part.files()) {
      // The discard may have deleted it, but could write no catalog.
      if (sealed::IsOutside(part, file, aside.first, aside.last)) {
        Expire(file, change);
      } else if (file.description.last <= lower.last) {
        change.moved.push_back(file);
      } else if (file.description.first <= lower.last && file.description.kind != Kind::kMarks) {
        TF_ASSIGN(change.added.emplace_back(), Cut(part, file, lower));
      }
    }
    return {};
  };
  TF_TRY(run_(divide));
  for (std::vector<ListedFile>* files : {&change.added, &change.moved}) {
    for (ListedFile& file : *files)
      std::tie(file.range, file.is_set_aside) = std::pair(lower.id, is_set_aside);
  }
  return change;
}

Result<bool> RangeKeeper::Split(const OlderRange& aside, Version at) {
  const sealed::Catalog catalog = Current();
  const sealed::Catalog& part = catalog.Part(aside.id);
  const OverallMarker before = *gate_.marker();
  OverallMarker after = before;
  const auto rest = std::ranges::find(after.set_aside, aside);
  if (rest == after.set_aside.end()) return false;
  rest->first = at;
  TF_ASSIGN(const sealed::Boundary end, BoundaryIn(workshop_, part, at));
  const OlderRange lower{UnusedRange(catalog, before), aside.first, at, HeaderHash(end.header),
                         end.header.accumulator_size};
  after.set_aside.insert(rest, lower);

  publisher_.ExpectDrafts();
  std::vector<ListedFile> starts;
  TF_TRY(run_([&] { return StartTheRest(part, at, starts); }));
  if (starts.size() < kShardCount) return false;
  // A file of records that ends there goes with the lower part, and both have that version.
  if (const ListedFile* const ending = part.Find(Kind::kRecords, 0, at);
      ending != nullptr && ending->description.last == at) {
    OldVersions versions(site_, workshop_, {ending, 1}, nullptr,
                         [this] { return pace_.stopping(); });
    Result<ListedFile> own =
        RemakeRecords(workshop_, *ending, at, sealed::Identity::Random(site_.runtime), versions);
    if (!IsOldDamage(own.status())) {
      TF_ASSIGN(ListedFile file, std::move(own));
      std::tie(file.range, file.is_set_aside) = std::pair(aside.id, true);
      starts.push_back(std::move(file));
    }
  }
  TF_ASSIGN(sealed::CatalogChange change, HandOver(part, aside, lower, /*is_set_aside=*/true));
  change.added.insert(change.added.end(), starts.begin(), starts.end());
  TF_TRY(Publish(change, before, after));
  return true;
}

Result<bool> RangeKeeper::Adopt(const OlderRange& aside, const Header& last, const Header& anchor,
                                std::span<const Hash> path) {
  const sealed::Catalog catalog = Current();
  OverallMarker before;
  OlderRange range{0, aside.first, last.version, HeaderHash(last), last.accumulator_size};
  {
    TF_ASSIGN(const Gate::Pass pass, gate_.Enter());
    before = *pass->marker;
    TF_ASSIGN(range.bridge, ProveAncestor(*pass, last, pass->FloorAt(last.version), anchor, path));
  }
  const std::optional<Version> first = FirstWithState(catalog, aside);
  if (!first) return false;
  if (*first > aside.first) {
    Result<bool> is_split = Split(aside, *first);
    split_at_[aside.id] = site_.runtime.Now() + kPauseBetweenSplits;
    if (IsOldDamage(is_split.status())) return false;
    if (!is_split.ok() || !*is_split) return is_split;
    OlderRange upper = aside;
    upper.first = *first;
    return Adopt(upper, last, anchor, path);
  }
  range.id = UnusedRange(catalog, before);
  OverallMarker after = before;
  const auto rest = std::ranges::find(after.set_aside, aside);
  if (rest == after.set_aside.end()) return false;
  rest->first = range.last;
  if (rest->last == range.last) after.set_aside.erase(rest);
  TF_TRY(SettleOverlap(range, after));
  after.older.insert(std::ranges::lower_bound(after.older, range.last, {}, &OlderRange::last),
                     range);

  const sealed::Catalog& part = catalog.Part(aside.id);
  TF_ASSIGN(sealed::CatalogChange change, HandOver(part, aside, range, /*is_set_aside=*/false));
  if (range.last < aside.last)
    TF_TRY(run_([&] { return StartTheRest(part, range.last, change.added); }));
  for (const OlderRange& served : before.older) {
    if (after.RangeOf(served.id) != nullptr) continue;
    for (const ListedFile& file : catalog.Part(served.id).files())
      change.moved.emplace_back(file).is_set_aside = true;
  }
  TF_TRY(Publish(change, before, after));
  site_.runtime.Log(Severity::kInfo,
                    fmt::format("versions {} to {}, which were set aside, are served again",
                                Number(range.first), Number(range.last)));
  return true;
}

// The marker is the licence: only retention, an operator or a second copy takes versions out of it.
Status RangeKeeper::Drop() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  if (!stores_.sealed().AreOnlyRangesRead(marker->older)) return {};
  const sealed::Catalog catalog = Current();
  sealed::CatalogChange change;
  const auto retire = [&](const ListedFile& file) { Expire(file, change); };
  std::set<std::uint64_t> kept = {sealed::kLiveRange};
  for (const std::vector<OlderRange>* ranges : {&marker->older, &marker->set_aside}) {
    for (const OlderRange& range : *ranges) {
      kept.insert(range.id);
      std::ranges::for_each(sealed::Outside(catalog.Part(range.id), range.first, range.last),
                            retire);
    }
  }
  for (const ListedFile& file : catalog.listed()) {
    if (!kept.contains(file.range)) retire(file);
  }
  if (!change.retired.empty()) TF_TRY(publisher_.Publish(change));
  return FollowWithCertificates(*marker);
}

// Release 0.4.0 kept them only in the catalog.
Status RangeKeeper::FollowWithCertificates(const OverallMarker& marker) {
  std::vector<Hash> ends;
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges) ends.push_back(range.last_header);
  }
  if (ends == certified_) return {};
  TF_TRY(RemoveOtherCertificates(site_, marker));
  TF_TRY(KeepCertificates(site_, marker, Current()));
  certified_ = std::move(ends);
  return {};
}

}  // namespace tallyfold
