#pragma once

// When each of a member's latest versions ended each stage. The timelines of all members together
// show where a commit's time goes, and who was waited for.

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/block_stage.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Any thread may call it.
class Timeline {
 public:
  static constexpr std::size_t kKeptVersions = 1024;

  // Only the first end counts, so a block that is ordered again is timed from its first try.
  void Note(BlockStage stage, Version version, Time now);

  // CSV, with a row for each version and a column for each stage. Times are microseconds of the
  // machine's monotonic clock, and empty where a stage has not ended.
  std::string Table(Version after) const;

  struct Total {
    std::string_view stage;
    std::uint64_t versions = 0;
    Duration since_first_seen{};
  };
  // Since the process started, for each stage that some version has ended.
  std::vector<Total> Totals() const;

 private:
  static constexpr std::size_t kStages = static_cast<std::size_t>(BlockStage::kReports) + 1;
  struct Row {
    Time first_seen;
    std::array<std::optional<Time>, kStages> ends{};
  };

  // False if the stage had already ended.
  bool End(Row& row, BlockStage stage, Time now);

  mutable std::mutex mutex_;  // Guards everything below.
  std::map<Version, Row> rows_;
  std::array<Total, kStages> totals_{};
};

}  // namespace tallyfold
