// A tree whose regions stay on the disk after a start. All the keys are in shard 0.

#include <gmock/gmock.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <tuple>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "state/paged_rig.h"
#include "stores/paged/paged_state.h"
#include "stores/paged/shard.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;

// Its 64 regions lie at depth 10, and begin at about 550 keys.
constexpr Tuning kTuning{.segment_bytes = 8192, .bucket_keys = 4, .replay_bytes = 128 << 10};
constexpr std::size_t kKeys = 1200;
constexpr std::size_t kUsualGenesisKeys = 800;
constexpr std::size_t kRegions = 64;
constexpr const char* kImages = "tree_00_regions_";

const std::vector<std::string>& Keys() {
  static const std::vector<std::string> kAll = CrowdedKeys(kKeys, kShardBits);
  return kAll;
}

// A state that is struck, beside the model and a state that never stops. A root does not cover
// chains or deleted keys, but the logs do, so those of the two must end alike.
class Rig {
 public:
  static void Run(std::uint64_t seed, std::size_t genesis_keys,
                  const std::function<void(Rig&)>& body) {
    const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = seed});
    runtime->Run([&] {
      Rig rig(*runtime, seed, genesis_keys);
      body(rig);
    });
  }

  Rig(Runtime& runtime, std::uint64_t seed, std::size_t genesis_keys)
      : runtime(runtime),
        disk(NewFaultDisk(*files, runtime, {.seed = seed, .max_latency = 100us})),
        model(Genesis(genesis_keys)),
        driver({.open = OpenPagedState, .tuning = kTuning, .memory_bytes = 2 << 20}, *disk, runtime,
               "/state"),
        steady_({.open = OpenPagedState, .tuning = kTuning}, *other_files_, runtime, "/state"),
        random_(seed) {
    for (StateDriver* one : {&driver, &steady_}) {
      EXPECT_OK(CreateDirectories(one->disk(), "/state"));
      EXPECT_OK(one->Load(model.StateAt(Version{0})));
    }
  }

  TestBlock NewBlock() {
    std::map<std::string, Value> changes;
    for (int i = 0; i < 12; ++i) {
      changes[Keys()[random_() % (i % 3 == 0 ? 20 : kKeys)]] =
          random_() % 8 == 0 ? Value() : std::to_string(random_() % 3);
    }
    std::vector<Write> writes;
    writes.reserve(changes.size());
    for (const auto& [key, value] : changes) writes.push_back({key, value});
    return BlockOf(writes);
  }

  Status CommitBlocks(int count) {
    for (int i = 0; i < count; ++i) {
      model.Apply(NewBlock());
      TF_TRY(CommitNext(steady_));
      TF_TRY(CatchUp());
    }
    return {};
  }

  // The warmer's first read fails, so only those who need a region load it.
  Status Start() {
    driver.Close();
    disk->ClearFaults();
    if (disk->down()) disk->Restart();
    TF_TRY(driver.Recover().status());
    disk->Inject({.operations = Operations::kRead, .path = kImages, .times = Fault::kForever});
    runtime.Sleep(1s);
    disk->ClearFaults();
    return CatchUp();
  }

  // A start then has nothing to replay.
  void Checkpoint() { ASSERT_EQ(*driver.state().PrepareHorizon(driver.tip()), driver.tip()); }

  paged::Tree& tree() { return static_cast<paged::Shard&>(*driver.state().stores()[1]).tree(); }
  std::size_t absent() { return tree().summary().absent_regions; }

  std::vector<std::string> Files(std::string_view part) const {
    std::vector<std::string> paths = *ListFiles(*files, "/state");
    std::erase_if(paths, [&](const std::string& path) { return path.find(part) == path.npos; });
    return paths;
  }

  // No file of pages may be removed, or kept, on a wrong count.
  void ExpectPagesCounted() {
    ASSERT_OK(CommitBlocks(1));
    Checkpoint();
    ASSERT_OK(Start());
    const std::uint64_t counted_bytes = tree().pages().live_bytes();
    ASSERT_OK(tree().LoadAllRegions());
    std::uint64_t named_bytes = 0;
    paged::NodeId next = 0;
    for (const paged::PageHandle& page : tree().PagesIn(paged::FileSet().set(), next, SIZE_MAX)) {
      named_bytes += page.address.length();
    }
    EXPECT_EQ(counted_bytes, named_bytes);
  }

  Runtime& runtime;
  const std::unique_ptr<Disk> files = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk;
  Model model;
  StateDriver driver;

 private:
  static KeyValues Genesis(std::size_t key_count) {
    KeyValues genesis{{"m/ledger", "tallyfold-dev"}};
    for (std::size_t i = 0; i < key_count; ++i) genesis[Keys()[i]] = "0";
    return genesis;
  }

  Status CommitNext(StateDriver& one) {
    TF_ASSIGN(const Hash root, one.Apply(model.block(Next(one.tip()))));
    EXPECT_EQ(root, model.header(one.tip()).state_root);
    return one.Commit(one.tip());
  }

  Status CatchUp() {
    while (driver.tip() < model.tip()) TF_TRY(CommitNext(driver));
    const auto end_of = [](StateDriver& one) {
      return one.state().stores()[1]->ProgressAt(one.tip());
    };
    return end_of(driver) == end_of(steady_) ? Status() : Error(Code::kMismatch, "the logs differ");
  }

  const std::unique_ptr<Disk> other_files_ = NewMemoryDisk();
  StateDriver steady_;
  std::mt19937_64 random_;
};

TEST(Regions, AStartReadsNoneAndAKeyReadsOne) {
  Rig::Run(1, kUsualGenesisKeys, [](Rig& rig) {
    ASSERT_OK(rig.CommitBlocks(40));
    rig.Checkpoint();
    ASSERT_OK(rig.Start());
    ASSERT_EQ(rig.absent(), kRegions);

    const std::uint64_t before = rig.disk->counters().reads;
    const auto values = rig.driver.state().ReadTip(HashesOf({Keys()[30]}));
    ASSERT_OK(values);
    EXPECT_EQ(values->front(), rig.model.StateAt(rig.model.tip()).at(Keys()[30]));
    EXPECT_EQ(rig.disk->counters().reads - before, 2) << "its region and its page";
    EXPECT_EQ(rig.absent(), kRegions - 1);
  });
}

TEST(Regions, AllComeSoonAfterAStart) {
  Rig::Run(1, kUsualGenesisKeys, [](Rig& rig) {
    ASSERT_OK(rig.driver.Recover());
    EXPECT_EQ(rig.absent(), kRegions);
    rig.runtime.Sleep(1s);
    EXPECT_EQ(rig.absent(), 0);
  });
}

TEST(Regions, EveryKindOfReadLoadsWhatItNeeds) {
  Rig::Run(1, kUsualGenesisKeys, [](Rig& rig) {
    ASSERT_OK(rig.CommitBlocks(60));
    rig.Checkpoint();
    const Model& model = rig.model;
    std::vector<std::function<void(State&)>> reads{
        [&](State& state) { ExpectTip(state, model); },
        [&](State& state) { ExpectChanges(state, model, model.tip()); },
        [&](State& state) { EXPECT_OK(state.Verify(model.tip())); }};
    for (const Version version : {Version{9}, model.tip()}) {
      reads.emplace_back([&, version](State& state) { ExpectValues(state, model, version); });
      reads.emplace_back([&, version](State& state) { ExpectProofs(state, model, version); });
      for (const std::size_t length : {5, 12}) {
        reads.emplace_back([&, version, length](State& state) {
          ExpectChunk(state, model, version, Prefix::Nth(1, length));
        });
      }
    }
    for (const auto& read : reads) {
      ASSERT_OK(rig.Start());
      ASSERT_EQ(rig.absent(), kRegions);
      read(rig.driver.state());
    }
  });
}

class RegionsSeeded : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RegionsSeeded, testing::Range<std::uint64_t>(0, 4));

// The first checkpoints are like those of earlier releases, and the lap turns to regions midway.
TEST_P(RegionsSeeded, ATreeGrowsIntoThemThroughPowerCutsAndRollbacks) {
  Rig::Run(GetParam(), 300 + 40 * GetParam(), [](Rig& rig) {
    ASSERT_THAT(rig.Files(kImages), testing::IsEmpty());
    std::size_t left_absent = 0;
    for (int round = 0; round < 100 && !HasFailure(); ++round) {
      ASSERT_OK(rig.CommitBlocks(1 + round * 7 % 9));
      if (round % 3 == 0) {
        ASSERT_OK(rig.driver.Apply(rig.NewBlock()));
        ASSERT_OK(rig.driver.RollBack());
        ASSERT_OK(rig.CommitBlocks(1));
      }
      rig.disk->CutPower();
      ASSERT_OK(rig.Start());
      left_absent += rig.absent();
    }
    EXPECT_GT(left_absent, 10 * kRegions);
    ExpectVersion(rig.driver.state(), rig.model, Version{Number(rig.model.tip()) / 2});
    EXPECT_OK(rig.driver.state().Verify(rig.model.tip()));
    rig.ExpectPagesCounted();
    // A lap is about ten checkpoints, and over forty have had regions.
    EXPECT_LT(rig.Files("tree_00").size(), 40);
  });
}

TEST(Regions, CheckpointsAndCleaningGoOnWhileSomeAreAbsent) {
  Rig::Run(1, kUsualGenesisKeys, [](Rig& rig) {
    for (int round = 0; round < 80 && !HasFailure(); ++round) {
      ASSERT_OK(rig.CommitBlocks(2));
      rig.Checkpoint();
      EXPECT_TRUE(round < 2 || rig.absent() > 0);
      ASSERT_OK(rig.Start());
    }
    EXPECT_OK(rig.driver.state().Verify(rig.model.tip()));
    rig.ExpectPagesCounted();
  });
}

class RegionsSweep : public testing::TestWithParam<Kind> {};
INSTANTIATE_TEST_SUITE_P(Faults, RegionsSweep,
                         testing::Values(Kind::kFail, Kind::kPowerCut, Kind::kKill));

TEST_P(RegionsSweep, EveryChangeToACheckpointAndEveryReadOfAnImage) {
  for (const auto& [operations, path] :
       {std::tuple(Operations::kChanges, "tree_00"), std::tuple(Operations::kRead, kImages)}) {
    bool struck = true;
    std::uint64_t point = 0;
    for (; struck && !HasFailure(); ++point) {
      SCOPED_TRACE(fmt::format("point {} of {}", point, path));
      Rig::Run(point, kUsualGenesisKeys, [&](Rig& rig) {
        ASSERT_OK(rig.Start());
        const std::uint64_t before = rig.disk->tally().struck;
        rig.disk->Inject(
            {.kind = GetParam(), .operations = operations, .path = path, .after = point});
        const Status outcome = rig.CommitBlocks(14);
        struck = rig.disk->tally().struck > before;
        ASSERT_TRUE(struck || outcome.ok()) << outcome.ToString();
        ASSERT_OK(rig.Start());
        // What recovery relied on must be durable, even if the fault left it only in cache.
        ASSERT_OK(rig.CommitBlocks(3));
        rig.disk->CutPower();
        ASSERT_OK(rig.Start());
        ExpectTip(rig.driver.state(), rig.model);
      });
    }
    EXPECT_GT(point, 8) << "the work hardly touched " << path;
  }
}

Status Scrub(State& state) {
  for (bool ended = false; !ended;) {
    TF_ASSIGN(const State::ScrubStep step, state.Scrub(1 << 20));
    ended = step.pass_ended;
  }
  return {};
}

TEST(Regions, DamageGivesNoWrongAnswerAndIsRepaired) {
  enum class Damage : std::uint8_t { kFlipped, kAnothers, kShort, kLost };
  for (const Damage damage : {Damage::kFlipped, Damage::kAnothers, Damage::kShort, Damage::kLost}) {
    SCOPED_TRACE(static_cast<int>(damage));
    Rig::Run(1, kUsualGenesisKeys, [&](Rig& rig) {
      ASSERT_OK(rig.CommitBlocks(60));
      rig.Checkpoint();
      rig.driver.Close();
      const std::vector<std::string> paths = rig.Files(kImages);
      const std::string& path = paths.back();
      std::string bytes = *ReadRawFile(*rig.files, damage == Damage::kAnothers ? paths[0] : path);
      if (damage == Damage::kFlipped) bytes[20] ^= 1;
      bytes.resize(damage == Damage::kShort ? 0 : std::max(bytes.size(), 16 * kPageBytes));
      ASSERT_OK(damage == Damage::kLost ? rig.files->Remove(path)
                                        : WriteRawFile(*rig.files, path, bytes));

      Status met = rig.Start();
      if (damage < Damage::kShort) {
        ASSERT_OK(met);
        std::vector<Hash> key_hashes = HashesOf(Keys());
        std::ranges::sort(key_hashes);
        met = rig.driver.state().ReadTip(key_hashes).status();
        EXPECT_EQ(Scrub(rig.driver.state()).location().file, path);
      }
      ASSERT_TRUE(HasCode(met, Code::kCorrupt));
      ASSERT_EQ(met.location().file, path);

      ASSERT_OK(rig.driver.Repair(rig.model, /*with_peers=*/false, Location{.file = path}));
      ASSERT_OK(rig.Start());
      ASSERT_OK(rig.CommitBlocks(5));
      EXPECT_OK(rig.driver.state().Verify(rig.model.tip()));
    });
  }
}

TEST(Regions, TheScrubFindsDamageToImagesThatMemoryHas) {
  Rig::Run(1, kUsualGenesisKeys, [](Rig& rig) {
    ASSERT_OK(Scrub(rig.driver.state()));
    const std::string path = rig.Files(kImages).at(0);
    std::string bytes = *ReadRawFile(*rig.files, path);
    bytes[bytes.size() / 2] ^= 1;
    ASSERT_OK(WriteRawFile(*rig.files, path, bytes));
    EXPECT_EQ(Scrub(rig.driver.state()).location().file, path);
    EXPECT_EQ(rig.driver.state().CheckCheckpointsBefore(Version{1}).location().file, path);
  });
}

}  // namespace
}  // namespace tallyfold
