#include "engine/repair/remake.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "engine/history/older.h"
#include "engine/history/space_margin.h"
#include "engine/repair/frame_source.h"
#include "engine/sealing/deletion.h"
#include "engine/sealing/sealed_ledger.h"
#include "sealed/merging.h"
#include "sealed/table/write_sum.h"
#include "stores/paged/repair/refetch.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

constexpr std::size_t kMostMergedRuns = 16;
constexpr std::uint64_t kReadBackBytes = 1 << 20;

Status CheckReplaces(const sealed::Description& remade, const sealed::Description& lost) {
  if (remade.last_header == lost.last_header) return {};
  return Error(Code::kCorrupt, "the records do not lead to this node's header of version {}",
               Number(lost.last));
}

// Whether the ledger's logs read back over the retained versions of a file that they all hold.
bool LogsReadBack(StoreSet& stores, const sealed::Description& file, Version floor) {
  if (file.last < floor) return true;
  const auto read_back = [&](const Log& log) -> Status {
    TF_ASSIGN(const FrameInfo first, log.Find(std::max(file.first, floor)));
    TF_ASSIGN(const FrameInfo last, log.Find(file.last));
    for (std::uint64_t next = first.position; next < last.progress.end_position;) {
      TF_ASSIGN(const Log::Scrubbed scrubbed,
                log.Scrub(next, std::min(kReadBackBytes, last.progress.end_position - next)));
      if (scrubbed.damaged_position) return Error(Code::kCorrupt, "the log is damaged");
      next = scrubbed.next_position;
    }
    return {};
  };
  return !stores.damaged() && std::ranges::all_of(kLedgerParts, [&](LedgerPart part) {
    return read_back(stores.ledger().store(part).log()).ok();
  });
}

// A table of the versions from `first` on, as many as fit in memory.
Result<ListedFile> WriteRun(const sealed::Workshop& workshop, const sealed::Description& whole,
                            Version first, OldVersions& versions, std::uint64_t memory_bytes) {
  sealed::TableBuilder builder;
  sealed::WriteSum sum(workshop.runtime);
  sealed::Description run = whole;
  run.first = first;
  for (Version next = first; next <= whole.last && builder.memory_bytes() < memory_bytes / 2;
       next = Next(next)) {
    TF_ASSIGN(const VersionRecords version, versions.Records(next));
    TF_TRY(sealed::ForEachEntry(next, 0, version.records.write_sets, [&](const auto& entry) {
      if (ShardOf(entry.position.key_hash) != whole.shard) return;
      builder.Add(entry);
      sum.Add(entry);
    }));
    // Hashing them afterwards shows that the sum is of the right bytes.
    TF_TRY(CheckVersionRecords(version));
    if (next == first) {
      run.parent_header = version.header.parent;
      run.first_leaf = version.parent.accumulator_size;
    } else if (version.header.parent != run.last_header) {
      return Error(Code::kCorrupt, "version {} does not follow its parent", Number(next));
    }
    run.last = next;
    run.last_header = HeaderHash(version.header);
    run.end_leaf = version.header.accumulator_size;
  }
  return sealed::WriteTable(workshop, run, sum, [&](sealed::TableWriter& writer) {
    return builder.Drain(whole.shard, writer);
  });
}

// The sorted runs of one table, oldest first. Each merge deletes its inputs, which nothing lists.
class Runs {
 public:
  Runs(const sealed::Workshop& workshop, std::uint64_t memory_bytes)
      : workshop_(workshop), memory_bytes_(memory_bytes) {}

  // Runs merge with those that have been through as many merges, so each byte goes through few.
  Status Add(const ListedFile& run) {
    files_.push_back(run);
    merges_.push_back(0);
    while (true) {
      const std::size_t peers = std::ranges::count(merges_, merges_.back());
      if (peers < 2 || (peers < kMostMergedRuns && Fit(peers, memory_bytes_ / 2))) return {};
      TF_TRY(MergeLast(peers));
    }
  }

  Result<ListedFile> Finish() {
    while (files_.size() > 1) {
      std::size_t count = std::min(files_.size(), kMostMergedRuns);
      while (count > 2 && !Fit(count, memory_bytes_)) --count;
      TF_TRY(MergeLast(count));
    }
    return files_.front();
  }

 private:
  bool Fit(std::size_t count, std::uint64_t bytes) const {
    return sealed::MergingBytes(std::span(files_).last(count)) <= bytes;
  }

  Status MergeLast(std::size_t count) {
    const std::span<const ListedFile> inputs = std::span(files_).last(count);
    TF_ASSIGN(const ListedFile merged, sealed::MergeListed(workshop_, inputs));
    for (const ListedFile& input : inputs) {
      TF_TRY(workshop_.disk.Remove(DraftOf(workshop_.AddressOf(input).path())));
    }
    files_.resize(files_.size() - count + 1);
    merges_.resize(files_.size());
    files_.back() = merged;
    ++merges_.back();
    return {};
  }

  const sealed::Workshop& workshop_;
  const std::uint64_t memory_bytes_;
  std::vector<ListedFile> files_;
  std::vector<int> merges_;
};

// Whether pruning has made a lost snapshot impossible to prove, and whole files lead past it.
bool IsBypassed(StoreSet& stores, const sealed::Description& snapshot, Version base,
                const FileCheck& is_whole) {
  const std::shared_ptr<const sealed::Catalog> catalog = stores.sealed().catalog().Pin();
  if (!NeedsPrunedRecords(*catalog, snapshot, base)) return false;
  const auto below = StackBelow(*catalog, snapshot.shard, snapshot.last, base);
  if (!below.ok()) return false;
  const auto inputs = below->All();
  const auto is_doubtful = [&](const ListedFile& file) {
    return file.is_cold() || stores.site().lost_files.Has(file.identity);
  };
  const auto reads_back = [&](const ListedFile& file) {
    const Result<bool> checked = is_whole(file);
    return checked.ok() && *checked;
  };
  return std::ranges::none_of(inputs, is_doubtful) && std::ranges::all_of(inputs, reads_back);
}

// Where the file's range now starts, if it needs a snapshot there.
Result<std::optional<sealed::Boundary>> WantedStart(Gate& gate, const ListedFile& lost,
                                                    Version first) {
  TF_ASSIGN(const Gate::Pass pass, gate.EnterAt(first));
  if (!NeedsNewStart(pass->stores->sealed().catalog().Pin()->Part(lost.range), lost, first))
    return std::nullopt;
  TF_ASSIGN(sealed::Boundary start, SealedLedger(*pass).EndOf(first));
  return std::optional(std::move(start));
}

// The first of the span's last versions that peers hold.
Result<Version> FloorOfPeers(RepairSource& peers, VersionSpan span) {
  TF_TRY(peers.FetchRecords(span.last).status());
  while (span.first < span.last) {
    const Version middle{std::midpoint(Number(span.first), Number(span.last))};
    const Status fetched = peers.FetchRecords(middle).status();
    if (!LacksSource(fetched)) TF_TRY(fetched);
    span = fetched.ok() ? VersionSpan{span.first, middle} : VersionSpan{Next(middle), span.last};
  }
  return span.last;
}

// All of a lost file from `floor` on, or else as much of its end as peers still hold.
Result<ListedFile> FetchRecords(const Site& site, Gate& gate, const sealed::Workshop& workshop,
                                const ListedFile& lost, Version floor, RepairSource& peers) {
  OldVersions versions(site, workshop, {&lost, 1}, &peers, [&] { return peers.stopped(); });
  const auto fetch_from = [&](Version first) {
    ListedFile wanted = lost;
    wanted.description.first = first;
    const sealed::Address draft{workshop.records_folder, sealed::Identity::Random(site.runtime)};
    Result<ListedFile> remade = RemakeRecords(workshop, wanted, floor, draft.identity, versions);
    // The sealer removes it in time if this cannot.
    if (!remade.ok()) static_cast<void>(workshop.disk.Remove(DraftOf(draft.path())));
    return remade;
  };
  const VersionSpan span{std::max(floor, lost.description.first), lost.description.last};
  Result<ListedFile> whole = fetch_from(span.first);
  if (!LacksSource(whole.status())) return whole;
  const Result<Version> held = FloorOfPeers(peers, span);
  if (!held.ok()) return whole;
  // A file starts with the shards' roots of the version before it, which peers have pruned.
  const auto fetch_with_own_roots = [&]() -> Result<ListedFile> {
    Header parent;
    {
      TF_ASSIGN(const VersionRecords oldest, peers.FetchRecords(*held));
      parent = oldest.parent;
    }
    TF_TRY(versions.TakeRootsFromState(gate, parent));
    return fetch_from(*held);
  };
  Result<ListedFile> all_held = fetch_with_own_roots();
  if (all_held.ok()) return all_held;
  // It then starts without them, as a floor's does.
  floor = *held;
  all_held = fetch_from(*held);
  if (all_held.ok()) return all_held;
  return *held == span.last ? whole : fetch_from(Next(*held));
}

}  // namespace

bool NeedsPrunedRecords(const sealed::Catalog& catalog, const sealed::Description& lost,
                        Version base) {
  const std::span<const ListedFile> records = catalog.Series(sealed::Kind::kRecords);
  return FormOf(lost.kind) == sealed::Kind::kTable && lost.last > base &&
         (records.empty() || records.front().description.first > std::max(Next(base), lost.first));
}

bool LacksPrunedWrites(const sealed::Catalog& catalog, std::size_t shard, Version base,
                       Version floor, Version horizon) {
  const Version last = std::min(floor, horizon);
  const ListedFile* const snapshot = catalog.SnapshotAt(shard, last);
  const Version start = snapshot == nullptr ? base : std::max(base, snapshot->description.last);
  return sealed::FirstGapIn(catalog.Series(sealed::Kind::kTable, shard), start).first <= last;
}

Result<ListedFile> RemakeTable(const sealed::Workshop& workshop, const ListedFile& lost,
                               Version base, OldVersions& versions, std::uint64_t memory_bytes) {
  const sealed::Description& whole = lost.description;
  Runs runs(workshop, memory_bytes);
  for (Version next = std::clamp(Next(base), whole.first, whole.last); next <= whole.last;) {
    TF_ASSIGN(const ListedFile run, WriteRun(workshop, whole, next, versions, memory_bytes));
    TF_TRY(runs.Add(run));
    next = Next(run.description.last);
  }
  TF_ASSIGN(ListedFile remade, runs.Finish());
  TF_TRY(CheckReplaces(remade.description, whole));
  return remade;
}

Result<sealed::StackFiles> StackBelow(const sealed::Catalog& catalog, std::size_t shard,
                                      Version version, std::optional<Version> base) {
  sealed::StackFiles stack{catalog.SnapshotAt(shard, Previous(version)),
                           sealed::TablesThrough(catalog, shard, version)};
  if (stack.snapshot != nullptr && stack.snapshot->description.last <= base) {
    stack.snapshot = nullptr;
  }
  if (stack.snapshot == nullptr && !base) {
    return Error(Code::kCorrupt, "no snapshot comes before version {}", Number(version));
  }
  const Version start = stack.snapshot == nullptr ? *base : stack.snapshot->description.last;
  if (!stack.Reaches(start) || start > version) {
    return Error(Code::kCorrupt, "no tables lead from version {} to version {}", Number(start),
                 Number(version));
  }
  while (stack.tables.size() > 1 && stack.tables.front().description.last <= start) {
    stack.tables = stack.tables.subspan(1);
  }
  return stack;
}

Result<ListedFile> RemakeSnapshot(const sealed::Workshop& workshop, const ListedFile& lost,
                                  const sealed::StackFiles& below, const sealed::BaseReader& base,
                                  OldVersions& versions) {
  TF_ASSIGN(const sealed::Boundary end, versions.StateAt(lost.description.last));
  TF_ASSIGN(ListedFile remade,
            sealed::WriteSnapshot(workshop, below,
                                  below.snapshot == nullptr ? base : sealed::BaseReader(), end));
  TF_TRY(CheckReplaces(remade.description, lost.description));
  return remade;
}

Result<ListedFile> RemakeRecords(const sealed::Workshop& workshop, const ListedFile& lost,
                                 Version floor, const sealed::Identity& identity,
                                 OldVersions& versions) {
  const Version last = lost.description.last;
  std::optional<sealed::RecordsWriter> writer;
  for (Version next = std::clamp(floor, lost.description.first, last); next <= last;
       next = Next(next)) {
    TF_ASSIGN(const VersionRecords version, versions.Records(next));
    if (!writer) {
      sealed::Boundary start{version.parent};
      if (next > floor) {
        TF_ASSIGN(start.shard_roots, versions.Roots(version.parent));
      }
      TF_ASSIGN(start.frontier,
                Frontier::FromPeaks(version.parent.accumulator_size, version.parent_frontier));
      TF_ASSIGN(writer, sealed::RecordsWriter::Create(
                            workshop.disk, {workshop.records_folder, identity}, start,
                            workshop.compressor, workshop.records_piece_bytes));
    }
    TF_ASSIGN(const sealed::ShardRoots roots, versions.Roots(version.header));
    TF_TRY(writer->Add(version.header, roots, version.records));
  }
  TF_ASSIGN(const sealed::Description description, writer->Finish());
  TF_TRY(CheckReplaces(description, lost.description));
  return sealed::ProveRecords(workshop, {identity, description},
                              [](const sealed::Slice&) { return Status(); });
}

sealed::CatalogChange GivingUp(std::span<const LostFiles::Lost> lost, const OverallMarker& marker,
                               StoreSet& stores, const FileCheck& is_whole) {
  sealed::CatalogChange change;
  for (const LostFiles::Lost& one : lost) {
    const sealed::Description& range = one.file.description;
    if (one.file.range != sealed::kLiveRange && range.kind != sealed::Kind::kMarks) continue;
    const Horizon& shard = marker.horizons[kStoreCount - kShardCount + range.shard];
    const auto base = [&] { return stores.state().HistoryOf(range.shard)->base_version(); };
    // Pruning alone has cut these logs.
    const bool are_logs_whole = marker.horizon() <= marker.floor &&
                                (range.kind == sealed::Kind::kRecords || shard.version <= base());
    const bool is_spare = range.kind == sealed::Kind::kMarks ||
                          (range.kind == sealed::Kind::kSnapshot &&
                           (range.last == base() || IsBypassed(stores, range, base(), is_whole)));
    if (!is_spare && range.first <= marker.horizon() && !are_logs_whole) continue;
    // What is left of records may be the only copy of a version, and the rest can be made of those.
    if (range.kind == sealed::Kind::kRecords && !LogsReadBack(stores, range, marker.floor))
      continue;
    const Result<bool> is_back = is_whole(one.file);
    if (is_back.ok() && !*is_back) change.given_up.push_back(one.file.identity);
  }
  return change;
}

sealed::CatalogChange Replacing(const ListedFile& lost, ListedFile remade, Version needed_from) {
  remade.log_span = lost.log_span;
  remade.range = lost.range;
  remade.is_set_aside = lost.is_set_aside;
  remade.certificate = lost.certificate;
  return {.added = {remade},
          .retired = {lost.identity},
          .expired_through = Previous(std::max(needed_from, Version{1}))};
}

sealed::CatalogChange ReplacingEnd(const ListedFile& lost, const ListedFile& end) {
  ListedFile rest = lost;
  rest.description.last = Previous(end.description.first);
  rest.description.last_header = end.description.parent_header;
  rest.description.end_leaf = end.description.first_leaf;
  rest.certificate.clear();
  return {.added = Replacing(lost, end, end.description.first).added, .moved = {rest}};
}

Result<ListedFile> FetchSnapshotAt(const sealed::Workshop& workshop, std::uint8_t shard,
                                   const sealed::Boundary& end, RepairSource& peers) {
  StateRepair source;
  source.fetch = [&](Version, const Prefix& part) { return peers.FetchEntries(end.header, part); };
  const auto place = paged::Place::Of(Prefix::Nth(shard, kShardBits).bits.top(), kShardBits);
  return sealed::WriteSnapshot(workshop, shard, nullptr,
                               paged::FetchInOrder(place, end.header.version, source), end);
}

bool NeedsNewStart(const sealed::Catalog& part, const ListedFile& lost, Version first) {
  const sealed::Description& file = lost.description;
  if (lost.range == sealed::kLiveRange || FormOf(file.kind) != sealed::Kind::kTable) return false;
  const ListedFile* const start = part.SnapshotAt(file.shard, first);
  if (start == nullptr) return false;
  return start->identity == lost.identity ||
         (start->description.last < first &&
          NeedsPrunedRecords(part, file, start->description.last));
}

Status FetchLostFiles(const Site& site, Gate& gate, std::uint64_t margin_bytes,
                      RepairSource& peers) {
  const auto stopped = [&] { return peers.stopped(); };
  Status obstacle;
  std::set<std::pair<std::uint64_t, std::uint8_t>> started;  // By range and shard.
  const auto fetch = [&](const ListedFile& file, Version first) -> Status {
    const sealed::Description& range = file.description;
    std::optional<sealed::Boundary> start;
    if (range.kind != sealed::Kind::kRecords) {
      if (file.range == sealed::kLiveRange) return {};
      TF_ASSIGN(start, WantedStart(gate, file, first));
      if (!start || !started.emplace(file.range, range.shard).second) return {};
    }
    Drafts drafts(site, stopped);
    const sealed::Workshop& workshop = drafts.workshop();
    const std::string folder = workshop.AddressOf({file.identity, range}).folder;
    TF_TRY(CheckMargin(workshop.disk, folder, margin_bytes + file.file_bytes));
    TF_ASSIGN(const ListedFile remade,
              start ? FetchSnapshotAt(workshop, range.shard, *start, peers)
                    : FetchRecords(site, gate, workshop, file, first, peers));
    site.lost_files.Offer(file.identity, remade);
    if (remade.description.first <= std::max(first, range.first)) return {};
    return Error(Code::kPruned, "peers gave only the lost versions from {} on",
                 Number(remade.description.first));
  };
  for (const LostFiles::Lost& lost : site.lost_files.List()) {
    const std::shared_ptr<const OverallMarker> marker = gate.marker();
    // After a discard the list names the file's old range, until the sealer has looked at it.
    const std::optional<Version> first = FirstKept(*marker, lost.file);
    if (lost.replacement || !first || !MayNeed(*marker, lost.file)) continue;
    const Status fetched = fetch(lost.file, *first);
    if (const sealed::Description& file = lost.file.description;
        file.kind == sealed::Kind::kRecords)
      site.lost_files.NoteSearch({file.first, file.last}, LacksSource(fetched));
    if (fetched.ok()) continue;
    obstacle = fetched;
    // Peers that lack these versions may have those of the next file.
    if (!LacksSource(obstacle) && !IsSealedDamage(obstacle)) break;
  }
  return obstacle;
}

}  // namespace tallyfold
