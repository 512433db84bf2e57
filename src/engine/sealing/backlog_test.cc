#include "engine/sealing/backlog.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tallyfold {
namespace {

using std::chrono::milliseconds;
using std::chrono::minutes;

struct Outcome {
  std::uint64_t written_bytes = 0;
  std::uint64_t kept_bytes = 0;
  Duration longest_delay{};  // These two are of the second half.
  Duration shortest_delay = Duration::max();
};

// Commits offer 100 bytes a millisecond for ten minutes, and the sealer takes as much as it can,
// until it hangs.
Outcome Race(std::uint64_t sealed_per_ms, std::uint64_t kept_bytes = 0,
             std::uint64_t block_bytes = 1000, Duration hangs_after = minutes(10)) {
  Backlog backlog(std::chrono::seconds(1), 100'000);
  Backlog::Sample now{.written_bytes = kept_bytes};
  Outcome outcome;
  while (now.at < Time{} + minutes(10)) {
    const Duration delay = backlog.Delay(now);
    if (now.at > Time{} + minutes(5)) {
      outcome.longest_delay = std::max(outcome.longest_delay, delay);
      outcome.shortest_delay = std::min(outcome.shortest_delay, delay);
    }
    const Duration taken = milliseconds(block_bytes / 100) + delay;
    now.at += taken;
    now.written_bytes += block_bytes;
    if (now.at > Time{} + hangs_after) continue;
    now.sealed_bytes = std::min<std::uint64_t>(
        now.written_bytes, now.sealed_bytes + sealed_per_ms * taken / milliseconds(1));
  }
  outcome.written_bytes = now.written_bytes - kept_bytes;
  outcome.kept_bytes = now.written_bytes - now.sealed_bytes;
  return outcome;
}

TEST(SealingBacklog, CommitsSlowDownToTheSealersRateAndStayThere) {
  const Outcome end = Race(40);
  EXPECT_LT(end.kept_bytes, 300'000);
  EXPECT_GT(end.written_bytes, 23'000'000);
  EXPECT_GT(end.shortest_delay, milliseconds(14));
  EXPECT_LT(end.longest_delay, milliseconds(16));
}

TEST(SealingBacklog, ButNotForASealerThatIsStuckOrGainsOnOldLogs) {
  EXPECT_EQ(Race(0).written_bytes, 60'000'000);
  EXPECT_EQ(Race(110, 1'000'000'000).written_bytes, 60'000'000);
  EXPECT_EQ(Race(40, 0, 1000, minutes(4)).longest_delay, Duration::zero());
}

TEST(SealingBacklog, CommitsOfLargeBlocksSlowDownToo) {
  EXPECT_LT(Race(20, 0, 10'000).kept_bytes, 1'000'000);
  EXPECT_GT(Race(20, 0, 10'000).written_bytes, 11'500'000);
}

TEST(SealingBacklog, EvenIfOneBlockTakesTheSealerManyIntervals) {
  const Outcome end = Race(10, 0, 80'000, minutes(11));
  EXPECT_LT(end.kept_bytes, 1'000'000);
  EXPECT_GT(end.written_bytes, 5'750'000);
}

TEST(LogMeter, FollowsVersionsOfUnevenSizeToWithinAMebibyte) {
  constexpr std::uint64_t kSmallBytes = 10'000;
  constexpr std::uint64_t kLargeBytes = 50'000'000;
  const auto written_at = [&](std::uint64_t at) {
    return at * kSmallBytes + at / 700 * kLargeBytes;
  };
  LogMeter meter;
  for (std::uint64_t at = 0; at < 2000; ++at) meter.Note(Version{at}, written_at(at));
  for (std::uint64_t at = 0; at < 2000; ++at)
    ASSERT_NEAR(meter.WrittenAt(Version{at}), written_at(at), 1 << 20) << at;
}

}  // namespace
}  // namespace tallyfold
