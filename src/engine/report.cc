#include "tallyfold/report.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"

namespace tallyfold {

std::vector<VersionSpan> Without(const std::vector<VersionSpan>& spans, VersionSpan removed) {
  std::vector<VersionSpan> left;
  for (const auto& [first, last] : spans) {
    if (first < removed.first) left.push_back({first, std::min(last, Previous(removed.first))});
    if (last > removed.last) left.push_back({std::max(first, Next(removed.last)), last});
  }
  return left;
}

std::vector<VersionSpan> Joined(std::vector<VersionSpan> spans) {
  std::ranges::sort(spans, {}, &VersionSpan::first);
  std::vector<VersionSpan> joined;
  for (const VersionSpan& span : spans) {
    if (joined.empty() || Next(joined.back().last) < span.first) joined.push_back(span);
    joined.back().last = std::max(joined.back().last, span.last);
  }
  return joined;
}

std::vector<VersionSpan> HistoryMap::Whole() const {
  std::vector<VersionSpan> spans = held;
  for (const Hole& hole : holes) spans = Without(spans, hole.versions);
  return spans;
}

std::vector<VersionSpan> HistoryMap::Readable() const {
  std::vector<VersionSpan> spans = held;
  for (const Hole& hole : holes) {
    if (hole.kind != Hole::Kind::kStateless) spans = Without(spans, hole.versions);
  }
  return spans;
}

std::optional<Hole> HistoryMap::HoleIn(VersionSpan versions) const {
  std::optional<Hole> worst;
  for (const Hole& hole : holes) {
    if (hole.versions.Meets(versions) && (!worst || hole.kind > worst->kind)) worst = hole;
  }
  return worst;
}

bool EngineStatistics::is_whole() const {
  return damage.empty() && std::ranges::all_of(lost_history, &LostHistory::is_set_aside);
}

std::string_view PhaseName(Phase phase) {
  switch (phase) {
    case Phase::kEmpty:
      return "empty";
    case Phase::kRestoring:
      return "restoring";
    case Phase::kLive:
      return "live";
    case Phase::kDamaged:
      return "damaged";
  }
  return "unknown";
}

const std::vector<std::string>& StoreNames() {
  static const std::vector<std::string> kNames = [] {
    std::vector<std::string> names = {"transactions", "events",   "write_sets",
                                      "accumulator",  "metadata", "merkle"};
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      names.push_back(fmt::format("state_{:02}", shard));
    }
    return names;
  }();
  return kNames;
}

std::string RecoveryReport::ToString() const {
  const auto versions = [](std::uint64_t count) {
    return fmt::format("{} version{}", count, count == 1 ? "" : "s");
  };
  std::string text = commit_point
                         ? fmt::format("recovered to version {}", Number(*commit_point))
                         : fmt::format("recovered with no commit point ({})", PhaseName(phase));
  text += fmt::format(" in {} ms", elapsed_ms);
  if (phase == Phase::kDamaged) text += ", but damaged";
  if (marker_copy_lost) text += "; one copy of the overall marker was torn or damaged";
  for (const StoreRecovery& store : stores) {
    std::vector<std::string> steps;
    if (!store.damage.empty()) steps.push_back(store.damage);
    if (store.cut_bytes > 0) steps.push_back("cut " + FormatSize(store.cut_bytes));
    if (store.repaired_versions > 0) {
      steps.push_back("repaired " + versions(store.repaired_versions));
    }
    if (store.replayed_versions > 0) {
      steps.push_back("replayed " + versions(store.replayed_versions));
    }
    if (!steps.empty()) text += fmt::format("\n  {:<12}  {}", store.name, fmt::join(steps, ", "));
  }
  return text;
}

}  // namespace tallyfold
