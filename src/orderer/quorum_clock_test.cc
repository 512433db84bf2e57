#include "orderer/quorum_clock.h"

#include <gtest/gtest.h>

namespace tallyfold::orderer {
namespace {

Time At(int ms) { return Time(std::chrono::milliseconds(ms)); }

TEST(QuorumClock, IsTheAdvancedMedianOfTheQuorumHeardLast) {
  QuorumClock clock(3);
  clock.Note(NodeId{0}, 9'000'000, At(0));
  clock.Note(NodeId{1}, 1000, At(10));
  EXPECT_EQ(clock.NowMs(At(10)), 0U);
  clock.Note(NodeId{2}, 1100, At(20));
  EXPECT_EQ(clock.NowMs(At(70)), 1150U);
  clock.Note(NodeId{3}, 5, At(80));
  EXPECT_EQ(clock.NowMs(At(80)), 1070U);
}

TEST(QuorumClock, TakesTheEarlierOfTwo) {
  QuorumClock clock(2);
  clock.Note(NodeId{0}, 9'000'000, At(0));
  clock.Note(NodeId{1}, 1000, At(0));
  EXPECT_EQ(clock.NowMs(At(0)), 1000U);
}

TEST(QuorumClock, IsNotSetBackByReportsThatWaited) {
  for (const int pause_ms : {900, 1700, 60'000}) {
    for (int paused_at = 0; paused_at < 6000; paused_at += 50) {
      QuorumClock clock(1);
      for (int ms = 0; ms <= paused_at; ms += 50) clock.Note(NodeId{0}, 5000 + ms, At(ms));
      const int now = paused_at + pause_ms;
      for (int sent = 1; sent < 40; ++sent) clock.Note(NodeId{0}, 5000 + paused_at + sent, At(now));
      ASSERT_EQ(clock.NowMs(At(now)), 5000U + now) << paused_at;
    }
  }
}

TEST(QuorumClock, FollowsAClockThatIsSetBack) {
  QuorumClock clock(1);
  clock.Note(NodeId{0}, 9'000'000, At(0));
  for (int ms = 100; ms <= 4000; ms += 100) clock.Note(NodeId{0}, 5000 + ms, At(ms));
  EXPECT_EQ(clock.NowMs(At(4000)), 9000U);
}

TEST(QuorumClock, ForgetsTheReportsOfOneThatWasAwayWhileOthersCame) {
  QuorumClock clock(1);
  clock.Note(NodeId{0}, 9'000'000, At(0));
  for (int ms = 100; ms <= 4000; ms += 100) clock.Note(NodeId{1}, 5000 + ms, At(ms));
  clock.Note(NodeId{0}, 9100, At(4100));
  EXPECT_EQ(clock.NowMs(At(4100)), 9100U);
}

TEST(QuorumClock, OneClockAheadAtATimeMovesNothing) {
  QuorumClock clock(3);
  clock.Note(NodeId{0}, 9'000'000, At(0));
  clock.Note(NodeId{0}, 6000, At(1000));
  clock.Note(NodeId{1}, 9'000'000, At(1000));
  clock.Note(NodeId{2}, 6000, At(1000));
  EXPECT_EQ(clock.NowMs(At(1000)), 6000U);
}

TEST(QuorumClock, NorDoesOneThatWasAheadWhenItFellSilent) {
  QuorumClock clock(3);
  clock.Note(NodeId{0}, 9'000'000, At(0));
  for (int ms = 0; ms < 600; ms += 100) {
    for (const NodeId right : {NodeId{1}, NodeId{2}}) clock.Note(right, 5000 + ms, At(ms));
  }
  clock.Note(NodeId{1}, 9'000'000, At(600));
  EXPECT_EQ(clock.NowMs(At(600)), 5600U);
}

TEST(QuorumClock, NorDoesOneThatHasNotReportedSinceAnotherJumped) {
  for (const NodeId jumper : {NodeId{1}, NodeId{3}}) {
    QuorumClock clock(3);
    for (const NodeId right : {NodeId{1}, NodeId{2}}) clock.Note(right, 5000, At(0));
    clock.Note(NodeId{0}, 9'000'000, At(1));
    for (int ms = 2; ms < 1000; ++ms) {
      clock.Note(jumper, 9'000'000 + ms, At(ms));
      ASSERT_EQ(clock.NowMs(At(ms)), 5000U + ms);
    }
  }
}

TEST(QuorumClock, ClocksThatJumpTogetherCountFromTheirNextReports) {
  QuorumClock clock(3);
  int ms = 0;
  for (const int offset : {5000, 9'000'000, 9'000'000}) {
    for (const NodeId each : {NodeId{0}, NodeId{1}, NodeId{2}}) {
      ms += 30;
      clock.Note(each, offset + ms, At(ms));
    }
  }
  EXPECT_EQ(clock.NowMs(At(ms)), 9'000'000U + ms);
}

TEST(QuorumClock, AReportThatWasOvertakenDuringAPauseDoesNotCostThePause) {
  QuorumClock clock(1);
  clock.Note(NodeId{0}, 5000, At(0));
  clock.Note(NodeId{0}, 5101, At(3000));
  clock.Note(NodeId{0}, 5100, At(3000));
  EXPECT_EQ(clock.NowMs(At(3000)), 7999U);
}

}  // namespace
}  // namespace tallyfold::orderer
