#include "sync/filler.h"

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "settlement/execution.h"
#include "support/writes_checks.h"
#include "sync/sweep.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

using std::chrono::seconds;

Status FillIn(TestNode& node, Sources sources, const FillOptions& options = {}) {
  SyncSession session(node.runtime(), std::move(sources), SmallSyncOptions());
  return FillHistory(session, node.engine(), options);
}

void SyncAt(TestNode& node, ServingLedger& ledger, Version version) {
  ASSERT_OK(node.Open());
  ASSERT_OK(node.engine().BeginRestore(ledger.TargetAt(version)));
  ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest(), {}));
}

// The same ledger as one of this shape with no window, but holding only its newest versions.
std::unique_ptr<ServingLedger> Pruned(Runtime& runtime, LedgerShape shape, std::uint64_t retained) {
  shape.engine.retained_versions = retained;
  auto ledger = std::make_unique<ServingLedger>(runtime, shape);
  runtime.Sleep(std::chrono::minutes(1));
  return ledger;
}

Interceptor StallsAfter(Version version, Code code = Code::kIo) {
  return [=](const wire::Request& request, const Forward& forward) -> Result<std::string> {
    const auto* excerpt = std::get_if<sealed::ExcerptRequest>(&request);
    if (excerpt != nullptr && excerpt->first > version) return Error(code, "gone");
    return forward(request);
  };
}

CommitPoint FilledUpTo(TestNode& node) {
  const auto held = node.engine().held();
  return held.size() > 1 ? CommitPoint(held.front().last) : std::nullopt;
}

std::vector<std::string> FilesEndingWith(TestNode& node, std::string_view suffix) {
  std::vector<std::string> paths = *ListFiles(node.disk(), node.options().directory);
  std::erase_if(paths, [&](const std::string& path) { return !path.ends_with(suffix); });
  return paths;
}

void ExpectSameAnswers(TestNode& node, ServingLedger& ledger) {
  const auto ours = *node.engine().ReadAt(ledger.model().tip());
  const auto theirs = *ledger.node().engine().ReadAt(ledger.model().tip());
  for (const std::string& key : ledger.model().Keys()) {
    EXPECT_EQ(*ours->Changes(key, 100), *theirs->Changes(key, 100)) << key;
  }
  ExpectWritesMatch(*ours, ledger.model(), {.limit = 7}, Version{0});
  for (std::uint64_t leaf = 0; leaf < ours->header().accumulator_size; ++leaf) {
    EXPECT_EQ(*ours->ProveInclusion(leaf), *theirs->ProveInclusion(leaf));
    EXPECT_EQ(*ours->ProveConsistency(leaf), *theirs->ProveConsistency(leaf));
  }
}

void ExpectToFillAnother(TestNode& first, ServingLedger& ledger, Version synced) {
  SyncServer server(first.engine(), first.runtime(), {});
  const auto call = [&](std::string_view request, Duration) { return server.OnCall({}, request); };
  TestNode second(first.runtime(), 2);
  ASSERT_NO_FATAL_FAILURE(SyncAt(second, ledger, synced));
  ASSERT_OK(FillIn(second, OneSource(NewRemoteSource("first", call))));
  EXPECT_TRUE(HoldsFrom(second, ledger.model(), Version{0}));
}

class FillerSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(FillerSweep);

TEST_P(FillerSweep, ANewRangeAppearsAllAtOnce) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 5});
    const Version synced{4};
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, synced));
      const auto fill_in = [&] { return FillIn(node, ledger.Peers(2)); };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, fill_in));
      const bool filled = node.engine().floor() == Version{0};
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), filled ? Version{0} : synced));
      ASSERT_OK(fill_in());
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
      EXPECT_TRUE(
          Eventually(runtime, [&] { return FilesEndingWith(node, ".sealed.new").empty(); }));
    });
  });
}

TEST_P(FillerSweep, AnOlderRangeCostsNothingThatWasFilled) {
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

TEST(Filler, SeveralWorkersTakeSealedAndLoggedVersionsAlikeAndStoreNoMoreThanAPeer) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 10, .versions = 400});
    ASSERT_OK(ledger.node().engine().Compact());
    ledger.Grow(50);
    TestNode node(runtime, 1);
    node.options().memory_bytes = 512 << 20;
    node.options().threads = 8;
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{448}));
    ASSERT_LT(ledger.node().engine().statistics().sealed.point, Version{448});
    ASSERT_OK(FillIn(node, ledger.Peers(2)));
    EXPECT_EQ(ledger.server().counters().leases, 0);
    ExpectWritesMatch(**node.engine().ReadAt(ledger.model().tip()), ledger.model(), {}, Version{0});
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    ASSERT_OK(ledger.node().engine().Compact());
    EXPECT_LT(*node.disk().Usage()->bytes, *ledger.node().disk().Usage()->bytes);
  });
}

TEST(Filler, AFilledNodeAnswersAndServesLikeAnyOther) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 40});
    TestNode first(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(first, ledger, Version{15}));
    ASSERT_OK(FillIn(first, ledger.Peers(2)));
    ExpectSameAnswers(first, ledger);
    ExpectToFillAnother(first, ledger, Version{30});
  });
}

TEST(Filler, GoesFurtherBackEachTimeThatAPeerDoes) {
  Simulate(1, [&](Runtime& runtime) {
    const LedgerShape shape{.accounts = 20, .versions = 60};
    ServingLedger keeper(runtime, shape);
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, Version{55}));
    for (const std::uint64_t retained : {20, 20, 40}) {
      const auto pruned = Pruned(runtime, shape, retained);
      ASSERT_OK(FillIn(node, pruned->Peers(2)));
      EXPECT_TRUE(HoldsFrom(node, keeper.model(), *pruned->node().engine().floor()));
    }
    const CommitPoint floor = node.engine().floor();
    EXPECT_FALSE(FillIn(node, keeper.Peers(1, StallsAfter(Version{0}))).ok());
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), *floor));
    ASSERT_OK(FillIn(node, keeper.Peers(2)));
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
    EXPECT_EQ(InspectDirectory(node.options(), node.disk(), runtime)->floor, Version{0});
    ExpectSameAnswers(node, keeper);
  });
}

// A node that has synced at version 60, and has filled in some versions from a source that died.
void WithAnUnfinishedFill(std::uint64_t seed,
                          const std::function<void(TestNode&, ServingLedger&)>& body) {
  Simulate(seed, [&](Runtime& runtime) {
    ServingLedger keeper(runtime, {.seed = seed, .accounts = 20, .versions = 60});
    TestNode node(runtime, seed);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, keeper.model().tip()));
    ASSERT_TRUE(
        HasCode(FillIn(node, keeper.Peers(1, StallsAfter(Version{16}))), Code::kUnavailable));
    ASSERT_EQ(FilledUpTo(node), Version{16});
    body(node, keeper);
  });
}

TEST(Filler, ServesWhatItHasFetchedAndResumesAfterAPowerCut) {
  WithAnUnfinishedFill(1, [](TestNode& node, ServingLedger& keeper) {
    EXPECT_EQ(keeper.server().counters().leases, 1);
    ASSERT_OK(node.PowerCycle());
    for (const std::uint64_t version : {0, 1, 16}) {
      EXPECT_TRUE(MatchesAt(node.engine(), keeper.model(), Version{version}));
    }
    const std::uint64_t chunk_bytes = keeper.chunk_bytes();
    const Interceptor watch = [](const wire::Request& request, const Forward& forward) {
      const auto* excerpt = std::get_if<sealed::ExcerptRequest>(&request);
      EXPECT_TRUE(excerpt == nullptr || excerpt->first > Version{16});
      return forward(request);
    };
    ASSERT_OK(FillIn(node, keeper.Peers(1, watch)));
    EXPECT_EQ(keeper.chunk_bytes(), chunk_bytes) << "it began again";
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
  });
}

TEST(Filler, KeepsWhatItFetchedFromAKeeperThatIsAwayAndTakesWhatOthersHold) {
  WithAnUnfinishedFill(1, [](TestNode& node, ServingLedger& keeper) {
    const auto pruned = Pruned(node.runtime(), {.accounts = 20, .versions = 60}, 10);
    ASSERT_OK(FillIn(node, pruned->Peers(2)));
    EXPECT_EQ(FilledUpTo(node), Version{16});
    EXPECT_EQ(node.engine().floor(), pruned->node().engine().floor());
    ASSERT_OK(FillIn(node, keeper.Peers(1)));
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
    ExpectSameAnswers(node, keeper);
  });
}

TEST(Filler, ALongFillKeepsNoDraftsOfItsEarlierSteps) {
  Simulate(1, [&](Runtime& runtime) {
    const LedgerShape shape{.accounts = 20, .versions = 60};
    ServingLedger keeper(runtime, shape);
    const auto pruned = Pruned(runtime, shape, 30);
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, keeper, keeper.model().tip()));
    bool has_looked = false;
    const Interceptor looks = [&](const wire::Request& request, const Forward& forward) {
      if (std::holds_alternative<sealed::ExcerptRequest>(request) && FilledUpTo(node) &&
          !std::exchange(has_looked, true)) {
        EXPECT_TRUE(
            Eventually(runtime, [&] { return FilesEndingWith(node, ".sealed.new").empty(); }));
      }
      return forward(request);
    };
    Sources sources = pruned->Peers(1, looks);
    sources.push_back(keeper.Connect(StallsAfter(Version{0}, Code::kPruned)));
    ASSERT_OK(FillIn(node, std::move(sources)));
    EXPECT_TRUE(has_looked);
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), *pruned->node().engine().floor()));
  });
}

TEST(Filler, ASourceThatMakesTooManyGapsStopsNoOtherFromFillingThem) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 200, .versions = 0};
    shape.engine.tuning = {};
    ServingLedger ledger(runtime, shape);
    for (int i = 0; i < 64 * 18 + 20; ++i) ledger.Commit({});
    TestNode node(runtime, 1, shape.engine);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    for (int i = 0; i < 64; ++i) {
      const Version floor{Number(node.engine().held().front().first) - 18};
      const Interceptor lie = [&](const wire::Request& request,
                                  const Forward& forward) -> Result<std::string> {
        if (!std::holds_alternative<wire::DescribeRequest>(request)) {
          return StallsAfter(Version{Number(floor) + 16}, Code::kPruned)(request, forward);
        }
        return wire::Encode(Offer{floor, *ledger.node().engine().committed()});
      };
      ASSERT_OK(FillIn(node, ledger.Peers(1, lie)));
    }
    ASSERT_EQ(node.engine().held().size(), 65);
    EXPECT_THAT(FillIn(node, ledger.Peers(1)).message(), testing::HasSubstr("too many gaps"));
    ASSERT_OK(FillIn(node, ledger.Peers(1)));
    EXPECT_EQ(node.engine().floor(), Version{0});
  });
}

TEST(Filler, ALackOfRoomOnlyPausesIt) {
  WithAnUnfinishedFill(1, [](TestNode& node, ServingLedger& keeper) {
    const auto pruned = Pruned(node.runtime(), {.accounts = 20, .versions = 60}, 10);
    const std::uint64_t used_bytes = *node.disk().Usage()->bytes;
    ASSERT_OK(node.disk().SetQuota({.bytes = used_bytes + used_bytes / 10}));
    const std::uint64_t changes = node.disk().tally().changes;
    EXPECT_TRUE(HasCode(FillIn(node, pruned->Peers(2)), Code::kDiskFull));
    EXPECT_TRUE(HasCode(FillIn(node, keeper.Peers(1)), Code::kDiskFull));
    EXPECT_EQ(node.disk().tally().changes, changes);
    EXPECT_EQ(FilledUpTo(node), Version{16});
    ASSERT_OK(node.disk().SetQuota({}));
    ASSERT_OK(FillIn(node, keeper.Peers(1)));
    EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
  });
}

TEST(Filler, ReportsItsProgressAndKeepsItWhenCancelled) {
  WithAnUnfinishedFill(1, [](TestNode& node, ServingLedger& keeper) {
    std::optional<SyncSession> session;
    SyncProgress progress;
    const Interceptor cancel = [&](const wire::Request& request, const Forward& forward) {
      progress = session->progress();
      if (progress.done > 0) session->Cancel();
      return forward(request);
    };
    session.emplace(node.runtime(), keeper.Peers(1, cancel), SmallSyncOptions());
    EXPECT_TRUE(HasCode(FillHistory(*session, node.engine()), Code::kCancelled));
    EXPECT_THAT(FormatProgress(progress), testing::ContainsRegex("16 of 44 versions.* s left"));
    EXPECT_EQ(FilledUpTo(node), Version{32});
    EXPECT_TRUE(
        Eventually(node.runtime(), [&] { return FilesEndingWith(node, ".sealed.new").empty(); }));
  });
}

TEST(Filler, CancellingDoesNotWaitForABusySealer) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 10});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{5}));
    node.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kWrite, .path = "/catalog-"});
    runtime.Sleep(seconds(70));
    SyncSession session(runtime, ledger.Peers(1), SmallSyncOptions());
    Status outcome;
    const auto filling =
        runtime.Spawn("filler", [&] { outcome = FillHistory(session, node.engine()); });
    runtime.Sleep(seconds(10));
    EXPECT_EQ(session.progress().phase, SyncPhase::kHistory);
    session.Cancel();
    EXPECT_TRUE(Eventually(runtime, [&] { return outcome.code() == Code::kCancelled; }));
    node.disk().Release();
  });
}

TEST(Filler, DamageToAnUnfinishedRangeCostsNothing) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    WithAnUnfinishedFill(seed, [](TestNode& node, ServingLedger& keeper) {
      const Result<std::string> flipped = node.disk().FlipStoredBit(".sealed");
      ASSERT_OK(flipped);
      SCOPED_TRACE(*flipped);
      ASSERT_OK(FillIn(node, keeper.Peers(1)));
      for (Version version{0}; version <= keeper.model().tip(); version = Next(version)) {
        EXPECT_TRUE(MatchesAt(node.engine(), keeper.model(), version));
      }
      // Only the scrub reads parity.
      const std::uint64_t ticket = node.engine().ReadBack(0)->ticket;
      EXPECT_TRUE(Eventually(node.runtime(), [&] {
        return node.engine().ReadBack(ticket)->stage != ReadBackProgress::Stage::kUnderWay;
      }));
      EXPECT_TRUE(HoldsFrom(node, keeper.model(), Version{0}));
    });
  }
}

TEST(Filler, TakesNothingFromAnotherHistory) {
  WithAnUnfinishedFill(1, [](TestNode& node, ServingLedger&) {
    ServingLedger other(node.runtime(), {.seed = 7, .accounts = 20, .versions = 60});
    EXPECT_TRUE(HasCode(FillIn(node, other.Peers(1)), Code::kUnavailable));
    EXPECT_EQ(FilledUpTo(node), Version{16});
  });
}

TEST(Filler, WaitsForPeersThatAreSilentAndSkipsARetentionWindow) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    const Interceptor dead = [](const auto&, const auto&) { return Error(Code::kIo, "dead"); };
    EXPECT_TRUE(HasCode(FillIn(node, ledger.Peers(2, dead)), Code::kUnavailable));

    node.options().retained_versions = 1000;
    ASSERT_OK(node.Open());
    ASSERT_OK(FillIn(node, ledger.Peers(2)));
    EXPECT_EQ(node.engine().floor(), ledger.model().tip());
    ASSERT_OK(FillIn(node, ledger.Peers(2), {.despite_retention = true}));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Filler, RangesOutgrowTheirMemoryAndAreCutShortWhereTheLedgerGetsBusy) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 20, .versions = 20};
    shape.engine.tuning = {};
    ServingLedger ledger(runtime, shape);
    for (int version = 0; version < 80; ++version) {
      ByteList transactions;
      for (int i = 0; i < 20; ++i) {
        const std::string key = fmt::format("busy-{}", runtime.Random() % 50);
        const std::string value(10'000, static_cast<char>(runtime.Random()));
        transactions.Add(EncodeTransaction({WriteRecords{.puts = {{.key = key, .value = value}}}}));
      }
      ledger.Commit(std::move(transactions));
    }
    // The first spills runs of its tables. The second has two threads, with little room for each.
    for (const std::uint64_t memory_bytes : {32 << 20, 256 << 20}) {
      TestNode node(runtime, 1);
      node.options().memory_bytes = memory_bytes;
      node.options().threads = 4;
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
      if (memory_bytes > 32 << 20) TF_CHECK(node.disk().SetQuota({.bytes = 12 << 20}).ok());
      std::set<Version> ends;
      const Interceptor watch = [&](const wire::Request& request, const Forward& forward) {
        if (const auto* marks = std::get_if<sealed::MarksRequest>(&request))
          ends.insert(marks->last);
        return forward(request);
      };
      ASSERT_OK(FillIn(node, ledger.Peers(2, watch)));
      EXPECT_GT(ends.size(), memory_bytes > 32 << 20 ? 3 : 2);
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    }
  });
}

TEST(Filler, ARangeThatIsCutShortGetsItsProofFromShorterReplies) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 2});
    ByteList transactions;
    const std::string value(70'000, 'v');
    for (int i = 0; i < 14; ++i) {
      transactions.Add(EncodeTransaction({WriteRecords{.puts = {{.key = "key", .value = value}}}}));
    }
    ledger.Commit(std::move(transactions));
    ledger.Grow(2);
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    int short_replies = 0;
    const Interceptor varies = [&](wire::Request request, const Forward& forward) {
      if (auto* excerpt = std::get_if<sealed::ExcerptRequest>(&request)) {
        const bool is_cut = excerpt->last == Version{3};
        excerpt->limit_bytes = is_cut ? 1 : 1 << 20;
        short_replies += is_cut ? 1 : 0;
      }
      return forward(request);
    };
    ASSERT_OK(FillIn(node, ledger.Peers(1, varies)));
    EXPECT_GT(short_replies, 1);
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Filler, ASourceThatLacksMemoryKeepsNoOtherRequestWaiting) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 20};
    shape.server.throttle.readers = 1;
    shape.engine.lend = [&](const MemoryNeed& need) -> Result<std::unique_ptr<Pin>> {
      if (!need.to_send) return std::unique_ptr<Pin>();
      while (!need.given_up()) runtime.Sleep(std::chrono::milliseconds(10));
      return Error(Code::kCancelled, "gave up");
    };
    ServingLedger ledger(runtime, shape);
    const auto source = ledger.Connect();
    const auto filler = runtime.Spawn("filler", [&] {
      EXPECT_TRUE(HasCode(source->ReadExcerpt({}, seconds(60)), Code::kOverloaded));
    });
    runtime.Sleep(std::chrono::milliseconds(100));
    const Time asked = runtime.Now();
    EXPECT_OK(source->ReadShardRoots({Version{1}, 1}, seconds(60)));
    EXPECT_LT(runtime.Now() - asked, seconds(1));
  });
}

TEST(Filler, SeveralRealThreadsFillBesideRollbacks) {
  const auto runtime = NewRealRuntime();
  ServingLedger ledger(*runtime, {.accounts = 20, .versions = 70});
  TestNode node(*runtime, 1);
  node.options().memory_bytes = 512 << 20;
  node.options().threads = 8;
  ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
  std::atomic<int> requests = 0;
  std::mutex rolling_back;
  const Interceptor rolls_back = [&](const wire::Request& request, const Forward& forward) {
    if (std::holds_alternative<sealed::ExcerptRequest>(request) && ++requests % 2 == 1) {
      const std::lock_guard lock(rolling_back);
      EXPECT_OK(node.engine().Abort());
    }
    return forward(request);
  };
  ASSERT_OK(FillIn(node, ledger.Peers(2, rolls_back)));
  EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
}

class CountedLoan final : public Pin {
 public:
  explicit CountedLoan(int& loans) : loans_(++loans) {}
  ~CountedLoan() override { --loans_; }

 private:
  int& loans_;
};

TEST(Filler, ALargeVersionComesInSmallPartsAndHoldsNoLoanWhileItWaits) {
  for (const bool is_sealed : {false, true}) {
    Simulate(1, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.accounts = 20, .versions = 2});
      ByteList transactions;
      for (int i = 0; i < 50; ++i) {
        std::string value;
        while (value.size() < (i == 20 ? 900'000U : 40'000U)) PutFixed64(value, runtime.Random());
        const std::string key = fmt::format("large-{}", i % 7);
        transactions.Add(EncodeTransaction({WriteRecords{.puts = {{.key = key, .value = value}}}}));
      }
      ledger.Commit(std::move(transactions));
      ledger.Grow(2);
      if (is_sealed) TF_CHECK(ledger.node().engine().Compact().ok());

      int loans = 0;
      std::uint64_t largest_loan_bytes = 0;
      TestNode node(runtime, 1);
      node.options().lend = [&](const MemoryNeed& need) -> Result<std::unique_ptr<Pin>> {
        EXPECT_EQ(loans, 0) << "it would wait for its own loan";
        largest_loan_bytes = std::max(largest_loan_bytes, need.bytes);
        return std::unique_ptr<Pin>(new CountedLoan(loans));
      };
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
      const Interceptor watch = [&](const wire::Request& request, const Forward& forward) {
        EXPECT_EQ(loans, 0);
        Result<std::string> reply = forward(request);
        EXPECT_LT(reply->size(), 1'900'000);
        return reply;
      };
      ASSERT_OK(FillIn(node, ledger.Peers(2, watch)));
      EXPECT_GT(largest_loan_bytes, 2 * 2'860'000) << "the tables of that version need more";
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  }
}

// The liar alone gets nothing stored, and beside an honest source it costs nothing.
void ExpectLieToFail(ServingLedger& ledger, const Interceptor& lie) {
  TestNode node(ledger.node().runtime(), 1);
  ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
  EXPECT_TRUE(HasCode(FillIn(node, ledger.Peers(1, lie)), Code::kUnavailable));
  EXPECT_EQ(node.engine().held().front().first, ledger.model().tip());
  Sources sources = ledger.Peers(1, lie);
  sources.push_back(ledger.Connect());
  ASSERT_OK(FillIn(node, std::move(sources)));
  EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
}

// Changes the first piece of each excerpt, and encodes it well again.
Interceptor ForgesRecords(const std::function<void(sealed::RecordsPiece&)>& forge) {
  return [forge](const wire::Request& request, const Forward& forward) -> Result<std::string> {
    TF_ASSIGN(std::string reply, forward(request));
    if (!std::holds_alternative<sealed::ExcerptRequest>(request)) return reply;
    sealed::Compressor compressor;
    TF_ASSIGN(sealed::Excerpt excerpt, wire::DecodeExcerpt(reply));
    TF_ASSIGN(auto piece, sealed::RecordsPiece::Decode(excerpt.pieces[0], compressor));
    forge(piece);
    sealed::RecordsPieceEncoder encoder(piece.start);
    for (const sealed::Slice& slice : piece.slices) {
      const auto& [transactions, outcomes, events, write_sets] = slice.records;
      for (std::size_t i = 0; i < slice.size(); ++i) {
        encoder.Add({transactions[i], outcomes[i], events[i], write_sets[i]});
      }
      encoder.EndVersion(*slice.end);
    }
    excerpt.pieces = {};
    excerpt.pieces.Add(encoder.Finish(compressor));
    return wire::Encode(excerpt);
  };
}

void Reshape(sealed::ShardRoots& roots, Subtree::Shape shape) {
  // Beside a sibling that is not empty, this changes no hash.
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (!roots[shard].empty() && !roots[shard ^ 1].empty()) {
      roots[shard].shape = shape;
    }
  }
}

TEST(Filler, ForgedRecordsCostARetry) {
  using Piece = sealed::RecordsPiece;
  const auto flip = [](ByteList BlockRecords::* list) {
    return [list](Piece& piece) {
      const auto size = [&](const sealed::Slice& one) {
        return (one.records.*list).bytes().size();
      };
      (std::ranges::max_element(piece.slices, {}, size)->records.*list).buffer().back() ^= 1;
    };
  };
  const std::vector<std::function<void(Piece&)>> forgeries = {
      flip(&BlockRecords::transactions),
      flip(&BlockRecords::events),
      flip(&BlockRecords::write_sets),
      [](Piece& piece) { piece.slices.pop_back(); },
      [](Piece& piece) { piece.slices.back().end->block = {}; },
      [](Piece& piece) { piece.slices.back().end->validators = Hash{}; },
      [](Piece& piece) { piece.slices.back().end->shard_roots = piece.start.shard_roots; },
      [](Piece& piece) { piece.start.header.validators = {}; },
      [](Piece& piece) { piece.start.header.version = Version{1}; },
  };
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 20});
    for (std::size_t i = 0; i < forgeries.size(); ++i) {
      SCOPED_TRACE(i);
      ExpectLieToFail(ledger, ForgesRecords(forgeries[i]));
    }
  });
}

TEST(Filler, InnerNodesThatAreCalledLeavesAreStoredAsTheyAre) {
  const Interceptor lie = ForgesRecords([](sealed::RecordsPiece& piece) {
    Reshape(piece.start.shard_roots, Subtree::Shape::kLeaf);
    Reshape(piece.slices[2].end->shard_roots, Subtree::Shape::kLeaf);
  });
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 20});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    ASSERT_OK(FillIn(node, ledger.Peers(1, lie)));
    for (Version version{0}; version <= ledger.model().tip(); version = Next(version)) {
      const Result<ByteList> stored = node.engine().ShardRoots(version, 1);
      ASSERT_OK(stored);
      EXPECT_EQ(*stored, *ledger.node().engine().ShardRoots(version, 1));
    }
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

std::string CallEncodedLeavesInnerNodes(std::string_view encoded) {
  Reader reader(encoded);
  sealed::ShardRoots roots;
  sealed::OnlyEntries leaves;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Subtree::Shape shape{reader.ReadByte()};
    if (shape == Subtree::Shape::kInner) roots[shard] = Subtree::Inner(reader.ReadHash());
    if (shape != Subtree::Shape::kLeaf) continue;
    leaves[shard] = {reader.ReadHash(), reader.ReadHash()};
    roots[shard] = leaves[shard].root();
  }
  Reshape(roots, Subtree::Shape::kInner);
  return sealed::EncodeShardRoots(roots, leaves);
}

// No hash or entry can refute this, so whoever reads the roots must bear it.
TEST(Filler, LeavesThatAreCalledInnerNodesChangeNoAnswerAndSpoilNoSource) {
  const Interceptor in_records = ForgesRecords([](sealed::RecordsPiece& piece) {
    for (sealed::Slice& slice : piece.slices)
      Reshape(slice.end->shard_roots, Subtree::Shape::kInner);
  });
  int lies = 0;
  bool is_start = false;
  const Interceptor lie = [&](const wire::Request& request,
                              const Forward& forward) -> Result<std::string> {
    if (std::holds_alternative<sealed::ExcerptRequest>(request)) is_start = true;
    if (!std::holds_alternative<RootsRequest>(request)) return in_records(request, forward);
    const ByteList truth = *wire::DecodeShardRoots(*forward(request));
    ByteList forged;
    for (std::size_t i = 0; i < truth.size(); ++i) {
      // It tells the truth of each range's start.
      forged.Add(std::exchange(is_start, false) ? std::string(truth[i])
                                                : CallEncodedLeavesInnerNodes(truth[i]));
    }
    lies += forged == truth ? 0 : 1;
    return wire::Encode(forged);
  };
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 20});
    TestNode node(runtime, 1);
    node.options().tuning = {};
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{18}));
    ASSERT_OK(FillIn(node, ledger.Peers(1, lie)));
    EXPECT_GT(lies, 0);
    ExpectToFillAnother(node, ledger, Version{19});
    ASSERT_OK(node.engine().Compact());
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Filler, AFalsePieceBorrowsOnlyWhatItMayAndAMalformedOneNothing) {
  constexpr std::uint64_t kLargestLoanBytes = 8 << 20;
  const Interceptor swells = ForgesRecords([](sealed::RecordsPiece& piece) {
    piece.slices.resize(1);
    auto& [transactions, outcomes, events, write_sets] = piece.slices[0].records;
    for (ByteList* list : {&transactions, &outcomes, &events}) list->Add("");
    const std::string key(100'000, 'k');
    for (int i = 0; i < 100; ++i) AppendWrite(write_sets.buffer(), key, "");
    write_sets.EndItem();
  });
  const Interceptor babbles = [](const wire::Request& request, const Forward& forward) {
    sealed::Excerpt excerpt;
    excerpt.pieces.Add("piece");
    const bool is_excerpt = std::holds_alternative<sealed::ExcerptRequest>(request);
    return is_excerpt ? wire::Encode(excerpt) : forward(request);
  };
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20});
    std::uint64_t borrowed_bytes = 0;
    TestNode node(runtime, 1);
    node.options().lend = [&](const MemoryNeed& need) {
      borrowed_bytes = std::max(borrowed_bytes, need.bytes);
      return std::unique_ptr<Pin>();
    };
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    const FillOptions options{.largest_loan_bytes = kLargestLoanBytes};
    EXPECT_TRUE(HasCode(FillIn(node, ledger.Peers(1, babbles), options), Code::kUnavailable));
    EXPECT_EQ(borrowed_bytes, 0);
    EXPECT_THAT(FillIn(node, ledger.Peers(1, swells), options).message(),
                testing::HasSubstr("of this node's memory"));
    EXPECT_EQ(borrowed_bytes, kLargestLoanBytes);
  });
}

TEST(Filler, RepliesOfTooManyPartsAreNotDecoded) {
  ByteList empties;
  for (int i = 0; i < 100'000; ++i) empties.Add("");
  EXPECT_FALSE(wire::DecodeShardRoots(wire::Encode(empties)).ok());
  EXPECT_FALSE(wire::DecodeExcerpt(wire::Encode(sealed::Excerpt{.pieces = empties})).ok());
  EXPECT_FALSE(
      wire::DecodeExcerpt(wire::Encode(sealed::Excerpt{.proof = std::vector<Hash>(100)})).ok());
}

TEST(Filler, NorIsAChunkOfMoreEntriesThanItsLimitHolds) {
  Chunk chunk;
  for (int i = 0; i < 40'000; ++i) chunk.entries.Add({}, "", "");
  const auto call = [&](std::string_view, Duration) { return wire::Encode(chunk); };
  EXPECT_TRUE(
      HasCode(NewRemoteSource("liar", call)->ReadChunk({.limit_bytes = 1024}, {}), Code::kCorrupt));
}

TEST(Filler, OnlyOneWorkerKeepsALargeReply) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 0});
    for (int range = 0; range < 2; ++range) {
      std::string value;
      while (value.size() < 2'200'000) PutFixed64(value, runtime.Random());
      ByteList transactions;
      transactions.Add(
          EncodeTransaction({WriteRecords{.puts = {{.key = "large", .value = value}}}}));
      transactions.Add(
          EncodeTransaction({WriteRecords{.puts = {{.key = "large", .value = "no more"}}}}));
      ledger.Commit(std::move(transactions));
      ledger.Grow(15);
    }
    int waiting = 0;
    TestNode node(runtime, 1);
    node.options().memory_bytes = 256 << 20;
    node.options().threads = 4;
    node.options().lend = [&](const MemoryNeed&) {
      EXPECT_EQ(++waiting, 1);
      runtime.Sleep(seconds(1));
      --waiting;
      return std::unique_ptr<Pin>();
    };
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, ledger.model().tip()));
    ASSERT_OK(FillIn(node, ledger.Peers(2)));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

Interceptor ForgesMarks(const std::function<void(sealed::MarksPiece&)>& forge) {
  return [forge](const wire::Request& request, const Forward& forward) -> Result<std::string> {
    TF_ASSIGN(std::string reply, forward(request));
    const auto* marks = std::get_if<sealed::MarksRequest>(&request);
    if (marks == nullptr) return reply;
    TF_ASSIGN(sealed::MarksPiece piece, sealed::MarksPiece::Decode(marks->first, reply));
    if (!piece.replaced.empty()) forge(piece);
    return piece.Encode();
  };
}

TEST(Filler, MarksThatOnePeerWithheldComeFromAnother) {
  bool has_marks = false;
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 12'000, .versions = 5};
    shape.engine.tuning = {.bucket_keys = 3};
    ServingLedger ledger(runtime, shape);
    TestNode node(runtime, 1);
    node.options().tuning = {};
    ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{4}));
    const auto withhold = [](sealed::MarksPiece& piece) {
      piece.depth = sealed::MarksDepth::kNone;
      piece.marks.clear();
      piece.replaced.clear();
      std::ranges::fill(piece.ends, 0);
    };
    ASSERT_OK(FillIn(node, ledger.Peers(1, ForgesMarks(withhold))));
    ASSERT_OK(FillIn(node, ledger.Peers(1)));
    has_marks = true;
    for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
      const sealed::MarksRequest request{shard, Version{2}, Version{3}, 1 << 20};
      if (*node.engine().ExportMarks(request) != *ledger.node().engine().ExportMarks(request))
        has_marks = false;
    }
  });
  EXPECT_TRUE(has_marks);
}

TEST(Filler, TakesMarksFromLogsAndFilesAndForgedOnesCostARetry) {
  using Piece = sealed::MarksPiece;
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 12'000, .versions = 5};
    shape.engine.tuning = {.bucket_keys = 3};
    ServingLedger ledger(runtime, shape);
    for (const bool is_sealed : {false, true}) {
      if (is_sealed) TF_CHECK(ledger.node().engine().Compact().ok());
      TestNode node(runtime, 1);
      node.options().tuning = {};
      ASSERT_NO_FATAL_FAILURE(SyncAt(node, ledger, Version{4}));
      for (const Interceptor& lie :
           {ForgesMarks([](Piece& piece) { std::swap(piece.marks[0], piece.marks[1]); }),
            ForgesMarks([](Piece& piece) { piece.replaced[0].before = ModelSha256("false"); }),
            ForgesMarks([](Piece& piece) { piece.ends.push_back(piece.ends.back()); })}) {
        EXPECT_THAT(FillIn(node, ledger.Peers(1, lie)).message(),
                    testing::ContainsRegex("the marks .* are false"));
      }
      ASSERT_OK(FillIn(node, ledger.Peers(2)));
      for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
        const sealed::MarksRequest request{shard, Version{2}, Version{3}, 1 << 20};
        EXPECT_EQ(*node.engine().ExportMarks(request),
                  *ledger.node().engine().ExportMarks(request));
      }
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    }
  });
}

}  // namespace
}  // namespace tallyfold
