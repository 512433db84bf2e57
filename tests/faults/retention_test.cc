// Retention on a node whose old versions are only in sealed files.

#include <gtest/gtest-spi.h>

#include "disk/files.h"
#include "faults/cold_rig.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

const HistoryOptions kSmallHistory{
    .key_count = 24, .genesis_keys = 12, .max_transactions = 4, .large_value_bytes = 6000};

// Each round is four versions.
Status SealInRounds(CrashRig& rig, std::size_t rounds) {
  rig.engine_options().tuning.logged_versions = 0;
  if (!rig.is_open()) TF_TRY(rig.Boot());
  for (std::size_t round = 0; round < rounds; ++round) {
    TF_TRY(rig.CommitBlocks(4));
    TF_TRY(rig.engine().Compact());
    rig.Settle();
  }
  return {};
}

std::uint64_t BytesUnder(CrashRig& rig, const std::string& folder, std::string_view part = {}) {
  std::uint64_t bytes = 0;
  const std::vector<std::string> paths = *ListFiles(rig.files(), folder);
  for (const std::string& path : paths) {
    if (path.find(part) != path.npos)
      bytes += *(*rig.files().Open(path, OpenMode::kRead))->OwnedBytes();
  }
  return bytes;
}

TestBlock NoisyBlock(CrashRig& rig) {
  TestBlock block{.hash = ModelSha256(std::to_string(rig.runtime().Random()))};
  for (std::size_t i = 0; i < 24; ++i) {
    std::string value(4000, '\0');
    for (char& byte : value) byte = static_cast<char>(rig.runtime().Random());
    const std::string key = RandomHistory::Key(i);
    block.AddTransaction({{key, value}}, key);
  }
  return block;
}

TEST(Retention, FilesGoAndEveryKeptVersionStaysThoughTheLogsEndFarAboveTheFloor) {
  CrashRig::Run({.history = kSmallHistory, .retained_versions = 13}, [](CrashRig& rig) {
    rig.engine_options().tuning.stack_bytes = 24 << 10;
    ASSERT_OK(SealInRounds(rig, 6));
    const std::uint64_t files = rig.engine().statistics().sealed.files;
    ASSERT_OK(SealInRounds(rig, 12));
    EXPECT_GE(rig.engine().floor(), Version{57});
    EXPECT_LT(rig.engine().statistics().sealed.files, files * 3 / 2);
    rig.CutPower();
    rig.RecoverAndCheck();
  });
}

TEST(Retention, AFloorThatOvertakesSealingLosesNoKeyThatOnlyATableHolds) {
  CrashRig::Run({.history = kSmallHistory, .retained_versions = 13}, [](CrashRig& rig) {
    ASSERT_OK(SealInRounds(rig, 3));
    Inject(rig, "fail error=full path=/base_ op=write times=forever");
    ASSERT_OK(Commits(20)(rig));
    rig.runtime().Sleep(3min);
    ExpectEngineMatches(rig.engine(), rig.model());
    rig.RecoverAndCheck();
    ASSERT_OK(SealInRounds(rig, 2));
    rig.CheckContents();
  });
}

TEST(Retention, ALeaseHoldsASealedVersion) {
  CrashRig::Run({.history = kSmallHistory, .retained_versions = 9}, [](CrashRig& rig) {
    ASSERT_OK(SealInRounds(rig, 2));
    auto lease = (*rig.engine().ReadAt(Version{3}))->Lease();
    ASSERT_OK(lease);
    ASSERT_OK(SealInRounds(rig, 3));
    EXPECT_EQ(rig.engine().floor(), Version{3});
    rig.CheckContents();
    lease->reset();
    rig.Settle();
    EXPECT_EQ(rig.engine().floor(), Version{12});
  });
}

TEST(Retention, ASizeKeepsAboutThatMuchHistory) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    constexpr std::uint64_t kLimitBytes = 6 << 20;
    rig.engine_options().retained_bytes = kLimitBytes;
    ASSERT_OK(SealInRounds(rig, 0));
    constexpr std::uint64_t kStateBytes = 24 * 4000;
    const std::uint64_t first_base_bytes = BytesUnder(rig, CrashRig::kDirectory, "/base_");
    for (int version = 1; version <= 64; ++version) {
      ASSERT_OK(rig.Commit(NoisyBlock(rig)));
      if (version % 2 == 0) {
        ASSERT_OK(rig.engine().Compact());
      }
      rig.Settle();
      // Bases so small are mostly parity and padding, so the state counts at its plain size.
      const std::uint64_t base_bytes = BytesUnder(rig, CrashRig::kDirectory, "/base_");
      EXPECT_LT(base_bytes, first_base_bytes + kStateBytes) << version;
      const std::uint64_t bytes = BytesUnder(rig, CrashRig::kDirectory) - base_bytes + kStateBytes;
      EXPECT_LT(bytes, kLimitBytes * 4 / 3) << version;
      EXPECT_TRUE(rig.engine().floor() == Version{0} || bytes > kLimitBytes * 2 / 3) << version;
    }
    EXPECT_GT(rig.engine().floor(), Version{32});
    rig.CheckContents();
  });
}

TEST(Retention, ASizeSparesLogsThatWillFitOnceTheyAreSealed) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    constexpr std::uint64_t kLimitBytes = 1 << 20;
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    ASSERT_OK(SealInRounds(rig, 0));
    while (rig.engine().statistics().disk_bytes < 2 * kLimitBytes) ASSERT_OK(rig.CommitBlocks(8));
    rig.Stop();
    rig.engine_options().retained_bytes = kLimitBytes;
    ASSERT_OK(rig.Recover());
    rig.Settle();
    ASSERT_OK(SealInRounds(rig, 1));
    EXPECT_EQ(rig.engine().floor(), Version{0});
  });
}

// It seals into almost nothing.
TestBlock PlainBlock(int number, std::size_t value_bytes) {
  TestBlock block{.hash = ModelSha256(std::to_string(number))};
  for (std::size_t i = 0; i < 24; ++i) {
    const std::string key = RandomHistory::Key(i);
    block.AddTransaction({{key, std::to_string(number) + std::string(value_bytes, 'x')}}, key);
  }
  return block;
}

// Leaves a stopped engine no more room than it has, fills that, and retries as a node would.
Status FreeFullDisk(CrashRig& rig) {
  TF_TRY(rig.disk().SetQuota({.bytes = rig.disk().Usage()->bytes}));
  TF_TRY(rig.Recover());
  Status committed = rig.CommitBlocks(300);
  EXPECT_TRUE(HasCode(committed, Code::kDiskFull));
  for (int tries = 0; tries < 4 && !committed.ok(); ++tries) {
    TF_TRY(rig.Recover());
    rig.runtime().Sleep(20s);
    committed = rig.CommitBlocks(1);
  }
  return committed;
}

TEST(Retention, ASizeOnAFullDiskSparesThemToo) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    constexpr std::uint64_t kLimitBytes = 1 << 20;
    EngineOptions& options = rig.engine_options();
    options.memory_bytes = 256 << 20;
    options.tuning.segment_bytes = 1 << 20;
    options.tuning.seal_interval_ms = UINT32_MAX;
    ASSERT_OK(SealInRounds(rig, 0));
    while (rig.engine().statistics().disk_bytes < 6 * kLimitBytes) ASSERT_OK(rig.CommitBlocks(8));
    rig.Stop();
    options.retained_bytes = kLimitBytes;
    ASSERT_OK(FreeFullDisk(rig));
    EXPECT_EQ(rig.engine().floor(), Version{0});
    rig.RecoverAndCheck();
  });
}

// Version 1 is too large for the sealer's own memory. Gives the count of loans to seal it.
int FillDiskBehindALargeVersion(CrashRig& rig, std::uint64_t logged_versions) {
  EngineOptions& options = rig.engine_options();
  options.memory_bytes = 256 << 20;
  options.tuning.segment_bytes = 1 << 20;
  options.tuning.seal_interval_ms = UINT32_MAX;
  const auto loans = std::make_shared<int>();
  options.lend = [loans](const MemoryNeed&) {
    ++*loans;
    return std::make_unique<Pin>();
  };
  EXPECT_OK(SealInRounds(rig, 0));
  EXPECT_OK(rig.Commit(PlainBlock(0, 200'000)));
  EXPECT_OK(rig.CommitBlocks(8));
  rig.Stop();
  options.retained_bytes = 2 << 20;
  options.tuning.logged_versions = logged_versions;
  std::ignore = FreeFullDisk(rig);
  return *loans;
}

TEST(Retention, ASizeOnAFullDiskDoesNotPutOffSealingALargeVersion) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    EXPECT_GT(FillDiskBehindALargeVersion(rig, 0), 0);
    EXPECT_OK(rig.CommitBlocks(1));
    EXPECT_EQ(rig.engine().floor(), Version{0});
  });
}

TEST(Retention, AFullDiskIsNotSpentOnSealingALargeVersionThatTheLogsKeep) {
  CrashRig::Run({.history = kSmallHistory},
                [](CrashRig& rig) { EXPECT_EQ(FillDiskBehindALargeVersion(rig, 64), 0); });
}

TEST(Retention, AWindowThatIsSetOnADiskFullOfLogsFreesIt) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    EngineOptions& options = rig.engine_options();
    options.memory_bytes = 256 << 20;
    options.tuning.segment_bytes = 256 << 20;
    options.tuning.seal_interval_ms = UINT32_MAX;
    ASSERT_OK(SealInRounds(rig, 0));
    for (int number = 0; number < 150; ++number) ASSERT_OK(rig.Commit(PlainBlock(number, 4000)));
    rig.Stop();
    options.retained_versions = 60;
    options.tuning.seal_interval_ms = 5000;
    ASSERT_OK(FreeFullDisk(rig));
    rig.CutPower();
    rig.RecoverAndCheck();
  });
}

TEST(Retention, ASizeLeavesOutTheSnapshotsOfTheCurrentState) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    ASSERT_OK(SealInRounds(rig, 0));
    for (int version = 1; version <= 2; ++version) ASSERT_OK(rig.Commit(NoisyBlock(rig)));
    ASSERT_OK(rig.engine().Compact());
    const std::uint64_t history_bytes = rig.engine().statistics().sealed.disk_bytes;
    rig.Stop();
    rig.engine_options().retained_bytes = history_bytes;
    rig.engine_options().tuning.stack_bytes = 1;
    ASSERT_OK(rig.Recover());
    rig.Settle();
    EXPECT_GT(rig.engine().statistics().sealed.disk_bytes, history_bytes);
    EXPECT_EQ(rig.engine().floor(), Version{0});
  });
}

TEST(Retention, ASizeKeepsSmallVersionsThatShareAFileWithLargeOnes) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    ASSERT_OK(SealInRounds(rig, 0));
    for (int version = 1; version <= 12; ++version) ASSERT_OK(rig.Commit(NoisyBlock(rig)));
    ASSERT_OK(rig.CommitBlocks(20));
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    rig.engine_options().retained_bytes = 1 << 20;
    ASSERT_OK(rig.Recover());
    rig.Settle();
    EXPECT_GT(rig.engine().floor(), Version{0});
    EXPECT_LE(rig.engine().floor(), Version{13});
  });
}

TEST(Retention, ASizeThatIsSetLaterFreesAFullDiskOfSealedFilesOrOfOneLargeSegment) {
  for (const bool is_sealed : {true, false}) {
    CrashRig::Run({.history = kSmallHistory}, [&](CrashRig& rig) {
      Tuning& tuning = rig.engine_options().tuning;
      tuning.segment_bytes = 256 << 20;
      tuning.seal_interval_ms = UINT32_MAX;
      ASSERT_OK(SealInRounds(rig, 0));
      for (int version = 1; version <= 18; ++version) {
        ASSERT_OK(rig.Commit(NoisyBlock(rig)));
        if (is_sealed && version % 2 == 0) {
          ASSERT_OK(rig.engine().Compact());
        }
      }
      rig.Settle();
      Inject(rig, "full");
      ASSERT_TRUE(HasCode(rig.Commit(NoisyBlock(rig)), Code::kDiskFull));
      const std::uint64_t full_bytes = BytesUnder(rig, CrashRig::kDirectory);
      rig.Kill();
      Inject(rig, "full");
      tuning.segment_bytes = 64 << 10;
      rig.engine_options().retained_bytes = 2 << 20;
      ASSERT_OK(rig.Recover());
      for (int tries = 0; !rig.Commit(NoisyBlock(rig)).ok(); ++tries) {
        ASSERT_LT(tries, 3);
        ASSERT_OK(rig.Recover());
        rig.runtime().Sleep(20s);
      }
      rig.Settle();
      EXPECT_LT(BytesUnder(rig, CrashRig::kDirectory), full_bytes * 3 / 4);
      rig.RecoverAndCheck();
    });
  }
}

class RetentionSweep : public SweepTest {
 protected:
  // One stride of the floor into the second of two sealed ranges.
  static void Run(Fault fault) {
    RunSweep({.rig = {.history = {.key_count = 8,
                                  .genesis_keys = 4,
                                  .max_transactions = 2,
                                  .large_value_bytes = 6000},
                      .retained_versions = 9},
              .fault = std::move(fault),
              .before = [](CrashRig& rig) -> Status {
                TF_TRY(SealInRounds(rig, 2));
                rig.Stop();
                rig.engine_options().retained_versions = 3;
                return {};
              },
              .during = [](CrashRig& rig) -> Status {
                TF_TRY(rig.Open());
                rig.Settle();
                return {};
              },
              .after =
                  [](CrashRig& rig) {
                    if (!rig.disk().down()) rig.disk().ClearFaults();
                    ASSERT_OK(rig.Recover());
                    rig.CheckContents();
                    EXPECT_EQ(rig.engine().floor(), Version{6});
                    EXPECT_LE(rig.engine().statistics().sealed.files, 1 + 2 * kShardCount);
                  }});
  }
};

TEST_P(RetentionSweep, PowerCuts) { Run({.kind = Fault::Kind::kPowerCut}); }
TEST_P(RetentionSweep, Failures) { Run({.kind = Fault::Kind::kFail}); }

INSTANTIATE_TEST_SUITE_P(, RetentionSweep, AllSlices());

// The logs began with large segments, and one shard is on a volume that has its own reserve.
class FreeingSweep : public SweepTest {
 protected:
  static void Run(Fault fault) {
    Quota quota;
    const auto commit = [&](CrashRig& rig) -> Status {
      Status status = rig.disk().SetQuota(quota);
      for (int tries = 0; tries < 4 && !rig.disk().down(); ++tries) {
        TF_TRY(rig.Recover());
        rig.Settle();
        status = rig.CommitBlocks(1);
        if (status.ok()) break;
      }
      return status;
    };
    const auto fill = [&](CrashRig& rig) -> Status {
      rig.engine_options().tuning.segment_bytes = 256 << 20;
      rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
      TF_TRY(rig.Boot());
      for (int version = 1; version <= 6; ++version) TF_TRY(rig.Commit(NoisyBlock(rig)));
      rig.Stop();
      // As a crash leaves it once it has been lent.
      TF_ASSIGN(const auto reserve, rig.files().Open(PathOf("state_02/reserve"), OpenMode::kWrite));
      quota.bytes = rig.disk().Usage()->bytes;
      rig.engine_options().tuning.segment_bytes = 128 << 10;
      rig.engine_options().retained_versions = 1;
      return reserve->Truncate(0);
    };
    RunSweep({.rig = {.history = kSmallHistory, .own_volume = PathOf("state_02")},
              .fault = std::move(fault),
              .before = fill,
              .during = [&](CrashRig& rig) -> Status {
                TF_TRY(rig.disk().SetQuota(quota));
                TF_TRY(rig.Open());
                rig.Settle();
                return {};
              },
              .after =
                  [&](CrashRig& rig) {
                    rig.Kill();
                    ASSERT_OK(commit(rig));
                    rig.Settle();
                    rig.CheckContents();
                    EXPECT_LT(rig.disk().Usage()->bytes, *quota.bytes * 3 / 4);
                    EXPECT_FALSE(ReadRawFile(rig.files(), PathOf("state_02/reserve"))->empty());
                  }});
  }
};

TEST_P(FreeingSweep, PowerCuts) { Run({.kind = Fault::Kind::kPowerCut}); }
TEST_P(FreeingSweep, Failures) { Run({.kind = Fault::Kind::kFail}); }

INSTANTIATE_TEST_SUITE_P(, FreeingSweep, AllSlices());

// Known issue: A read that hangs stops pruning
TEST(Retention, GoesOnBesideAReadOfASealedFileThatHangs) {
  CrashRig::Run({.history = kSmallHistory, .retained_versions = 13}, [](CrashRig& rig) {
    ASSERT_OK(SealInRounds(rig, 2));
    const std::vector<std::string> paths = *ListFiles(rig.files(), PathOf("transactions"));
    for (const std::string& path : paths) {
      if (!path.ends_with(".sealed")) continue;
      rig.disk().Inject(
          {.kind = Fault::Kind::kHold, .operations = Operations::kRead, .path = path});
    }
    const auto commit_and_rest = [&] {
      for (int round = 0; round < 10; ++round) {
        ASSERT_OK(rig.CommitBlocks(4));
        rig.runtime().Sleep(1min);
      }
    };
    commit_and_rest();
    EXPECT_GT(rig.disk().tally().held, 0);
    EXPECT_NONFATAL_FAILURE(EXPECT_GT(rig.engine().floor(), Version{20}), "floor");
    rig.disk().Release();
    commit_and_rest();
    EXPECT_GT(rig.engine().floor(), Version{20});
  });
}

// Known issue: A size that is set late is passed for a long time
TEST(Retention, ASizeThatIsSetAfterMergesStillBoundsTheFiles) {
  CrashRig::Run({.history = kSmallHistory}, [](CrashRig& rig) {
    constexpr std::uint64_t kLimitBytes = 1 << 20;
    ASSERT_OK(SealInRounds(rig, 0));
    for (int version = 1; version <= 64; ++version) ASSERT_OK(rig.Commit(NoisyBlock(rig)));
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    rig.engine_options().retained_bytes = kLimitBytes;
    ASSERT_OK(rig.Recover());
    rig.runtime().Sleep(10min);
    const std::uint64_t sealed_bytes = rig.engine().statistics().sealed.disk_bytes;
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(sealed_bytes, 2 * kLimitBytes), "sealed_bytes");
    rig.CheckContents();
  });
}

// Known issue: A full copy-on-write cold volume is not pruned
TEST(Retention, FreesAColdVolumeThatTakesNoWriteAtAll) {
  cold_rig::RunWithColdFiles([](CrashRig& rig) {
    const auto cold_bytes = [&] { return BytesUnder(rig, cold_rig::kCold); };
    rig.Stop();
    const std::uint64_t full_bytes = cold_bytes();
    rig.engine_options().retained_versions = 2;
    rig.disk().Inject({.operations = Operations::kWrite,
                       .path = cold_rig::kCold,
                       .times = Fault::kForever,
                       .effect = Fault::Effect::kNone,
                       .error = Code::kDiskFull});
    ASSERT_OK(rig.Open());
    for (int round = 0; round < 3; ++round) {
      ASSERT_OK(rig.CommitBlocks(2));
      rig.runtime().Sleep(20s);
    }
    ASSERT_GT(rig.engine().floor(), Version{12});
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(cold_bytes(), full_bytes / 2), "cold_bytes");
    rig.disk().ClearFaults();
    rig.runtime().Sleep(3min);
    EXPECT_LT(cold_bytes(), full_bytes / 2);
  });
}

}  // namespace
}  // namespace tallyfold
