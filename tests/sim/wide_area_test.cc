#include "sim/wide_area.h"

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

TEST(WideArea, WeakHostsCollapse) {
  const Result<WideAreaFigures> figures = RunWideArea(WeakHosts());
  ASSERT_OK(figures);
  EXPECT_LT(figures->transfers_per_second, 2'500);
  EXPECT_GT(figures->p99, 2s);
  EXPECT_GT(figures->stub_repairs, 2);
}

}  // namespace
}  // namespace tallyfold::sim
