#include "sim/wide_area.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "support/expect.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

// The `weak` case of wide_area, scaled down. A plain copy of the blocks is 3.6 Mbit/s.
WideAreaCase WeakHosts() {
  return {.validators = 20,
          .fan_out = 4,
          .validator = {.megabits_per_second = 11, .pause = 100ms},
          .stub = {.megabits_per_second = 20},
          .transfers_per_second = 3'000,
          .measured = 8s};
}

WideAreaFigures Measure(WideAreaCase given) {
  // With --gtest_shuffle and --gtest_repeat, each round has another seed.
  if (GTEST_FLAG_GET(shuffle)) given.seed = testing::UnitTest::GetInstance()->random_seed();
  const Result<WideAreaFigures> figures = RunWideArea(given);
  EXPECT_OK(figures);
  if (figures.ok()) fmt::print("seed {}: {}\n", given.seed, Describe(given, *figures));
  return figures.ok() ? *figures : WideAreaFigures{};
}

TEST(WideArea, WeakHostsDoNotCollapse) {
  WideAreaCase given = WeakHosts();
  given.measured = 4s;
  const WideAreaFigures figures = Measure(given);
  EXPECT_GT(figures.transfers_per_second, 2'800);
  EXPECT_LT(figures.p99, 1s);
  EXPECT_LT(figures.stub_repairs, 1);
}

TEST(WideArea, WeakHostsRecoverFromASlowSecond) {
  WideAreaCase given = WeakHosts();
  given.stall = 1500ms;
  given.measured = 4s;  // A longer time would dilute a slow recovery.
  const WideAreaFigures figures = Measure(given);
  EXPECT_GT(figures.transfers_per_second, 2'800);
  EXPECT_LT(figures.p99, 2s);
}

TEST(WideArea, WhatTheLinksCannotTakeIsRefused) {
  WideAreaCase given = WeakHosts();
  given.validator.pause = {};
  given.transfers_per_second = 2'000;
  given.surge_per_second = 8'000;
  const WideAreaFigures figures = Measure(given);
  EXPECT_GT(figures.transfers_per_second, 3'800);
  EXPECT_GT(figures.refused_per_second, 3'000);
  EXPECT_LT(figures.later_p99, 1s);
  EXPECT_LT(figures.offered_per_second, 1.25 * figures.transfers_per_second);
}

TEST(WideArea, AThirdLosePowerAndReturn) {
  const WideAreaFigures figures = Measure({.validators = 19,
                                           .followers = 2,
                                           .fan_out = 4,
                                           .transfers_per_second = 3'000,
                                           .dying_validators = 6,
                                           .dead_return = true});
  EXPECT_GT(figures.transfers_per_second, 2'600);
  EXPECT_LT(figures.p99, 1s);
  EXPECT_LT(figures.follower_lag_versions, 64);
  EXPECT_LT(figures.until_all_serve, 20s);
}

TEST(WideArea, ABareQuorumsStallsDoNotSpaceItsBlocksOut) {
  const WideAreaFigures figures = Measure({.validators = 16,
                                           .fan_out = 4,
                                           .is_harsh = true,
                                           .validator = {.pause = 60ms, .between_pauses = 400ms},
                                           .transfers_per_second = 4'000,
                                           .dying_validators = 5,
                                           .warm_up = 200ms,
                                           .measured = 3s});
  EXPECT_GT(figures.blocks_per_second, 28);
}

TEST(WideArea, StartsThatAreSpreadOutEndNoTerm) {
  const WideAreaFigures figures = Measure({.validators = 16,
                                           .fan_out = 4,
                                           .transfers_per_second = 500,
                                           .dying_validators = 5,
                                           .dead_return = true,
                                           .between_starts = 400ms,
                                           .warm_up = 1s,
                                           .measured = 1s});
  EXPECT_EQ(figures.terms_until_all_serve, 0);
  EXPECT_LT(figures.until_all_serve, 10s);
}

TEST(WideArea, AChangeOfValidatorsPausesCommitsForUnderASecond) {
  const WideAreaFigures figures = Measure({.validators = 13,
                                           .followers = 1,
                                           .fan_out = 4,
                                           .transfers_per_second = 1'000,
                                           .replaces_validator = true,
                                           .warm_up = 1s,
                                           .measured = 2s});
  EXPECT_LT(figures.longest_pause, 1s);
}

TEST(WideArea, AReturningValidatorOutrunsABusyLedger) {
  const WideAreaFigures figures = Measure({.validators = 4,
                                           .transfers_per_second = 60'000,
                                           .dying_validators = 1,
                                           .dead_return = true,
                                           .warm_up = 500ms,
                                           .measured = 2s});
  EXPECT_LT(figures.until_all_serve, 20s);
}

TEST(WideArea, AReturningValidatorWithLittleMemoryServesWithinSeconds) {
  const WideAreaFigures figures = Measure({.validators = 4,
                                           .memory_bytes = 192 << 20,
                                           .transfers_per_second = 80'000,
                                           .dying_validators = 1,
                                           .dead_return = true,
                                           .longest_return = 8s,
                                           .warm_up = 500ms,
                                           .measured = 5s});
  EXPECT_LT(figures.until_all_serve, 8s);
}

WideAreaCase WithStarvedStub(WideAreaCase given) {
  given.standby = given.stub;
  given.stub = {.pause = 40ms, .between_pauses = 20ms};
  given.pauses_threads = true;
  return given;
}

// One run in five loses a packet that its slowest submission needs, whatever the stub does. A
// starved stub would slow every run, so the tails that are compared are the best of each kind.
TEST(WideArea, AStarvedStubGivesWayThoughPacketsAreLost) {
  Duration usual_p99 = Duration::max(), slowed_p99 = Duration::max();
  for (const std::uint64_t seed : {1, 4, 5}) {
    const WideAreaCase sound{
        .seed = seed, .validators = 4, .transfers_per_second = 1'000, .warm_up = 10s};
    const WideAreaFigures usual = Measure(sound), slowed = Measure(WithStarvedStub(sound));
    EXPECT_LT(slowed.median, usual.median * 21 / 20);
    usual_p99 = std::min(usual_p99, usual.p99);
    slowed_p99 = std::min(slowed_p99, slowed.p99);
  }
  EXPECT_LT(slowed_p99, usual_p99 * 6 / 5);
}

TEST(WideArea, AStarvedStubStaysIfItsStandbyIsStarvedToo) {
  WideAreaCase given =
      WithStarvedStub({.validators = 4, .transfers_per_second = 1'000, .warm_up = 10s});
  given.standby = given.stub;
  given.log = [](Severity, std::string_view line) {
    EXPECT_EQ(line.find("starved"), std::string_view::npos) << line;
  };
  Measure(given);
}

// The p99 is here the slowest submission, which one lost packet would decide.
TEST(WideArea, AStarvedStubGivesWay) {
  const WideAreaCase sound{
      .validators = 4, .loss = 0, .transfers_per_second = 1'000, .warm_up = 10s};
  const Duration usual = Measure(sound).p99, slowed = Measure(WithStarvedStub(sound)).p99;
  EXPECT_LT(slowed, usual * 6 / 5);
}

}  // namespace
}  // namespace tallyfold::sim
