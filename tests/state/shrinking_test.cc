// What comes back after a mass delete.

#include <gtest/gtest-spi.h>

#include <chrono>

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "state/paged_rig.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/paged_state.h"
#include "stores/paged/shard.h"
#include "support/sampling.h"
#include "support/sim_runtime.h"
#include "support/sweep.h"

namespace tallyfold {
namespace {

// They lie under one node of the first tier, and reach below the second.
const std::vector<std::string>& Keys() {
  static const std::vector<std::string> keys = CrowdedKeys(600, 10);
  return keys;
}

KeyValues Genesis() {
  KeyValues genesis;
  for (const std::string& key : Keys()) genesis[key] = "opening";
  // The rest of the shard, which is where a sample mostly falls.
  for (const std::string& key : CrowdedKeys(200, kShardBits)) genesis[key] = "opening";
  return genesis;
}

// A state, and a twin that is never pruned.
class Pair {
 public:
  static void Run(std::uint64_t seed, const std::function<void(Pair&)>& body) {
    const auto runtime = SimRuntime::Create({.seed = seed + ExtraSeed()});
    runtime->Run([&] {
      Pair pair(*runtime, seed + ExtraSeed());
      ASSERT_NO_FATAL_FAILURE(pair.DeleteMostKeys());
      body(pair);
    });
  }

  void Commit(const std::vector<Write>& writes) {
    const TestBlock block = BlockOf(writes);
    ASSERT_EQ(*subject.Apply(block), *twin_.Apply(block));
    for (StateDriver* driver : {&subject, &twin_}) ASSERT_OK(driver->Commit(driver->tip()));
  }

  void CommitRandomPuts(std::size_t count) {
    const std::string value = std::to_string(random_());
    std::vector<Write> writes(count);
    for (Write& write : writes) write = {Keys()[random_() % Keys().size()], value};
    Commit(writes);
  }

  void ExpectSameHistory() {
    std::vector<Hash> hashes = HashesOf(Keys());
    hashes.resize(60);
    for (Version version = subject.floor(); version <= subject.tip(); version = Next(version)) {
      const auto proofs = subject.state().Prove(version, hashes);
      ASSERT_OK(proofs);
      ASSERT_TRUE(*proofs == *twin_.state().Prove(version, hashes));
    }
    ASSERT_OK(subject.state().Verify(subject.tip()));
  }

  void Restart() {
    subject.Close();
    disk->ClearFaults();
    if (disk->down()) disk->Restart();
    ASSERT_OK(subject.Recover());
  }

  paged::FileFamily Family(const std::string& store, std::string_view stem) const {
    return {*disk, "/subject/" + store, std::string(stem),
            std::string(ModelSha256("state-test").view()) + "state_00"};
  }
  paged::FileFamily Checkpoints() const { return Family("merkle", paged::CheckpointStem(0)); }

  // Without the zeros that pad each write.
  std::size_t PageBytes() const {
    const paged::FileFamily family = Family("state_00", paged::kPagesStem);
    const std::vector<std::uint64_t> numbers = *family.List();
    std::size_t total = 0;
    for (const std::uint64_t number : numbers) {
      const std::string bytes = *ReadRawFile(*disk, family.PathOf(number));
      total += bytes.size() - std::ranges::count(bytes, '\0');
    }
    return total;
  }

  std::size_t NodeCount() const {
    const std::string bytes = *Checkpoints().ReadWhole(Checkpoints().List()->back());
    Reader reader(bytes);
    return paged::ReadCheckpointHeader(reader).node_count;
  }

  Runtime& runtime;
  const std::unique_ptr<Disk> base_disk = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk;
  StateDriver subject;

 private:
  static Layout SmallLayout() {
    return {.open = OpenPagedState,
            .tuning = {.segment_bytes = 4096, .bucket_keys = 4},
            .memory_bytes = 2 << 20};
  }

  Pair(Runtime& runtime, std::uint64_t seed)
      : runtime(runtime),
        disk(NewFaultDisk(*base_disk, runtime,
                          {.seed = seed, .max_latency = std::chrono::microseconds(100)})),
        subject(SmallLayout(), *disk, runtime, "/subject"),
        twin_(SmallLayout(), *twin_disk_, runtime, "/twin"),
        random_(seed) {}

  void DeleteMostKeys() {
    static const KeyValues genesis = Genesis();
    for (StateDriver* driver : {&subject, &twin_}) {
      ASSERT_OK(CreateDirectories(driver->disk(), driver->directory()));
      ASSERT_OK(driver->Load(genesis));
    }
    std::vector<Write> writes;
    for (const auto& [key, value] : genesis) {
      if (random_() % 30 != 0) writes.push_back({key});
    }
    ASSERT_NO_FATAL_FAILURE(Commit(writes));
    CommitRandomPuts(1);
  }

  const std::unique_ptr<Disk> twin_disk_ = NewMemoryDisk();
  StateDriver twin_;
  std::mt19937_64 random_;
};

// Known issue: After a mass delete the tree's memory returns only at a start
TEST(Shrinking, NodesComeBackWithNoStart) {
  bool has_shrunk = false;
  Pair::Run(0, [&](Pair& pair) {
    ASSERT_OK(pair.subject.state().PrepareHorizon(pair.subject.tip()));
    const std::size_t nodes = pair.NodeCount();
    ASSERT_OK(pair.subject.Prune(pair.subject.tip()));
    has_shrunk = pair.NodeCount() < nodes;
    ASSERT_NO_FATAL_FAILURE(pair.Restart());
    ASSERT_LT(pair.NodeCount(), nodes);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_shrunk), "has_shrunk");
}

TEST(Shrinking, PagesComeBackWithPruningAndNodesWithTheNextStart) {
  Pair::Run(0, [](Pair& pair) {
    // History still needs the deleted keys.
    ASSERT_OK(pair.subject.state().PrepareHorizon(pair.subject.tip()));
    const std::size_t nodes = pair.NodeCount();
    ASSERT_NO_FATAL_FAILURE(pair.Restart());
    ASSERT_OK(pair.subject.Prune(Version{0}));
    EXPECT_EQ(pair.NodeCount(), nodes);
    ASSERT_NO_FATAL_FAILURE(pair.ExpectSameHistory());

    const std::size_t bytes = pair.PageBytes();
    ASSERT_OK(pair.subject.Prune(pair.subject.tip()));
    EXPECT_LT(pair.PageBytes(), bytes / 2);
    ASSERT_NO_FATAL_FAILURE(pair.Restart());
    EXPECT_LT(pair.NodeCount(), nodes / 3);
    EXPECT_LT(pair.PageBytes(), bytes / 8);
    pair.ExpectSameHistory();
  });
}

TEST(Shrinking, AMergedTreeGrowsAgainAndCanBeRebuiltFromItsLog) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Pair::Run(seed, [](Pair& pair) {
      const std::size_t nodes = pair.NodeCount();
      ASSERT_OK(pair.subject.Prune(pair.subject.tip()));
      for (int i = 0; i < 2; ++i) ASSERT_NO_FATAL_FAILURE(pair.CommitRandomPuts(1));
      ASSERT_NO_FATAL_FAILURE(pair.Restart());
      EXPECT_LT(pair.NodeCount(), nodes / 2);
      for (int i = 0; i < 5; ++i) ASSERT_NO_FATAL_FAILURE(pair.CommitRandomPuts(100));
      ASSERT_NO_FATAL_FAILURE(pair.Restart());
      ASSERT_NO_FATAL_FAILURE(pair.ExpectSameHistory());

      pair.subject.Close();
      ASSERT_OK(pair.Checkpoints().RemoveAll());
      ASSERT_NO_FATAL_FAILURE(pair.Restart());
      pair.ExpectSameHistory();
    });
  }
}

TEST(Shrinking, CommitsGoOnBesideTheSweep) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Pair::Run(seed, [](Pair& pair) {
      bool pruned = false;
      auto pruner = pair.runtime.Spawn("prune", [&, floor = pair.subject.tip()] {
        EXPECT_OK(pair.subject.Prune(floor));
        pruned = true;
      });
      while (!pruned && !testing::Test::HasFailure()) pair.CommitRandomPuts(10);
      pruner.reset();
      ASSERT_NO_FATAL_FAILURE(pair.Restart());
      pair.ExpectSameHistory();
    });
  }
}

Fault FullDiskAt(std::string path) {
  return {.operations = Operations::kCreate | Operations::kWrite,
          .path = std::move(path),
          .times = Fault::kForever,
          .error = Code::kDiskFull};
}

TEST(Shrinking, ASweepThatCannotCheckpointHoldsNoPruningBack) {
  Pair::Run(0, [](Pair& pair) {
    ASSERT_OK(pair.subject.state().PrepareHorizon(pair.subject.tip()));
    pair.disk->Inject(FullDiskAt("tree_00"));
    EXPECT_OK(pair.subject.Prune(pair.subject.tip()));
    EXPECT_GT(pair.disk->tally().struck, 0);
    ASSERT_NO_FATAL_FAILURE(pair.Restart());
    pair.ExpectSameHistory();
  });
}

// A quota, or a lack of inodes, does not show in the free space.
TEST(Shrinking, AMergeThatFillsTheDiskStopsNoStart) {
  Pair::Run(0, [](Pair& pair) {
    ASSERT_OK(pair.subject.Prune(pair.subject.tip()));
    const std::size_t nodes = pair.NodeCount();
    const std::size_t bytes = pair.PageBytes();
    for (const char* path : {"state_00/pages_", "tree_00"}) {
      SCOPED_TRACE(path);
      pair.disk->ClearFaults();
      pair.disk->Inject(FullDiskAt(path));
      ASSERT_OK(pair.subject.Recover());
      EXPECT_EQ(pair.NodeCount(), nodes);
      EXPECT_LE(pair.PageBytes(), bytes);
      ASSERT_NO_FATAL_FAILURE(pair.ExpectSameHistory());
    }
    pair.disk->CutPower();
    ASSERT_NO_FATAL_FAILURE(pair.Restart());
    EXPECT_LT(pair.NodeCount(), nodes / 3);
    pair.ExpectSameHistory();
  });
}

// These stop the sweep between its steps, at a bucket that has a page and deleted keys.
class SweptBucket : public testing::Test {
 protected:
  static void Run(const std::function<void(Pair&, paged::Tree&)>& body) {
    Pair::Run(0, [&](Pair& pair) {
      auto& shard = static_cast<paged::Shard&>(*pair.subject.state().stores()[1]);
      ASSERT_OK(pair.subject.state().PrepareHorizon(pair.subject.tip()));
      shard.tree().EmptyCache();
      body(pair, shard.tree());
    });
  }

  static paged::BucketHandle Load(Pair& pair, paged::Tree& tree,
                                  const std::string& key = Keys()[0]) {
    paged::BucketHandle handle = *tree.WholeBucketOf(ModelSha256(key).top());
    EXPECT_OK(LoadBuckets(*pair.disk, std::span(&handle, 1), {.cache = false}));
    return handle;
  }
};

TEST_F(SweptBucket, KeepsAChangeThatCameAfterItWasRead) {
  Run([](Pair& pair, paged::Tree& tree) {
    for (const std::string& key : std::span(Keys()).first(20)) {
      const paged::BucketHandle stale = Load(pair, tree, key);
      ASSERT_NO_FATAL_FAILURE(pair.Commit({{key, "new"}}));
      tree.EmptyCache();
      tree.Forget({&stale, 1}, UINT64_MAX);
      EXPECT_EQ(pair.subject.state().ReadTip(HashesOf({key}))->front(), "new");
    }
  });
}

TEST_F(SweptBucket, AgreesWithItsPageAfterARollback) {
  Run([](Pair& pair, paged::Tree& tree) {
    const paged::BucketHandle before = Load(pair, tree);
    ASSERT_OK(pair.subject.Apply(BlockOf({{Keys()[0], "dropped"}})));
    tree.Forget({&before, 1}, UINT64_MAX);
    ASSERT_LT(Load(pair, tree).bucket->entry_count, before.bucket->entry_count);
    ASSERT_TRUE(*pair.subject.RollBack());
    EXPECT_EQ(Load(pair, tree).bucket->body(), before.bucket->body());
  });
}

class ShrinkingSweep : public testing::TestWithParam<std::tuple<Fault::Kind, std::string>> {};

TEST_P(ShrinkingSweep, AFaultInTheSweepOrTheMergeLosesNothing) {
  const std::uint64_t stride = kSamplesLongSweeps ? 5 : 1;
  bool struck = true;
  std::uint64_t point = static_cast<std::uint64_t>(std::get<0>(GetParam())) % stride;
  for (; struck && !HasFailure(); point += stride) {
    SCOPED_TRACE(point);
    Pair::Run(point, [&](Pair& pair) {
      const std::size_t nodes = pair.NodeCount();
      pair.disk->Inject(
          {.kind = std::get<0>(GetParam()), .path = std::get<1>(GetParam()), .after = point});
      if (pair.subject.Prune(pair.subject.tip()).ok()) static_cast<void>(pair.subject.Recover());
      struck = pair.disk->tally().struck > 0;
      ASSERT_NO_FATAL_FAILURE(pair.Restart());
      EXPECT_TRUE(struck || pair.NodeCount() < nodes / 2);
      ASSERT_NO_FATAL_FAILURE(pair.CommitRandomPuts(100));
      pair.disk->CutPower();
      ASSERT_NO_FATAL_FAILURE(pair.Restart());
      pair.ExpectSameHistory();
    });
  }
  EXPECT_GT(point, 10);
}

INSTANTIATE_TEST_SUITE_P(, ShrinkingSweep,
                         testing::Combine(testing::Values(Fault::Kind::kPowerCut,
                                                          Fault::Kind::kKill, Fault::Kind::kFail),
                                          testing::Values("state_00", "tree_00")));

}  // namespace
}  // namespace tallyfold
