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

}  // namespace
}  // namespace tallyfold::orderer
