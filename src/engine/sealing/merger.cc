#include "engine/sealing/merger.h"

#include <algorithm>

#include "base/check.h"
#include "base/io_purpose.h"
#include "engine/sealing/steps.h"
#include "engine/sealing/table_proofs.h"
#include "sealed/merging.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

// With a backlog tables wait for company, so that each byte is merged less often.
constexpr std::size_t kBacklogTables = 12;
// While the sealer is pressed a merge must make a much larger file, unless its series is long.
constexpr std::uint64_t kPressedGrowth = 10;
constexpr std::size_t kLongStackTables = 48;
constexpr std::uint64_t kUsualStackBytes = 6 << 20;
constexpr std::size_t kLongSeriesFiles = 256;

// The tables before a snapshot are no part of the stack after it.
std::span<const ListedFile> AfterSnapshots(std::span<const ListedFile> series,
                                           std::span<const ListedFile> snapshots) {
  if (series.front().description.kind != Kind::kTable || snapshots.empty()) return series;
  const Version first = Next(snapshots.back().description.last);
  return series.subspan(sealed::Expired(series, first, {}).size());
}

// It is 1 or more for a series that is long.
double LengthOf(std::span<const ListedFile> series, std::span<const ListedFile> snapshots) {
  const bool is_stack = series.front().description.kind == Kind::kTable;
  return static_cast<double>(AfterSnapshots(series, snapshots).size()) /
         static_cast<double>(is_stack ? kLongStackTables : kLongSeriesFiles);
}

}  // namespace

Merger::Merger(StoreSet& stores, Gate& gate, const sealed::Workshop& workshop, Publisher& publisher,
               const SealingRoom& room, Host host)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      workshop_(workshop),
      publisher_(publisher),
      room_(room),
      host_(std::move(host)),
      memory_bytes_(SealerBytes(site_.options)) {}

bool Merger::AreListed(std::span<const ListedFile> files) const {
  const std::shared_ptr<const sealed::Catalog> catalog = stores_.sealed().catalog().Pin();
  return std::ranges::all_of(files, [&](const ListedFile& file) { return catalog->Lists(file); });
}

std::uint64_t Merger::LeastGrowth(std::span<const ListedFile> series,
                                  std::span<const ListedFile> snapshots) const {
  const bool is_stack = series.front().description.kind == Kind::kTable;
  const bool is_long = LengthOf(series, snapshots) >= 1;
  // A snapshot, a proof or a chunk reads all of a stack's tables at once.
  const bool fits = !is_stack || sealed::MergingBytes(AfterSnapshots(series, snapshots)) <=
                                     std::max(memory_bytes_ / 2, kUsualStackBytes);
  return host_.is_pressed() && !is_long && fits ? kPressedGrowth : 1;
}

// A sealer that is level has the disk's least allowance, on which merges cannot keep up with it.
Status Merger::RunMerges(double longest, const std::function<Status()>& work) const {
  return host_.run([&] {
    IoBacklog own;
    own.Set(longest, 0.5, 1);
    const IoBacklog* const sealers = CurrentIoBacklog();
    const bool is_higher = sealers == nullptr || own.level() > sealers->level();
    const IoPurposeScope purpose(IoPurpose::kMerging, is_higher ? &own : sealers);
    return work();
  });
}

sealed::MergeLimits Merger::Limits(Version floor) const {
  return {.floor = floor,
          .retained_versions = site_.options.WindowAt(gate_.marker()->version()),
          .memory_bytes = memory_bytes_,
          .retained_bytes = site_.options.retained_bytes};
}

Status Merger::Merge() {
  return InEachPart(gate_, publisher_, std::bind_front(&Merger::MergeIn, this));
}

Status Merger::MergeIn(const Part& part) {
  const sealed::Catalog catalog = Current(part.id);
  sealed::MergeLimits limits = Limits(part.first);
  std::vector<std::span<const ListedFile>> merges;
  std::uint64_t merged_bytes = 0;
  double longest = 0;
  std::uint64_t threads = workshop_.workers == nullptr ? 1 : workshop_.workers->width();
  for (const std::span<const ListedFile> series :
       AllSeries(catalog, {Kind::kRecords, Kind::kTable})) {
    const sealed::Description& first = series.front().description;
    if (first.kind == Kind::kTable) limits.snapshots = catalog.Series(Kind::kSnapshot, first.shard);
    limits.least_growth = LeastGrowth(series, limits.snapshots);
    // A merge would give its digest to a table that nothing vouches for.
    const auto unproved =
        std::ranges::find_if(series.rbegin(), series.rend(),
                             [&](const ListedFile& file) { return NeedsProof(file, part.first); });
    const std::span<const ListedFile> inputs =
        sealed::NextMerge(site_.lost_files.AfterLast({unproved.base(), series.end()}), limits);
    if (inputs.empty() || (host_.is_behind() && series.size() < kBacklogTables)) continue;
    const std::uint64_t bytes = sealed::BytesOf(inputs);
    TF_ASSIGN(const bool has_room, room_.Has(merged_bytes + bytes));
    if (!has_room) continue;
    merges.push_back(inputs);
    longest = std::max(longest, LengthOf(series, limits.snapshots));
    threads =
        std::clamp<std::uint64_t>(host_.memory_bytes() / sealed::MergingBytes(inputs), 1, threads);
    // Small merges share a write of the marker. Large ones free their inputs before the next.
    merged_bytes += bytes;
    if (merged_bytes > 4 * memory_bytes_ && merges.size() % threads == 0) break;
  }
  if (merges.empty()) return {};

  std::vector<std::optional<ListedFile>> outputs(merges.size());
  const auto merge = [&](std::size_t index) {
    const std::span<const ListedFile> inputs = merges[index];
    const Result<ListedFile> merged = sealed::MergeListed(workshop_, inputs);
    if (!AreListed(inputs)) return Status();
    if (merged.ok()) outputs[index] = *merged;
    if (IsSealedDamage(merged.status())) {
      for (const ListedFile& input : inputs) stores_.sealed().Suspect(input.identity);
    }
    return merged.status();
  };
  // In a wider pool any worker that is awake would join in, beyond the memory.
  WorkerPool mergers(site_.runtime, "sealer", std::min<std::size_t>(threads, merges.size()));
  Status failure = RunMerges(longest, [&] { return mergers.TryEach(merges.size(), merge); });
  if (!failure.ok() && !IsSealedDamage(failure)) return failure;

  sealed::CatalogChange change;
  for (std::size_t index = 0; index < merges.size(); ++index) {
    if (!outputs[index] || !AreListed(merges[index])) continue;
    change.added.emplace_back(*outputs[index]).range = part.id;
    const std::span<const ListedFile> inputs = merges[index];
    change.added.back().certificate = inputs.back().certificate;
    if (!inputs.front().log_span.empty() &&
        inputs.front().log_span.begin < inputs.back().log_span.end) {
      change.added.back().log_span = {inputs.front().log_span.begin, inputs.back().log_span.end};
    }
    for (const ListedFile& input : inputs) change.retired.push_back(input.identity);
  }
  if (change.added.empty()) return failure;
  TF_TRY(publisher_.Publish(change));
  host_.on_work();
  return failure;
}

Status Merger::MergeMarks() {
  return InEachPart(gate_, publisher_, std::bind_front(&Merger::MergeMarksIn, this));
}

Status Merger::MergeMarksIn(const Part& part) {
  const sealed::Catalog catalog = Current(part.id);
  sealed::MergeLimits limits = Limits(part.first);
  limits.records = catalog.Series(Kind::kRecords);
  std::vector<std::span<const ListedFile>> groups;
  std::vector<ListedFile> inputs;
  double longest = 0;
  for (const std::span<const ListedFile> series : AllSeries(catalog, {Kind::kMarks})) {
    limits.least_growth = LeastGrowth(series, limits.snapshots);
    const std::span<const ListedFile> group = sealed::NextMerge(series, limits);
    if (group.empty()) continue;
    TF_ASSIGN(const bool has_room, room_.Has(sealed::BytesOf(inputs) + sealed::BytesOf(group)));
    if (!has_room) continue;
    groups.push_back(group);
    longest = std::max(longest, LengthOf(series, {}));
    inputs.insert(inputs.end(), group.begin(), group.end());
  }
  if (groups.empty()) return {};
  sealed::CatalogChange change;
  const std::uint64_t memory_bytes = host_.memory_bytes();
  const Status merged = RunMerges(longest, [&]() -> Status {
    TF_ASSIGN(change.added, sealed::MergeMarks(workshop_, groups, limits.floor,
                                               sealed::RootsIn(workshop_, catalog), memory_bytes));
    return {};
  });
  if (!AreListed(inputs) || (!merged.ok() && !AreListed(limits.records))) return {};
  TF_TRY(Doubt(stores_, workshop_, merged, inputs));
  for (ListedFile& file : change.added) file.range = part.id;
  for (const ListedFile& input : inputs) change.retired.push_back(input.identity);
  host_.on_work();
  return publisher_.Publish(change);
}

Status Merger::TakeSnapshot() {
  Status status = InEachPart(gate_, publisher_, std::bind_front(&Merger::TakeSnapshotIn, this));
  ++snapshot_shard_;
  return status;
}

Status Merger::TakeSnapshotIn(const Part& part) {
  const std::size_t shard = snapshot_shard_ % kShardCount;
  const sealed::Catalog catalog = Current(part.id);
  ShardHistory::BaseScan base;
  if (part.is_live()) {
    base = stores_.state().HistoryOf(shard)->ScanBase(Prefix::Nth(shard, kShardBits));
  } else if (!part.may_grow || sealed::StackAt(catalog, shard, part.last).snapshot == nullptr) {
    return {};
  }
  const std::optional<sealed::StackFiles> stack = sealed::NextSnapshot(
      catalog, shard, {base.version, base.base_bytes, site_.options.tuning.stack_bytes});
  if (!stack || stack->tables.back().description.last < base.newest) return {};
  const std::uint64_t last_bytes =
      stack->snapshot != nullptr ? stack->snapshot->file_bytes : base.base_bytes;
  TF_ASSIGN(const bool has_room, room_.Has(last_bytes + sealed::BytesOf(stack->tables)));
  if (!has_room) return {};

  sealed::BaseReader read_base;
  if (stack->snapshot == nullptr) read_base = [&] { return stores_.Watch(base.next()); };
  ListedFile snapshot;
  const Status written = host_.run([&]() -> Status {
    const Version version = stack->tables.back().description.last;
    TF_ASSIGN(const auto records,
              workshop_.Open<sealed::Records>(*catalog.Find(Kind::kRecords, 0, version)));
    TF_ASSIGN(const auto summary, sealed::RecordsCursor(*records).Summarise(version));
    TF_ASSIGN(snapshot, sealed::WriteSnapshot(workshop_, *stack, read_base, summary.end));
    return {};
  });
  if (!AreListed(stack->tables.last(1))) return {};
  TF_TRY(Doubt(stores_, workshop_, written, {}));
  host_.on_work();
  snapshot.range = part.id;
  return publisher_.Publish({.added = {snapshot}});
}

}  // namespace tallyfold
