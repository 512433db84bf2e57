#include "engine/sealing/backlog.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tallyfold {
namespace {

using std::chrono::milliseconds;

// Commits offer 100 bytes a millisecond for ten minutes, and the sealer frees as much as it can.
Backlog::Sample Race(std::uint64_t freed_per_ms, std::uint64_t kept_bytes = 0,
                     std::uint64_t block_bytes = 1000) {
  Backlog backlog(std::chrono::seconds(1), 100'000);
  Backlog::Sample now{.kept_bytes = kept_bytes};
  for (Time watch_at{}; now.at < Time{} + std::chrono::minutes(10);) {
    if (now.at >= watch_at) {
      backlog.Observe(now, now.kept_bytes == 0);
      watch_at = now.at + std::chrono::seconds(1);
    }
    const Duration taken = milliseconds(block_bytes / 100) + backlog.Delay(now);
    now.at += taken;
    now.written_bytes += block_bytes;
    now.kept_bytes += block_bytes;
    now.kept_bytes -=
        std::min<std::uint64_t>(now.kept_bytes, freed_per_ms * taken / milliseconds(1));
  }
  return now;
}

TEST(SealingBacklog, CommitsSlowDownToTheSealersRate) {
  const Backlog::Sample end = Race(40);
  EXPECT_LT(end.kept_bytes, 300'000);
  EXPECT_GT(end.written_bytes, 23'000'000);
}

TEST(SealingBacklog, ButNotForASealerThatIsStuckOrGainsOnOldLogs) {
  EXPECT_EQ(Race(0).written_bytes, 60'000'000);
  EXPECT_EQ(Race(110, 1'000'000'000).written_bytes, 60'000'000);
}

TEST(SealingBacklog, CommitsOfLargeBlocksSlowDownToo) {
  EXPECT_LT(Race(20, 0, 10'000).kept_bytes, 1'000'000);
  EXPECT_GT(Race(20, 0, 10'000).written_bytes, 11'500'000);
}

TEST(SealingBacklog, EvenIfOneBlockTakesTheSealerManyIntervals) {
  const Backlog::Sample end = Race(10, 0, 80'000);
  EXPECT_LT(end.kept_bytes, 1'000'000);
  EXPECT_GT(end.written_bytes, 5'750'000);
}

}  // namespace
}  // namespace tallyfold
