#pragma once

// Where the time of each block goes, from when it is due until it is committed.

#include <array>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string_view>

#include "protocol/block_stage.h"
#include "tallyfold/runtime.h"

namespace tallyfold::bench {

// Indexed by BlockStage. The last is all that follows the certificate, the pin included.
inline constexpr auto kStageNames = std::to_array<std::string_view>(
    {"queue", "read_and_hash", "execute", "syncs", "certificate", "marker"});

// It is small, since a run keeps one for every block within the bound on its memory.
struct BlockTimes {
  float due_seconds = 0;  // Since the start of the run.
  std::array<float, kStageNames.size()> stage_ms{};

  double total_ms() const;
};

// Any thread may call it.
class StageClock {
 public:
  void Begin(Version version, Time due);
  // It ignores a version that has not begun, and a stage that is not the pipeline's.
  void EndStage(BlockStage stage, Version version, Time now);
  // Forgets the version. A stage whose end was not seen counts towards the next.
  BlockTimes End(Version version, Time run_start, Time now);

 private:
  struct Marks {
    Time due;
    std::array<std::optional<Time>, kStageNames.size()> ends;
  };

  std::mutex mutex_;
  std::map<Version, Marks> under_way_;  // Guarded by mutex_.
};

// Of one block or more.
struct TimesSummary {
  double p50_ms = 0;
  double p99_ms = 0;
  BlockTimes typical;  // The mean of the middle half, by their total times.
  BlockTimes slowest;  // The mean of the slowest fiftieth, which lies around the 99th percentile.
  BlockTimes worst;
};
TimesSummary Summarize(std::deque<BlockTimes> blocks);

// The place of a quantile among so many sorted samples.
std::size_t QuantileIndex(std::size_t count, double fraction);

}  // namespace tallyfold::bench
