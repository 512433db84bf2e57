#include "protocol/status.h"

#include "support/expect.h"

namespace tallyfold {
namespace {

using std::chrono::milliseconds;

TEST(LatencyHistogram, QuantilesAreWithinABucket) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.Quantile(0.99), Duration{});
  histogram.Add(std::chrono::hours(1));
  const LatencyHistogram earlier = histogram;
  for (int i = 1; i <= 1000; ++i) histogram.Add(milliseconds(i));
  const LatencyHistogram added = histogram.Since(earlier);
  EXPECT_EQ(added.count, 1000);
  for (const double fraction : {0.01, 0.5, 0.99}) {
    EXPECT_NEAR(added.Quantile(fraction) / milliseconds(1), 1000 * fraction, 190 * fraction);
  }
}

}  // namespace
}  // namespace tallyfold
