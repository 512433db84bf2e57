#include "rpc/client/liveness.h"

#include <gtest/gtest.h>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr Liveness::Clock::time_point kStart{1h};

TEST(Liveness, ANodeGetsOnePingAtATimeAndFewWhileItAnswers) {
  const Endpoint node;
  Liveness liveness;
  ASSERT_TRUE(liveness.BeginPing(node, kStart));
  EXPECT_FALSE(liveness.BeginPing(node, kStart + 200ms));
  liveness.EndPing(node, /*was_answered=*/true, kStart + 200ms);
  EXPECT_EQ(liveness.NextPing(node), kStart + 300ms);
  liveness.NoteAnswer(node, kStart + 950ms);
  EXPECT_FALSE(liveness.BeginPing(node, kStart + 990ms));
  EXPECT_TRUE(liveness.BeginPing(node, kStart + 1s));
}

TEST(Liveness, SilenceRunsFromThePingOrALaterAnswerAndASlowPingIsRemembered) {
  const Endpoint node;
  Liveness liveness;
  EXPECT_FALSE(liveness.SilenceOf(node));
  ASSERT_TRUE(liveness.BeginPing(node, kStart));
  liveness.EndPing(node, /*was_answered=*/true, kStart + 400ms);
  ASSERT_TRUE(liveness.BeginPing(node, kStart + 1s));
  liveness.EndPing(node, /*was_answered=*/true, kStart + 1001ms);
  ASSERT_TRUE(liveness.BeginPing(node, kStart + 2s));
  EXPECT_EQ(liveness.SilenceOf(node)->since, kStart + 2s);
  EXPECT_EQ(liveness.SilenceOf(node)->usual, 300ms);
  liveness.NoteAnswer(node, kStart + 3s);
  EXPECT_EQ(liveness.SilenceOf(node)->since, kStart + 3s);
  liveness.EndPing(node, /*was_answered=*/false, kStart + 4s);
  EXPECT_FALSE(liveness.WasHeardSince(node, kStart + 3s));
}

}  // namespace
}  // namespace tallyfold
