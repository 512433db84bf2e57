#include "engine/sealing/lost_range.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Description;
using sealed::Kind;
using sealed::ListedFile;

void TakeLargestSizes(const Description& held, Description& missing) {
  for (const auto size :
       {&Description::largest_transaction_bytes, &Description::largest_version_bytes}) {
    missing.*size = std::max(missing.*size, held.*size);
  }
}

class RangeRebuilder {
 public:
  RangeRebuilder(const OlderRange& range, const Hash& ledger, std::vector<ListedFile> found,
                 Runtime& runtime)
      : range_(range), runtime_(runtime), missing_{.ledger = ledger} {
    ends_[range.last] = {range.last_header, range.end_leaf};
    std::ranges::stable_sort(found, std::greater(),
                             [](const ListedFile& file) { return file.description.last; });
    for (const ListedFile& file : found) {
      const Description& held = file.description;
      const auto end = ends_.find(held.last);
      if (end == ends_.end() || end->second.header != held.last_header) continue;
      own_[{held.kind, held.shard}].push_back(file);
      if (held.kind == Kind::kSnapshot) continue;
      End& before = ends_[Previous(held.first)];
      before = {held.parent_header, std::max(before.leaf, held.first_leaf)};
      TakeLargestSizes(held, missing_);
    }
  }

  std::vector<ListedFile> Run(std::span<const ListedFile> starts) && {
    for (const ListedFile& file : starts)
      own_[{Kind::kSnapshot, file.description.shard}].push_back(file);
    TakeSeries(Kind::kRecords, 0, range_.first);
    for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
      TakeSeries(Kind::kTable, shard, TakeSnapshots(shard));
      TakeSeries(Kind::kMarks, shard, range_.first);
    }
    for (ListedFile& file : taken_) file.range = range_.id;
    return std::move(taken_);
  }

 private:
  struct End {
    Hash header;
    std::uint64_t leaf = 0;
  };

  // Returns the version of the one that the range starts from. One at its last is the next range's.
  Version TakeSnapshots(std::uint8_t shard) {
    Version below = std::max(range_.last, Next(range_.first));
    for (const ListedFile& file : own_[{Kind::kSnapshot, shard}]) {
      if (file.description.last >= below) continue;
      taken_.push_back(file);
      below = file.description.last;
      if (below <= range_.first) return below;
    }
    ListMissing(Kind::kSnapshot, shard, range_.first, range_.first);
    return range_.first;
  }

  // From the last version down to `start`. Of files that end together, it takes the one that leads
  // furthest back with no gap, and least far beyond the start, where another range may need it.
  void TakeSeries(Kind kind, std::uint8_t shard, Version start) {
    std::map<Version, std::pair<Version, const ListedFile*>> runs;  // By their last version.
    const auto rank = [&](Version reach) {
      return std::pair(std::max(reach, Next(start)), ~Number(reach));
    };
    for (const ListedFile& file : own_[{kind, shard}] | std::views::reverse) {
      const Version parent = Previous(file.description.first);
      const auto before = parent > start ? runs.find(parent) : runs.end();
      const Version reach = before == runs.end() ? file.description.first : before->second.first;
      auto& best = runs.try_emplace(file.description.last, reach, &file).first->second;
      if (rank(reach) < rank(best.first)) best = {reach, &file};
    }
    Version wanted = range_.last;
    for (const auto& [last, run] : runs | std::views::reverse) {
      if (last > wanted || last < start || (last == start && kind != Kind::kRecords)) continue;
      ListMissing(kind, shard, Next(last), wanted);
      taken_.push_back(*run.second);
      wanted = Previous(run.second->description.first);
    }
    ListMissing(kind, shard, Next(start), wanted);
  }

  void ListMissing(Kind kind, std::uint8_t shard, Version first, Version last) {
    if (first > last || kind == Kind::kMarks) return;
    Description file = missing_;
    file.kind = kind;
    file.shard = shard;
    file.first = first;
    file.last = last;
    file.last_header = ends_[last].header;
    file.end_leaf = ends_[last].leaf;
    file.parent_header = ends_[Previous(first)].header;
    file.first_leaf = ends_[Previous(first)].leaf;
    taken_.push_back({sealed::Identity::Random(runtime_), file});
  }

  const OlderRange& range_;
  Runtime& runtime_;
  Description missing_;
  std::map<Version, End> ends_;
  std::map<std::pair<Kind, std::uint8_t>, std::vector<ListedFile>>
      own_;  // Those that end last first.
  std::vector<ListedFile> taken_;
};

}  // namespace

std::vector<ListedFile> TakeFilesOf(const OlderRange& range, const Hash& ledger,
                                    std::span<const ListedFile> starts,
                                    std::vector<ListedFile>& found, Runtime& runtime) {
  std::vector<ListedFile> taken = RangeRebuilder(range, ledger, found, runtime).Run(starts);
  std::set<sealed::Identity> identities;
  for (const ListedFile& file : taken) identities.insert(file.identity);
  std::erase_if(found, [&](const ListedFile& file) { return identities.contains(file.identity); });
  return taken;
}

std::vector<ListedFile> FilesForHolesIn(const OlderRange& range, const sealed::Catalog& part,
                                        Runtime& runtime) {
  const std::span<const ListedFile> records = part.Series(Kind::kRecords);
  std::vector<ListedFile> files;
  for (Version done = range.first; !records.empty();) {
    const sealed::Gap gap = sealed::FirstGapIn(records, done);
    if (gap.first > range.last) break;
    done = std::min(gap.last.value_or(range.last), range.last);
    const ListedFile* const before = part.Find(Kind::kRecords, 0, Previous(gap.first));
    const ListedFile* const after = part.Find(Kind::kRecords, 0, Next(done));
    Description hole{.ledger = records.front().description.ledger,
                     .first = gap.first,
                     .last = done,
                     .last_header = after ? after->description.parent_header : range.last_header,
                     .parent_header = before ? before->description.last_header : Hash{},
                     .first_leaf = before ? before->description.end_leaf : 0,
                     .end_leaf = after ? after->description.first_leaf : range.end_leaf};
    for (const ListedFile& file : part.files()) TakeLargestSizes(file.description, hole);
    files.push_back({.identity = sealed::Identity::Random(runtime),
                     .description = hole,
                     .range = range.id,
                     .is_set_aside = records.front().is_set_aside});
  }
  return files;
}

}  // namespace tallyfold
