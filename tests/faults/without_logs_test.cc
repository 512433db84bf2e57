// With every log unreadable, a sealed version reads as it does on a node that never sealed.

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

class Twins {
 public:
  explicit Twins(CrashRig& rig, const std::optional<KeyValues>& genesis = std::nullopt)
      : rig_(rig), unsealed_(rig.runtime(), rig.options()) {
    rig.engine_options().tuning.seal_interval_ms = 5'000;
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

  void CompareWithoutLogs(std::vector<std::string> keys) {
    keys.emplace_back("never written");
    rig_.Settle();
    ASSERT_EQ(rig_.engine().floor(), unsealed_.engine().floor());
    // A restart takes the recent versions out of memory.
    Restart();
    EXPECT_EQ(
        VerifyDirectory(rig_.engine_options(), rig_.files(), rig_.runtime())->damaged_sealed_files,
        0);
    rig_.disk().Inject({.operations = Operations::kRead, .path = ".log", .times = Fault::kForever});
    for (Version at = *rig_.engine().floor(); at <= rig_.model().tip(); at = Next(at)) {
      SCOPED_TRACE(Number(at));
      const auto snapshot = rig_.engine().ReadAt(at);
      ASSERT_OK(snapshot);
      ours_ = *snapshot;
      theirs_ = *unsealed_.engine().ReadAt(at);
      CompareLedger();
      CompareState({keys.begin(), keys.end()});
      if (testing::Test::HasFailure()) break;
    }
    Restart();
  }

 private:
  void Restart() {
    rig_.CutPower();
    ASSERT_OK(rig_.Recover());
  }

  template <typename Read>
  void Same(std::string_view what, const Read& read) const {
    const auto ours = read(*ours_);
    const auto theirs = read(*theirs_);
    ASSERT_EQ(ours.status().code(), theirs.status().code())
        << what << ": " << ours.status().message();
    ASSERT_TRUE(ours.ok() ? *ours == *theirs : ours.status().code() == Code::kPruned) << what;
  }

  void CompareLedger() const {
    EXPECT_EQ(ours_->header(), theirs_->header());
    ASSERT_EQ(ours_->transaction_count(), theirs_->transaction_count());
    Same("records", [](const Snapshot& at) { return at.ExportRecords(); });
    Same("transactions", [](const Snapshot& at) { return at.Transactions(); });
    Same("frontier", [](const Snapshot& at) { return at.Frontier(); });
    EXPECT_GE(ours_->BytesToRead()->version, 2 * theirs_->Records()->write_sets.bytes().size());
    const std::vector<VersionRecords> run = *ours_->RecordsOnward(rig_.model().tip(), 20'000);
    ASSERT_EQ(run.at(0).header, ours_->header());
    EXPECT_TRUE(run.back() ==
                *(*unsealed_.engine().ReadAt(run.back().header.version))->ExportRecords());
    for (std::size_t index = 0; index < ours_->transaction_count(); index += 1 + index / 2) {
      Same("transaction", [&](const Snapshot& at) { return at.RecordsOf(index); });
    }
    const std::uint64_t size = ours_->header().accumulator_size;
    for (std::uint64_t leaf = 0; leaf < size; leaf += size < 200 ? 1 : size / 5) {
      Same("inclusion", [&](const Snapshot& at) { return at.ProveInclusion(leaf); });
      Same("consistency", [&](const Snapshot& at) { return at.ProveConsistency(leaf); });
    }
  }

  void CompareState(const std::vector<std::string_view>& keys) const {
    Same("values", [&](const Snapshot& at) { return at.Get(keys); });
    Same("proofs", [&](const Snapshot& at) { return at.Prove(keys); });
    EXPECT_OK(ours_->Sizes(keys));
    std::size_t turn = Number(ours_->header().version);
    for (const std::string_view key : keys) {
      const Prefix prefix = Prefix::Of(ModelSha256(key), ++turn % 19);
      Same("chunk", [&](const Snapshot& at) { return at.Export(prefix, 7'000); });
      Same("changes", [&](const Snapshot& at) { return at.Changes(key, 1000); });
      Same("statement", [&](const Snapshot& at) { return Statement(at, key, 1 + turn % 5); });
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
            Twins twins(rig);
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
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 3);
    Twins twins(rig, StateOf(keys));
    twins.Write(keys, "small");
    twins.Write(std::span(keys).first(1), std::string(300'000, 'v'));
    twins.Write(keys, "small again");
    twins.CompareWithoutLogs(keys);
  });
}

TEST(WithoutLogs, MarksFollowAShardThatGrowsAndEmpties) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 1200);
    Twins twins(rig, StateOf(std::span(keys).first(2)));
    twins.Write(std::span(keys).first(4), "few");
    twins.Write(keys, "many");
    for (std::size_t round = 0; round < 18; ++round) {
      if (round == 8) twins.Write(std::span(keys).subspan(3), std::nullopt);
      if (round == 11) twins.Write(keys, "again");
      twins.Write(std::span(keys).subspan(round % 5, round), std::to_string(round));
      twins.Write({}, "");
      rig.Settle();
    }
    using enum MarksDepth;
    EXPECT_EQ(twins.Depths(), (std::vector{kShallow, kNone, kShallow}));
    EXPECT_EQ(twins.Catalog().Series(Kind::kMarks, kShard).size(), 3);
    twins.CompareWithoutLogs({keys.begin(), keys.begin() + 6});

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
