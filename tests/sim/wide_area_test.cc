#include "sim/wide_area.h"

#include <gtest/gtest-spi.h>

#include "support/expect.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

// The `weak` case of wide_area, scaled down. A plain copy of the blocks is 3.6 Mbit/s, so the stub
// has little room beyond its four, and a relay has room for three.
WideAreaCase WeakHosts() {
  return {.validators = 20,
          .fan_out = 4,
          .validator = {.megabits_per_second = 11, .pause = 100ms},
          .stub = {.megabits_per_second = 20},
          .transfers_per_second = 3'000};
}

// With plain copies and repair from the stub, these hosts gave 1,400 tx/s, with repairs of seven
// times the load and a p99 of 3.9 s.
TEST(WideArea, WeakHostsDoNotCollapse) {
  const Result<WideAreaFigures> figures = RunWideArea(WeakHosts());
  ASSERT_OK(figures);
  EXPECT_GT(figures->transfers_per_second, 2'800);
  EXPECT_LT(figures->p99, 2s);
  EXPECT_LT(figures->stub_repairs, 1);
}

// Known issue: A network whose relays have nearly full uplinks can collapse
// About one seed in 14 shows it. A change that only shifts the schedule needs another such seed.
TEST(WideArea, WeakHostsRecoverFromASlowSecond) {
  WideAreaCase given = WeakHosts();
  given.seed = 78;
  const Result<WideAreaFigures> figures = RunWideArea(given);
  ASSERT_OK(figures);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(figures->transfers_per_second > 2'800 && figures->p99 < 2s)
                              << "collapsed",
                          "collapsed");
}

}  // namespace
}  // namespace tallyfold::sim
