// Clusters whose history is limited by size, or lies on a cold volume.

#include "disk/fault_command.h"
#include "disk/files.h"
#include "sim/scenario.h"
#include "support/expect.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;

constexpr NodeId kSource{0};
constexpr NodeId kJoiner{2};

TEST(Tiers, ANodeWithASizeNeverFetchesWhatItHasPruned) {
  const auto adjust = [](ReplicaOptions& options) {
    if (options.self == kJoiner) options.engine.retained_bytes = 512 << 10;
  };
  Scenario::Run({.validators = 1, .followers = 1, .adjust_replica = adjust}, [](Scenario& s) {
    s.BringAll();
    for (int round = 0; round < 4; ++round) {
      s.AwaitServing({kJoiner}, s.Pay(kSource, 30));
      s.Sleep(seconds(8));
      s.Stop(kJoiner, Cluster::Ending::kKill);
      s.Bring({kJoiner});
    }
    s.Sleep(seconds(20));
    const EngineStatistics held = s.replica(kJoiner)->engine()->statistics();
    EXPECT_GT(held.floor, Version{0});
    EXPECT_LT(held.floor, Version{100});
    EXPECT_EQ(held.floor, held.own_floor);
  });
}

TEST(Tiers, AJoinerGetsColdHistoryOnceTheVolumeIsBack) {
  const auto adjust = [](ReplicaOptions& options) {
    if (options.self != kSource) return;
    options.engine.cold_directory = ParentOf(kPinPath);
    options.engine.hot_versions = 8;
  };
  Scenario::Run({.validators = 1, .followers = 1, .adjust_replica = adjust}, [](Scenario& s) {
    s.BringAll();
    for (int round = 0; round < 5; ++round) {
      s.Pay(kSource, 10);
      s.Sleep(seconds(20));
    }
    ASSERT_GT(s.replica(kSource)->engine()->statistics().sealed.cold_bytes, 0);
    // A restart takes the blocks out of its memory.
    s.Stop(kSource, Cluster::Ending::kKill);
    s.Bring({kSource});
    ASSERT_OK(RunFaultCommand(s.disk(kSource), "fail op=all path=/history- times=forever"));
    s.Stop(kJoiner, Cluster::Ending::kKill);
    s.Wipe(kJoiner);
    s.Start(kJoiner);
    const Version last = s.Pay(kSource, 10);
    s.Sleep(seconds(20));
    EXPECT_LT(s.CommittedAt(kJoiner), last);
    EXPECT_NE(s.replica(kJoiner)->status().state, ReplicaState::kStranded);
    EXPECT_TRUE(s.replica(kSource)->engine()->statistics().damage.empty());
    s.disk(kSource).ClearFaults();
    s.AwaitServing({kJoiner}, last);
    EXPECT_EQ(s.replica(kJoiner)->engine()->floor(), Version{0});
  });
}

}  // namespace
}  // namespace tallyfold::sim
