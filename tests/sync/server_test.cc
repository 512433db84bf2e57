// Rule S5 and the throttle, at the serving end.

#include "base/worker_pool.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"
#include "sync/fixture.h"
#include "sync/history_fetch.h"
#include "sync/throttle.h"

namespace tallyfold {
namespace {

using std::chrono::milliseconds;
using std::chrono::minutes;
using std::chrono::seconds;

Status Lease(ServingLedger& ledger, NodeId holder, std::uint64_t version) {
  const wire::LeaseRequest request{{.version = Version{version}, .anchor = Version{version}}};
  return ledger.server().OnCall(holder, wire::Encode(request)).status();
}

Status Lease(ServingLedger& ledger, std::uint32_t member, std::uint64_t version) {
  return Lease(ledger, NodeId{member}, version);
}

LedgerShape Pruning() {
  LedgerShape shape{.accounts = 20};
  shape.engine.retained_versions = 2;
  return shape;
}

bool PrunesPast(ServingLedger& ledger, Version version) {
  ledger.Grow(50);
  return Eventually(ledger.node().runtime(),
                    [&] { return ledger.node().engine().floor() > version; });
}

TEST(Leases, OneThatIsNotRenewedExpires) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    const Version version = ledger.model().tip();
    ASSERT_OK(Lease(ledger, 1, Number(version)));
    EXPECT_FALSE(PrunesPast(ledger, version));
    runtime.Sleep(LeaseOptions().term);
    EXPECT_TRUE(PrunesPast(ledger, version));
    EXPECT_TRUE(HasCode(Lease(ledger, 1, Number(version)), Code::kPruned));
  });
}

TEST(Leases, ASessionRenewsItsOwnButNotForever) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape = Pruning();
    shape.server.leases.longest = minutes(30);
    ServingLedger ledger(runtime, shape);
    const Version version = ledger.model().tip();
    SyncSession session(runtime, ledger.Peers(1), {});
    ASSERT_OK(LeaseSnapshot(session, version, ledger.newest()));
    runtime.Sleep(minutes(25));
    EXPECT_FALSE(PrunesPast(ledger, version));
    runtime.Sleep(minutes(5));
    EXPECT_TRUE(PrunesPast(ledger, version));
  });
}

TEST(Leases, TheirNumberIsBoundedForEachHolderAndInAll) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.server = {.leases = {.versions = 3}}});
    for (std::uint64_t version = 0; version < 5; ++version) ASSERT_OK(Lease(ledger, 1, version));
    EXPECT_EQ(ledger.server().counters().leases, 2);
    ASSERT_OK(Lease(ledger, 2, 0));
    EXPECT_TRUE(HasCode(Lease(ledger, 3, 1), Code::kOverloaded));
    EXPECT_OK(Lease(ledger, 3, 0));
  });
}

TEST(Leases, ThoseThatCommandsLeaveBehindLockNobodyOut) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.versions = 12, .server = {.leases = {.versions = 4}}});
    const NodeId running = CommandHolder(100);
    for (std::uint32_t run = 1; run < 9; ++run) {
      ASSERT_OK(Lease(ledger, running, 0));
      runtime.Sleep(seconds(1));
      ASSERT_OK(Lease(ledger, CommandHolder(run), run));
      runtime.Sleep(seconds(1));
    }
    ASSERT_OK(Lease(ledger, running, 0));
    EXPECT_OK(Lease(ledger, 1, 9));
    EXPECT_OK(Lease(ledger, 2, 10));
    // Commands keep the two that they used last, and take none from a member.
    EXPECT_TRUE(HasCode(Lease(ledger, 3, 7), Code::kOverloaded));
    EXPECT_OK(Lease(ledger, CommandHolder(9), 11));
    EXPECT_TRUE(HasCode(Lease(ledger, 3, 8), Code::kOverloaded));
    EXPECT_OK(Lease(ledger, 3, 0));
    EXPECT_OK(Lease(ledger, 1, 9));
    EXPECT_EQ(ledger.server().counters().leases, 4);
  });
}

TEST(Leases, OneIsReleasedAtASourceThatHasSinceLackedAnotherVersion) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    ASSERT_TRUE(PrunesPast(ledger, Version{1}));
    SyncSession session(runtime, ledger.Peers(1), {});
    ASSERT_OK(LeaseSnapshot(session, ledger.model().tip(), ledger.newest()));
    ASSERT_TRUE(HasCode(LeaseSnapshot(session, Version{1}, ledger.newest()), Code::kPruned));
    session.ReleaseLease();
    EXPECT_EQ(ledger.server().counters().leases, 0);
  });
}

TEST(Server, BadRequestsGetErrors) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    const auto call = [&](std::string_view bytes) { return ledger.server().OnCall({}, bytes); };
    const std::string chunk = wire::Encode(ChunkRequest{.version = Version{1}});
    for (std::size_t length = 0; length < chunk.size(); ++length) {
      EXPECT_TRUE(HasCode(call(chunk.substr(0, length)), Code::kInvalid));
    }
    EXPECT_TRUE(HasCode(call("\x7f"), Code::kInvalid));
    EXPECT_TRUE(HasCode(Lease(ledger, 1, 99), Code::kNotYetCommitted));
    const HistoryRequest backwards{.after = Version{3}, .last = Version{2}, .anchor = Version{4}};
    EXPECT_TRUE(HasCode(call(wire::Encode(backwards)), Code::kInvalid));
    const wire::RecordsRequest above_anchor{{.version = Version{3}, .anchor = Version{2}}};
    EXPECT_TRUE(HasCode(call(wire::Encode(above_anchor)), Code::kInvalid));
    // No limit is too small for one entry.
    EXPECT_OK(CheckChunk(*wire::DecodeChunk(*call(chunk)), {}, ledger.model().header(Version{1})));
  });
}

TEST(Server, ChunksFitTheLimitAndFillMuchOfIt) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20'000, .versions = 0});
    constexpr std::size_t kLimit = 16 << 10;
    SyncSession session(runtime, ledger.Peers(1), {.piece_bytes = kLimit});
    std::size_t chunks = 0;
    std::size_t bytes = 0;
    ASSERT_OK(FetchChunks(session, ledger.newest(), {}, [&](const Chunk& chunk) {
      EXPECT_LE(chunk.entries.keys.bytes().size() + chunk.entries.values.bytes().size(), kLimit);
      ++chunks;
      bytes += EntryBytes(chunk.entries);
      return Status();
    }));
    EXPECT_GT(bytes / chunks, kLimit / 3);
  });
}

TEST(Server, OldHistoryTakesAFewSmallReadsAVersionEvenWithEveryPath) {
  Simulate(1, [&](Runtime& runtime) {
    constexpr std::uint64_t kVersions = 600;
    LedgerShape shape{.versions = kVersions};
    shape.engine.memory_bytes = 64 << 20;
    shape.engine.tuning = {};
    ServingLedger ledger(runtime, shape);
    for (const bool prove_each : {false, true}) {
      ASSERT_OK(ledger.node().engine().Abort());  // Empties the caches.
      const Disk::Counters before = ledger.node().disk().counters();
      SyncSession session(runtime, ledger.Peers(1), {.requests = 1});
      Version next{1};
      ASSERT_OK(FetchHistory(session, {.anchor = ledger.newest(), .prove_each = prove_each},
                             [&](const HistoryBatch& batch) {
                               for (const HistoryVersion& version : batch.versions) {
                                 EXPECT_EQ(version.header, ledger.model().header(next));
                                 next = Next(next);
                               }
                               return Status();
                             }));
      EXPECT_EQ(next, Next(ledger.model().tip()));
      const Disk::Counters after = ledger.node().disk().counters();
      EXPECT_LT(after.reads - before.reads, kVersions * (prove_each ? 5 : 1));
    }
  });
}

// Eight callers each ask for ten replies that take 10 ms to read. Returns how long that took.
Duration TimeToServe(Runtime& runtime, const ThrottleOptions& options, std::size_t reply_bytes) {
  Throttle throttle(runtime, options);
  std::size_t running = 0;
  const Time started = runtime.Now();
  WorkerPool(runtime, "callers", 8).ForEach(80, [&](std::size_t) {
    EXPECT_OK(throttle.Run([&] {
      EXPECT_LE(++running, options.readers);
      runtime.Sleep(milliseconds(10));
      --running;
      return std::string(reply_bytes, 'x');
    }));
  });
  return runtime.Now() - started;
}

TEST(Throttle, HoldsItsReadersAndItsRateAndGivesWayToCommits) {
  Simulate(1, [&](Runtime& runtime) {
    EXPECT_LE(TimeToServe(runtime, {.readers = 4}, 1), milliseconds(210));
    EXPECT_GE(TimeToServe(runtime, {.bytes_per_second = 1000}, 100), milliseconds(7900));
    EXPECT_GE(TimeToServe(runtime, {.commits_are_late = [] { return true; }}, 1),
              milliseconds(1500));
  });
}

TEST(Throttle, GivesWayOnlyToDelaysOfTheNodesOwnMaking) {
  const auto is_late = [](const WaitingBlock& block, int usual_ms) {
    return IsLate(block, milliseconds(usual_ms), milliseconds(50));
  };
  EXPECT_FALSE(is_late({.age = milliseconds(20)}, 5));
  EXPECT_TRUE(is_late({.age = milliseconds(30)}, 5));
  EXPECT_FALSE(is_late({.age = milliseconds(30)}, 20));
  EXPECT_FALSE(is_late({.age = seconds(9), .synced = true}, 5));
  EXPECT_TRUE(is_late({.age = milliseconds(60), .synced = true, .certified = true}, 5));
}

TEST(Throttle, RefusesWhenTooManyWait) {
  Simulate(1, [&](Runtime& runtime) {
    Throttle throttle(runtime, {.readers = 1});
    std::size_t refused = 0;
    WorkerPool(runtime, "callers", 20).ForEach(20, [&](std::size_t) {
      const Result<std::string> reply = throttle.Run([&] {
        runtime.Sleep(seconds(1));
        return std::string();
      });
      if (HasCode(reply, Code::kOverloaded)) ++refused;
    });
    EXPECT_EQ(refused, 15);
  });
}

}  // namespace
}  // namespace tallyfold
