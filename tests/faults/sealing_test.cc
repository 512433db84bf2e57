// Sealed files give the answers that the logs give, and nothing that befalls them costs a read.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/horizons.h"
#include "faults/scenarios.h"
#include "sealed/table/table.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;
using Paths = std::vector<std::string>;

constexpr std::uint32_t kSoon = 5'000;
constexpr std::uint32_t kNever = UINT32_MAX;
constexpr std::uint64_t kPipelineBytes = 256 << 10;

SealedStatistics SealedOf(CrashRig& rig) { return rig.engine().statistics().sealed; }

std::string Noise(std::size_t bytes) {
  std::string noise(bytes, 0);
  std::ranges::generate(noise, std::mt19937(1));
  return noise;
}

Step SealedAfter(std::size_t versions) {
  return [versions](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = kSoon;
    return Booted(versions)(rig);
  };
}

// A restart also takes the recent versions out of memory.
void Restart(CrashRig& rig, std::uint32_t seal_interval_ms = kSoon) {
  rig.CutPower();
  rig.engine_options().tuning.seal_interval_ms = seal_interval_ms;
  ASSERT_OK(rig.Recover());
}

struct Answers {
  std::vector<std::vector<Value>> values;
  std::vector<std::vector<Snapshot::Change>> changes;
  std::vector<StoredTransaction> transactions;
  std::vector<std::vector<Hash>> proofs_of_writes;
  friend bool operator==(const Answers&, const Answers&) = default;
};

// Every lookup that sealed files can serve, for every key at every retained version.
Answers AskEverything(CrashRig& rig) {
  std::vector<std::string> names = rig.model().Keys();
  names.insert(names.end(), {"never written", names.front()});
  const std::vector<std::string_view> keys(names.begin(), names.end());
  Answers answers;
  for (Version at = *rig.engine().floor(); at <= rig.model().tip(); at = Next(at)) {
    const auto snapshot = *rig.engine().ReadAt(at);
    const std::vector<Value>& values = answers.values.emplace_back(*snapshot->Get(keys));
    EXPECT_TRUE(*snapshot->Peek(keys) == values);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      EXPECT_TRUE(values[i] == rig.model().Get(at, keys[i])) << keys[i] << " at " << Number(at);
      answers.changes.push_back(*snapshot->Changes(keys[i], (i + Number(at)) % 3));
      answers.changes.push_back(*snapshot->Changes(keys[i], 1000));
      if (i % 8 == Number(at) % 8)
        answers.proofs_of_writes.push_back(snapshot->Writes(keys[i], {})->between);
    }
    for (std::size_t index = 0; index < snapshot->transaction_count(); ++index) {
      answers.transactions.push_back(*snapshot->RecordsOf(index));
    }
  }
  return answers;
}

// Everything is sealed, and the folders hold the catalog's files and no others.
void ExpectWhollySealed(CrashRig& rig, std::uint64_t strays = 0) {
  rig.Settle();
  const SealedStatistics sealed = SealedOf(rig);
  EXPECT_EQ(sealed.point, rig.model().tip());
  EXPECT_EQ(sealed.stray_files, strays);
  EXPECT_EQ(PathsWith(rig, ".sealed").size(), sealed.files + strays);
  EXPECT_EQ(PathsWith(rig, ".sealed.new"), Paths());
  EXPECT_EQ(PathsWith(rig, "catalog-").size(), 2);
  const auto verified = VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime());
  ASSERT_OK(verified);
  EXPECT_EQ(verified->damaged_sealed_files, 0);
}

void Spoil(CrashRig& rig, const std::string& path, std::size_t sectors) {
  std::string bytes = *ReadRawFile(rig.files(), path);
  for (std::size_t i = 0; i < sectors; ++i) bytes.at(i * (kPageBytes + 1)) ^= 1;
  ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
}

// Gives a table another first value, with good checksums, as if memory had flipped before them.
void Forge(CrashRig& rig, const std::string& path) {
  const sealed::Identity identity = *sealed::IdentityOf(*PathBelow(ParentOf(path), path));
  sealed::Compressor compressor;
  const sealed::Table table =
      *sealed::Table::Open(rig.files(), {ParentOf(path), identity}, compressor);
  const sealed::Address scratch{CrashRig::kDirectory, identity};
  auto writer = *sealed::TableWriter::Create(rig.files(), scratch, table.description(), compressor);
  sealed::TableCursor cursor(table);
  ASSERT_TRUE(*cursor.SeekFirst());
  ASSERT_OK(writer.Add({cursor.entry().position, cursor.entry().key, "flipped"}));
  while (*cursor.Next()) ASSERT_OK(writer.Add(cursor.entry()));
  ASSERT_OK(writer.Finish());
  ASSERT_OK(WriteRawFile(rig.files(), path, *ReadRawFile(rig.files(), DraftOf(scratch.path()))));
  ASSERT_OK(RemoveFile(rig.files(), DraftOf(scratch.path())));
}

TEST(Sealing, EveryLookupIsTheSameBeforeAndAfterSealingAndMerging) {
  for (const std::optional<std::uint64_t> retained : {std::optional<std::uint64_t>(), {16}}) {
    const HistoryOptions history{
        .key_count = 40, .genesis_keys = 20, .max_transactions = 6, .large_value_bytes = 6000};
    CrashRig::Run({.history = history, .retained_versions = retained}, [&](CrashRig& rig) {
      CrashRig unsealed(rig.runtime(), rig.options());
      unsealed.engine_options().tuning.seal_interval_ms = kNever;
      ASSERT_OK(SealedAfter(0)(rig));
      for (std::size_t round = 1; round <= 20; ++round) {
        for (std::size_t i = 0; i <= round % 3; ++i) {
          ASSERT_OK(rig.CommitBlocks(1));
          ASSERT_OK(Follow(unsealed, rig.model(), rig.model().tip()));
          // Each floor then moves at the same versions.
          if (retained) rig.runtime().Sleep(2s);
        }
        rig.Settle();
        if (round % 5 != 0) continue;
        Restart(rig);
        ExpectWhollySealed(rig);
        ASSERT_EQ(rig.engine().floor(), unsealed.engine().floor());
        const Answers answers = AskEverything(rig);
        EXPECT_TRUE(answers == AskEverything(unsealed));
        EXPECT_GT(SealedOf(rig).reads, answers.changes.size());
        EXPECT_EQ(SealedOf(unsealed).files, 0);
      }
      EXPECT_LT(PathsWith(rig, ".sealed", PathOf("transactions")).size(), 16);
      EXPECT_TRUE(retained || SealedOf(rig).files < 4 * kShardCount);
    });
  }
}

TEST(Sealing, OldValuesNeedNeitherPagesNorTheShardsLogs) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(SealedAfter(80)(rig));
    const std::vector<std::string> names = rig.model().Keys();
    const auto snapshot = *rig.engine().ReadAt(Version{5});
    rig.observe = [](Operations, const std::string& path) {
      EXPECT_THAT(path, testing::ContainsRegex("sealed|base"));
    };
    ASSERT_OK(snapshot->Get(std::vector<std::string_view>(names.begin(), names.end())));
    EXPECT_EQ(SealedOf(rig).reads, names.size());
  });
}

TEST(Sealing, AReadNeverHoldsItsNeighboursLargeValue) {
  constexpr std::size_t kLargeBytes = 100'000;
  const std::string noise = Noise(kLargeBytes);
  const std::string key = "small";
  std::string neighbour = "large";
  while (ShardOf(ModelSha256(neighbour)) != ShardOf(ModelSha256(key)) ||
         ModelSha256(neighbour) < ModelSha256(key)) {
    neighbour += '.';
  }
  for (const std::string& value : {std::string("short"), std::string(kLargeBytes, 'z'), noise}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      ASSERT_OK(SealedAfter(0)(rig));
      TestBlock block;
      block.AddTransaction({{key, "1"}, {neighbour, value}});
      ASSERT_OK(rig.Commit(block));
      rig.Settle();
      ASSERT_OK(Commits(2)(rig));
      Restart(rig);
      ExpectWhollySealed(rig);
      const auto snapshot = *rig.engine().ReadAt(Version{2});
      std::uint64_t before_bytes = rig.files().counters().read_bytes;
      const auto expect_small_read = [&] {
        const std::uint64_t bytes = rig.files().counters().read_bytes;
        EXPECT_LT(bytes - std::exchange(before_bytes, bytes), kLargeBytes / 2);
      };
      EXPECT_EQ(snapshot->Peek(std::vector<std::string_view>{key})->front(), "1");
      expect_small_read();
      EXPECT_EQ(snapshot->Changes(key, 5)->size(), 1);
      expect_small_read();
      EXPECT_EQ(SealedOf(rig).reads, 2);
      EXPECT_EQ(snapshot->Get(std::vector<std::string_view>{key})->front(), "1");
      expect_small_read();
    });
  }
}

TEST(Sealing, ABacklogIsSealedInBoundedStepsWhileCommitsGoOn) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = kNever;
    ASSERT_OK(rig.Boot());
    for (char fill = 'a'; fill < 'm'; ++fill)
      ASSERT_OK(rig.Commit(WideBlock(std::string(1000, fill))));
    Restart(rig);
    rig.disk().Inject(
        {.kind = Kind::kHold, .operations = Operations::kSync, .path = ".sealed", .after = 20});
    rig.Settle();
    ASSERT_EQ(rig.disk().tally().held, 1);
    EXPECT_GT(SealedOf(rig).point, Version{0});
    EXPECT_LT(SealedOf(rig).point, Version{6});
    ASSERT_OK(rig.CommitBlocks(3));
    rig.disk().Release();
    ExpectWhollySealed(rig);
  });
}

TEST(Sealing, LongLogsDoNotWaitForAnIntervalAfterAStart) {
  CrashRig::Run({.sector_bytes = 4096}, [](CrashRig& rig) {
    rig.engine_options().tuning = {};
    rig.engine_options().memory_bytes = 1 << 30;
    ASSERT_OK(rig.Boot());
    Inject(rig, "fail op=create path=.sealed times=forever");
    const std::string noise = Noise(2 << 20);
    TestBlock block;
    block.AddTransaction({}, noise);
    while (SealedOf(rig).log_bytes < kLongLogsBytes) {
      ASSERT_OK(rig.engine().Commit(*rig.engine().Prepare(block.Executed()), ""));
    }
    ASSERT_EQ(SealedOf(rig).point, std::nullopt);
    rig.Stop();
    ASSERT_OK(rig.Open());
    const Time opened_at = rig.runtime().Now();
    while (PathsWith(rig, ".sealed").empty()) rig.runtime().Sleep(1ms);
    EXPECT_LT(rig.runtime().Now() - opened_at, 5s);
  });
}

TEST(Sealing, APressedSealerKeepsAStackWithinItsMemory) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().tuning = {};
    rig.engine_options().memory_bytes = 32 << 20;
    ASSERT_OK(rig.Boot());
    const std::string noise = Noise(200'000);
    TestBlock block;
    block.AddTransaction({{"key", noise}});
    for (int i = 0; i < 40; ++i) ASSERT_OK(rig.Commit(block));
    rig.runtime().Sleep(10s);
    ASSERT_GT(SealedOf(rig).point, Version{30});
    const auto files_of = [&](std::size_t shard) {
      return PathsWith(rig, ".sealed", PathOf(ShardName(shard))).size();
    };
    // The other shard's tables are empty, so their merges still wait.
    const std::size_t shard = ShardOf(ModelSha256("key"));
    EXPECT_LT(files_of(shard), files_of(shard ^ 1));
  });
}

TEST(Sealing, WorkersShareABacklogAsFarAsMemoryAllowsAndOutlastFaults) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().threads = 16;
    rig.engine_options().memory_bytes = 384 << 20;
    rig.engine_options().tuning.segment_bytes = 1 << 20;
    rig.engine_options().tuning.seal_interval_ms = kNever;
    ASSERT_OK(rig.Boot());
    for (char fill = 'a'; fill <= 'v'; ++fill) {
      TestBlock block;
      for (int key = 0; key < 120; ++key) {
        block.AddTransaction({{std::to_string(key), std::string(8000, fill)}});
      }
      ASSERT_OK(rig.Commit(block));
    }
    // The first range after a start finds the backlog, and the second has workers.
    Restart(rig);
    ASSERT_EQ(SealedOf(rig).point, std::nullopt);
    while (!SealedOf(rig).point) rig.runtime().Sleep(1ms);
    const CommitPoint first = SealedOf(rig).point;
    rig.disk().Inject({.kind = Kind::kHold,
                       .operations = Operations::kSync,
                       .path = ".sealed",
                       .after = 1,
                       .times = kShardCount});
    rig.Settle();
    EXPECT_EQ(rig.disk().tally().held, 3);
    ASSERT_OK(rig.CommitBlocks(3));
    rig.disk().ClearFaults();
    Inject(rig, "fail op=write path=.sealed times=forever");
    rig.disk().Release();
    rig.runtime().Sleep(1s);
    EXPECT_EQ(SealedOf(rig).point, first);
    rig.disk().ClearFaults();
    Restart(rig);
    ExpectWhollySealed(rig);
    Restart(rig);
    const std::string_view key = "77";
    for (Version at{1}; at <= rig.model().tip(); at = Next(at)) {
      EXPECT_TRUE((*rig.engine().ReadAt(at))->Get({&key, 1})->front() == rig.model().Get(at, key));
    }
  });
}

TEST(Sealing, WriteSetsThatAreNotTheUpdatesAreNeverBelieved) {
  const auto write = [](std::string_view key, std::optional<std::string_view> value) {
    std::string write_set;
    AppendWrite(write_set, key, value);
    return write_set;
  };
  const std::string truth = write("a", "2");
  for (const std::string& write_set :
       {std::string(), std::string("\x09no write set"), write("a", "9"),
        truth + write("b", std::nullopt), truth + write("c", "9")}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      rig.SetGenesis({{"a", "0"}, {"b", "0"}});
      ASSERT_OK(SealedAfter(0)(rig));
      for (int number = 1; number <= 70; ++number) {
        BlockBuilder builder;
        builder.Put("a", std::to_string(number));
        builder.AddTransaction("transaction");
        ExecutedBlock block = builder.Build({});
        ByteList arbitrary;
        arbitrary.Add(write_set);
        if (number == 2) block.write_sets = &arbitrary;
        ASSERT_OK(rig.engine().Commit(*rig.engine().Prepare(block), ""));
      }
      rig.Settle();
      EXPECT_EQ(SealedOf(rig).point, Version{1});
      for (const std::uint64_t number : {1, 2, 3}) {
        const std::vector<std::string_view> keys = {"a", "b", "c"};
        EXPECT_EQ(*(*rig.engine().ReadAt(Version{number}))->Get(keys),
                  (std::vector<Value>{std::to_string(number), "0", std::nullopt}));
      }
    });
  }
}

TEST(Sealing, ADamagedOrLostFileCostsNoReadAndIsMadeAgain) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(SealedAfter(4)(rig));
    ASSERT_OK(Commits(2)(rig));
    const Answers answers = AskEverything(rig);
    for (const std::size_t bad_sectors : {1, 3, 0}) {
      rig.Stop();
      const Paths before = PathsWith(rig, ".sealed");
      for (std::size_t i = 0; i < before.size(); i += 2) {
        Spoil(rig, before[i], bad_sectors);
        if (bad_sectors == 0) {
          ASSERT_OK(RemoveFile(rig.files(), before[i]));
        }
      }
      EXPECT_EQ(
          VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime())->damaged_sealed_files,
          (before.size() + 1) / 2);
      Restart(rig);
      EXPECT_TRUE(AskEverything(rig) == answers);
      ExpectWhollySealed(rig);
      EXPECT_EQ(PathsWith(rig, ".sealed") == before, bad_sectors == 1);
      EXPECT_TRUE(AskEverything(rig) == answers);
      EXPECT_TRUE(rig.engine().statistics().damage.empty());
    }
  });
}

TEST(Sealing, TablesAfterAGapNeverLeadToTheBase) {
  CrashRig::Run({.retained_versions = 7}, [](CrashRig& rig) {
    ASSERT_OK(SealedAfter(0)(rig));
    ASSERT_OK(rig.Commit(WideBlock("lost", 40)));
    rig.Settle();
    const Paths oldest = PathsWith(rig, ".sealed");
    ASSERT_OK(Commits(3)(rig));
    const Answers answers = AskEverything(rig);
    rig.Stop();
    for (const std::string& path : oldest) ASSERT_OK(RemoveFile(rig.files(), path));
    Restart(rig, kNever);
    rig.Settle();
    EXPECT_EQ(SealedOf(rig).point, std::nullopt);
    EXPECT_TRUE(AskEverything(rig) == answers);
    EXPECT_GT(SealedOf(rig).reads, 0);
    Restart(rig);
    ExpectWhollySealed(rig);
  });
}

TEST(Sealing, TheScrubMendsASectorAndACopyOfTheCatalog) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().scrub_bytes_per_second = 4 << 20;
    ASSERT_OK(SealedAfter(4)(rig));
    const DiskImage whole = rig.Image();
    Spoil(rig, PathsWith(rig, ".sealed").back(), 2);
    Spoil(rig, PathsWith(rig, "catalog-").front(), 1);
    rig.runtime().Sleep(4min);
    EXPECT_TRUE(rig.Image() == whole);
  });
}

TEST(Sealing, ALostCatalogComesBackAndADiscardRemovesIt) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(SealedAfter(4)(rig));
    for (const std::size_t copies : {1, 2}) {
      rig.Stop();
      for (std::size_t i = 0; i < copies; ++i) Spoil(rig, PathsWith(rig, "catalog-")[i], 1);
      Restart(rig);
      ExpectWhollySealed(rig);
      rig.CheckContents();
    }
    ASSERT_OK(rig.engine().Discard());
    EXPECT_EQ(PathsWith(rig, ".sealed"), Paths());
    EXPECT_EQ(PathsWith(rig, "catalog-"), Paths());
  });
}

TEST(Sealing, AnOldImageDeletesNothingThatANewerOneSealedOnItsVolume) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().store_directories = {{"transactions", "/a"}, {"state_07", "/a"}};
    rig.engine_options().tuning.seal_interval_ms = kNever;
    ASSERT_OK(rig.files().CreateDirectory("/a"));
    ASSERT_OK(Booted(4)(rig));
    const DiskImage old = rig.Image();
    Restart(rig);
    ExpectWhollySealed(rig);
    const Paths newer = PathsWith(rig, ".sealed", "/a");
    RestoreImage(rig, old);
    ExpectHalt(rig, Code::kLocked, "tallyfold adopt /a/");
    ASSERT_OK(AdoptFolders(CrashRig::kDirectory, {"/a/transactions", "/a/state_07"}, rig.files(),
                           [](const std::string&) { return Status(); }));
    Restart(rig);
    ExpectWhollySealed(rig, 2);
    EXPECT_THAT(PathsWith(rig, ".sealed", "/a"), testing::IsSupersetOf(newer));
    rig.CheckContents();
  });
}

TEST(Sealing, AMergeThatMemorySpoiltIsNeverPublished) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(SealedAfter(2)(rig));
    std::size_t tables = 0;
    rig.observe = [&](Operations operation, const std::string& path) {
      const bool is_table = path.starts_with(PathOf("state_03")) && path.ends_with(".sealed.new");
      if (operation == Operations::kSync && is_table && ++tables == 2) Forge(rig, path);
    };
    ASSERT_OK(rig.Commit(WideBlock("true")));
    ASSERT_OK(Commits(1)(rig));
    EXPECT_EQ(tables, 3);
    Restart(rig);
    ExpectWhollySealed(rig);
    rig.CheckContents();

    rig.Stop();
    Forge(rig, PathsWith(rig, ".sealed", PathOf("state_03")).front());
    EXPECT_TRUE(
        HasCode(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()), Code::kCorrupt));
  });
}

TEST(Sealing, FreesAFullDiskFromWithinTheReserve) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().memory_bytes = 512 << 20;
    rig.engine_options().tuning.segment_bytes = 2 << 20;
    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot());
    for (char fill = 'a'; fill <= 'z'; ++fill) {
      ASSERT_OK(rig.Commit(WideBlock(std::string(8000, fill), 30)));
    }
    ASSERT_OK(rig.disk().SetQuota({.bytes = rig.disk().Usage()->bytes}));
    EXPECT_TRUE(HasCode(rig.CommitBlocks(1), Code::kDiskFull));
    ASSERT_OK(rig.Recover());
    rig.runtime().Sleep(3min);
    ASSERT_OK(Commits(1)(rig));
    ExpectEngineMatches(rig.engine(), rig.model());
  });
}

struct SealingSweep : SweepTest {
  // It seals a range and merges its tables, or under retention drops what has expired.
  static void Run(Fault fault, std::optional<std::uint64_t> retained = std::nullopt,
                  std::uint64_t pipeline_bytes = 0) {
    const HistoryOptions history{
        .key_count = 12, .genesis_keys = 6, .max_transactions = 4, .large_value_bytes = 600};
    RunSweep({.rig = {.history = history, .retained_versions = retained},
              .fault = std::move(fault),
              .before = [=](CrashRig& rig) -> Status {
                rig.engine_options().tuning.pipeline_bytes = pipeline_bytes;
                TF_TRY(SealedAfter(1)(rig));
                return rig.CommitBlocks(3);
              },
              .during = Commits(0),
              .after =
                  [](CrashRig& rig) {
                    rig.RecoverAndCheck();
                    ExpectWhollySealed(rig);
                  }});
  }
};
INSTANTIATE_TEST_SUITE_P(Sweep, SealingSweep, AllSlices());
TEST_P(SealingSweep, PowerCut) { Run({.kind = Kind::kPowerCut}); }
TEST_P(SealingSweep, PowerCutUnderRetention) { Run({.kind = Kind::kPowerCut}, 3); }
TEST_P(SealingSweep, Kill) { Run({.kind = Kind::kKill}); }
TEST_P(SealingSweep, Failure) { Run({.kind = Kind::kFail}); }
TEST_P(SealingSweep, ReadError) {
  Run({.operations = Operations::kRead, .path = ".sealed", .times = 3});
}
TEST_P(SealingSweep, FlippedBit) {
  Run({.kind = Kind::kFlipBit, .operations = Operations::kWrite, .path = ".sealed"});
}
TEST_P(SealingSweep, PowerCutInThePipeline) { Run({.kind = Kind::kPowerCut}, {}, kPipelineBytes); }
TEST_P(SealingSweep, FailureInThePipeline) { Run({.kind = Kind::kFail}, {}, kPipelineBytes); }

}  // namespace
}  // namespace tallyfold
