// Gaps 7 to 12 of tests/faults/README.md: finding the commit point, and cutting back to it.

#include <algorithm>

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

struct RecoverySweep : SweepTest {
  static void InterruptFirstBoot(const std::function<void(CrashRig&)>& restart) {
    RunSweep({.rig = {.seed = 7},
              .fault = {.kind = Fault::Kind::kPowerCut},
              .during = Booted(0),
              .after = [&](CrashRig& rig) {
                rig.CutPower();
                ASSERT_OK(rig.Recover());
                if (!rig.acknowledged()) {
                  ASSERT_NO_FATAL_FAILURE(restart(rig));
                }
                rig.RecoverAndCheck();
              }});
  }
};
INSTANTIATE_TEST_SUITE_P(Gaps, RecoverySweep, AllSlices());

TEST_P(RecoverySweep, Gap07_AFirstBootRestartsWithTheSameGenesis) {
  InterruptFirstBoot([](CrashRig& rig) { ASSERT_OK(rig.Initialize()); });
}

TEST_P(RecoverySweep, Gap07_AFirstBootRestartsWithAnotherGenesis) {
  InterruptFirstBoot([](CrashRig& rig) {
    rig.Kill();
    if (rig.disk().tally().changes % 2 == 0) rig.engine_options().ledger = ModelSha256("another");
    rig.SetGenesis({{"m/ledger", "another"}, {"its only account", "1"}});
    ASSERT_OK(rig.Boot());
  });
}

TEST_P(RecoverySweep, Gap07_AFirstBootRestartsBySync) {
  InterruptFirstBoot([](CrashRig& rig) {
    CrashRig peer(rig.runtime(), {.seed = 70});
    ASSERT_OK(peer.Boot(2));
    const std::shared_ptr<const Snapshot> source = *peer.engine().ReadAt(Version{2});
    ASSERT_OK(rig.engine().BeginRestore({*peer.engine().committed(), *source->Frontier()}));
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const Prefix prefix = Prefix::Nth(shard, kShardBits);
      ASSERT_OK(rig.engine().WriteChunk(prefix, (*source->Export(prefix, 1 << 20))->entries));
    }
    ASSERT_OK(rig.engine().FinishRestore());
    rig.Expect(peer.model(), Version{2}, true);
  });
}

TEST(RecoveryGaps, Gap08_OneDamagedMarkerCopyCostsNothing) {
  CrashRig::Run({.seed = 1 + ExtraSeed()}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot(2));
    rig.Stop();
    for (const std::string& path : {PathOf("marker.0"), PathOf("marker.1")}) {
      // Every byte is tried against the choice of commit point, and a sample against all checks.
      const std::string whole = *ReadRawFile(rig.files(), path);
      for (std::size_t offset = 0; offset < whole.size(); ++offset) {
        std::string flipped = whole;
        flipped[offset] ^= static_cast<char>(1 << offset % 8);
        ASSERT_OK(WriteRawFile(rig.files(), path, flipped));
        const auto inspected = InspectDirectory(rig.engine_options(), rig.files(), rig.runtime());
        ASSERT_OK(inspected) << offset;
        ASSERT_EQ(inspected->committed->header, rig.model().header(*rig.acknowledged()));
      }
      for (int round = 0; round < 12; ++round) {
        if (round == 0) {
          ASSERT_OK(rig.files().Remove(path));
        }
        if (round == 1) {
          ASSERT_OK(WriteRawFile(rig.files(), path, std::string(whole.size(), 0)));
        }
        if (round == 2) {
          ASSERT_OK(WriteRawFile(rig.files(), path, whole));  // Stale by now.
        }
        if (round > 2) {
          ASSERT_OK(rig.disk().FlipStoredBit(path));
        }
        ASSERT_NO_FATAL_FAILURE(rig.RecoverAndCheck());
        rig.Stop();
      }
    }
  });
}

// Recovery must not touch the one good copy until the other is durable again, name and all.
TEST(RecoveryGaps, Gap08_TheLastGoodCopySurvivesACrashInRecovery) {
  CrashRig::Run({.seed = 8 + ExtraSeed()}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot(2));
    for (int round = 0; round < 400; ++round) {
      rig.CutPower();
      const std::string path = PathOf(fmt::format("marker.{}", round % 2));
      ASSERT_OK(round / 2 % 2 == 0 ? rig.files().Remove(path)
                                   : WriteRawFile(rig.files(), path, "x"));
      Inject(rig, fmt::format("power-cut path=marker op=write,sync after={}", round / 4 % 4));
      ASSERT_FALSE(rig.Recover().ok());
      ASSERT_OK(rig.Recover());
    }
    rig.RecoverAndCheck();
  });
}

TEST(RecoveryGaps, Gap08_WithNoMarkerTheDataIsLeftUntouched) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(rig.Boot(2));
    rig.Stop();
    const DiskImage whole = rig.Image();
    for (int pair = 0; pair < 9; ++pair) {
      RestoreImage(rig, whole);
      for (const auto& [path, how] :
           {std::pair{PathOf("marker.0"), pair % 3}, std::pair{PathOf("marker.1"), pair / 3}}) {
        std::string bytes = whole.at(path);
        bytes[100] ^= 1;
        if (how == 1) std::ranges::fill(bytes, 0);
        ASSERT_OK(how == 2 ? rig.files().Remove(path) : WriteRawFile(rig.files(), path, bytes));
      }
      ExpectHalt(rig, Code::kCorrupt, "marker");
    }
  });
}

TEST(RecoveryGaps, Gap09_ACommitStoppedAfterAnyNumberOfShardsIsCut) {
  for (std::size_t written = 0; written <= kShardCount; ++written) {
    SCOPED_TRACE(written);
    CrashRig::Run({.seed = 1 + ExtraSeed(), .survival = Survival::kEverything}, [&](CrashRig& rig) {
      rig.engine_options().threads = kStoreCount;
      ASSERT_OK(Booted(2)(rig));
      for (std::size_t shard = written; shard < kShardCount; ++shard) {
        Inject(rig, fmt::format("hold store={}", ShardName(shard)));
      }
      ASSERT_OK(rig.Prepare(WideBlock("abandoned")));
      rig.Settle();
      rig.CutPower();
      ASSERT_OK(rig.Recover());
      std::size_t cut = 0;
      for (const StoreRecovery& store : rig.engine().recovery_report().stores) {
        cut += store.name.starts_with("state_") && store.cut_bytes > 0;
      }
      EXPECT_EQ(cut, written);
      rig.RecoverAndCheck();
    });
  }
}

TEST(RecoveryGaps, Gap10_TheCutUndoesEveryKindOfRecord) {
  const std::string large(30'000, 'L');
  TestBlock kept{.hash = ModelSha256("kept")};
  kept.AddTransaction(
      {{"updated", "old"}, {"deleted", "old"}, {"recreated", "old"}, {"big", large}});
  TestBlock first{.hash = ModelSha256("first")};
  first.AddTransaction({{"created", large}, {"updated", ""}, {"deleted", {}}, {"recreated", {}}});
  first.AddTransaction({{"recreated", "new"}, {"fleeting", "new"}, {"big", "small"}});
  TestBlock second{.hash = ModelSha256("second")};
  second.AddTransaction({{"deleted", "back"}, {"fleeting", {}}, {"created", {}}, {"never", {}}});
  // It makes the model ask after the abandoned keys, without creating any.
  TestBlock probe{.hash = ModelSha256("probe")};
  probe.AddTransaction({{"created", {}}, {"fleeting", {}}, {"updated", "newer"}});

  for (const bool restart : {false, true}) {
    CrashRig::Run({.seed = 1 + ExtraSeed()}, [&](CrashRig& rig) {
      ASSERT_OK(rig.Boot());
      ASSERT_OK(rig.Commit(kept));
      ASSERT_OK(rig.Prepare(first));
      ASSERT_OK(rig.Prepare(second));
      ASSERT_OK(RunAhead(rig, 8));
      rig.Settle();
      if (restart) rig.Kill();
      ASSERT_OK(rig.Recover());
      rig.CheckContents();
      ASSERT_OK(rig.Commit(probe));
      rig.RecoverAndCheck();
    });
  }
}

TEST(RecoveryGaps, Gap11_AnUntidyTailIsNeverParsed) {
  for (std::uint64_t style = 0; style < 12; ++style) {
    SCOPED_TRACE(style);
    CrashRig::Run({.seed = 1 + style + ExtraSeed()}, [&](CrashRig& rig) {
      ASSERT_OK(Booted(3)(rig));
      const DiskImage committed = rig.Image();
      ASSERT_OK(RunAhead(rig, 4));
      rig.CutPower();

      std::mt19937_64 random(style);
      for (auto [path, bytes] : rig.Image()) {
        if (!path.ends_with(".log")) continue;
        const std::size_t kept = committed.contains(path) ? committed.at(path).size() : 0;
        if (kept == bytes.size()) continue;
        for (std::size_t i = kept; i < bytes.size(); ++i) {
          const bool hole = (i / 512 + style / 4) % 3 == 0;
          if (style % 4 == 0 || (style % 4 == 1 && hole)) bytes[i] = 0;
          if (style % 4 == 2) bytes[i] = static_cast<char>(random());
        }
        if (style % 4 == 3) bytes.resize(kept + random() % (bytes.size() - kept));
        const bool vanishes = kept == 0 && random() % 3 == 0;
        ASSERT_OK(vanishes ? rig.files().Remove(path) : WriteRawFile(rig.files(), path, bytes));
      }
      EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()));
      rig.RecoverAndCheck();
    });
  }
}

// Every first crash point is tried. The second and third are drawn, and may be kills.
TEST_P(RecoverySweep, Gap12_RecoveryMayCrashAgainAndAgain) {
  RunSweep({.rig = {.seed = 12},
            .fault = {.kind = Fault::Kind::kPowerCut},
            .before = Crashed(6),
            .during = &CrashRig::Recover,
            .after = [](CrashRig& rig) {
              std::mt19937_64 random(rig.disk().tally().changes);
              for (int depth = 2; depth <= 3; ++depth) {
                rig.Kill();
                Inject(rig, fmt::format("{} after={}", random() % 2 ? "kill" : "power-cut",
                                        random() % 120));
                const Status recovered = rig.Recover();
                ASSERT_TRUE(recovered.ok() || rig.disk().down()) << recovered.ToString();
              }
              rig.RecoverAndCheck();
            }});
}

// A cut that a killed run never synced looks complete to the next run, which must sync it anyway.
TEST_P(RecoverySweep, Gap12_AnUnsyncedCutCannotComeUndone) {
  RunSweep({.rig = {.seed = 12, .survival = Survival::kNothing},
            .fault = {.kind = Fault::Kind::kKill, .effect = Fault::Effect::kFull},
            .before = Crashed(2),
            .during = &CrashRig::Recover,
            .after = [](CrashRig& rig) {
              rig.Kill();
              ASSERT_OK(rig.Recover());
              rig.CutPower();
              ASSERT_OK(rig.Recover());
              for (const StoreRecovery& store : rig.engine().recovery_report().stores) {
                EXPECT_EQ(store.cut_bytes, 0) << store.name;
              }
              rig.RecoverAndCheck();
            }});
}

}  // namespace
}  // namespace tallyfold
