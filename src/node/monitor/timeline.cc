#include "node/monitor/timeline.h"

#include <fmt/format.h>

#include <iterator>
#include <utility>

namespace tallyfold {
namespace {

using enum BlockStage;

constexpr auto kColumns = std::to_array<std::pair<BlockStage, std::string_view>>({
    {kOffered, "offered"},
    {kCut, "cut"},
    {kSent, "sent"},
    {kVotes, "quorum_voted"},
    {kReports, "quorum_reported"},
    {kReceived, "received"},
    {kQueue, "started"},
    {kRead, "read"},
    {kExecute, "executed"},
    {kSync, "synced"},
    {kLogged, "logged"},
    {kVoted, "voted"},
    {kCertified, "certified"},
    {kCertificate, "checked"},
    {kMarker, "marked"},
    {kReported, "reported"},
    {kAcknowledged, "acknowledged"},
});

std::size_t IndexOf(BlockStage stage) { return static_cast<std::size_t>(stage); }

}  // namespace

void Timeline::Note(BlockStage stage, Version version, Time now) {
  const std::lock_guard lock(mutex_);
  if (CoversEarlierVersions(stage)) {
    auto row = std::make_reverse_iterator(rows_.upper_bound(version));
    while (row != rows_.rend() && End(row->second, stage, now)) ++row;
    return;
  }
  End(rows_.try_emplace(version, Row{now}).first->second, stage, now);
  if (rows_.size() > kKeptVersions) rows_.erase(rows_.begin());
}

bool Timeline::End(Row& row, BlockStage stage, Time now) {
  std::optional<Time>& end = row.ends[IndexOf(stage)];
  if (end) return false;
  // Another thread may have read the clock later, and taken the lock sooner.
  end = std::max(now, row.first_seen);
  Total& total = totals_[IndexOf(stage)];
  ++total.versions;
  total.since_first_seen += *end - row.first_seen;
  return true;
}

std::string Timeline::Table(Version after) const {
  static_assert(kColumns.size() == kStages);
  std::unique_lock lock(mutex_);
  const std::vector<std::pair<Version, Row>> rows(rows_.upper_bound(after), rows_.end());
  lock.unlock();

  std::string table = "version";
  const auto out = std::back_inserter(table);
  for (const auto& [stage, name] : kColumns) fmt::format_to(out, ",{}", name);
  for (const auto& [version, row] : rows) {
    fmt::format_to(out, "\n{}", Number(version));
    for (const auto& [stage, name] : kColumns) {
      table += ',';
      if (const std::optional<Time>& end = row.ends[IndexOf(stage)])
        fmt::format_to(out, "{}", end->time_since_epoch() / std::chrono::microseconds(1));
    }
  }
  return table + '\n';
}

std::vector<Timeline::Total> Timeline::Totals() const {
  const std::lock_guard lock(mutex_);
  std::vector<Total> totals;
  for (const auto& [stage, name] : kColumns) {
    const Total& total = totals_[IndexOf(stage)];
    if (total.versions > 0) totals.push_back({name, total.versions, total.since_first_seen});
  }
  return totals;
}

}  // namespace tallyfold
