// The cache that a start gets back from the files of hot keys. All the keys are in shard 0.

#include <gmock/gmock.h>

#include <algorithm>
#include <chrono>
#include <random>

#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "state/model_checks.h"
#include "stores/paged/paged_state.h"
#include "support/expect.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

constexpr std::size_t kKeys = 2400;
constexpr std::size_t kHotKeys = 60;
constexpr Tuning kTuning{.segment_bytes = 8192, .bucket_keys = 8, .replay_bytes = 64 << 10};

const std::vector<std::string>& Keys() {
  static const auto kAll = [] {
    std::vector<std::string> keys;
    for (std::size_t i = 0; keys.size() < kKeys; ++i) {
      std::string key = fmt::format("{:0{}}", i, i % 4 == 0 ? 8 : 40);
      if (ShardOf(ModelSha256(key)) == 0) keys.push_back(std::move(key));
    }
    return keys;
  }();
  return kAll;
}

// A state that is short of memory, beside one that has all it wants and never restarts. A root does
// not cover chains or deleted keys, but the logs do, so those of the two must end alike.
class Twins {
 public:
  static void Run(std::uint64_t seed, const std::function<void(Twins&)>& body) {
    const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = seed});
    runtime->Run([&] {
      Twins twins(*runtime, seed);
      body(twins);
    });
  }

  Twins(Runtime& runtime, std::uint64_t seed)
      : runtime_(runtime),
        disk(NewFaultDisk(*files_, runtime, {.seed = seed})),
        driver({.open = OpenPagedState, .tuning = kTuning, .memory_bytes = 1'800'000}, *disk,
               runtime, "/state"),
        roomy_({.open = OpenPagedState, .tuning = kTuning}, *other_files_, runtime, "/state"),
        random_(seed) {
    KeyValues genesis;
    for (std::size_t i = 0; i < kKeys * 3 / 4; ++i) genesis[Keys()[i]] = "0";
    for (StateDriver* one : {&driver, &roomy_}) {
      EXPECT_OK(CreateDirectories(one->disk(), "/state"));
      EXPECT_OK(one->Load(genesis));
    }
  }

  // Most changes are soon undone, so a bucket often has the root that it had before.
  Status CommitBlocks(int count) {
    for (int block = 0; block < count; ++block) {
      std::map<std::string, Value> changes;
      for (const std::size_t key : std::exchange(to_undo_, {})) changes[Keys()[key]] = Opening(key);
      for (int i = 0; i < 30; ++i) {
        const std::size_t key = random_() % (i % 3 == 0 ? kKeys : kHotKeys);
        changes[Keys()[key]] = random_() % 8 == 0 ? Value() : std::to_string(random_() % 2);
        to_undo_.push_back(key);
      }
      TF_TRY(Commit(std::move(changes)));
    }
    return {};
  }

  void Restart() {
    driver.Close();
    disk->Restart();
    ASSERT_OK(driver.Recover());
    runtime_.Sleep(std::chrono::seconds(1));
    ASSERT_OK(CatchUp());
  }

  std::uint64_t ReadsOfHotKeys() {
    const std::uint64_t before = disk->counters().reads;
    for (std::size_t key = 0; key < kHotKeys; ++key) {
      const std::vector<Hash> hashes = HashesOf({Keys()[key]});
      EXPECT_EQ(*driver.state().ReadTip(hashes), *roomy_.state().ReadTip(hashes));
    }
    return disk->counters().reads - before;
  }

  std::vector<std::string> HotFiles() {
    return *ListOwnFiles(*disk, "/state/merkle",
                         [](std::string_view name) { return name.starts_with("hot_"); });
  }

 private:
  static Value Opening(std::size_t key) { return key < kKeys * 3 / 4 ? Value("0") : Value(); }
  static Progress EndOf(StateDriver& one) { return one.state().stores()[1]->ProgressAt(one.tip()); }

  static Status Commit(StateDriver& one, const std::map<std::string, Value>& changes) {
    std::vector<Write> writes;
    writes.reserve(changes.size());
    for (const auto& [key, value] : changes) writes.push_back({key, value});
    TF_TRY(one.Apply(BlockOf(writes)).status());
    return one.Commit(one.tip());
  }

  Status Commit(std::map<std::string, Value> changes) {
    TF_TRY(Commit(roomy_, blocks_.emplace_back(std::move(changes))));
    return CatchUp();
  }

  Status CatchUp() {
    while (driver.tip() < roomy_.tip()) {
      TF_TRY(Commit(driver, blocks_[Number(driver.tip())]));
      runtime_.Sleep(std::chrono::milliseconds(100));
      if (EndOf(driver) != EndOf(roomy_)) return Error(Code::kMismatch, "the logs differ");
    }
    return {};
  }

  Runtime& runtime_;
  const std::unique_ptr<Disk> files_ = NewMemoryDisk();
  const std::unique_ptr<Disk> other_files_ = NewMemoryDisk();

 public:
  const std::unique_ptr<FaultDisk> disk;
  StateDriver driver;

 private:
  StateDriver roomy_;
  std::mt19937_64 random_;
  std::vector<std::map<std::string, Value>> blocks_;
  std::vector<std::size_t> to_undo_;
};

TEST(HotFiles, SpareMostReadsOfHotKeysAfterAPowerCut) {
  std::vector<std::uint64_t> reads;
  for (const bool keeps_files : {true, false}) {
    Twins::Run(1, [&](Twins& twins) {
      ASSERT_OK(twins.CommitBlocks(100));
      twins.disk->CutPower();
      twins.driver.Close();
      twins.disk->Restart();
      for (const std::string& path : twins.HotFiles()) {
        ASSERT_OK(keeps_files ? Status() : twins.disk->Remove(path));
      }
      twins.Restart();
      reads.push_back(twins.ReadsOfHotKeys());
    });
  }
  EXPECT_LT(reads[0], kHotKeys / 10);
  EXPECT_GT(reads[1], kHotKeys / 4);
}

TEST(HotFiles, DoNotPileUp) {
  Twins::Run(1, [](Twins& twins) {
    for (int round = 0; round < 4; ++round) {
      ASSERT_OK(twins.CommitBlocks(100));
      const auto all = ListOwnFiles(*twins.disk, "/state/merkle", IsPagedStateFileName);
      const auto checkpoints = std::ranges::count_if(
          *all, [](const std::string& path) { return path.find("tree_00") != path.npos; });
      EXPECT_LE(twins.HotFiles().size(), 2 * checkpoints);
      EXPECT_THAT(*all, testing::Contains(twins.HotFiles().at(0)));
      twins.Restart();
    }
  });
}

class HotFilesSeeded : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, HotFilesSeeded, testing::Range<std::uint64_t>(0, 4));

TEST_P(HotFilesSeeded, NeverBringBackAnOutdatedBucket) {
  Twins::Run(GetParam(), [](Twins& twins) {
    for (int round = 0; round < 60 && !HasFailure(); ++round) {
      ASSERT_OK(twins.CommitBlocks(5 + round * 7 % 30));
      twins.disk->CutPower();
      twins.Restart();
    }
  });
}

TEST(HotFiles, AnyOfThemMayBeDamaged) {
  Twins::Run(1, [](Twins& twins) {
    for (std::size_t round = 0; round < 12 && !HasFailure(); ++round) {
      ASSERT_OK(twins.CommitBlocks(30));
      twins.driver.Close();
      const std::vector<std::string> paths = twins.HotFiles();
      const std::string& path = paths.at(paths.size() - 1 - round / 3);
      std::string bytes = *ReadRawFile(*twins.disk, round % 3 == 0 ? paths.front() : path);
      if (round % 3 == 1) bytes[bytes.size() / 2] ^= 1;
      if (round % 3 == 2) bytes.resize(bytes.size() / 2);
      ASSERT_OK(WriteRawFile(*twins.disk, path, bytes));
      twins.Restart();
      twins.ReadsOfHotKeys();
    }
  });
}

TEST(HotFiles, GiveWayOnAFullDisk) {
  Twins::Run(1, [](Twins& twins) {
    ASSERT_OK(twins.CommitBlocks(40));
    ASSERT_THAT(twins.HotFiles(), testing::Not(testing::IsEmpty()));
    twins.disk->Inject({.operations = Operations::kWrite,
                        .path = "hot_00",
                        .times = Fault::kForever,
                        .error = Code::kDiskFull});
    ASSERT_OK(twins.CommitBlocks(40));
    EXPECT_THAT(twins.HotFiles(), testing::IsEmpty());
  });
}

class HotFilesSweep : public testing::TestWithParam<Fault::Kind> {};
INSTANTIATE_TEST_SUITE_P(Faults, HotFilesSweep,
                         testing::Values(Fault::Kind::kFail, Fault::Kind::kKill,
                                         Fault::Kind::kPowerCut));

// Two checkpoints take fewer steps than this in their folder.
TEST_P(HotFilesSweep, EveryStepOfACheckpointMayBeTheLast) {
  for (std::uint64_t point = 0; point < 30 && !HasFailure(); ++point) {
    Twins::Run(point, [&](Twins& twins) {
      ASSERT_OK(twins.CommitBlocks(50));
      twins.disk->Inject({.kind = GetParam(), .path = "_00_", .after = point});
      const Status status = twins.CommitBlocks(60);
      ASSERT_EQ(twins.disk->tally().struck, 1);
      ASSERT_NE(status.code(), Code::kMismatch);
      twins.Restart();
      ASSERT_OK(twins.CommitBlocks(30));
    });
  }
}

}  // namespace
}  // namespace tallyfold
