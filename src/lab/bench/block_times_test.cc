#include "lab/bench/block_times.h"

#include <gmock/gmock.h>

namespace tallyfold::bench {
namespace {

using testing::ElementsAre;

Time At(int milliseconds) { return Time(std::chrono::milliseconds(milliseconds)); }

TEST(StageClock, SplitsTheWholeTimeOfEachBlock) {
  StageClock clock;
  for (const int version : {1, 2, 3}) clock.Begin(Version(version), At(1000 * version));
  clock.EndStage(BlockStage::kQueue, Version{1}, At(1001));
  clock.EndStage(BlockStage::kRead, Version{1}, At(1003));
  clock.EndStage(BlockStage::kExecute, Version{1}, At(1006));
  clock.EndStage(BlockStage::kSync, Version{1}, At(1010));
  clock.EndStage(BlockStage::kSync, Version{2}, At(2010));
  clock.EndStage(BlockStage::kSync, Version{9}, At(2011));
  clock.EndStage(BlockStage::kCertificate, Version{2}, At(2015));
  clock.EndStage(BlockStage::kCertificate, Version{3}, At(3001));

  const BlockTimes first = clock.End(Version{1}, At(500), At(3010));
  EXPECT_EQ(first.due_seconds, 0.5);
  EXPECT_THAT(first.stage_ms, ElementsAre(1, 2, 3, 4, 1005, 995));
  EXPECT_THAT(clock.End(Version{2}, {}, At(3010)).stage_ms, ElementsAre(0, 0, 0, 10, 5, 995));
  EXPECT_THAT(clock.End(Version{3}, {}, At(3010)).stage_ms, ElementsAre(0, 0, 0, 0, 1, 9));
}

TEST(TimesSummary, RanksBlocksByTheirTotals) {
  std::deque<BlockTimes> blocks;
  for (int i = 100; i > 0; --i) blocks.push_back({.stage_ms = {static_cast<float>(i), 1}});
  blocks.front().due_seconds = 7;
  const TimesSummary summary = Summarize(blocks);
  EXPECT_EQ(summary.p50_ms, 51);
  EXPECT_EQ(summary.p99_ms, 100);
  EXPECT_THAT(summary.typical.stage_ms, ElementsAre(50.5, 1, 0, 0, 0, 0));
  EXPECT_THAT(summary.slowest.stage_ms, ElementsAre(99.5, 1, 0, 0, 0, 0));
  EXPECT_EQ(summary.worst.total_ms(), 101);
  EXPECT_EQ(summary.worst.due_seconds, 7);
  EXPECT_EQ(Summarize({blocks.back()}).typical.total_ms(), 2);
}

}  // namespace
}  // namespace tallyfold::bench
