#include "engine/history/older.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/history/set_aside.h"
#include "engine/sealing/sealed_ledger.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

// Every commit writes the bridges, of up to 2 KiB each.
constexpr std::size_t kMostGaps = 64;

// Whether the part has all that reads of the range need, and nothing later.
bool GivesRange(const sealed::Catalog& part, const OlderRange& range) {
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (!sealed::StandsAlone(part, shard, range.first, range.last)) return false;
  }
  const auto is_later = [&](const ListedFile& file) { return file.description.last > range.last; };
  return sealed::FirstGap(part, range.first).first == Next(range.last) &&
         std::ranges::none_of(part.files(), is_later) &&
         part.Series(Kind::kRecords).back().description.last_header == range.last_header;
}

}  // namespace

Result<Bridge> ProveAncestor(const View& view, const Header& last, Version next,
                             const Header& anchor, std::span<const Hash> path) {
  const bool is_joined = last.version == next;
  const Header& shared = is_joined ? last : anchor;
  if (shared.version < next) return Error(Code::kInvalid, "the bridge does not cross the gap");
  if (!view.Holds(shared.version)) {
    return Error(Code::kInvalid, "the bridge ends at a version that is not held");
  }
  TF_ASSIGN(const VersionSummary own, SummaryAt(view, shared.version));
  const Hash leaf = HeaderLeafHash(last);
  const TreeHead tree{anchor.accumulator_size, anchor.accumulator_root};
  if (own.header != shared ||
      (!is_joined && !VerifyInclusion(tree, last.accumulator_size, leaf, path).ok())) {
    return Error(Code::kMismatch, "that version {} is no ancestor of this version {}",
                 Number(last.version), Number(shared.version));
  }
  if (is_joined) return Bridge{};
  Bridge bridge{tree.size, {leaf}};
  bridge.hashes.insert(bridge.hashes.end(), path.begin(), path.end());
  return bridge;
}

Result<OlderChange> PlanBatch(const View& view, OlderBatch batch) {
  const auto refuse = [](std::string_view why) {
    return Error(Code::kInvalid, "the files of older history {}", why);
  };
  const Version last = batch.last.version;
  Version start = last;
  for (const ListedFile& file : batch.files) {
    const sealed::Description& held = file.description;
    if (held.ledger != view.marker->identity.ledger) return refuse("are of another ledger");
    if (held.kind == Kind::kTable) start = std::min(start, Previous(held.first));
  }
  if (start == last) return refuse("hold no version");
  const auto is_at_start = [&](const ListedFile& file) { return file.description.last == start; };

  const std::shared_ptr<const sealed::Catalog> catalog = view.stores->sealed().catalog().Pin();
  OlderChange change{.ranges = view.marker->older};
  auto above = std::ranges::upper_bound(change.ranges, start, {}, &OlderRange::last);
  const Version next = above == change.ranges.end() ? view.marker->floor : above->first;
  if (last > next) return refuse("pass the end of their gap");
  if (std::ranges::any_of(batch.files, is_at_start)) {
    if (view.marker->held().size() > kMostGaps) return refuse("would leave too many gaps");
    above = std::next(change.ranges.insert(above, {UnusedRange(*catalog, *view.marker), start}));
  } else if (above == change.ranges.begin() || std::prev(above)->last != start) {
    return refuse("follow no range, and have no snapshots");
  }
  OlderRange& range = *std::prev(above);
  range.last = last;
  range.last_header = HeaderHash(batch.last);
  range.end_leaf = batch.last.accumulator_size;
  TF_ASSIGN(range.bridge, ProveAncestor(view, batch.last, next, batch.anchor, batch.path));

  for (ListedFile& file : batch.files) file.range = range.id;
  change.files.added = std::move(batch.files);
  // The catalog's rules tie each file to the next by its header, and so all of them to the last.
  TF_ASSIGN(const sealed::Catalog with, catalog->With(change.files));
  if (!GivesRange(with.Part(range.id), range)) return refuse("do not lead to their last header");
  return change;
}

Drafts::Drafts(const Site& site, std::function<bool()> should_stop)
    : spared_(site.disk, site.lost_files), disk_(spared_, std::move(should_stop)), files_(site) {}

}  // namespace tallyfold
