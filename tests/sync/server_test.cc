// Rule S5 and the throttle, at the serving end.

#include <algorithm>

#include "base/worker_pool.h"
#include "sync/checks.h"
#include "sync/chunk_fetch.h"
#include "sync/fixture.h"
#include "sync/history_fetch.h"
#include "sync/remote_source.h"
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

Result<std::string> AskForChunk(ServingLedger& ledger, Version version, const Prefix& prefix) {
  const ChunkRequest request{.version = version, .prefix = prefix, .limit_bytes = 1 << 20};
  return ledger.server().OnCall(NodeId{1}, wire::Encode(request));
}

TEST(Leases, OnlyRequestsForNewChunksRenewOne) {
  for (const bool advances : {false, true}) {
    Simulate(1, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, Pruning());
      const Version version = ledger.model().tip();
      for (std::size_t minute = 0; minute < 12; ++minute) {
        const Prefix prefix = Prefix::Nth(advances ? minute : minute % 3, kShardBits);
        ASSERT_OK(AskForChunk(ledger, version, prefix));
        runtime.Sleep(minutes(1));
      }
      EXPECT_EQ(ledger.server().lease_holders(),
                (advances ? LeaseHolders{{NodeId{1}, version}} : LeaseHolders{}));
      EXPECT_EQ(PrunesPast(ledger, version), !advances);
    });
  }
}

TEST(Leases, ACancelledSessionStopsRenewing) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    const Version version = ledger.model().tip();
    SyncSession session(runtime, ledger.Peers(1), {});
    ASSERT_OK(LeaseSnapshot(session, version, ledger.newest()));
    session.Cancel();
    runtime.Sleep(minutes(6));
    EXPECT_TRUE(PrunesPast(ledger, version));
  });
}

// Leaves the source too little room to afford a lease, but enough to commit.
void RunShortOfSpace(ServingLedger& ledger) {
  FaultDisk& disk = ledger.node().disk();
  ledger.Grow(50);
  ASSERT_OK(disk.SetQuota({.bytes = *disk.Usage()->bytes + (16 << 10)}));
  ledger.node().runtime().Sleep(seconds(10));
  ASSERT_OK(disk.SetQuota({}));
}

TEST(Leases, ExportsUnderWayDoNotKeepOneThatIsBroken) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    const Version version = ledger.model().tip();
    ASSERT_OK(Lease(ledger, 1, Number(version)));
    ledger.Grow(50);
    ASSERT_OK(ledger.node().engine().Reload());  // Empties the caches.
    runtime.Sleep(seconds(10));                  // Pruning does what the lease allows.
    FaultDisk& disk = ledger.node().disk();
    disk.Inject({.kind = Fault::Kind::kHold, .operations = Operations::kRead, .path = "/state_"});
    const auto reader = runtime.Spawn("reader", [&] {
      std::ignore = (*ledger.node().engine().ReadAt(version))->Export({}, 1 << 20);
    });
    ASSERT_TRUE(Eventually(runtime, [&] { return disk.tally().held > 0; }));
    ASSERT_OK(disk.SetQuota({.bytes = *disk.Usage()->bytes + (16 << 10)}));
    EXPECT_TRUE(Eventually(runtime, [&] { return ledger.node().engine().floor() > version; }));
    disk.Release();
  });
}

TEST(Leases, ASyncWhoseLeaseIsBrokenStartsOver) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    const Version first_target = ledger.model().tip();
    std::size_t chunks = 0;
    const auto intercept = [&](const wire::Request& request, const Forward& forward) {
      if (std::holds_alternative<ChunkRequest>(request) && ++chunks == 5) RunShortOfSpace(ledger);
      return forward(request);
    };
    TestNode node(runtime, 2);
    ASSERT_OK(node.Open());
    SyncSession session(runtime, ledger.Peers(1, intercept), {.requests = 1});
    EXPECT_TRUE(
        HasCode(SyncSnapshot(session, node.engine(), TestSnapshotOptions()), Code::kUnavailable));
    EXPECT_GT(ledger.node().engine().floor(), first_target);
    EXPECT_EQ(ledger.server().lease_holders(), LeaseHolders{});
    ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
  });
}

void SlowReads(ServingLedger& ledger, Duration delay) {
  ASSERT_OK(ledger.node().engine().Reload());  // Empties the caches.
  ledger.node().disk().Inject({.kind = Fault::Kind::kSlow,
                               .operations = Operations::kRead,
                               .times = Fault::kForever,
                               .delay = delay});
}

TEST(Server, ASlowDiskGivesSmallerChunksInTime) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20'000, .versions = 0});
    SlowReads(ledger, milliseconds(200));
    Duration longest{};
    const auto time = [&](const wire::Request& request, const Forward& forward) {
      const Time asked = runtime.Now();
      Result<std::string> reply = forward(request);
      longest = std::max(longest, runtime.Now() - asked);
      return reply;
    };
    SyncSession session(runtime, ledger.Peers(1, time), {});
    std::size_t keys = 0;
    ASSERT_OK(FetchChunks(session, ledger.newest(), {}, [&](const Chunk& chunk) {
      keys += chunk.entries.size();
      return Status();
    }));
    EXPECT_EQ(keys, ledger.model().Keys().size());
    EXPECT_LT(longest, PoolOptions().first_timeout);
  });
}

TEST(Server, ALateChunkIsKeptAndWhatWaitedBehindItIsNotRead) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.server = {.throttle = {.readers = 1}}});
    const Version version = ledger.model().tip();
    SlowReads(ledger, seconds(5));
    std::vector<Code> codes(2);
    std::optional<std::pair<Prefix, std::string>> late;
    WorkerPool(runtime, "askers", 2).ForEach(2, [&](std::size_t asker) {
      const Prefix prefix = Prefix::Nth(asker, kShardBits);
      const Result<std::string> reply = AskForChunk(ledger, version, prefix);
      codes[asker] = reply.status().code();
      if (reply.ok()) late = {prefix, *reply};
    });
    std::ranges::sort(codes);
    ASSERT_EQ(codes, (std::vector{Code::kOk, Code::kOverloaded}));

    ASSERT_OK(ledger.node().engine().Reload());
    ASSERT_OK(ledger.node().engine().HeaderAt(version));
    const std::uint64_t reads = ledger.node().disk().tally().reads;
    EXPECT_EQ(*AskForChunk(ledger, version, late->first), late->second);
    EXPECT_EQ(ledger.node().disk().tally().reads, reads);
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
      ASSERT_OK(ledger.node().engine().Reload());  // Empties the caches.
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

TEST(Releases, ACommandOfAnotherIsToldSo) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20});
    const std::string of_0_4_0(1, static_cast<char>(kFirstSyncRequest));
    const std::string later = wire::Encode(wire::DescribeRequest{wire::kSyncProtocol + 1});
    for (const auto& [request, age] : {std::pair(of_0_4_0, "an earlier"), {later, "a later"}}) {
      const Status refusal = ledger.server().OnCall(NodeId{1}, request).status();
      EXPECT_TRUE(HasCode(refusal, Code::kMismatch));
      EXPECT_NE(refusal.message().find(std::string(age) + " release"), std::string::npos);
    }
  });
}

TEST(Releases, ANodeOfAnEarlierOneIsNotCalledDamaged) {
  const auto of_0_4_0 = [](std::string_view request, Duration) -> Result<std::string> {
    if (request.size() > 1) return Error(Code::kInvalid, "sync request is short or malformed");
    std::string offer(1, '\0');
    wire::PutCommitted(offer, {});
    return offer;
  };
  const Status refusal = NewRemoteSource("v0", of_0_4_0)->Describe(seconds(1)).status();
  EXPECT_TRUE(HasCode(refusal, Code::kMismatch));
  EXPECT_NE(refusal.message().find("an earlier release"), std::string::npos);
}

}  // namespace
}  // namespace tallyfold
