// Changing the validators while the ledger runs (M1 to M8).

#include <gtest/gtest.h>

#include "sim/changes.h"
#include "sim/clients.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

TEST(Members, AllFoundersAreReplacedInTurnUnderLoad) {
  RunWithNewcomers(4, [](Scenario& s) {
    s.BringAll();
    Clients clients(s, 1, 60ms);
    std::vector list = {kA, kB, kC, kD};
    for (const NodeId newcomer : {kE, kF, kG, kH}) {
      const NodeId leaver = list.front();
      list.erase(list.begin());
      list.push_back(newcomer);
      const Version change = Change(s, leaver, list);
      s.Stop(leaver, Cluster::Ending::kPowerCut);
      s.AwaitServing(list, Version{Number(change) + 3});
      EXPECT_TRUE(s.StatusOf(newcomer).validates);
    }
    clients.Stop();
    EXPECT_GT(clients.acknowledged(), 10U);
    EXPECT_GT(clients.reads(), 0U);

    s.StopAll(Cluster::Ending::kPowerCut);
    s.Bring({kE, kF, kH, kStandby});
    s.Pay(kE);
    EXPECT_EQ(s.StatusOf(kE).epoch, Epoch{4});
  });
}

}  // namespace
}  // namespace tallyfold::sim
