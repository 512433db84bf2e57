#include "sim/history_watch.h"

#include <algorithm>
#include <memory>

namespace tallyfold::sim {

namespace {

bool Keeps(const EngineStatistics& engine, VersionSpan wanted) {
  std::vector<VersionSpan> spans = engine.held;
  spans.insert(spans.end(), engine.set_aside.begin(), engine.set_aside.end());
  std::ranges::sort(spans, {}, &VersionSpan::first);
  for (const auto& [first, last] : spans) {
    if (first <= wanted.first) wanted.first = std::max(wanted.first, Next(last));
  }
  return wanted.first > wanted.last;
}

}  // namespace

void HistoryWatch::CheckOlderHistory(NodeId id, const EngineStatistics& now) {
  if (cluster_.OptionsOf(id).engine.prunes()) return;
  std::vector<VersionSpan>& older = replicas_[id].older;
  for (const VersionSpan& span : older) {
    if (Keeps(now, span)) continue;
    cluster_.oracle().Report("H1: {} deleted some of its older {}", cluster_.genesis().Describe(id),
                             RangeText({span.first, span.last}));
  }
  older = now.set_aside;
  for (const auto& [first, last] : now.held) {
    if (first < now.own_floor) older.push_back({first, std::min(last, *now.own_floor)});
  }
}

void HistoryWatch::Look(NodeId id) {
  Seen& seen = replicas_[id];
  if (seen.disk != cluster_.replacements(id)) {
    seen = {.disk = cluster_.replacements(id),
            .discards_due = cluster_.came_with_resync(id) ? 1U : 0U};
  }
  const std::shared_ptr<Replica> replica = cluster_.replica(id);
  if (replica == nullptr || replica->engine() == nullptr) return;
  const EngineStatistics now = replica->engine()->statistics();
  const EngineOptions options = cluster_.OptionsOf(id).engine;
  seen.own_floor = now.own_floor.value_or(Version{0});
  CheckOlderHistory(id, now);
  std::optional<VersionRange> held;
  if (now.committed) held = {now.floor.value_or(Version{0}), *now.committed};
  if (!seen.held || seen.held->last == Version{0}) {
    seen.held = held;
    return;
  }

  // The floor rises for a while if the older history is closed for a repair.
  const bool replaced = !held || held->first > seen.held->last;
  const bool mending = !now.damage.empty() || replica->status().state != ReplicaState::kServing;
  if (!replaced && mending) held->first = std::min(held->first, seen.held->first);

  if (replaced || held->first > seen.held->first) {
    const VersionRange lost{seen.held->first, replaced ? seen.held->last : Previous(held->first)};
    const std::optional<std::uint64_t> window = options.retained_versions;
    // A small size can pass all that was held at the last look.
    const bool has_only_pruned = held && replica->status().counters.snapshot_syncs == 0;
    const bool expired =
        (window && Number(lost.last) + *window <= Number(cluster_.oracle().certified())) ||
        (options.retained_bytes && (!replaced || has_only_pruned));
    if (!expired && seen.discards_due > 0) {
      --seen.discards_due;
    } else if (!expired && !Keeps(now, {lost.first, lost.last})) {
      cluster_.oracle().Report("H1: {} deleted {} by its own decision",
                               cluster_.genesis().Describe(id), RangeText(lost));
    }
  }
  seen.held = held;
}

Status HistoryWatch::Resync(NodeId id, ResyncRequest request) {
  Look(id);
  const std::optional<VersionRange> held = replicas_[id].held;
  const Version own_floor = replicas_[id].own_floor;
  Status answer = cluster_.replica(id)->Resync(request);
  // After any other error the request may have reached the disk.
  if (answer.code() != Code::kDenied) ++replicas_[id].discards_due;
  if (answer.ok() && !request.last_copy && held && held->last > Version{0}) {
    CheckKeptElsewhere(id, {own_floor, held->last});
  }
  return answer;
}

void HistoryWatch::Forget(NodeId id) {
  replicas_[id].held.reset();
  replicas_[id].older.clear();
}

void HistoryWatch::CheckKeptElsewhere(NodeId id, const VersionRange& deleted) {
  for (const NodeId peer : cluster_.replicas()) {
    if (peer == id || cluster_.OptionsOf(peer).engine.prunes()) continue;
    Look(peer);
    const std::optional<VersionRange>& held = replicas_[peer].held;
    if (held && held->first <= deleted.first && held->last >= deleted.last) return;
  }
  cluster_.oracle().Report("H1: {} agreed to delete the last copy of some of {}",
                           cluster_.genesis().Describe(id), RangeText(deleted));
}

}  // namespace tallyfold::sim
