// A store that has lost data is repaired from peers, with no resync.

#include "base/check.h"
#include "disk/files.h"
#include "sync/peer_repair.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

void FollowFromGenesis(TestNode& node, ServingLedger& ledger) {
  node.options().await_repair = true;
  ASSERT_OK(node.Open());
  ASSERT_OK(node.engine().Initialize(ledger.genesis()));
  ASSERT_OK(ledger.Feed(node.engine(), ledger.model().tip()));
  node.Close();
}

Status RepairFrom(TestNode& node, Sources sources) {
  SyncSession session(node.runtime(), std::move(sources), SmallSyncOptions());
  PeerRepair peers(session, node.engine().committed()->header);
  return node.engine().Repair(&peers);
}

class LostStore : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(EveryStore, LostStore, testing::ValuesIn(StoreNames()),
                         [](const auto& tested) { return tested.param; });

TEST_P(LostStore, Gap13_IsRebuiltFromOnlyWhatWasLost) {
  Simulate(13, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 2000, .versions = 20});
    TestNode node(runtime, 13);
    ASSERT_NO_FATAL_FAILURE(FollowFromGenesis(node, ledger));
    ASSERT_OK(RemoveAll(node.disk(), JoinPath(node.options().directory, GetParam())));

    ASSERT_OK(node.Open());
    ASSERT_OK(RepairFrom(node, ledger.Peers(2)));
    const std::size_t state_bytes = 2000 * 24;
    EXPECT_LT(ledger.chunk_bytes(), state_bytes / 4);

    ledger.Grow(2);
    ASSERT_OK(ledger.Feed(node.engine(), ledger.model().tip()));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST_P(LostStore, Gap22_AFlippedBitIsFoundByTheScrubAndRepaired) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed, .versions = 20});
      TestNode node(runtime, seed);
      ASSERT_NO_FATAL_FAILURE(FollowFromGenesis(node, ledger));
      const Result<std::string> flipped = node.disk().FlipStoredBit("/" + GetParam() + "/");
      ASSERT_OK(flipped);
      SCOPED_TRACE(*flipped);

      node.options().scrub_bytes_per_second = 1 << 20;
      ASSERT_OK(node.Open());
      ASSERT_TRUE(Eventually(runtime, [&] {
        const EngineStatistics statistics = node.engine().statistics();
        return statistics.scrub.passes > 0 || !statistics.damage.empty();
      }));
      ASSERT_OK(RepairFrom(node, ledger.Peers(2)));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  }
}

TEST(Repair, WaitsForAnHonestPeer) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    ServingLedger fork(runtime, {.seed = 2, .accounts = 200});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(FollowFromGenesis(node, ledger));
    ASSERT_OK(RemoveAll(node.disk(), "/data/transactions"));
    ASSERT_OK(RemoveAll(node.disk(), "/data/state_05"));
    ASSERT_OK(node.Open());

    EXPECT_TRUE(HasCode(RepairFrom(node, fork.Peers(2)), Code::kUnavailable));
    EXPECT_FALSE(node.engine().ReadAt(ledger.model().tip()).ok());
    ASSERT_OK(RepairFrom(node, ledger.Peers(1)));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

class RepairSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(RepairSweep);

TEST_P(RepairSweep, ARepairThatIsInterruptedCanBeRepeated) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 100, .versions = 4});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_NO_FATAL_FAILURE(FollowFromGenesis(node, ledger));
      ASSERT_OK(RemoveAll(node.disk(), "/data/events"));
      ASSERT_OK(RemoveAll(node.disk(), "/data/state_05"));
      ASSERT_OK(node.Open());
      const auto repair = [&] { return RepairFrom(node, ledger.Peers(1)); };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, repair));
      ASSERT_OK(repair());
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  });
}

}  // namespace
}  // namespace tallyfold
