#include "sync/backfill.h"

#include "base/check.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

Status FillIn(TestNode& node, Sources sources) {
  SyncSession session(node.runtime(), std::move(sources), SmallSyncOptions());
  return Backfill(session, node.engine(), node.disk(), node.options(), ExecuteRun);
}

void SyncAt(TestNode& node, ServingLedger& ledger, Version version) {
  ASSERT_OK(node.Open());
  ASSERT_OK(node.engine().BeginRestore(ledger.TargetAt(version)));
  ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
}

class BackfillSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(BackfillSweep);

TEST_P(BackfillSweep, OlderHistoryAppearsAllAtOnce) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 5});
    const Version synced{4};
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, synced));
      const auto fill_in = [&] { return FillIn(node, ledger.Peers(2)); };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, fill_in));
      const bool attached = node.engine().floor() == Version{0};
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), attached ? Version{0} : synced));
      ASSERT_OK(fill_in());
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  });
}

TEST(Backfill, AFilledNodeAnswersAndServesLikeAnyOther) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 40});
    TestNode first(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(first, ledger, Version{15}));
    ASSERT_OK(FillIn(first, ledger.Peers(2)));

    const auto ours = *first.engine().ReadAt(ledger.model().tip());
    const auto theirs = *ledger.node().engine().ReadAt(ledger.model().tip());
    for (const std::string& key : ledger.model().Keys()) {
      EXPECT_EQ(*ours->Changes(key, 100), *theirs->Changes(key, 100)) << key;
    }
    for (std::uint64_t leaf = 0; leaf < ours->header().accumulator_size; ++leaf) {
      EXPECT_EQ(*ours->ProveInclusion(leaf), *theirs->ProveInclusion(leaf));
      EXPECT_EQ(*ours->ProveConsistency(leaf), *theirs->ProveConsistency(leaf));
    }

    SyncServer server(first.engine(), runtime, {});
    Sources sources;
    sources.push_back(NewRemoteSource(
        "first", [&](std::string_view request, Duration) { return server.OnCall({}, request); }));
    TestNode second(runtime, 2);
    ASSERT_NO_FATAL_FAILURE(SyncAt(second, ledger, Version{30}));
    ASSERT_OK(FillIn(second, std::move(sources)));
    EXPECT_TRUE(HoldsFrom(second, ledger.model(), Version{0}));
  });
}

TEST(Backfill, ReachesAsFarAsThePeersDo) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 20, .versions = 80};
    shape.engine.retained_versions = 20;
    ServingLedger ledger(runtime, shape);
    runtime.Sleep(std::chrono::minutes(1));
    const Version floor = *ledger.node().engine().floor();
    ASSERT_GT(floor, Version{0});

    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    for (int run = 0; run < 2; ++run) {
      ASSERT_OK(FillIn(node, ledger.Peers(2)));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), floor));
    }
  });
}

TEST(Backfill, WaitsForPeersThatAreSilentAndSkipsARetentionWindow) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    const Interceptor dead = [](const auto&, const auto&) { return Error(Code::kIo, "dead"); };
    EXPECT_TRUE(HasCode(FillIn(node, ledger.Peers(2, dead)), Code::kUnavailable));

    node.options().retained_versions = 1000;
    ASSERT_OK(FillIn(node, ledger.Peers(2)));
    EXPECT_EQ(node.engine().floor(), ledger.model().tip());
  });
}

TEST(Backfill, DamageToAnUnfinishedArchiveIsNeverAttached) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed, .accounts = 40, .versions = 30});
      TestNode node(runtime, seed);
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
      const Interceptor stalls = [](const wire::Request& request,
                                    const Forward& forward) -> Result<std::string> {
        const auto* history = std::get_if<HistoryRequest>(&request);
        if (history != nullptr && history->after >= Version{16}) return Error(Code::kIo, "gone");
        return forward(request);
      };
      ASSERT_TRUE(HasCode(FillIn(node, ledger.Peers(1, stalls)), Code::kUnavailable));
      const Result<std::string> flipped = node.disk().FlipStoredBit("/archive/");
      ASSERT_OK(flipped);
      SCOPED_TRACE(*flipped);

      if (!FillIn(node, ledger.Peers(1)).ok()) {
        ASSERT_OK(FillIn(node, ledger.Peers(1)));
      }
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  }
}

}  // namespace
}  // namespace tallyfold
