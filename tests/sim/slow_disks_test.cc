// Validators whose every sync takes seconds.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

// Known issue: Very slow disks make the stubs take terms without end
TEST(SlowDisks, ANewTermBeginsThoughEachGrantTakesSecondsToSync) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    for (const NodeId validator : {kA, kB, kC, kD}) {
      s.disk(validator).Inject({.kind = Fault::Kind::kSlow,
                                .operations = Operations::kSync,
                                .times = Fault::kForever,
                                .delay = 3s});
    }
    s.Stop(kStub, Cluster::Ending::kKill);
    s.Start(kStub);
    s.PayLater(kA);
    const bool commits = s.WaitFor(60s, [&] { return s.CommittedAt(kA) == Version{2}; });
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(commits), "commits");
  });
}

}  // namespace
}  // namespace tallyfold::sim
