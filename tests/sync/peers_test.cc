// Peers that lie, stall, die or lag.

#include "base/check.h"
#include "sync/chunk_plan.h"
#include "sync/fixture.h"
#include "sync/history_fetch.h"

namespace tallyfold {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

EntryList Rebuilt(const EntryList& entries, std::size_t skipped, std::string_view added_to_first) {
  EntryList out;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (i == skipped) continue;
    out.Add(entries.key_hashes[i], entries.keys[i],
            fmt::format("{}{}", entries.values[i], i == 0 ? added_to_first : ""));
  }
  return out;
}

struct Lie {
  std::string name;
  std::function<std::string(Chunk)> tell;
};

template <typename Change>
Lie Altered(std::string name, Change change) {
  return {std::move(name), [change](Chunk chunk) {
            change(chunk);
            return wire::Encode(chunk);
          }};
}

std::vector<Lie> ChunkLies() {
  constexpr std::size_t kNone = -1;
  return {
      Altered("AlteredValue", [](Chunk& c) { c.entries = Rebuilt(c.entries, kNone, "x"); }),
      Altered("NoFirstEntry", [](Chunk& c) { c.entries = Rebuilt(c.entries, 0, ""); }),
      Altered("NoLastEntry",
              [](Chunk& c) { c.entries = Rebuilt(c.entries, c.entries.size() - 1, ""); }),
      Altered("NoEntries", [](Chunk& c) { c.entries = {}; }),
      Altered("NoProof", [](Chunk& c) { c.siblings.clear(); }),
      Altered("ExtraEntry", [](Chunk& c) { c.entries.Add({}, "extra", "entry"); }),
      Altered("NarrowerPrefix", [](Chunk& c) { c.prefix = c.prefix.Child(false); }),
      {"CutShort", [](const Chunk& c) { return wire::Encode(c).substr(0, 100); }},
      {"EmptyReply", [](const Chunk&) { return std::string(); }},
  };
}

// Tells the truth for the given share of the snapshot, and lies from then on.
Interceptor LieAfter(double honest_share, const Lie& lie, std::size_t& lies_told) {
  return [&, honest_share, told = std::make_shared<double>(0)](
             const wire::Request& request, const Forward& forward) -> Result<std::string> {
    TF_ASSIGN(std::string reply, forward(request));
    if (!std::holds_alternative<ChunkRequest>(request)) return reply;
    const Chunk chunk = *wire::DecodeChunk(reply);
    *told += ShareOf(chunk.prefix);
    if (*told < honest_share) return reply;
    ++lies_told;
    return lie.tell(chunk);
  };
}

class BadChunk : public testing::TestWithParam<Lie> {};
INSTANTIATE_TEST_SUITE_P(Lies, BadChunk, testing::ValuesIn(ChunkLies()),
                         [](const auto& tested) { return tested.param.name; });

TEST_P(BadChunk, Gap26_IsNotWrittenFirstMidwayOrLast) {
  Simulate(26, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    for (const double honest_share : {0.0, 0.5, 1.0}) {
      TestNode node(runtime, 26);
      ASSERT_OK(node.Open());
      std::size_t lies = 0;
      const Interceptor liar = LieAfter(honest_share, GetParam(), lies);
      EXPECT_TRUE(
          HasCode(SyncUpTo(node, ledger.Peers(1, liar), ledger.newest()), Code::kUnavailable));
      EXPECT_GT(lies, 0);
      ASSERT_EQ(node.engine().phase(), Phase::kRestoring);
      const double written = 1 - ChunkPlan(*node.engine().RestoredChunks()).share();
      EXPECT_LE(written, honest_share);
      EXPECT_GE(written, honest_share - 0.25);

      ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
    }
  });
}

TEST_P(BadChunk, Gap26_CostsOnlyItsSender) {
  Simulate(26, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    TestNode node(runtime, 26);
    ASSERT_OK(node.Open());
    std::size_t lies = 0;
    Sources sources = ledger.Peers(1, LieAfter(0, GetParam(), lies));
    sources.push_back(ledger.Connect());
    ASSERT_OK(SyncUpTo(node, std::move(sources), ledger.newest()));
    EXPECT_GT(lies, 0);
    EXPECT_LE(lies, SmallSyncOptions().requests);
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
  });
}

// A peer of the same ledger id with another history tells a whole, consistent lie.
TEST(Peers, AForkIsRefusedInEveryKindOfAnswer) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.versions = 20});
    ServingLedger fork(runtime, {.seed = 2, .versions = 20});
    SyncSession session(runtime, fork.Peers(1), SmallSyncOptions());
    const auto refused = [&](const Status& status) {
      session.pool().Reconsider();
      return status.code() == Code::kUnavailable &&
             status.message().find("not in the history") != std::string::npos;
    };
    EXPECT_TRUE(refused(LeaseSnapshot(session, Version{5}, ledger.newest()).status()));
    EXPECT_TRUE(refused(FetchRecords(session, Version{5}, ledger.newest()).status()));
    EXPECT_TRUE(refused(FetchHistory(session, {.anchor = ledger.newest()}, [](const auto&) {
      ADD_FAILURE() << "unproved history was handed over";
      return Status();
    })));
  });
}

TEST(Peers, AnyFlippedBitInAnyAnswerIsCaught) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed, .accounts = 40});
      const Version target = ledger.model().tip();
      const Interceptor noisy = [&](const wire::Request& request, const Forward& forward) {
        Result<std::string> reply = forward(request);
        if (reply.ok() && !reply->empty() && request.index() == seed % 6) {
          (*reply)[runtime.Random() % reply->size()] ^=
              static_cast<char>(1 << runtime.Random() % 8);
        }
        return reply;
      };
      TestNode node(runtime, seed);
      ASSERT_OK(node.Open());
      for (const std::size_t growth : {0, 20}) {
        ledger.Grow(growth);
        Sources sources = ledger.Peers(2, noisy);
        sources.push_back(ledger.Connect());
        ASSERT_OK(SyncUpTo(node, std::move(sources), ledger.newest()));
      }
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), target));
    });
  }
}

TEST(Peers, ATargetNeedsACertificateAndMustReachTheMinimum) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    const Interceptor forger = [](const wire::Request& request, const Forward& forward) {
      Offer offer = *wire::DecodeOffer(*forward(request));
      offer.newest.header.version = Version{1000};
      return wire::Encode(offer);
    };
    SyncSession forged(runtime, ledger.Peers(3, forger), {});
    EXPECT_TRUE(
        HasCode(SyncSnapshot(forged, node.engine(), TestSnapshotOptions()), Code::kUnavailable));

    SyncSession behind(runtime, ledger.Peers(3), {});
    SnapshotSyncOptions options = TestSnapshotOptions();
    options.minimum_version = Next(ledger.model().tip());
    EXPECT_TRUE(HasCode(SyncSnapshot(behind, node.engine(), options), Code::kUnavailable));
    EXPECT_EQ(node.engine().phase(), Phase::kEmpty);
  });
}

TEST(Peers, DeadAndSlowOnesCostAMoment) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 5000});
    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    std::size_t slow_chunks = 0;
    std::size_t dead_calls = 0;
    Sources sources;
    sources.push_back(ledger.Connect([&](const wire::Request& request, const Forward& forward) {
      if (std::holds_alternative<ChunkRequest>(request)) ++slow_chunks;
      runtime.Sleep(milliseconds(900));
      return forward(request);
    }));
    sources.push_back(ledger.Connect([&](const auto&, const auto&) -> Result<std::string> {
      ++dead_calls;
      runtime.Sleep(seconds(2));
      return Error(Code::kUnavailable, "timed out");
    }));
    sources.push_back(ledger.Connect([&](const wire::Request& request, const Forward& forward) {
      runtime.Sleep(milliseconds(20));
      return forward(request);
    }));
    ASSERT_OK(SyncUpTo(node, std::move(sources), ledger.newest()));
    EXPECT_LE(slow_chunks, 4);
    EXPECT_EQ(dead_calls, 1);
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), ledger.model().tip()));
  });
}

TEST(Peers, EqualOnesShareTheWorkAndStandbysReplaceThoseThatDie) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 5000});
    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    std::array<std::size_t, 4> served{};
    Sources sources;
    for (std::size_t peer = 0; peer < served.size(); ++peer) {
      sources.push_back(ledger.Connect(
          [&, peer](const wire::Request& request, const Forward& forward) -> Result<std::string> {
            if (peer < 2 && served[peer] >= 50) return Error(Code::kUnavailable, "dead");
            if (peer >= 2) {
              EXPECT_GE(std::max(served[0], served[1]), 50);
            }
            ++served[peer];
            runtime.Sleep(milliseconds(20));
            return forward(request);
          }));
    }
    SyncOptions options = SmallSyncOptions();
    options.pool.active_sources = 2;
    ASSERT_OK(SyncUpTo(node, std::move(sources), ledger.newest(), options));
    for (const std::size_t count : served) EXPECT_GE(count, 50);
  });
}

TEST(Peers, ProgressMovesAndCancellingStopsIt) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 5000});
    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    const Interceptor paced = [&](const wire::Request& request, const Forward& forward) {
      runtime.Sleep(milliseconds(100));
      return forward(request);
    };
    SyncSession session(runtime, ledger.Peers(1, paced), SmallSyncOptions());
    SyncProgress seen;
    const auto watcher = runtime.Spawn("watcher", [&] {
      runtime.Sleep(seconds(8));
      seen = session.progress();
      session.Cancel();
    });
    const Time started = runtime.Now();
    EXPECT_TRUE(
        HasCode(SyncSnapshot(session, node.engine(), TestSnapshotOptions()), Code::kCancelled));
    EXPECT_LT(runtime.Now() - started, milliseconds(8500));

    double bytes = 0;
    for (const auto& [key, value] : ledger.model().StateAt(ledger.model().tip())) {
      bytes += static_cast<double>(key.size() + value.size());
    }
    EXPECT_EQ(seen.phase, SyncPhase::kSnapshot);
    EXPECT_EQ(seen.target, ledger.model().tip());
    EXPECT_NEAR(seen.total, bytes, bytes / 10);
    EXPECT_NEAR(seen.per_second, seen.done / 8.0, seen.done / 32.0);
    EXPECT_GT(seen.time_left, Duration::zero());
  });
}

}  // namespace
}  // namespace tallyfold
