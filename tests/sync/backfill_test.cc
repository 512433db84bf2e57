#include "sync/backfill.h"

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "engine/marker.h"
#include "support/writes_checks.h"
#include "sync/peer_repair.h"
#include "sync/sweep.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

Status FillIn(TestNode& node, Sources sources) {
  SyncSession session(node.runtime(), std::move(sources), SmallSyncOptions());
  return Backfill(session, node.engine(), node.disk(), node.options(), ExecuteRun);
}

void SyncAgainAt(TestNode& node, ServingLedger& ledger, Version version) {
  ASSERT_OK(node.engine().BeginRestore(ledger.TargetAt(version)));
  ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
}

void SyncAt(TestNode& node, ServingLedger& ledger, Version version) {
  ASSERT_OK(node.Open());
  SyncAgainAt(node, ledger, version);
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

TEST(Backfill, ASourceWithoutLogsFillsAnArchiveThatThenDropsItsOwn) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 10, .versions = 450});
    ASSERT_OK(ledger.node().engine().Compact());
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{448}));
    ASSERT_OK(FillIn(node, ledger.Peers(2)));
    const std::string archive = ArchiveOptions(node.options()).directory;
    EXPECT_EQ(MarkerFiles::Read(node.disk(), archive)->found()->horizon(),
              Version{448 - node.options().tuning.logged_versions});
    const EngineStatistics all = node.engine().statistics();
    std::uint64_t own_bytes = all.sealed.disk_bytes;
    for (const StoreStatistics& store : all.stores) own_bytes += store.disk_bytes;
    const auto alone = *Engine::OpenReadOnly(ArchiveOptions(node.options()), node.disk(), runtime);
    EXPECT_EQ(all.disk_bytes, own_bytes + alone->statistics().disk_bytes);
    ExpectWritesMatch(**node.engine().ReadAt(ledger.model().tip()), ledger.model(), {}, Version{0});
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
    ExpectWritesMatch(*ours, ledger.model(), {.limit = 7}, Version{0});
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

// The same ledger as one of this shape with no window, but holding only its newest versions.
std::unique_ptr<ServingLedger> Pruned(Runtime& runtime, LedgerShape shape, std::uint64_t retained) {
  shape.engine.retained_versions = retained;
  auto ledger = std::make_unique<ServingLedger>(runtime, shape);
  runtime.Sleep(std::chrono::minutes(1));
  return ledger;
}

Interceptor StallsAt(Version version) {
  return [version](const wire::Request& request, const Forward& forward) -> Result<std::string> {
    const auto* history = std::get_if<HistoryRequest>(&request);
    if (history != nullptr && history->after >= version) return Error(Code::kIo, "gone");
    return forward(request);
  };
}

TEST_P(BackfillSweep, AnExtensionAppearsAllAtOnceAndCostsNothingThatWasAttached) {
  Simulate(1, [&](Runtime& runtime) {
    const LedgerShape shape{.accounts = 20, .versions = 5};
    ServingLedger keeper(runtime, shape);
    const auto pruned = Pruned(runtime, shape, 4);
    const Version floor = *pruned->node().engine().floor();
    ASSERT_GT(floor, Version{0});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, Version{4}));
      ASSERT_OK(FillIn(node, pruned->Peers(1)));
      const auto extend = [&] { return FillIn(node, keeper.Peers(2)); };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, extend));
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(
          HoldsFrom(node, keeper.model(), node.engine().floor() < floor ? Version{0} : floor));
      ASSERT_OK(extend());
      EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
    });
  });
}

TEST(Backfill, GoesFurtherBackEachTimeThatAPeerDoes) {
  Simulate(1, [&](Runtime& runtime) {
    const LedgerShape shape{.accounts = 20, .versions = 60};
    ServingLedger keeper(runtime, shape);
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, Version{55}));
    for (const std::uint64_t retained : {20, 40}) {
      const auto pruned = Pruned(runtime, shape, retained);
      ASSERT_OK(FillIn(node, pruned->Peers(2)));
      EXPECT_TRUE(HoldsFrom(node, keeper.model(), *pruned->node().engine().floor()));
    }
    EXPECT_FALSE(FillIn(node, keeper.Peers(1, StallsAt(Version{0}))).ok());
    const CommitPoint floor = node.engine().floor();
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), *floor));
    ASSERT_OK(FillIn(node, keeper.Peers(2)));
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
    EXPECT_EQ(InspectDirectory(node.options(), node.disk(), runtime)->floor, Version{0});

    const auto ours = *node.engine().ReadAt(keeper.model().tip());
    const auto theirs = *keeper.node().engine().ReadAt(keeper.model().tip());
    for (const std::string& key : keeper.model().Keys()) {
      EXPECT_EQ(*ours->Changes(key, 100), *theirs->Changes(key, 100)) << key;
    }
    ExpectWritesMatch(*ours, keeper.model(), {.limit = 7}, Version{0});
    for (std::uint64_t leaf = 0; leaf < ours->header().accumulator_size; ++leaf) {
      EXPECT_EQ(*ours->ProveInclusion(leaf), *theirs->ProveInclusion(leaf));
    }

    // All three archives outlast a snapshot, and need only the versions since.
    ASSERT_NO_FATAL_FAILURE(SyncAgainAt(node, keeper, Version{60}));
    ASSERT_OK(FillIn(node, Pruned(runtime, shape, 10)->Peers(2)));
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
  });
}

TEST(Backfill, KeepsWhatItFetchedFromAKeeperThatIsAway) {
  Simulate(1, [&](Runtime& runtime) {
    const LedgerShape shape{.accounts = 20, .versions = 60};
    ServingLedger keeper(runtime, shape);
    const auto pruned = Pruned(runtime, shape, 10);
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, keeper.model().tip()));
    EXPECT_FALSE(FillIn(node, keeper.Peers(1, StallsAt(Version{16}))).ok());
    EXPECT_TRUE(HasCode(FillIn(node, pruned->Peers(2)), Code::kUnavailable));

    const std::uint64_t chunk_bytes = keeper.chunk_bytes();
    ASSERT_OK(FillIn(node, keeper.Peers(1)));
    EXPECT_EQ(keeper.chunk_bytes(), chunk_bytes) << "it began again";
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
  });
}

TEST(Backfill, CancellingEndsTheFinalCheckAndKeepsTheArchive) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 20});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    SyncSession session(runtime, ledger.Peers(1), SmallSyncOptions());
    // The check is the first to read the archive's events.
    node.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kRead, .path = "/archive/events"});
    Status outcome;
    std::unique_ptr<Thread> filling = runtime.Spawn("backfill", [&] {
      outcome = Backfill(session, node.engine(), node.disk(), node.options(), ExecuteRun);
    });
    runtime.Sleep(std::chrono::seconds(30));
    EXPECT_EQ(session.progress().phase, SyncPhase::kVerifying);
    session.Cancel();
    node.disk().Release();
    filling.reset();
    EXPECT_TRUE(HasCode(outcome, Code::kCancelled));

    const std::uint64_t chunk_bytes = ledger.chunk_bytes();
    ASSERT_OK(FillIn(node, ledger.Peers(1)));
    EXPECT_EQ(ledger.chunk_bytes(), chunk_bytes) << "it began again";
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

// As if it had been killed just before the marker's write.
void FinishWithoutAttaching(TestNode& node, ServingLedger& ledger, Version floor) {
  ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, floor));
  ASSERT_OK(FillIn(node, ledger.Peers(1)));
  MarkerFiles files = *MarkerFiles::Read(node.disk(), node.options().directory);
  OverallMarker marker = *files.found();
  marker.archive = ArchiveState::kNone;
  ASSERT_OK(files.Write(marker));
  ASSERT_OK(node.PowerCycle());
  ASSERT_EQ(node.engine().floor(), floor);
}

CommitPoint ArchivedUpTo(TestNode& node) {
  const auto files = MarkerFiles::Read(node.disk(), ArchiveOptions(node.options()).directory);
  return files.ok() && files->found() ? files->found()->commit_point() : std::nullopt;
}

TEST(Backfill, AttachesAFinishedArchiveThatNoPeerHoldsAnyMore) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 10});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(FinishWithoutAttaching(node, ledger, Version{8}));
    ASSERT_OK(FillIn(node, {}));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Backfill, DamageDeletesNoArchiveThatIsTheOnlyCopy) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 10});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(FinishWithoutAttaching(node, ledger, Version{8}));
    const std::string events = JoinPath(ArchiveOptions(node.options()).directory, "events");
    ASSERT_OK(RemoveAll(node.disk(), events));
    EXPECT_TRUE(HasCode(FillIn(node, {}), Code::kCorrupt));
    EXPECT_EQ(ArchivedUpTo(node), Version{8});

    ASSERT_OK(FillIn(node, ledger.Peers(1)));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Backfill, DamageDeletesNoArchiveOfAnotherHistoryThanItsPeersHold) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger before(runtime, {.accounts = 20, .versions = 10});
    ServingLedger after(runtime, {.seed = 7, .accounts = 20, .versions = 12});
    TestNode old(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(FinishWithoutAttaching(old, before, Version{8}));
    TestNode node(runtime, 2);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, after, Version{8}));
    const std::string archive = ArchiveOptions(node.options()).directory;
    ASSERT_OK(CopyAll(old.disk(), archive, node.disk(), archive));
    ASSERT_OK(RemoveAll(node.disk(), JoinPath(archive, "events")));
    EXPECT_TRUE(HasCode(FillIn(node, after.Peers(1)), Code::kMismatch));
    EXPECT_EQ(ArchivedUpTo(node), Version{8});
  });
}

TEST(Backfill, ALackOfRoomOnlyPausesIt) {
  Simulate(1, [&](Runtime& runtime) {
    const LedgerShape shape{.accounts = 20, .versions = 60};
    ServingLedger keeper(runtime, shape);
    const auto pruned = Pruned(runtime, shape, 10);
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, keeper.model().tip()));
    EXPECT_FALSE(FillIn(node, keeper.Peers(1, StallsAt(Version{16}))).ok());
    const CommitPoint fetched = ArchivedUpTo(node);
    ASSERT_GT(fetched, Version{0});
    ASSERT_OK(node.disk().SetQuota({.bytes = node.disk().Usage()->bytes}));
    EXPECT_TRUE(HasCode(FillIn(node, pruned->Peers(2)), Code::kDiskFull));
    EXPECT_EQ(ArchivedUpTo(node), fetched);

    EXPECT_TRUE(HasCode(FillIn(node, keeper.Peers(1)), Code::kDiskFull));
    EXPECT_EQ(ArchivedUpTo(node), fetched);
    ASSERT_OK(node.disk().SetQuota({}));
    ASSERT_OK(FillIn(node, keeper.Peers(1)));
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
  });
}

// As a crash leaves it in the middle of a drop, on a disk that commits have filled since.
TEST(Backfill, MendingLeavesTheSpaceThatCommitsNeed) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 200});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(FinishWithoutAttaching(node, ledger, ledger.model().tip()));
    const std::uint64_t whole_bytes = *node.disk().Usage()->bytes;
    const std::string archive = ArchiveOptions(node.options()).directory;
    for (const char* store : {"transactions", "events"}) {
      ASSERT_OK(RemoveAll(node.disk(), JoinPath(archive, store)));
    }
    ASSERT_OK(node.disk().SetQuota({.bytes = whole_bytes + whole_bytes / 100}));
    const std::uint64_t free_bytes = *node.disk().FreeBytes(archive);
    EXPECT_TRUE(HasCode(FillIn(node, ledger.Peers(1)), Code::kDiskFull));
    EXPECT_GT(*node.disk().FreeBytes(archive), std::min(free_bytes, whole_bytes / 10) / 2);

    ASSERT_OK(node.disk().SetQuota({}));
    ASSERT_OK(FillIn(node, ledger.Peers(1)));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Backfill, SoDoesMendingAnAttachedArchive) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 200});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    ASSERT_OK(FillIn(node, ledger.Peers(1)));
    const std::uint64_t whole_bytes = *node.disk().Usage()->bytes;
    const std::string archive = ArchiveOptions(node.options()).directory;
    for (const char* store : {"transactions", "events"}) {
      ASSERT_OK(RemoveAll(node.disk(), JoinPath(archive, store)));
    }
    ASSERT_OK(node.PowerCycle());
    const auto repair = [&] {
      SyncSession session(runtime, ledger.Peers(1), SmallSyncOptions());
      PeerRepair peers(session, node.engine().committed()->header);
      return node.engine().Repair(&peers);
    };
    ASSERT_OK(node.disk().SetQuota({.bytes = whole_bytes + whole_bytes / 100}));
    const std::uint64_t free_bytes = *node.disk().FreeBytes(archive);
    EXPECT_THAT(repair().message(), testing::HasSubstr("the disk space that commits need"));
    EXPECT_EQ(node.engine().phase(), Phase::kLive);
    EXPECT_GT(*node.disk().FreeBytes(archive), std::min(free_bytes, whole_bytes / 10) / 2);

    ASSERT_OK(node.disk().SetQuota({}));
    ASSERT_OK(repair());
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Backfill, AnArchiveThatDoesNotLeadToTheFloorIsNeitherChangedNorServed) {
  const LedgerShape same{.accounts = 20, .versions = 10};
  const LedgerShape shorter{.accounts = 20, .versions = 5};
  const LedgerShape other{.seed = 7, .accounts = 20, .versions = 12};
  for (const auto& [shape, floor] :
       {std::pair(same, Version{5}), std::pair(shorter, Version{3}), std::pair(other, Version{3}),
        std::pair(other, Version{8}), std::pair(other, Version{11})}) {
    Simulate(1, [&](Runtime& runtime) {
      ServingLedger before(runtime, same);
      ServingLedger after(runtime, shape);
      TestNode node(runtime, 1);
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, before, Version{8}));
      ASSERT_OK(FillIn(node, before.Peers(1)));
      ASSERT_NO_FATAL_FAILURE(SyncAgainAt(node, after, floor));
      node.disk().Inject({.operations = Operations::kChanges, .path = "/archive/"});
      const Status refusal = FillIn(node, after.Peers(1));
      EXPECT_TRUE(HasCode(refusal, Code::kMismatch));
      EXPECT_THAT(refusal.message(), testing::HasSubstr("tallyfold history drop"));
      EXPECT_EQ(ArchivedUpTo(node), Version{8});
      EXPECT_TRUE(HoldsFrom(node, after.model(), floor));
    });
  }
}

TEST(Backfill, SaysThatAFileIsInTheArchivesWay) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 10});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{5}));
    const std::string archive = ArchiveOptions(node.options()).directory;
    ASSERT_OK(WriteRawFile(node.disk(), archive, "mine"));
    ASSERT_NO_FATAL_FAILURE(SyncAgainAt(node, ledger, Version{8}));
    EXPECT_THAT(FillIn(node, ledger.Peers(1)).message(), testing::HasSubstr("is a file"));
    EXPECT_EQ(*ReadRawFile(node.disk(), archive), "mine");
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

TEST(Backfill, DamageToAnUnfinishedArchiveIsMendedBeforeItIsAttached) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed, .accounts = 40, .versions = 30});
      TestNode node(runtime, seed);
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
      ASSERT_TRUE(
          HasCode(FillIn(node, ledger.Peers(1, StallsAt(Version{16}))), Code::kUnavailable));
      const Result<std::string> flipped = node.disk().FlipStoredBit("/archive/");
      ASSERT_OK(flipped);
      SCOPED_TRACE(*flipped);

      ASSERT_OK(FillIn(node, ledger.Peers(1)));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  }
}

}  // namespace
}  // namespace tallyfold
