// Gap 25: pieces that arrive together, or out of order, must not skip each other's updates.

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/worker_pool.h"
#include "sync/filler.h"
#include "sync/fixture.h"
#include "sync/history_fetch.h"
#include "sync/history_replay.h"

namespace tallyfold {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// The four chunks share a shard. They start in every order, at gaps from none to longer than a
// write, and their I/O then finishes in a seeded order.
TEST(Ordering, Gap25_FourChunksInEveryOrderAndOverlap) {
  Simulate(25, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.versions = 2});
    const Version target = ledger.model().tip();
    std::array<std::uint64_t, 4> order = {0, 1, 2, 3};
    do {
      for (const int gap_us : {0, 50, 150, 400, 5000}) {
        TestNode node(runtime, runtime.Random());
        ASSERT_OK(node.Open());
        ASSERT_OK(node.engine().BeginRestore(ledger.TargetAt(target)));
        WorkerPool(runtime, "writers", order.size()).ForEach(order.size(), [&](std::size_t turn) {
          runtime.Sleep(microseconds(gap_us * turn));
          const Prefix prefix = Prefix::Nth(order[turn], kShardBits + 2);
          EXPECT_OK(
              node.engine().WriteChunk(prefix, ledger.model().Export(target, prefix).entries));
        });
        ASSERT_OK(node.PowerCycle());
        ASSERT_EQ(node.engine().RestoredChunks()->size(), order.size());
        ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
        ASSERT_TRUE(HoldsFrom(node, ledger.model(), target));
      }
    } while (std::ranges::next_permutation(order).found);
  });
}

// Every block writes the same few hot accounts, so any other order would change the root.
TEST(Ordering, Gap25_HistoryThatArrivesInEveryOrderIsAppliedInOne) {
  Simulate(25, [&](Runtime& runtime) {
    constexpr std::uint64_t kSpan = 16;
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 4 * kSpan});
    std::array<int, 4> delays = {0, 1, 2, 3};
    std::set<std::vector<Version>> arrival_orders;
    do {
      std::vector<Version> arrivals;
      const Interceptor delay = [&](const wire::Request& request, const Forward& forward) {
        const Version after = std::get<HistoryRequest>(request).after;
        Result<std::string> reply = forward(request);
        runtime.Sleep(milliseconds(50) * delays.at(Number(after) / kSpan));
        arrivals.push_back(after);
        return reply;
      };
      TestNode node(runtime, 25);
      ASSERT_OK(node.Open());
      ASSERT_OK(node.engine().Initialize(ledger.genesis()));
      ASSERT_OK(SyncUpTo(node, ledger.Peers(2, delay), ledger.newest(), {.requests = 4}));
      ASSERT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
      arrival_orders.insert(arrivals);
    } while (std::ranges::next_permutation(delays).found);
    EXPECT_EQ(arrival_orders.size(), 24);
  });
}

TEST(Ordering, HistoryWaitsForASlowConsumer) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 200});
    std::size_t fetched = 0;
    const Interceptor count = [&](const wire::Request& request, const Forward& forward) {
      ++fetched;
      return forward(request);
    };
    SyncSession session(runtime, ledger.Peers(2, count), SmallSyncOptions());
    std::size_t consumed = 0;
    Version reached{0};
    ASSERT_OK(FetchHistory(session, {.anchor = ledger.newest()}, [&](const HistoryBatch& batch) {
      EXPECT_EQ(batch.parent.version, reached);
      reached = batch.last().header.version;
      runtime.Sleep(std::chrono::seconds(1));
      EXPECT_LE(fetched - ++consumed, 2 * session.requests());
      return Status();
    }));
    EXPECT_EQ(reached, ledger.model().tip());
    EXPECT_GT(consumed, 50);
  });
}

TEST(Ordering, ABatchThatOutgrowsTheMemoryIsCommittedInRuns) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.versions = kMaxBatchVersions});
    const Result<HistoryBatch> batch = ledger.Connect()->ReadHistory(
        {.last = ledger.model().tip(), .anchor = ledger.model().tip(), .limit_bytes = 8 << 20},
        std::chrono::seconds(1));
    ASSERT_OK(batch);
    for (const std::uint64_t memory_bytes : {1 << 20, 1 << 30}) {
      TestNode node(runtime, 1);
      ASSERT_OK(node.Open());
      ASSERT_OK(node.engine().Initialize(ledger.genesis()));
      std::size_t markers = 0;
      const auto certificate_of = [&](const HistoryVersion& version) {
        ++markers;
        return TestCertificate(version.header);
      };
      ASSERT_OK(ReplayHistory(node.engine(), batch->versions,
                              {ExecuteRun, memory_bytes, certificate_of}));
      EXPECT_EQ(markers > 1, memory_bytes == 1 << 20);
      EXPECT_OK(CheckTestCertificate(*node.engine().committed()));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    }
  });
}

// On real threads, for ThreadSanitizer: three nodes sync and fill in while their source commits.
TEST(Ordering, Gap25_StressOnRealThreads) {
  const auto runtime = NewRealRuntime();
  ServingLedger ledger(*runtime, {.accounts = 3000, .versions = 10});
  const Header first = ledger.newest();
  SyncOptions options = {.requests = 8, .piece_bytes = 2048};
  options.renew_every = milliseconds(5);

  std::vector<std::unique_ptr<TestNode>> nodes;
  {
    std::vector<std::unique_ptr<Thread>> threads;
    for (std::uint64_t seed = 0; seed < 3; ++seed) {
      TestNode* node = nodes.emplace_back(std::make_unique<TestNode>(*runtime, seed)).get();
      threads.push_back(runtime->Spawn("syncer", [&, node] {
        ASSERT_OK(node->Open());
        ASSERT_OK(SyncUpTo(*node, ledger.Peers(3), first, options));
      }));
    }
    ledger.Grow(30);
  }
  ASSERT_FALSE(HasFailure());

  ledger.Grow(30);
  for (const auto& node : nodes) {
    SyncSession session(*runtime, ledger.Peers(2), options);
    std::atomic<bool> filled = false;
    const auto filler = runtime->Spawn("filler", [&] {
      EXPECT_OK(FillHistory(session, node->engine()));
      filled = true;
    });
    EXPECT_OK(SyncUpTo(*node, ledger.Peers(3), ledger.newest(), options));
    while (!filled) {
      std::ignore = session.progress();
      EXPECT_TRUE(MatchesAt(node->engine(), ledger.model(), *node->engine().floor()));
    }
  }
  for (const auto& node : nodes) EXPECT_TRUE(HoldsFrom(*node, ledger.model(), Version{0}));
}

}  // namespace
}  // namespace tallyfold
