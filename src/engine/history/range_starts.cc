#include "engine/history/range_starts.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/check.h"
#include "engine/history/older.h"
#include "engine/history/space_margin.h"
#include "engine/repair/remake.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/store_set.h"
#include "merkle/subtree_hasher.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

// A snapshot is proved against its root, so a range of another history yields none.
Result<ListedFile> MakeStart(const sealed::Workshop& workshop, const sealed::Catalog& catalog,
                             const OverallMarker& marker, std::uint8_t shard,
                             const sealed::Boundary& start, RepairSource& peers) {
  const Version version = start.header.version;
  for (const std::vector<OlderRange>* ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& other : *ranges) {
      const sealed::Catalog& part = catalog.Part(other.id);
      if (!other.Holds(version) || !sealed::StandsAlone(part, shard, version, version)) continue;
      Result<ListedFile> made =
          sealed::WriteSnapshot(workshop, sealed::StackAt(part, shard, version), nullptr, start);
      const bool is_away = made.status().code() == Code::kUnavailable;
      if (!IsSealedDamage(made.status()) && !is_away) return made;
    }
  }
  return FetchSnapshotAt(workshop, shard, start, peers);
}

// Nothing ties stored bases to a range, since going back reuses version numbers. So they must give
// its root before any room is taken, and a draft that then fails can only be the disk's fault.
Result<ListedFile> SalvageStart(const sealed::Workshop& workshop, const sealed::Catalog& part,
                                std::uint8_t shard, ShardHistory& history,
                                const sealed::Boundary& start) {
  const Version version = start.header.version;
  TF_ASSIGN(const BaseScan to_prove, history.ScanStoredBase());
  sealed::StackFiles above;
  if (to_prove.version != version) {
    TF_ASSIGN(above, StackBelow(part, shard, version, to_prove.version));
  }
  TF_TRY(ProveShard(workshop, shard, above, to_prove.next, version, start.shard_roots[shard]));
  TF_ASSIGN(const BaseScan base, history.ScanStoredBase());
  return WriteStart(workshop, part, shard, base, start);
}

}  // namespace

bool IsOldDamage(const Status& status) {
  const std::string file = status.location().file;
  return IsSealedDamage(status) && WithoutDraftSuffix(file) == file;
}

bool IsLostForGood(const Status& status) {
  return IsSealedDamage(status) || status.code() == Code::kPruned;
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

Result<sealed::Boundary> BoundaryIn(const sealed::Workshop& workshop, const sealed::Catalog& part,
                                    Version version) {
  TF_ASSIGN(const auto records, sealed::OpenForRoots(workshop, part, version));
  if (records == nullptr) {
    return Error(Code::kCorrupt, "a range has lost the records of version {}", Number(version));
  }
  sealed::RecordsCursor cursor(*records);
  if (records->description().first > version) return cursor.Start();
  TF_ASSIGN(const auto summary, cursor.Summarise(version));
  return summary.end;
}

Status ProveShard(const sealed::Workshop& workshop, std::size_t shard,
                  const sealed::StackFiles& files, const sealed::BaseReader& base, Version version,
                  const Subtree& root) {
  std::optional<sealed::Stack> stack;
  if (files.snapshot != nullptr || !files.tables.empty()) {
    TF_ASSIGN(stack,
              sealed::OpenStack(
                  files, std::bind_front(&sealed::Workshop::Open<sealed::Table>, &workshop)));
  }
  const Prefix prefix = Prefix::Nth(shard, kShardBits);
  SubtreeHasher hasher(prefix);
  const auto add = [&](const sealed::Entry& entry) {
    hasher.Add(entry.position.key_hash, *entry.value);
    return true;
  };
  TF_TRY(sealed::ScanShard(stack ? &*stack : nullptr, files.snapshot == nullptr ? base : nullptr,
                           prefix, version, add));
  if (hasher.Finish().hash == root.hash) return {};
  return Error(Code::kMismatch, "the files do not give the root of version {}", Number(version));
}

Result<ListedFile> WriteStart(const sealed::Workshop& workshop, const sealed::Catalog& part,
                              std::uint8_t shard, const BaseScan& base,
                              const sealed::Boundary& start) {
  const Version version = start.header.version;
  if (base.version == version)
    return sealed::WriteSnapshot(workshop, shard, nullptr, base.next, start);
  TF_ASSIGN(const sealed::StackFiles stack, StackBelow(part, shard, version, base.version));
  return sealed::WriteSnapshot(workshop, stack, stack.snapshot == nullptr ? base.next : nullptr,
                               start);
}

Result<std::vector<ListedFile>> SalvageStarts(const Site& site, const sealed::Catalog& catalog,
                                              const OlderRange& range) {
  std::vector<ListedFile> starts;
  const std::vector<std::uint8_t> shards = ShardsWithNoStart(catalog, range);
  if (shards.empty()) return starts;
  TF_ASSIGN(const auto stores,
            StoreSet::Open(site, {.identity = site.identity()}, Access::kReadOnly));
  std::map<std::uint8_t, std::unique_ptr<ShardHistory>> bases;
  Version first = range.first;
  for (const std::uint8_t shard : shards) {
    std::unique_ptr<ShardHistory> history = stores->state().HistoryOf(shard);
    if (history == nullptr) return starts;
    const Result<BaseScan> base = history->ScanStoredBase();
    if (IsSealedDamage(base.status())) continue;
    TF_TRY(base.status());
    first = std::max(first, base->newest);
    bases[shard] = std::move(history);
  }
  StoppableDisk disk(site.disk,
                     [&] { return site.options.should_stop && site.options.should_stop(); });
  const sealed::Workshop workshop = stores->sealed().WorkshopOn(disk);
  const sealed::Catalog& part = catalog.Part(range.id);
  Result<sealed::Boundary> readable = BoundaryIn(workshop, part, first);
  for (const ListedFile& file : part.Series(sealed::Kind::kRecords)) {
    for (const Version version : {Previous(file.description.first), file.description.last}) {
      if (version > first && IsSealedDamage(readable.status()))
        readable = BoundaryIn(workshop, part, version);
    }
  }
  if (readable.ok()) first = readable->header.version;
  const auto write = [&](std::uint8_t shard, ShardHistory& base) -> Result<ListedFile> {
    TF_ASSIGN(const sealed::Boundary start, readable);
    Result<ListedFile> own = SalvageStart(workshop, part, shard, base, start);
    if (!IsOldDamage(own.status())) return own;
    // If lost records have divided the history, the tables that lead here are of another part.
    for (const ListedFile& table : catalog.listed() | std::views::reverse) {
      const sealed::Description& held = table.description;
      if (table.range == range.id || held.kind != sealed::Kind::kTable || held.shard != shard ||
          !held.Holds(first))
        continue;
      Result<ListedFile> made =
          SalvageStart(workshop, catalog.Part(table.range), shard, base, start);
      if (!IsSealedDamage(made.status()) && made.status().code() != Code::kUnavailable) return made;
    }
    return own;
  };
  for (const auto& [shard, base] : bases) {
    if (part.Find(sealed::Kind::kSnapshot, shard, first) != nullptr) continue;
    Result<ListedFile> start = write(shard, *base);
    if (IsOldDamage(start.status())) continue;
    if (IsSealedDamage(start.status())) return Status(Code::kIo, start.status().message());
    TF_ASSIGN(starts.emplace_back(), std::move(start));
    starts.back().range = range.id;
    starts.back().is_set_aside = true;
  }
  return starts;
}

Result<std::vector<ListedFile>> SalvageTables(const Site& site, const sealed::Catalog& catalog,
                                              const OlderRange& range) {
  std::vector<ListedFile> tables;
  const std::vector<std::uint8_t> shards = ShardsWithNoStart(catalog, range);
  if (shards.empty()) return tables;
  TF_ASSIGN(const auto stores,
            StoreSet::Open(site, {.identity = site.identity()}, Access::kReadOnly));
  StoppableDisk disk(site.disk,
                     [&] { return site.options.should_stop && site.options.should_stop(); });
  const sealed::Workshop workshop = stores->sealed().WorkshopOn(disk);
  const sealed::Catalog& part = catalog.Part(range.id);
  const std::span<const ListedFile> records = part.Series(sealed::Kind::kRecords);
  OldVersions versions(site, workshop, records, nullptr);
  const auto remake = [&](std::uint8_t shard, sealed::Description table) -> Result<ListedFile> {
    TF_ASSIGN(const sealed::Boundary before, BoundaryIn(workshop, part, Previous(table.first)));
    TF_ASSIGN(const sealed::Boundary end, versions.StateAt(table.last));
    table.kind = sealed::Kind::kTable;
    table.shard = shard;
    table.parent_header = HeaderHash(before.header);
    table.last_header = HeaderHash(end.header);
    table.first_leaf = before.header.accumulator_size;
    table.end_leaf = end.header.accumulator_size;
    return RemakeTable(workshop, {.description = table}, before.header.version, versions,
                       SealerBytes(site.options));
  };
  for (const std::uint8_t shard : shards) {
    for (const ListedFile& file : records) {
      const sealed::Description& held = file.description;
      for (Version done = Previous(held.first); done < held.last;) {
        const sealed::Gap gap = sealed::FirstGapIn(part.Series(sealed::Kind::kTable, shard), done);
        done = std::min(gap.last.value_or(held.last), held.last);
        // The records of a range's first version need no table.
        if (gap.first > done || done <= range.first) continue;
        sealed::Description lost = held;
        std::tie(lost.first, lost.last) = std::pair(gap.first, done);
        Result<ListedFile> table = remake(shard, lost);
        if (IsOldDamage(table.status())) continue;
        if (IsSealedDamage(table.status())) return Status(Code::kIo, table.status().message());
        TF_ASSIGN(tables.emplace_back(), std::move(table));
        tables.back().range = range.id;
        tables.back().is_set_aside = true;
      }
    }
  }
  return tables;
}

Status FetchStarts(const Site& site, Gate& gate, std::uint64_t margin_bytes, RepairSource& peers,
                   const std::function<Status(const ListedFile&)>& publish) {
  const View view{gate.marker()};
  const auto read_catalog = [&]() -> Result<sealed::Catalog> {
    TF_ASSIGN(const Gate::Pass pass, gate.Enter());
    return *pass->stores->sealed().catalog().Pin();
  };
  const auto differs = [&](const Header& header) -> Result<bool> {
    TF_ASSIGN(const Gate::Pass pass, gate.Enter());
    if (!pass->Holds(header.version)) return false;
    TF_ASSIGN(const VersionSummary own, SummaryAt(*pass, header.version));
    return own.header != header;
  };
  const auto fetch = [&](const OlderRange& range) -> Status {
    TF_ASSIGN(const sealed::Catalog catalog, read_catalog());
    const sealed::Catalog& part = catalog.Part(range.id);
    for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
      if (sealed::StandsAlone(part, shard, range.first, range.last) &&
          !site.lost_files.Has(part.SnapshotAt(shard, range.first)->identity))
        continue;
      Drafts drafts(site, [&] { return peers.stopped(); });
      const sealed::Workshop& workshop = drafts.workshop();
      TF_TRY(CheckMargin(workshop.disk, workshop.table_folders[shard], margin_bytes));
      TF_ASSIGN(const auto start, BoundaryIn(workshop, part, range.first));
      TF_ASSIGN(const bool is_given_up, differs(start.header));
      if (is_given_up) break;
      TF_ASSIGN(ListedFile snapshot,
                MakeStart(workshop, catalog, *view.marker, shard, start, peers));
      snapshot.range = range.id;
      snapshot.is_set_aside = true;
      TF_TRY(publish(snapshot));
    }
    return {};
  };
  Status obstacle;
  for (const OlderRange& range : view.marker->set_aside) {
    const Status status = range.first <= view.marker->version() ? fetch(range) : Status();
    // The filler fetches what is too damaged to be used.
    if (!status.ok() && status.code() != Code::kPruned && !IsSealedDamage(status))
      obstacle = status;
  }
  return obstacle;
}

}  // namespace tallyfold
