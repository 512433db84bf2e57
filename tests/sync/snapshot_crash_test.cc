// Gaps 7, 24 and 27 to 30: a sync is interrupted at any point, before any commit point exists.

#include <algorithm>
#include <set>

#include "base/check.h"
#include "disk/files.h"
#include "sync/chunk_plan.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

using std::chrono::minutes;

// Lets `count` chunks through, and then fails as a peer that has gone.
Interceptor StopAfter(std::size_t count) {
  return [left = std::make_shared<std::size_t>(count)](
             const wire::Request& request, const Forward& forward) -> Result<std::string> {
    if (std::holds_alternative<ChunkRequest>(request)) {
      if (*left == 0) return Error(Code::kUnavailable, "gone");
      --*left;
    }
    return forward(request);
  };
}

double RestoredShare(Engine& engine) { return 1 - ChunkPlan(*engine.RestoredChunks()).share(); }

void SyncUntilShare(TestNode& node, ServingLedger& ledger, double share) {
  do {
    ASSERT_TRUE(HasCode(SyncUpTo(node, ledger.Peers(1, StopAfter(2)), ledger.newest()),
                        Code::kUnavailable));
  } while (RestoredShare(node.engine()) < share);
}

void ExpectServesNothingUnlessLive(const Engine& engine, Version target) {
  if (engine.phase() == Phase::kLive) return;
  EXPECT_FALSE(engine.committed());
  EXPECT_FALSE(engine.ReadAt(target).ok());
}

class SnapshotSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(SnapshotSweep);

TEST_P(SnapshotSweep, Gap24_OnlyChunksInFlightAreFetchedAgain) {
  Simulate(24, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    const Version target = ledger.model().tip();
    Sweep([&](const Fault& fault, bool& struck) {
      double fetched = 0;
      std::vector<double> shares;
      const Interceptor count = [&](const wire::Request& request, const Forward& forward) {
        Result<std::string> reply = forward(request);
        if (reply.ok() && std::holds_alternative<ChunkRequest>(request)) {
          fetched += shares.emplace_back(ShareOf(wire::DecodeChunk(*reply)->prefix));
        }
        return reply;
      };
      TestNode node(runtime, fault.after);
      const auto sync = [&] { return SyncUpTo(node, ledger.Peers(2, count), ledger.newest()); };
      ASSERT_OK(node.Open());
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, sync));
      ExpectServesNothingUnlessLive(node.engine(), target);
      ASSERT_OK(sync());

      const double in_flight =
          static_cast<double>(SmallSyncOptions().requests) * std::ranges::max(shares);
      EXPECT_LE(fetched, 1 + in_flight);
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), target));
    });
  });
}

// The files that take the chunks are then made by a recovery, and nothing syncs their names later.
TEST_P(SnapshotSweep, Gap24_ChunksStayDoneThoughTheRestoreWasInterruptedAsItBegan) {
  Simulate(24, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 60});
    const Version target = ledger.model().tip();
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      const auto begin = [&] { return node.engine().BeginRestore(ledger.TargetAt(target)); };
      ASSERT_OK(node.Open());
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, begin));
      ASSERT_OK(begin());
      for (std::size_t shard = 0; shard < kShardCount; ++shard) {
        const Prefix prefix = Prefix::Nth(shard, kShardBits);
        ASSERT_OK(node.engine().WriteChunk(prefix, ledger.model().Export(target, prefix).entries));
      }
      ASSERT_OK(node.PowerCycle());
      EXPECT_EQ(RestoredShare(node.engine()), 1);
    });
  });
}

TEST_P(SnapshotSweep, Gap07_AFirstBootThatCrashedCanSyncInstead) {
  Simulate(7, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, [&] {
        TF_TRY(node.Open());
        return node.engine().Initialize(ledger.genesis()).status();
      }));
      SyncSession session(runtime, ledger.Peers(1), SmallSyncOptions());
      ASSERT_OK(SyncSnapshot(session, node.engine(), TestSnapshotOptions()));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
    });
  });
}

TEST_P(SnapshotSweep, ANodeFarBehindKeepsItsOldVersionOrNone) {
  Simulate(8, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_OK(node.Open());
      ASSERT_OK(node.engine().Initialize(ledger.genesis()));
      ASSERT_OK(ledger.Feed(node.engine(), Version{2}));
      const auto sync = [&] {
        SyncSession session(runtime, ledger.Peers(1), SmallSyncOptions());
        return SyncSnapshot(session, node.engine(), TestSnapshotOptions());
      };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, sync));
      if (const auto held = node.engine().committed()) {
        EXPECT_TRUE(MatchesAt(node.engine(), ledger.model(), held->header.version));
      }
      ASSERT_OK(sync());
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
    });
  });
}

TEST_P(SnapshotSweep, Gap28_ATargetThatIsPrunedEverywhereIsReplaced) {
  Simulate(28, [&](Runtime& runtime) {
    ServingLedger before(runtime, {.accounts = 60, .versions = 3});
    LedgerShape pruning{.accounts = 60, .versions = 40};
    pruning.engine.retained_versions = 2;
    ServingLedger after(runtime, pruning);
    ASSERT_TRUE(Eventually(runtime, [&] { return after.node().engine().floor() > Version{3}; }));

    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_OK(node.Open());
      ASSERT_NO_FATAL_FAILURE(SyncUntilShare(node, before, 0.6));
      ASSERT_OK(node.PowerCycle());
      const auto sync = [&] { return SyncUpTo(node, after.Peers(2), after.newest()); };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, sync));
      ExpectServesNothingUnlessLive(node.engine(), before.model().tip());
      ASSERT_OK(sync());
      EXPECT_TRUE(HoldsFrom(node, after.model(), after.model().tip()));
    });
  });
}

void FinishAndCommitTwice(Runtime& runtime, ServingLedger& ledger, const Fault& fault,
                          bool& struck) {
  const Version target = Previous(Previous(ledger.model().tip()));
  TestNode node(runtime, fault.after);
  ASSERT_OK(node.Open());
  ASSERT_OK(node.engine().BeginRestore(ledger.TargetAt(target)));
  for (std::size_t shard = 1; shard < kShardCount; ++shard) {
    const Prefix prefix = Prefix::Nth(shard, kShardBits);
    ASSERT_OK(node.engine().WriteChunk(prefix, ledger.model().Export(target, prefix).entries));
  }

  const auto sync = [&] {
    TF_TRY(SyncUpTo(node, ledger.Peers(1), ledger.model().header(Next(target))));
    return ledger.Feed(node.engine(), ledger.model().tip());
  };
  ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, sync));
  ExpectServesNothingUnlessLive(node.engine(), target);
  if (const auto held = node.engine().committed()) {
    EXPECT_TRUE(MatchesAt(node.engine(), ledger.model(), held->header.version));
  }
  ASSERT_OK(sync());
  EXPECT_TRUE(HoldsFrom(node, ledger.model(), target));
}

TEST_P(SnapshotSweep, Gap29_FinishingIsOneStep) {
  Simulate(29, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 60});
    Sweep([&](const Fault& fault, bool& struck) {
      FinishAndCommitTwice(runtime, ledger, fault, struck);
    });
  });
}

TEST_P(SnapshotSweep, Gap29_FinishingASnapshotOfOneKeyIsOneStep) {
  Simulate(29, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 0});
    ASSERT_EQ(ledger.model().Keys().size(), 1);
    Sweep([&](const Fault& fault, bool& struck) {
      FinishAndCommitTwice(runtime, ledger, fault, struck);
    });
  });
}

TEST(SnapshotCrash, Gap27_AChunkDeliveredAgainCountsOnce) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed});
      const Version target = ledger.model().tip();
      constexpr std::size_t kLength = kShardBits + 1;
      std::mt19937_64 random(seed);
      std::vector<Prefix> deliveries;
      for (std::uint64_t i = 0; i < 1 << kLength; ++i) {
        deliveries.insert(deliveries.end(), 1 + random() % 3, Prefix::Nth(i, kLength));
      }
      std::ranges::shuffle(deliveries, random);

      TestNode node(runtime, seed);
      ASSERT_OK(node.Open());
      ASSERT_OK(node.engine().BeginRestore(ledger.TargetAt(target)));
      for (const Prefix& prefix : deliveries) {
        const EntryList entries = ledger.model().Export(target, prefix).entries;
        if (random() % 4 == 0) {
          node.disk().Inject({.kind = Fault::Kind::kPowerCut, .after = random() % 3});
          std::ignore = node.engine().WriteChunk(prefix, entries);
          ASSERT_OK(node.PowerCycle());
        }
        ASSERT_OK(node.engine().WriteChunk(prefix, entries));
      }
      EXPECT_EQ(node.engine().RestoredChunks()->size(), 1 << kLength);

      ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
      EXPECT_EQ(ledger.chunk_bytes(), 0);
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), target));
    });
  }
}

TEST(SnapshotCrash, Gap30_NothingIsServedBeforeTheReadBack) {
  Simulate(30, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    const Version target = ledger.model().tip();
    TestNode node(runtime, 30);
    ASSERT_OK(node.Open());
    SyncServer server(node.engine(), runtime, {});
    SyncSession session(runtime, ledger.Peers(2), SmallSyncOptions());

    std::set<SyncPhase> refused_during;
    const auto poller = runtime.Spawn("poller", [&] {
      while (node.engine().phase() != Phase::kLive) {
        ExpectServesNothingUnlessLive(node.engine(), target);
        EXPECT_TRUE(HasCode(server.OnCall(NodeId{1}, wire::Encode(wire::DescribeRequest{})),
                            Code::kNotReady));
        refused_during.insert(session.progress().phase);
        runtime.Sleep(std::chrono::microseconds(50));
      }
      EXPECT_TRUE(MatchesAt(node.engine(), ledger.model(), target));
    });
    ASSERT_OK(SyncSnapshot(session, node.engine(), TestSnapshotOptions()));
    EXPECT_TRUE(refused_during.contains(SyncPhase::kSnapshot));
    EXPECT_TRUE(refused_during.contains(SyncPhase::kVerifying));
  });
}

TEST(SnapshotCrash, Gap30_AChunkDamagedOnDiskIsFetchedAgain) {
  std::size_t caught = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed});
      TestNode node(runtime, seed);
      ASSERT_OK(node.Open());
      ASSERT_NO_FATAL_FAILURE(SyncUntilShare(node, ledger, 0.8));
      const Result<std::string> flipped = node.disk().FlipStoredBit("/state_");
      ASSERT_OK(flipped);
      SCOPED_TRACE(*flipped);
      // Parity mends one bit, so some runs lose all of the file but its first bytes.
      if (seed % 4 < 2) {
        const std::string path = flipped->substr(flipped->find('/'));
        std::string bytes = *ReadRawFile(node.disk(), path);
        std::fill(bytes.begin() + 64, bytes.end(), 'x');
        ASSERT_OK(WriteRawFile(node.disk(), path, bytes));
      }
      if (seed % 2 == 0) {
        ASSERT_OK(node.PowerCycle());
      }

      if (const Status first = SyncUpTo(node, ledger.Peers(1), ledger.newest()); !first.ok()) {
        ++caught;
        EXPECT_TRUE(HasCode(first, Code::kCorrupt));
        EXPECT_NE(node.engine().phase(), Phase::kLive);
        ASSERT_OK(node.Recover());
        ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
      }
      EXPECT_TRUE(MatchesAt(node.engine(), ledger.model(), ledger.model().tip()));
      // A load reads no parity that it does not need, and leaves that to the scrub.
      node.options().scrub_bytes_per_second = 64 << 20;
      ASSERT_OK(node.PowerCycle());
      runtime.Sleep(minutes(1));
      EXPECT_TRUE(node.engine().statistics().damage.empty());
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
    });
  }
  EXPECT_GT(caught, 0);
}

TEST(SnapshotCrash, ALeaseKeepsTheTargetThroughARestart) {
  Simulate(5, [&](Runtime& runtime) {
    LedgerShape shape;
    shape.engine.retained_versions = 2;
    ServingLedger ledger(runtime, shape);
    const Version target = ledger.model().tip();
    TestNode node(runtime, 5);
    ASSERT_OK(node.Open());
    ASSERT_NO_FATAL_FAILURE(SyncUntilShare(node, ledger, 0.6));

    ledger.Grow(60);
    runtime.Sleep(minutes(2));
    ASSERT_OK(node.PowerCycle());
    ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), target));

    EXPECT_EQ(ledger.server().counters().leases, 0);
    ledger.Grow(60);
    EXPECT_TRUE(Eventually(runtime, [&] { return ledger.node().engine().floor() > target; }));
  });
}

}  // namespace
}  // namespace tallyfold
