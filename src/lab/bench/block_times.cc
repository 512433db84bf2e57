#include "lab/bench/block_times.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"
#include "base/seconds.h"

namespace tallyfold::bench {
namespace {

BlockTimes MeanOf(const std::deque<BlockTimes>& blocks, std::size_t begin, std::size_t end) {
  BlockTimes mean;
  for (std::size_t stage = 0; stage < kStageNames.size(); ++stage) {
    double sum_ms = 0;
    for (std::size_t i = begin; i < end; ++i) sum_ms += blocks[i].stage_ms[stage];
    mean.stage_ms[stage] = static_cast<float>(sum_ms / static_cast<double>(end - begin));
  }
  return mean;
}

}  // namespace

double BlockTimes::total_ms() const {
  return std::accumulate(stage_ms.begin(), stage_ms.end(), 0.0);
}

void StageClock::Begin(Version version, Time due) {
  const std::lock_guard lock(mutex_);
  under_way_[version] = {.due = due};
}

void StageClock::EndStage(BlockStage stage, Version version, Time now) {
  if (stage > BlockStage::kCertificate) return;
  const std::lock_guard lock(mutex_);
  const auto first =
      CoversEarlierVersions(stage) ? under_way_.begin() : under_way_.lower_bound(version);
  for (auto block = first; block != under_way_.end() && block->first <= version; ++block) {
    std::optional<Time>& end = block->second.ends[static_cast<std::size_t>(stage)];
    if (!end) end = now;
  }
}

BlockTimes StageClock::End(Version version, Time run_start, Time now) {
  std::unique_lock lock(mutex_);
  const auto entry = under_way_.extract(version);
  lock.unlock();
  TF_CHECK(!entry.empty());
  Marks& marks = entry.mapped();
  marks.ends.back() = now;
  BlockTimes times{.due_seconds = static_cast<float>(ToSeconds(marks.due - run_start))};
  Time reached = marks.due;
  for (std::size_t stage = 0; stage < kStageNames.size(); ++stage) {
    const Time end = std::max(reached, std::min(marks.ends[stage].value_or(reached), now));
    times.stage_ms[stage] = static_cast<float>(1000 * ToSeconds(end - reached));
    reached = end;
  }
  return times;
}

TimesSummary Summarize(std::deque<BlockTimes> blocks) {
  const std::size_t count = blocks.size();
  TF_CHECK(count > 0);
  std::ranges::sort(blocks, {}, &BlockTimes::total_ms);
  return {.p50_ms = blocks[QuantileIndex(count, 0.5)].total_ms(),
          .p99_ms = blocks[QuantileIndex(count, 0.99)].total_ms(),
          .typical = MeanOf(blocks, count / 4, count - count / 4),
          .slowest = MeanOf(blocks, count - std::max<std::size_t>(count / 50, 1), count),
          .worst = blocks.back()};
}

std::size_t QuantileIndex(std::size_t count, double fraction) {
  return static_cast<std::size_t>(std::ceil(fraction * static_cast<double>(count))) - 1;
}

}  // namespace tallyfold::bench
