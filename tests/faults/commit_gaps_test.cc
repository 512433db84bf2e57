// Gaps 1 to 6 of tests/faults/README.md: what can go wrong inside one commit.

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// The first attempt fails in `stores`. The same block then commits, and so does another.
void FailAndRetry(std::uint64_t seed, const std::vector<std::string>& stores) {
  SCOPED_TRACE(testing::PrintToString(stores));
  CrashRig::Run({.seed = seed}, [&](CrashRig& rig) {
    ASSERT_OK(Booted(2)(rig));
    for (const std::string& store : stores) {
      Inject(rig, fmt::format("fail store={} op={} error={}", store, seed % 2 ? "write" : "sync",
                              seed % 3 ? "io" : "full"));
    }
    const TestBlock block = WideBlock("retried");
    ASSERT_FALSE(rig.Commit(block).ok());
    EXPECT_FALSE(rig.engine().Commit(rig.model().header(Version{3}), {}).ok());
    EXPECT_FALSE(rig.engine().ReadAt(Version{3}).ok());

    rig.disk().ClearFaults();
    ASSERT_OK(rig.Recover());
    ASSERT_OK(rig.Commit(block));
    rig.CheckContents();
    rig.RecoverAndCheck();
  });
}

TEST(CommitGaps, Gap01_ARetryNeverMixesTwoAttempts) {
  std::uint64_t seed = ExtraSeed();
  for (const std::string& store : StoreNames()) {
    FailAndRetry(++seed, {store});
    FailAndRetry(++seed, {store});
  }
  std::mt19937_64 random(seed);
  for (int subset = 0; subset < 12; ++subset) {
    std::vector<std::string> stores;
    std::ranges::sample(StoreNames(), std::back_inserter(stores), 2 + random() % 21, random);
    FailAndRetry(++seed, stores);
  }
}

// The write is let go after `step` more operations, or else once everything is waiting for it.
// Returns whether it was the first of those.
bool ReleaseHeldWriteAt(std::uint64_t step) {
  SCOPED_TRACE(step);
  bool reached = false;
  CrashRig::Run({.seed = 1 + ExtraSeed()}, [&](CrashRig& rig) {
    ASSERT_OK(Booted(2)(rig));
    Inject(rig, "hold store=state_03 op=write times=1");
    Inject(rig, "fail store=state_09 op=write");
    std::uint64_t steps = 0;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (rig.disk().tally().held == 0) return;
      EXPECT_FALSE(operation == Operations::kTruncate || path.starts_with(PathOf("marker")))
          << "the rollback began while a write was still in flight";
      if (steps++ < step) return;
      reached = true;
      rig.disk().Release();
    };
    const auto last_resort = rig.runtime().Spawn("release", [&] {
      rig.runtime().Sleep(1min);
      rig.disk().Release();
    });

    ASSERT_FALSE(rig.Commit(WideBlock("abandoned")).ok());
    ASSERT_OK(rig.Recover());
    EXPECT_EQ(rig.disk().tally().held, 0);
    ASSERT_OK(rig.Commit(WideBlock("its replacement")));
    rig.runtime().Sleep(2min);
    rig.observe = nullptr;
    rig.CheckContents();
    rig.RecoverAndCheck();
  });
  return reached;
}

TEST(CommitGaps, Gap02_ASlowWriteCannotLandAfterTheRollback) {
  std::uint64_t step = 0;
  while (!HasFailure() && ReleaseHeldWriteAt(step)) ++step;
  EXPECT_GT(step, 0);
}

TEST(CommitGaps, Gap02_NorAfterOneThatKeepsTheCache) {
  for (const char* held : {".log", "pages_", "tree_"}) {
    SCOPED_TRACE(held);
    CrashRig::Run({.seed = 1 + ExtraSeed()}, [&](CrashRig& rig) {
      ASSERT_OK(Booted(2)(rig));
      const std::uint64_t struck = rig.disk().tally().struck;
      rig.disk().Inject({.kind = Fault::Kind::kSlow,
                         .operations = Operations::kWrite,
                         .path = held,
                         .delay = 1min});
      for (int i = 0; rig.disk().tally().struck == struck; ++i) {
        ASSERT_LT(i, 50);
        if (i > 0) {
          ASSERT_OK(rig.Commit(rig.model().tip()));
        }
        ASSERT_OK(rig.Prepare(WideBlock(std::to_string(i))));
        rig.runtime().Sleep(1s);
      }
      ASSERT_OK(rig.Recover());
      ASSERT_OK(rig.Commit(WideBlock("its replacement")));
      rig.runtime().Sleep(2min);
      rig.CheckContents();
      rig.RecoverAndCheck();
    });
  }
}

struct CommitSweep : SweepTest {};
INSTANTIATE_TEST_SUITE_P(Gaps, CommitSweep, AllSlices());

// The frames are longer than a segment, and nothing that was not synced survives.
TEST_P(CommitSweep, Gap03_NoMarkerIsDurableBeforeItsData) {
  RunSweep({.rig = {.survival = Survival::kNothing},
            .fault = {.kind = Fault::Kind::kPowerCut},
            .before = Booted(1),
            .during = [](CrashRig& rig) {
              TestBlock block = WideBlock(std::string(90, 'w'));
              block.AddTransaction({{"large", std::string(20'000, 'x')}});
              return rig.Commit(block);
            }});
}

// Fails one of the marker's four operations. Returns the commit point that recovery settles on.
Version FailMarker(std::uint64_t seed, int operation, std::string_view effect) {
  SCOPED_TRACE(fmt::format("seed {}, operation {}, effect {}", seed, operation, effect));
  Version settled{};
  CrashRig::Run({.seed = seed}, [&](CrashRig& rig) {
    ASSERT_OK(Booted(1)(rig));
    Inject(rig, fmt::format("fail path=marker after={} effect={}", operation, effect));
    ASSERT_FALSE(rig.CommitBlocks(1).ok());
    EXPECT_FALSE(rig.engine().ReadAt(Version{2}).ok());
    if (seed % 2 == 0) rig.CutPower();
    ASSERT_OK(rig.Recover());
    settled = *rig.acknowledged();
    rig.CutPower();
    rig.RecoverAndCheck();
  });
  return settled;
}

TEST(CommitGaps, Gap04_AFailedMarkerWriteIsSettledByRecovery) {
  std::set<Version> outcomes;
  for (int operation = 0; operation < 4; ++operation) {
    for (const char* effect : {"none", "partial", "full"}) {
      for (std::uint64_t seed = 1; seed <= 4; ++seed) {
        outcomes.insert(FailMarker(seed + ExtraSeed(), operation, effect));
      }
    }
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(Version{1}, Version{2}));
}

TEST(CommitGaps, Gap05_NothingIsAcknowledgedBeforeItIsDurable) {
  CrashRig::Run({.seed = 1 + ExtraSeed(), .survival = Survival::kNothing}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot());
    for (int round = 0; round < 10; ++round) {
      // A vote waits for WaitSynced, so by then all 22 must keep the version.
      ASSERT_OK(RunAhead(rig, 1));
      rig.CutPower();
      ASSERT_OK(rig.Recover());
      for (const StoreRecovery& store : rig.engine().recovery_report().stores) {
        EXPECT_GT(store.cut_bytes, 0) << store.name;
      }

      // One sector may go bad as well, and must not uncommit anything.
      ASSERT_OK(rig.CommitBlocks(1));
      rig.CutPower();
      ASSERT_OK(rig.files().Remove(PathOf(fmt::format("marker.{}", round % 2))));
      ASSERT_NO_FATAL_FAILURE(rig.RecoverAndCheck());
    }
  });
}

void ExpectTipMatches(CrashRig& rig) {
  KeyValues keys;
  for (const std::string& key : rig.model().Keys()) keys[key];
  const EntryList sorted = ModelEntries(keys);
  ASSERT_OK(rig.engine().Prefetch(sorted.key_hashes));
  const Result<std::vector<Value>> values = rig.engine().ReadTip(sorted.key_hashes);
  ASSERT_OK(values);
  for (std::size_t i = 0; i < sorted.size(); ++i) {
    EXPECT_EQ((*values)[i], rig.model().Get(rig.model().tip(), sorted.keys[i]));
  }
}

TEST(CommitGaps, Gap06_NoCacheOutlivesARollback) {
  CrashRig::Run({.seed = 1 + ExtraSeed()}, [](CrashRig& rig) {
    ASSERT_OK(Booted(3)(rig));
    for (const char* failing : {"state_05", "metadata", "merkle"}) {
      // With no error the cache stays, and must lose just these versions.
      ASSERT_OK(RunAhead(rig, 2));
      ExpectTipMatches(rig);
      ASSERT_OK(rig.Recover());
      ExpectTipMatches(rig);

      ASSERT_OK(RunAhead(rig, 2));
      ExpectTipMatches(rig);
      ExpectEngineMatches(rig.engine(), rig.model());
      Inject(rig, fmt::format("fail store={} op=write times=forever", failing));
      ASSERT_FALSE(rig.Commit(WideBlock("failed")).ok());
      rig.disk().ClearFaults();

      ASSERT_OK(rig.Recover());
      ExpectTipMatches(rig);
      ASSERT_OK(rig.CommitBlocks(3));
      ExpectTipMatches(rig);
      rig.CheckContents();
    }
    rig.Stop();
    rig.RecoverAndCheck();
  });
}

}  // namespace
}  // namespace tallyfold
