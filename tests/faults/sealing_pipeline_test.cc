// The pipeline seals what one thread would, from memory, and little holds it up.

#include "base/io_purpose.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "faults/scenarios.h"
#include "sealed/file/sectors.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using sealed::Kind;

constexpr std::uint32_t kIntervalMs = 5'000;
constexpr std::uint64_t kManyRangesBytes = 128 << 10;
constexpr std::uint64_t kOneRangeBytes = 16 << 20;
constexpr std::size_t kMarkedShard = 7;

// One shard has so many keys that it gets marks.
const std::vector<std::string>& Keys() {
  static const std::vector<std::string> keys = [] {
    std::vector<std::string> found;
    for (int number = 0; found.size() < 1200; ++number) {
      std::string key = std::to_string(number);
      if (number < 40 || ShardOf(ModelSha256(key)) == kMarkedShard) found.push_back(std::move(key));
    }
    return found;
  }();
  return keys;
}

// It returns just before sealing is first due.
void Boot(CrashRig& rig, std::uint64_t pipeline_bytes, std::uint32_t interval_ms = kIntervalMs) {
  KeyValues genesis;
  for (const std::string& key : Keys()) genesis[key] = "genesis";
  rig.SetGenesis(genesis);
  EngineOptions& options = rig.engine_options();
  options.memory_bytes = 1 << 30;
  options.scrub_bytes_per_second = 0;
  options.tuning = {.segment_bytes = 1 << 20, .bucket_keys = 3};
  options.tuning.seal_interval_ms = interval_ms;
  options.tuning.pipeline_bytes = pipeline_bytes;
  ASSERT_OK(rig.Boot());
  rig.runtime().Sleep(4500ms);
}

void CommitSteadily(CrashRig& rig, int versions) {
  for (int i = 0; i < versions; ++i) {
    const std::uint64_t tip = Number(rig.model().tip());
    TestBlock block;
    for (std::uint64_t turn = 0; turn < 20; ++turn) {
      const std::string& key = Keys()[(tip * 7 + turn * turn * 31) % Keys().size()];
      block.AddTransaction({{key, fmt::format("{:100}", tip)}});
    }
    ASSERT_OK(rig.Commit(block));
    rig.runtime().Sleep(50ms);
  }
}

sealed::Catalog CatalogOf(CrashRig& rig) {
  const Hash hash = MarkerFiles::Read(rig.files(), CrashRig::kDirectory)->found()->catalog;
  return *ReadCatalog(rig.files(), CrashRig::kDirectory, hash);
}

// Only the checksums of a file's sectors depend on its random name.
std::map<std::tuple<Kind, int, Version>, std::string> ContentsOf(CrashRig& rig) {
  std::map<std::tuple<Kind, int, Version>, std::string> contents;
  const sealed::Catalog catalog = CatalogOf(rig);
  for (const sealed::ListedFile& file : catalog.listed()) {
    const sealed::Description& it = file.description;
    const std::string store = it.kind == Kind::kRecords ? "transactions" : ShardName(it.shard);
    const auto reader = *sealed::SectorReader::Open(rig.files(), {PathOf(store), file.identity});
    contents[{it.kind, it.shard, it.last}] =
        *reader->Read({0, reader->root().offset + reader->root().length});
  }
  return contents;
}

std::size_t DraftRanges(CrashRig& rig) {
  return PathsWith(rig, ".sealed.new", PathOf("transactions")).size();
}

void ExpectWhollySealed(CrashRig& rig) {
  rig.Settle();
  EXPECT_EQ(rig.engine().statistics().sealed.point, rig.model().tip());
  EXPECT_EQ(CatalogOf(rig).Series(Kind::kMarks, kMarkedShard).back().description.last,
            rig.model().tip());
  EXPECT_TRUE(PathsWith(rig, ".sealed.new").empty());
  const auto verified = VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime());
  ASSERT_OK(verified);
  EXPECT_EQ(verified->damaged_sealed_files, 0);
}

TEST(SealingPipeline, ReadsNoLogBesideCommitsAndWritesWhatTheLogsWouldGive) {
  CrashRig::Run({}, [](CrashRig& rig) {
    Boot(rig, kOneRangeBytes);
    CommitSteadily(rig, 35);
    ASSERT_EQ(DraftRanges(rig), 1);
    int log_reads = 0;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation == Operations::kRead && path.ends_with(".log")) ++log_reads;
    };
    CommitSteadily(rig, 20);
    while (PathsWith(rig, ".sealed.new").size() == 1) rig.runtime().Sleep(1ms);
    rig.observe = nullptr;
    EXPECT_EQ(log_reads, 0);
    ExpectWhollySealed(rig);
    const auto from_memory = ContentsOf(rig);
    EXPECT_EQ(from_memory.size(), 1 + kShardCount + 1);

    for (const std::uint64_t pipeline_bytes : {kOneRangeBytes, std::uint64_t{0}}) {
      CrashRig late(rig.runtime(), rig.options());
      Boot(late, pipeline_bytes, UINT32_MAX);
      ASSERT_OK(Follow(late, rig.model(), rig.model().tip()));
      late.Stop();
      late.engine_options().tuning.seal_interval_ms = kIntervalMs;
      ASSERT_OK(late.Recover());
      ExpectWhollySealed(late);
      EXPECT_TRUE(ContentsOf(late) == from_memory) << pipeline_bytes;
    }
  });
}

TEST(SealingPipeline, HasTheDisksHighestAllowanceAndSoDoMergesOfLongStacks) {
  CrashRig::Run({}, [](CrashRig& rig) {
    Boot(rig, kManyRangesBytes / 2);
    std::map<IoPurpose, std::vector<double>> levels;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation == Operations::kWrite && path.ends_with(".sealed.new"))
        levels[CurrentIoPurpose()].push_back(CurrentIoBacklog()->level());
    };
    // The ranges gather, and are then published together.
    Inject(rig, "hold op=sync path=catalog-");
    CommitSteadily(rig, 30);
    for (int i = 0; i < 1000 && DraftRanges(rig) < 60; ++i) CommitSteadily(rig, 1);
    EXPECT_EQ(std::ranges::min(levels.at(IoPurpose::kSealing)), 1);
    rig.disk().Release();
    ExpectWhollySealed(rig);
    rig.observe = nullptr;
    EXPECT_EQ(std::ranges::max(levels.at(IoPurpose::kMerging)), 1);
    EXPECT_EQ(levels.at(IoPurpose::kMerging).back(), 0);
  });
}

TEST(SealingPipeline, GoesOnWhileAPublicationHangs) {
  CrashRig::Run({}, [](CrashRig& rig) {
    Boot(rig, kManyRangesBytes);
    Inject(rig, "hold op=sync path=catalog-");
    CommitSteadily(rig, 150);
    EXPECT_GT(DraftRanges(rig), 5);
    EXPECT_EQ(rig.engine().statistics().sealed.point, std::nullopt);
    rig.disk().Release();
    ExpectWhollySealed(rig);
  });
}

TEST(SealingPipeline, HoldsTwoRangesAtMostWhileFinishingHangs) {
  CrashRig::Run({}, [](CrashRig& rig) {
    Boot(rig, kManyRangesBytes);
    Inject(rig, "hold op=sync path=.sealed");
    CommitSteadily(rig, 150);
    EXPECT_EQ(DraftRanges(rig), 2);
    rig.disk().Release();
    ExpectWhollySealed(rig);
  });
}

TEST(SealingPipeline, LeavesSealingToOneThreadWhileCommitsAreUrgent) {
  CrashRig::Run({}, [](CrashRig& rig) {
    const auto are_urgent = std::make_shared<bool>(false);
    rig.engine_options().commits_are_urgent = [are_urgent] { return *are_urgent; };
    Boot(rig, kManyRangesBytes);
    CommitSteadily(rig, 70);
    ASSERT_GT(DraftRanges(rig), 0);
    *are_urgent = true;
    const Version urgent_from = rig.model().tip();
    CommitSteadily(rig, 50);
    EXPECT_LE(rig.engine().statistics().sealed.point, Next(urgent_from));
    rig.Settle();
    Inject(rig, "hold op=sync path=.sealed");
    while (rig.disk().tally().held == 0) CommitSteadily(rig, 1);
    CommitSteadily(rig, 60);
    EXPECT_EQ(DraftRanges(rig), 1);
    EXPECT_EQ(rig.disk().tally().held, 1);
    rig.disk().Release();
    ExpectWhollySealed(rig);
  });
}

TEST(SealingPipeline, GivesWayToWhateverIsUnusual) {
  const std::vector<std::function<void(CrashRig&)>> troubles = {
      [](CrashRig& rig) { ASSERT_OK(rig.engine().Compact()); },
      [](CrashRig& rig) { ASSERT_OK(rig.engine().Abort()); },
      [](CrashRig& rig) { ASSERT_OK(rig.Commit(WideBlock(std::string(1000, 'x')))); },
      [](CrashRig& rig) { Inject(rig, "fail op=write path=.sealed after=20"); },
      [](CrashRig& rig) { Inject(rig, "fail op=read path=.sealed times=3"); },
      [](CrashRig& rig) { Inject(rig, "fail op=write path=catalog-"); },
      [](CrashRig& rig) {
        const sealed::Identity lost = CatalogOf(rig).Series(Kind::kTable, 3).back().identity;
        ASSERT_OK(rig.files().Remove(sealed::Address{PathOf(ShardName(3)), lost}.path()));
      }};
  for (std::size_t index = 0; index < troubles.size(); ++index) {
    SCOPED_TRACE(index);
    CrashRig::Run({.seed = index, .damages_files = true}, [&](CrashRig& rig) {
      Boot(rig, kManyRangesBytes);
      CommitSteadily(rig, 70);
      ASSERT_NE(rig.engine().statistics().sealed.point, std::nullopt);
      ASSERT_LT(rig.engine().statistics().sealed.point, rig.model().tip());
      troubles[index](rig);
      CommitSteadily(rig, 130);
      ExpectWhollySealed(rig);
    });
  }
}

}  // namespace
}  // namespace tallyfold
