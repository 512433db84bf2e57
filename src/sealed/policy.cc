#include "sealed/policy.h"

#include <algorithm>

#include "sealed/file/pieces.h"

namespace tallyfold::sealed {
namespace {

using Files = std::span<const ListedFile>;

constexpr std::size_t kMostInputs = 16;
constexpr std::uint64_t kAbsorbedRatio = 3;
constexpr std::uint64_t kLargestRecordsBytes = std::uint64_t{1} << 30;
// For a merge that could never take in another file, and so has nothing to wait for.
constexpr std::uint64_t kLastMergeGrowth = 2;
// A window of fewer files than this is dropped too soon to be worth copying.
constexpr std::uint64_t kFewFilesPerWindow = 8 * kMostInputs;
constexpr std::uint64_t kCursorBytes = 512 << 10;
// What is read is held as it was stored, as columns, and decoded.
constexpr std::uint64_t kCopies = 3;

bool MayJoin(Files files, const MergeLimits& limits) {
  const auto divides = [&](const ListedFile& snapshot) {
    const Version version = snapshot.description.last;
    return files.front().description.first <= version && version < files.back().description.first;
  };
  if (LastRun(files).size() < files.size() || std::ranges::any_of(limits.snapshots, divides)) {
    return false;
  }
  const auto is_cold_proof = [&](const ListedFile& records) {
    return records.is_cold() && Next(records.description.last) >= files.front().description.first;
  };
  if (std::ranges::any_of(files, &ListedFile::is_cold) ||
      std::ranges::any_of(limits.records, is_cold_proof)) {
    return false;
  }
  // Records, tables and marks each take about a third of history.
  const std::uint64_t shares =
      files.front().description.kind == Kind::kRecords ? 3 : 3 * kShardCount;
  if (limits.retained_bytes && files.back().description.last >= limits.floor &&
      BytesOf(files) > *limits.retained_bytes / shares / 4) {
    return false;
  }
  const Version first = std::max(files.front().description.first, limits.floor);
  const Version last = files.back().description.last;
  return !limits.retained_versions || last < first ||
         Number(last) - Number(first) < *limits.retained_versions / 4;
}

// These two give a merge that ends with the last of the files.

Files LastTables(Files files, const MergeLimits& limits) {
  std::uint64_t total_bytes = 0;
  const bool is_finished =
      !limits.snapshots.empty() &&
      files.back().description.last <= limits.snapshots.back().description.last;
  std::size_t count = 0;
  for (; count < std::min(files.size(), kMostInputs); ++count) {
    const Files more = files.last(count + 1);
    const ListedFile& older = more.front();
    if (count >= 2 && MergingBytes(more) > limits.memory_bytes) break;
    const bool absorbs = is_finished || older.file_bytes <= kAbsorbedRatio * total_bytes;
    if (count >= 1 && !(absorbs && MayJoin(more, limits))) break;
    total_bytes += older.file_bytes;
  }
  return files.last(count < 2 ? 0 : count);
}

Files LastRecords(Files files, const MergeLimits& limits) {
  if (files.size() < kMostInputs) return {};
  files = files.last(kMostInputs);
  std::uint64_t total_bytes = 0;
  std::uint64_t largest_bytes = 0;
  for (const ListedFile& file : files) {
    if (kCopies * file.description.largest_version_bytes > limits.memory_bytes) return {};
    total_bytes += file.file_bytes;
    largest_bytes = std::max(largest_bytes, file.file_bytes);
  }
  const std::uint64_t versions_each =
      (Number(files.back().description.last) - Number(files.front().description.first) + 1) /
      kMostInputs;
  if (limits.least_growth > 1 && limits.retained_versions &&
      *limits.retained_versions / kFewFilesPerWindow < versions_each) {
    return {};
  }
  // A byte is written again only if its file grows fourfold.
  const bool pays = total_bytes < kLargestRecordsBytes && 4 * largest_bytes <= total_bytes;
  return pays && MayJoin(files, limits) ? files : Files();
}

}  // namespace

Files LastRun(Files files) {
  const auto apart = [](const ListedFile& newer, const ListedFile& older) {
    return Next(older.description.last) != newer.description.first;
  };
  const auto start = std::adjacent_find(files.rbegin(), files.rend(), apart);
  return start == files.rend() ? files : files.last(start - files.rbegin() + 1);
}

Gap FirstGapIn(Files series, Version floor) {
  Version next = Next(floor);
  for (const ListedFile& file : series) {
    if (file.description.first > next) return {next, Previous(file.description.first)};
    next = std::max(next, Next(file.description.last));
  }
  return {next};
}

Gap FirstGap(const Catalog& catalog, Version floor) {
  std::vector<Gap> gaps = {FirstGapIn(catalog.Series(Kind::kRecords), floor)};
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    gaps.push_back(FirstGapIn(catalog.Series(Kind::kTable, shard), floor));
  }
  Gap first{std::ranges::min(gaps, {}, &Gap::first).first};
  for (const Gap& gap : gaps) {
    const std::optional<Version> last = gap.first == first.first ? gap.last : Previous(gap.first);
    if (last) first.last = std::min(*last, first.last.value_or(*last));
  }
  return first;
}

Version ReplacedThrough(const Catalog& catalog, Version floor,
                        std::span<const Version, kShardCount> bases) {
  const Version last = Previous(FirstGap(catalog, floor).first);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const StackFiles run{.tables = TablesThrough(catalog, shard, last)};
    const ListedFile* const snapshot = catalog.SnapshotAt(shard, floor);
    const bool has_snapshot = snapshot != nullptr && run.Reaches(snapshot->description.last);
    if (!has_snapshot && !run.Reaches(bases[shard])) return floor;
  }
  return last;
}

Files Expired(Files series, Version floor, std::optional<Version> base) {
  const Version kept_from = base ? std::min(floor, Next(*base)) : floor;
  const auto has_expired = [&](const ListedFile& file) {
    return file.description.last < kept_from;
  };
  return {series.begin(), std::ranges::partition_point(series, has_expired)};
}

std::uint64_t BytesFrom(const Catalog& catalog, Version version, Estimate estimate) {
  double bytes = 0;
  for (const ListedFile& file : catalog.files()) {
    const Description& range = file.description;
    const bool is_state =
        range.kind == Kind::kSnapshot &&
        (range.last <= version || &file == &catalog.Series(range.kind, range.shard).back());
    if ((estimate == Estimate::kLeast ? range.first : range.last) < version || is_state) continue;
    const auto count_from = [&](Version first) {
      return static_cast<double>(Number(range.last) - Number(first) + 1);
    };
    bytes += static_cast<double>(file.file_bytes) * count_from(std::max(range.first, version)) /
             count_from(range.first);
  }
  return static_cast<std::uint64_t>(bytes);
}

std::vector<ListedFile> NextCold(const Catalog& catalog, const ColdLimits& limits) {
  const auto should_move = [&](const ListedFile& file) {
    const Description& range = file.description;
    if (file.is_cold() || range.last > limits.old_through || range.last >= limits.horizon ||
        range.last < limits.floor) {
      return false;
    }
    if (range.kind == Kind::kRecords) return range.first > Next(limits.floor);
    if (range.kind == Kind::kMarks) return true;
    const ListedFile* const snapshot = catalog.SnapshotAt(range.shard, Previous(limits.horizon));
    return snapshot != nullptr && snapshot != &file && range.last <= snapshot->description.last;
  };
  std::vector<ListedFile> files;
  std::ranges::copy_if(catalog.files(), std::back_inserter(files), should_move);
  return files;
}

std::vector<ListedFile> NextColdOfOlder(const Catalog& part, Version old_through, bool may_grow,
                                        MergeLimits limits) {
  std::vector<ListedFile> files;
  for (const FileList::Run& run : part.files().runs()) {
    Files series = run.series.files();
    const Kind kind = series.front().description.kind;
    const std::size_t shard = series.front().description.shard;
    const Files snapshots = part.Series(Kind::kSnapshot, shard);
    limits.snapshots = kind == Kind::kTable ? snapshots : Files();
    limits.records = kind == Kind::kMarks ? part.Series(Kind::kRecords) : Files();
    const Files merging = kind == Kind::kSnapshot ? Files() : NextMerge(series, limits);
    if (!merging.empty()) series = {series.data(), merging.data()};
    for (const ListedFile& file : series) {
      const Version last = file.description.last;
      const bool is_finished = FormOf(kind) == Kind::kTable
                                   ? !snapshots.empty() && last <= snapshots.back().description.last
                                   : file.file_bytes >= kLargestRecordsBytes / kMostInputs;
      if (!file.is_cold() && last <= old_through &&
          (is_finished || (!may_grow && merging.empty()))) {
        files.push_back(file);
      }
    }
  }
  return files;
}

bool IsOutside(const Catalog& part, const ListedFile& file, Version first, Version last) {
  const Description& held = file.description;
  if (held.first > last) return true;
  if (FormOf(held.kind) != Kind::kTable) return held.last < first;
  const ListedFile* const start = part.SnapshotAt(held.shard, first);
  // A statement of the first version reads the table that holds it.
  return start != nullptr && start->identity != file.identity && held.last < first &&
         held.last <= start->description.last;
}

std::vector<ListedFile> Outside(const Catalog& part, Version first, Version last) {
  const auto is_outside = [&](const ListedFile& file) {
    return IsOutside(part, file, first, last);
  };
  std::vector<ListedFile> files;
  std::ranges::copy_if(part.files(), std::back_inserter(files), is_outside);
  return files;
}

const ListedFile* ColdCopyOf(const Catalog& catalog, const ListedFile& retired) {
  const ListedFile* const cover = catalog.CoverOf(retired);
  return cover != nullptr && cover->is_cold() ? cover : nullptr;
}

std::uint64_t MergingBytes(Files files) {
  std::uint64_t bytes = 0;
  for (const ListedFile& file : files) {
    // A table's larger entries are copied without being read.
    const std::uint64_t most_bytes =
        file.description.kind == Kind::kTable ? kLargePieceBytes : UINT64_MAX;
    bytes += std::min(kCursorBytes, kCopies * file.file_bytes) +
             kCopies * std::min(file.description.largest_transaction_bytes, most_bytes);
  }
  return bytes;
}

Files NextMerge(const Files all, const MergeLimits& limits) {
  for (Files series = all; !series.empty(); series = series.first(series.size() - 1)) {
    if (series.back().is_cold()) continue;  // After some years nearly all are.
    const bool are_tables = series.front().description.kind == Kind::kTable;
    Files inputs = are_tables ? LastTables(series, limits) : LastRecords(series, limits);
    for (; inputs.size() >= 2; inputs = inputs.subspan(1)) {
      const std::uint64_t largest_bytes =
          std::ranges::max_element(inputs, {}, &ListedFile::file_bytes)->file_bytes;
      const std::uint64_t growth = BytesOf(inputs) / std::max<std::uint64_t>(largest_bytes, 1);
      if (growth >= limits.least_growth || largest_bytes == 0) return inputs;
      if (growth >= kLastMergeGrowth && series.size() < all.size() &&
          !MayJoin({inputs.data(), inputs.size() + 1}, limits)) {
        return inputs;
      }
    }
  }
  return {};
}

StackFiles StackAt(const Catalog& catalog, std::size_t shard, Version version) {
  StackFiles stack{.tables = TablesThrough(catalog, shard, version)};
  const ListedFile* const snapshot = catalog.SnapshotAt(shard, version);
  if (snapshot == nullptr) return stack;
  const Version taken_at = snapshot->description.last;
  if (taken_at == version) return {.snapshot = snapshot};
  if (!stack.Reaches(taken_at)) return stack;
  stack.snapshot = snapshot;
  while (stack.tables.size() > 1 &&
         stack.tables.front().description.last <= snapshot->description.last) {
    stack.tables = stack.tables.subspan(1);
  }
  return stack;
}

bool StandsAlone(const Catalog& catalog, std::size_t shard, Version first, Version last) {
  const ListedFile* const start = catalog.SnapshotAt(shard, first);
  const StackFiles run{.tables = TablesThrough(catalog, shard, last)};
  return start != nullptr &&
         (start->description.last == last || run.Reaches(start->description.last));
}

Files TablesThrough(const Catalog& catalog, std::size_t shard, Version version) {
  const ListedFile* const newest = catalog.Find(Kind::kTable, shard, version);
  return newest == nullptr ? Files()
                           : LastRun({catalog.Series(Kind::kTable, shard).data(), newest + 1});
}

std::optional<StackFiles> NextSnapshot(const Catalog& catalog, std::size_t shard,
                                       const SnapshotLimits& limits) {
  const Files series = catalog.Series(Kind::kTable, shard);
  if (series.empty()) return std::nullopt;
  const Version version = series.back().description.last;
  StackFiles stack = StackAt(catalog, shard, version);
  if (stack.snapshot != nullptr ? stack.snapshot->description.last == version
                                : !stack.Reaches(limits.base_version)) {
    return std::nullopt;
  }
  const std::uint64_t last_bytes =
      stack.snapshot != nullptr ? stack.snapshot->file_bytes : limits.base_bytes;
  const bool is_due = BytesOf(stack.tables) >= std::max(last_bytes, limits.least_bytes);
  // The records give the root that proves it.
  if (!is_due || catalog.Find(Kind::kRecords, 0, version) == nullptr) return std::nullopt;
  return stack;
}

std::uint64_t BytesOf(Files files) {
  std::uint64_t bytes = 0;
  for (const ListedFile& file : files) bytes += file.file_bytes;
  return bytes;
}

std::uint64_t BytesOf(FileList files) {
  std::uint64_t bytes = 0;
  for (const FileList::Run& run : files.runs()) bytes += BytesOf(run.series.files());
  return bytes;
}

}  // namespace tallyfold::sealed
