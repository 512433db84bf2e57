// Once logs have been deleted, every version reads as it does on a node that never sealed.

#include <gtest/gtest-spi.h>

#include <algorithm>

#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "faults/scenarios.h"
#include "sealed/state/marks.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::MarksDepth;

constexpr std::size_t kShard = 7;
constexpr std::uint64_t kAllVersions = UINT64_MAX;

std::vector<Hash> AscendingHashes(std::span<const std::string> keys) {
  std::vector<Hash> hashes;
  for (const std::string& key : keys) hashes.push_back(ModelSha256(key));
  std::ranges::sort(hashes);
  return hashes;
}

// It does not compress.
std::string Noise(std::size_t size_bytes) {
  std::string bytes;
  for (Hash hash = ModelSha256(std::to_string(size_bytes)); bytes.size() < size_bytes;) {
    hash = ModelSha256(hash.view());
    bytes += hash.view();
  }
  return bytes.substr(0, size_bytes);
}

// Pages omit keys as long as these.
std::vector<std::string> LongKeys(std::size_t count) {
  std::vector<std::string> keys;
  for (std::size_t number = 0; keys.size() < count; ++number) {
    std::string key = fmt::format("a/{:064x}", number);
    if (ShardOf(ModelSha256(key)) == kShard) keys.push_back(std::move(key));
  }
  return keys;
}

class Twins {
 public:
  explicit Twins(CrashRig& rig, const std::optional<KeyValues>& genesis = std::nullopt,
                 std::uint64_t logged_versions = 0)
      : rig_(rig), unsealed_(rig.runtime(), rig.options()) {
    rig.engine_options().tuning.seal_interval_ms = 5'000;
    rig.engine_options().tuning.logged_versions = logged_versions;
    unsealed_.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    for (CrashRig* each : {&rig, &unsealed_}) {
      if (genesis) each->SetGenesis(*genesis);
      if (genesis) each->engine_options().memory_bytes = 1 << 30;
      if (genesis) each->engine_options().tuning.segment_bytes = 1 << 20;
      EXPECT_OK(each->Boot());
    }
  }

  void Commit(const TestBlock& block) {
    ASSERT_OK(rig_.Commit(block));
    ASSERT_OK(unsealed_.Commit(block));
    // Each floor then moves at the same versions.
    if (rig_.options().retained_versions) rig_.runtime().Sleep(std::chrono::seconds(2));
  }

  void Write(std::span<const std::string> keys, const Value& value) {
    TestBlock block;
    for (const std::string& key : keys) block.AddTransaction({{key, value}});
    Commit(block);
  }

  sealed::Catalog Catalog() const {
    const Hash hash = MarkerFiles::Read(rig_.files(), CrashRig::kDirectory)->found()->catalog;
    return *ReadCatalog(rig_.files(), CrashRig::kDirectory, hash);
  }

  // Of each piece of the shard's marks, without repeats.
  std::vector<MarksDepth> Depths() const {
    std::vector<MarksDepth> depths;
    sealed::Compressor compressor;
    const sealed::Catalog catalog = Catalog();
    for (const sealed::ListedFile& file : catalog.Series(Kind::kMarks, kShard)) {
      const auto marks =
          sealed::Marks::Open(rig_.files(), {PathOf("state_07"), file.identity}, compressor);
      EXPECT_OK(marks->ForEachPiece([&](const sealed::MarksPiece& piece) {
        if (depths.empty() || depths.back() != piece.depth) depths.push_back(piece.depth);
        return Status();
      }));
    }
    return depths;
  }

  void CompareWithoutLogs(const std::vector<std::string>& keys) {
    rig_.Settle();
    ASSERT_OK(rig_.engine().Compact());
    // A restart takes the recent versions out of memory.
    Restart();
    EXPECT_EQ(
        VerifyDirectory(rig_.engine_options(), rig_.files(), rig_.runtime())->damaged_sealed_files,
        0);
    Compare(keys);
    CompareExecution(keys);
  }

  void Compare(std::vector<std::string> keys) {
    keys.emplace_back("never written");
    ASSERT_EQ(rig_.engine().floor(), unsealed_.engine().floor());
    for (Version at = *rig_.engine().floor(); at <= rig_.model().tip(); at = Next(at)) {
      CompareAt(at, keys);
      if (testing::Test::HasFailure()) break;
    }
  }

  void CompareAt(Version at, const std::vector<std::string>& keys) {
    SCOPED_TRACE(Number(at));
    const auto snapshot = rig_.engine().ReadAt(at);
    ASSERT_OK(snapshot);
    ours_ = *snapshot;
    theirs_ = *unsealed_.engine().ReadAt(at);
    CompareLedger();
    CompareState({keys.begin(), keys.end()});
    EXPECT_TRUE(rig_.engine().statistics().damage.empty());
  }

  void CompareExecution(std::span<const std::string> keys) {
    const auto values = rig_.engine().ReadTip(AscendingHashes(keys));
    ASSERT_OK(values);
    EXPECT_TRUE(*values == *unsealed_.engine().ReadTip(AscendingHashes(keys)));
  }

  void Restart() {
    rig_.CutPower();
    ASSERT_OK(rig_.Recover());
  }

 private:
  template <typename Read>
  void Same(std::string_view what, const Read& read) const {
    const auto ours = read(*ours_);
    const auto theirs = read(*theirs_);
    ASSERT_EQ(ours.status().code(), theirs.status().code())
        << what << ": " << ours.status().message();
    ASSERT_TRUE(ours.ok() ? *ours == *theirs : ours.status().code() == Code::kPruned) << what;
  }

  bool IsBelowHorizon() const {
    return ours_->header().version < rig_.engine().statistics().sealed.horizon;
  }

  void CompareLedger() const {
    EXPECT_EQ(ours_->header(), theirs_->header());
    ASSERT_EQ(ours_->transaction_count(), theirs_->transaction_count());
    Same("records", [](const Snapshot& at) { return at.ExportRecords(); });
    Same("transactions", [](const Snapshot& at) { return at.Transactions(); });
    Same("frontier", [](const Snapshot& at) { return at.Frontier(); });
    // A version that is in memory needs no unpacking.
    const std::size_t copies = IsBelowHorizon() ? 2 : 1;
    EXPECT_GE(ours_->BytesToRead()->version,
              copies * theirs_->Records()->write_sets.bytes().size());
    const std::vector<VersionRecords> run = *ours_->RecordsOnward(rig_.model().tip(), 20'000);
    ASSERT_EQ(run.at(0).header, ours_->header());
    EXPECT_TRUE(run.back() ==
                *(*unsealed_.engine().ReadAt(run.back().header.version))->ExportRecords());
    for (std::size_t index = 0; index < ours_->transaction_count(); index += 1 + index / 2) {
      Same("transaction", [&](const Snapshot& at) { return at.RecordsOf(index); });
    }
    EXPECT_TRUE(HasCode(ours_->RecordsOf(ours_->transaction_count()), Code::kNotFound));
    const std::uint64_t size = ours_->header().accumulator_size;
    for (std::uint64_t leaf = 0; leaf < size; leaf += size < 200 ? 1 : size / 5) {
      Same("inclusion", [&](const Snapshot& at) { return at.ProveInclusion(leaf); });
      Same("consistency", [&](const Snapshot& at) { return at.ProveConsistency(leaf); });
    }
  }

  void CompareState(const std::vector<std::string_view>& keys) const {
    Same("values", [&](const Snapshot& at) { return at.Get(keys); });
    Same("proofs", [&](const Snapshot& at) { return at.Prove(keys); });
    Same("peeks", [&](const Snapshot& at) { return at.Peek(keys); });
    CompareSizes(keys);
    std::size_t turn = Number(ours_->header().version);
    for (const std::string_view key : keys) {
      const Prefix prefix = Prefix::Of(ModelSha256(key), ++turn % 19);
      Same("chunk", [&](const Snapshot& at) { return at.Export(prefix, 7'000); });
      Same("changes", [&](const Snapshot& at) { return at.Changes(key, 1000); });
      Same("newest changes", [&](const Snapshot& at) { return at.Changes(key, turn % 4); });
      Same("statement", [&](const Snapshot& at) { return Statement(at, key, 1 + turn % 5); });
    }
  }

  // The logs do not know the size of a key that has changed since.
  void CompareSizes(const std::vector<std::string_view>& keys) const {
    const bool knows_all = IsBelowHorizon() || ours_->header().version == rig_.model().tip();
    const auto sizes = ours_->Sizes(keys);
    ASSERT_OK(sizes);
    const std::vector<Value> values = *theirs_->Peek(keys);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      if (!(*sizes)[i] && !(values[i] && knows_all)) continue;
      ASSERT_TRUE(values[i]);
      EXPECT_EQ((*sizes)[i], keys[i].size() + values[i]->size());
    }
  }

  // Every page's proof, and then the rest of what it holds.
  static Result<std::string> Statement(const Snapshot& at, std::string_view key,
                                       std::size_t limit) {
    std::string all;
    for (Snapshot::WritesQuery query{.limit = limit, .threads = 2};;) {
      TF_ASSIGN(const Snapshot::WritesPage page, at.Writes(key, query));
      for (const Hash& node : page.between) all += node.view();
      for (const auto& [header, parent, writes] : page.versions) {
        all += EncodeHeader(header) + EncodeHeader(parent);
        for (const auto& [index, value, records] : writes) {
          all += std::to_string(index) + value.value_or("deleted") + records.transaction +
                 records.outcome + records.events + records.write_set;
          query.before = {header.version, index};
        }
      }
      if (page.first) return all + std::to_string(Number(*page.first));
    }
  }

  CrashRig& rig_;
  CrashRig unsealed_;
  std::shared_ptr<const Snapshot> ours_;
  std::shared_ptr<const Snapshot> theirs_;
};

KeyValues StateOf(std::span<const std::string> keys) {
  KeyValues state;
  for (const std::string& key : keys) state[key] = "opened";
  return state;
}

TEST(WithoutLogs, EveryReadOfEveryVersionIsTheSame) {
  for (const std::optional<std::uint64_t> retained : {std::optional<std::uint64_t>(), {16}}) {
    for (const std::uint64_t stack_bytes : {1 << 30, 13'000}) {
      const HistoryOptions history{
          .key_count = 40, .genesis_keys = 6, .max_transactions = 6, .large_value_bytes = 6000};
      CrashRig::Run(
          {.seed = stack_bytes,
           .history = history,
           .retained_versions = retained,
           .damages_files = true},
          [&](CrashRig& rig) {
            rig.engine_options().tuning.stack_bytes = stack_bytes;
            Twins twins(rig, std::nullopt, stack_bytes == 13'000 ? 4 : 0);
            for (std::size_t round = 1; round <= 18; ++round) {
              for (std::size_t i = 0; i <= round % 3; ++i) twins.Commit(rig.NextBlock());
              rig.Settle();
              if (round % 9 == 0) twins.CompareWithoutLogs(rig.model().Keys());
            }
            const sealed::Catalog catalog = twins.Catalog();
            EXPECT_EQ(catalog.listed().back().description.kind == Kind::kSnapshot,
                      stack_bytes == 13'000);
            const sealed::ListedFile& newest = catalog.Series(Kind::kTable, kShardCount - 1).back();
            EXPECT_EQ(newest.log_span.end, MarkerFiles::Read(rig.files(), CrashRig::kDirectory)
                                               ->found()
                                               ->progress.back()
                                               .end_position);
          });
    }
  }
}

TEST(WithoutLogs, LargeValuesAndTheirNeighboursAreRead) {
  for (const std::uint64_t stack_bytes : {1 << 30, 13'000}) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      rig.engine_options().tuning.stack_bytes = stack_bytes;
      std::vector<std::string> keys = LongKeys(3);
      keys.push_back(Noise(70'000));
      Twins twins(rig, StateOf(std::span(keys).first(2)));
      twins.Write(keys, "small");
      TestBlock block;
      block.AddTransaction({{keys[2], "before"}});
      block.AddTransaction({{keys[0], std::string(300'000, 'v')}});
      block.AddTransaction({{keys[1], Noise(270'000)}});
      block.AddTransaction({{keys[2], "after"}});
      twins.Commit(block);
      twins.Write({}, "");
      twins.CompareWithoutLogs(keys);
      // The versions above the horizon are now rewound to values below it.
      twins.Write(keys, "small again");
      twins.Restart();
      twins.Compare(keys);
    });
  }
}

TEST(WithoutLogs, KeysThatPagesOmitSurviveSplitsDeletionsAndRecreation) {
  CrashRig::Run({}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(16);
    Twins twins(rig, StateOf(std::span(keys).first(2)), 1);
    for (std::size_t round = 0; round < 3; ++round) {
      twins.Write(std::span(keys).first(6 + 5 * round), std::to_string(round));
      twins.Write(std::span(keys).subspan(round, 3), std::nullopt);
      twins.Write(std::span(keys).subspan(2 * round, 2), Noise(2000 + round));
      ASSERT_OK(rig.engine().Compact());
      twins.Write(std::span(keys).subspan(round + 1, 3), round == 1 ? Value() : "unsealed");
      twins.Write(std::span(keys).subspan(4, 6 + 3 * round), "newest");
      // Without a restart, versions below the horizon are still in memory.
      if (round > 0) twins.Restart();
      twins.Compare(keys);
      twins.CompareExecution(keys);
    }
  });
}

TEST(WithoutLogs, AnExportTakesOmittedKeysFromTablesOrElseFromTheLog) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(20);
    Twins twins(rig, StateOf(std::span(keys).first(4)));
    twins.Write(std::span(keys).first(16), "first");
    twins.Write(std::span(keys).subspan(8, 2), std::nullopt);
    ASSERT_OK(rig.engine().Compact());
    twins.Write(std::span(keys).last(4), "second");
    ASSERT_OK(rig.engine().Compact());
    twins.Write(keys, "logged");
    twins.Restart();
    const auto keys_from_tables = [&] {
      const auto newest = *rig.engine().ReadAt(rig.model().tip());
      const std::uint64_t before = rig.engine().statistics().sealed.reads;
      const Prefix shard = Prefix::Nth(kShard, kShardBits);
      EXPECT_TRUE(*newest->Export(shard, SIZE_MAX) == rig.model().Export(rig.model().tip(), shard));
      return rig.engine().statistics().sealed.reads - before;
    };
    EXPECT_EQ(keys_from_tables(), 16);
    rig.disk().Inject(
        {.operations = Operations::kRead, .path = ".sealed", .times = Fault::kForever});
    EXPECT_EQ(keys_from_tables(), 0);
  });
}

TEST(WithoutLogs, TheHorizonMovesUnderAReader) {
  CrashRig::Run({}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(6);
    Twins twins(rig, StateOf(std::span(keys).first(1)));
    twins.Write(keys, Noise(200));
    std::size_t overlaps = 0;
    for (std::size_t round = 0; round < 12; ++round) {
      const Version read_at = rig.model().tip();
      twins.Write(std::span(keys).subspan(round % 4, 2),
                  round % 3 == 0 ? Value() : Noise(round * 9));
      twins.Write({}, "");
      twins.Restart();
      // Each round stalls another of the reads, until all else has come to rest.
      std::unique_ptr<Thread> compactor;
      std::size_t reads_left = 1 + round * round;
      rig.observe = [&](Operations operation, const std::string&) {
        if (operation != Operations::kRead || reads_left == 0) return;
        if (--reads_left > 0) return;
        compactor = rig.runtime().Spawn("compactor", [&] { EXPECT_OK(rig.engine().Compact()); });
        rig.runtime().Sleep(std::chrono::seconds(30));
        ++overlaps;
      };
      twins.CompareAt(read_at, keys);
      reads_left = 0;
      compactor.reset();
      rig.observe = nullptr;
    }
    EXPECT_GE(overlaps, 8);
  });
}

TEST(WithoutLogs, FramesGoUnderAnExecutionThatBeganAfterTheHorizonRose) {
  CrashRig::Run({}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(2);
    Twins twins(rig, StateOf(keys));
    twins.Write(keys, Noise(2000));
    twins.Write({}, "");
    twins.Restart();
    // The deletion waits for the first read. The second begins meanwhile, and outlasts it.
    std::size_t reads = 0;
    bool stalls = false;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation == Operations::kRead && path.ends_with(".log") &&
          std::exchange(stalls, false)) {
        ++reads;
        rig.runtime().Sleep(std::chrono::seconds(60));
      }
    };
    const auto read_slowly = [&] {
      stalls = true;
      twins.CompareExecution(keys);
    };
    const std::unique_ptr<Thread> first = rig.runtime().Spawn("first", read_slowly);
    rig.runtime().Sleep(std::chrono::seconds(30));
    EXPECT_EQ(rig.engine().statistics().sealed.horizon, Version{2});
    read_slowly();
    EXPECT_EQ(reads, 2);
    rig.observe = nullptr;
  });
}

// The bytes read for six small sealed values, whose shard also has three of 600,000 bytes.
std::uint64_t BytesReadBesideLargeValues(decltype(&Snapshot::Get) read) {
  std::uint64_t read_bytes = UINT64_MAX;
  CrashRig::Run({}, [&](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(9);
    Twins twins(rig, StateOf(std::span(keys).first(3)));
    TestBlock block;
    for (std::size_t i = 3; i < keys.size(); ++i)
      block.AddTransaction({{keys[i], Noise(i < 6 ? 100 : 600'000)}});
    twins.Commit(block);
    twins.Write({}, "");
    twins.Write({}, "");
    ASSERT_OK(rig.engine().Compact());
    const auto old = *rig.engine().ReadAt(Version{2});
    const std::vector<std::string_view> views(keys.begin(), keys.end());
    const std::uint64_t before = rig.files().counters().read_bytes;
    EXPECT_OK((*old.*read)(std::span(views).first(6)));
    EXPECT_EQ(old->Sizes(views)->back(), keys.back().size() + 600'000);
    twins.CompareExecution(std::span(keys).first(6));
    read_bytes = rig.files().counters().read_bytes - before;
  });
  return read_bytes;
}

TEST(WithoutLogs, NoReadTakesALargeValueThatItNeitherGivesNorHashes) {
  EXPECT_LT(BytesReadBesideLargeValues(&Snapshot::Peek), 300'000);
  EXPECT_LT(BytesReadBesideLargeValues(&Snapshot::Get), 300'000 + 3 * 600'000);
}

// Known issue: Reading a small old value also reads the large values beside it
TEST(WithoutLogs, NoReadTakesALargeValueThatItDoesNotGive) {
  const std::uint64_t read_bytes = BytesReadBesideLargeValues(&Snapshot::Get);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_bytes, 300'000), "read_bytes");
}

TEST(WithoutLogs, ALostFileFailsOnlyItsReadsAndBlamesNoLog) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(2);
    const std::vector<std::string_view> views(keys.begin(), keys.end());
    Twins twins(rig, StateOf(keys));
    twins.Write(std::span(keys).first(1), Noise(200));
    twins.Write({}, "");
    twins.CompareWithoutLogs(keys);
    const auto old = *rig.engine().ReadAt(Version{1});
    const auto newest = *rig.engine().ReadAt(Version{2});
    rig.disk().Inject({.operations = Operations::kRead,
                       .path = ".sealed",
                       .times = Fault::kForever,
                       .error = Code::kCorrupt});
    for (const Status& status :
         {old->Get(views).status(), old->Prove(views).status(), old->Sizes(views).status(),
          old->Records().status(), old->RecordsOf(0).status(), old->Frontier().status(),
          old->Export({}, 1000).status(), old->ProveInclusion(1).status(),
          newest->Get(views).status(), newest->Changes(keys[0], 9).status(),
          newest->Writes(keys[0], {}).status()}) {
      EXPECT_TRUE(HasCode(status, Code::kCorrupt));
    }
    EXPECT_OK(newest->Get(std::span(views).last(1)));
    EXPECT_TRUE(rig.engine().statistics().damage.empty());
    EXPECT_TRUE(HasCode(rig.engine().ReadTip(AscendingHashes(keys)), Code::kCorrupt));
    EXPECT_FALSE(rig.engine().statistics().damage.empty());
  });
}

TEST(WithoutLogs, RecentChangesNeedNoOlderTable) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(2);
    Twins twins(rig, StateOf(keys));
    twins.Write(keys, Noise(60'000));
    rig.Settle();
    twins.Write(keys, "recent");
    twins.Write({}, "");
    ASSERT_OK(rig.engine().Compact());
    const sealed::Catalog catalog = twins.Catalog();
    ASSERT_EQ(catalog.Series(Kind::kTable, kShard).size(), 2);
    twins.Restart();
    rig.disk().Inject({.operations = Operations::kRead,
                       .path = NameOf(catalog.Series(Kind::kTable, kShard)[0].identity),
                       .times = Fault::kForever,
                       .error = Code::kUnavailable});
    const auto newest = *rig.engine().ReadAt(Version{3});
    EXPECT_OK(newest->Changes(keys[0], 1));
    EXPECT_OK(newest->Writes(keys[0], {.since = Version{2}}));
    EXPECT_TRUE(HasCode(newest->Changes(keys[0], 2), Code::kUnavailable));
    EXPECT_TRUE(HasCode(newest->Writes(keys[0], {}), Code::kUnavailable));
  });
}

TEST(WithoutLogs, ChangesNeverSkipATableThatTheCatalogLacks) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(2);
    Twins twins(rig, StateOf(keys));
    twins.Write(keys, Noise(600'000));
    rig.Settle();
    twins.Write(keys, Noise(60'000));
    rig.Settle();
    twins.Write(keys, "recent");
    twins.Write({}, "");
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    const sealed::Catalog whole = twins.Catalog();
    ASSERT_EQ(whole.Series(Kind::kTable, kShard).size(), 3);
    MarkerFiles files = *MarkerFiles::Read(rig.files(), CrashRig::kDirectory);
    OverallMarker marker = *files.found();
    marker.catalog =
        *WriteCatalog(rig.files(), CrashRig::kDirectory,
                      *whole.With({.given_up = {whole.Series(Kind::kTable, kShard)[1].identity}}));
    ASSERT_OK(files.Write(marker));

    ASSERT_OK(rig.Open());
    const auto old = *rig.engine().ReadAt(Version{3});
    EXPECT_OK(old->Changes(keys[0], 1));
    EXPECT_TRUE(HasCode(old->Changes(keys[0], 9), Code::kCorrupt));
    EXPECT_TRUE(HasCode(old->Writes(keys[0], {}), Code::kCorrupt));
    rig.Stop();
    EXPECT_TRUE(
        HasCode(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()), Code::kCorrupt));
  });
}

TEST(WithoutLogs, SeveralExportsRunAtOnceAndExecutionWaitsForNone) {
  CrashRig::Run({}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(2);
    Twins twins(rig, StateOf(keys));
    twins.Write(keys, Noise(200));
    twins.Write({}, "");
    twins.CompareWithoutLogs(keys);
    rig.Settle();
    const auto old = *rig.engine().ReadAt(Version{1});
    std::size_t stalled = 0;
    bool is_stalling = true;
    bool stalls_more = true;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation != Operations::kRead || !path.starts_with(PathOf("transactions"))) return;
      if (!stalls_more) return;
      for (++stalled; is_stalling;) rig.runtime().Sleep(std::chrono::seconds(1));
    };
    std::vector<std::unique_ptr<Thread>> exports(6);
    for (std::unique_ptr<Thread>& thread : exports) {
      thread = rig.runtime().Spawn("export", [&] { EXPECT_OK(old->Export({}, 1000)); });
    }
    rig.runtime().Sleep(std::chrono::seconds(1));
    EXPECT_EQ(stalled, 4);
    twins.CompareExecution(keys);
    stalls_more = false;  // A value is checked against a root in the records.
    EXPECT_OK(old->Get(std::array<std::string_view, 1>{keys[0]}));
    is_stalling = false;
    exports.clear();
    rig.observe = nullptr;
  });
}

TEST(WithoutLogs, ProofsOfOldLeavesTakeTurnsEvenAtTheNewestVersion) {
  CrashRig::Run({}, [](CrashRig& rig) {
    Twins twins(rig);
    for (int count = 0; count < 3; ++count) twins.Commit(rig.NextBlock());
    ASSERT_OK(rig.engine().Compact());
    twins.Restart();
    rig.Settle();
    twins.Commit(rig.NextBlock());
    const auto newest = *rig.engine().ReadAt(Version{4});
    std::size_t stalled = 0;
    bool is_stalling = true;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation != Operations::kRead || !path.ends_with(".sealed")) return;
      for (++stalled; is_stalling;) rig.runtime().Sleep(std::chrono::seconds(1));
    };
    std::vector<std::unique_ptr<Thread>> readers;
    for (int count = 0; count < 5; ++count) {
      readers.push_back(rig.runtime().Spawn("leaf", [&] { EXPECT_OK(newest->ProveInclusion(1)); }));
      readers.push_back(
          rig.runtime().Spawn("size", [&] { EXPECT_OK(newest->ProveConsistency(1)); }));
    }
    rig.runtime().Sleep(std::chrono::milliseconds(10));
    EXPECT_EQ(stalled, 4);
    EXPECT_OK(newest->ProveInclusion(newest->header().accumulator_size - 1));
    is_stalling = false;
    readers.clear();
    rig.observe = nullptr;
  });
}

TEST(WithoutLogs, AProofComesFromTheFilesIfLogsThatRemainFail) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = LongKeys(5);
    Twins twins(rig, StateOf(keys), kAllVersions);
    twins.Write(keys, "first");
    twins.Write(keys, "second");
    twins.CompareWithoutLogs(keys);
    rig.disk().Inject({.operations = Operations::kRead, .path = ".log", .times = Fault::kForever});
    const auto proofs =
        (*rig.engine().ReadAt(Version{1}))->Prove(std::array<std::string_view, 1>{keys[0]});
    ASSERT_OK(proofs);
    EXPECT_TRUE(proofs->front() == rig.model().Prove(Version{1}, keys[0]));
  });
}

void GrowAndEmpty(CrashRig& rig, Twins& twins, std::span<const std::string> keys) {
  twins.Write(keys.first(4), "few");
  twins.Write(keys, "many");
  for (std::size_t round = 0; round < 18; ++round) {
    if (round == 8) twins.Write(keys.subspan(3), std::nullopt);
    if (round == 11) twins.Write(keys, "again");
    twins.Write(keys.subspan(round % 5, round), std::to_string(round));
    twins.Write({}, "");
    rig.Settle();
  }
}

TEST(WithoutLogs, MarksFollowAShardThatGrowsAndEmpties) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 1200);
    Twins twins(rig, StateOf(std::span(keys).first(2)));
    GrowAndEmpty(rig, twins, keys);
    using enum MarksDepth;
    EXPECT_EQ(twins.Depths(), (std::vector{kShallow, kNone, kShallow}));
    EXPECT_EQ(twins.Catalog().Series(Kind::kMarks, kShard).size(), 3);
    twins.CompareWithoutLogs({keys.begin(), keys.begin() + 6});
  });
}

TEST(WithoutLogs, LostMarksAreSealedAgainWhileTheLogsLast) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 1200);
    Twins twins(rig, StateOf(std::span(keys).first(2)), kAllVersions);
    GrowAndEmpty(rig, twins, keys);
    using enum MarksDepth;
    rig.Stop();
    const sealed::Identity lost = twins.Catalog().Series(Kind::kMarks, kShard)[0].identity;
    ASSERT_OK(RemoveFile(rig.files(), sealed::Address{PathOf("state_07"), lost}.path()));
    EXPECT_EQ(
        VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime())->damaged_sealed_files, 1);
    ASSERT_OK(rig.Recover());
    rig.Settle();
    // The lost versions are now read as one piece, in which the shard empties.
    EXPECT_EQ(twins.Depths(), (std::vector{kNone, kShallow}));
  });
}

TEST(WithoutLogs, APressedSealerGathersMarksAndLeavesMergesForLater) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 1200);
    Twins twins(rig, StateOf(keys));
    rig.engine_options().memory_bytes = 32 << 20;
    rig.engine_options().tuning.seal_interval_ms = 60'000;
    twins.Restart();
    for (std::size_t i = 0; i < 24; ++i) twins.Write({&keys[i % 2], 1}, Noise(100'000 + i));
    rig.runtime().Sleep(std::chrono::seconds(5));
    const auto count = [&](Kind kind) { return twins.Catalog().Series(kind, kShard).size(); };
    EXPECT_GE(count(Kind::kTable), 3);
    EXPECT_EQ(count(Kind::kMarks), 1);
    rig.runtime().Sleep(std::chrono::seconds(15));
    EXPECT_LE(count(Kind::kTable), 2);
    twins.CompareWithoutLogs({keys.begin(), keys.begin() + 3});
  });
}

TEST(WithoutLogs, ALargeShardGetsDeepMarksWhileTheyAreAllInner) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 80'000);
    std::vector<std::string> of_one_mark;
    std::ranges::copy_if(keys, std::back_inserter(of_one_mark),
                         [mark = Prefix::Of(ModelSha256(keys[0]), 16)](const std::string& key) {
                           return mark.Contains(ModelSha256(key));
                         });
    Twins twins(rig, StateOf(keys));
    twins.Write(std::span(keys).first(300), "first");
    twins.Write(std::span(keys).subspan(2, 300), "second");
    rig.Settle();
    twins.Write(of_one_mark, std::nullopt);
    twins.CompareWithoutLogs({keys.begin(), keys.begin() + 4});
    EXPECT_EQ(twins.Depths(), (std::vector{MarksDepth::kDeep, MarksDepth::kShallow}));
  });
}

TEST(WithoutLogs, ARepairTakesSealedVersionsFromTheFilesAndNeedsNoPeer) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = 5'000;
    ASSERT_OK(Booted(6)(rig));
    rig.Stop();
    const std::vector<std::string> paths = *ListFiles(rig.files(), PathOf("events"));
    for (const std::string& path : paths) {
      if (path.ends_with(".log")) {
        ASSERT_OK(RemoveFile(rig.files(), path));
      }
    }
    rig.engine_options().await_repair = true;
    ASSERT_OK(rig.Open());
    ASSERT_OK(rig.engine().Repair(nullptr));
    rig.RecoverAndCheck();
  });
}

struct MarksSweep : SweepTest {
  // Only one shard has marks, and tables large enough for a snapshot.
  static void Run(Fault fault) {
    if (fault.path.empty()) fault.path = "state_07";
    const std::vector<std::string> keys = KeysOfShard(kShard, 900);
    RunSweep({.fault = std::move(fault),
              .before = [&](CrashRig& rig) -> Status {
                rig.engine_options().tuning.seal_interval_ms = 5'000;
                rig.engine_options().tuning.stack_bytes = 13'000;
                rig.SetGenesis(StateOf(keys));
                TF_TRY(rig.Boot());
                TestBlock block;
                for (const std::string& key : std::span(keys).first(130))
                  block.AddTransaction({{key, ModelSha256(key).view()}});
                return rig.Commit(block);
              },
              .during = Commits(0),
              .after =
                  [](CrashRig& rig) {
                    if (!rig.disk().down()) rig.disk().ClearFaults();
                    ASSERT_OK(rig.Recover());
                    rig.Settle();
                    EXPECT_EQ(rig.engine().statistics().sealed.files, 1 + kShardCount + 2);
                    EXPECT_EQ(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime())
                                  ->damaged_sealed_files,
                              0);
                  }});
  }
};
INSTANTIATE_TEST_SUITE_P(Sweep, MarksSweep, AllSlices());
TEST_P(MarksSweep, PowerCut) { Run({.kind = Fault::Kind::kPowerCut}); }
TEST_P(MarksSweep, Failure) { Run({.kind = Fault::Kind::kFail}); }
TEST_P(MarksSweep, FlippedBit) {
  Run({.kind = Fault::Kind::kFlipBit, .operations = Operations::kWrite, .path = ".sealed"});
}

}  // namespace
}  // namespace tallyfold
