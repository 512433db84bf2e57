// A state that is several times its memory, so most buckets are thin or bare.

#include <chrono>
#include <cmath>
#include <random>

#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "merkle/verify.h"
#include "state/model_checks.h"
#include "stores/cache_lender.h"
#include "stores/paged/paged_state.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

std::string Address(std::size_t index) { return "a/" + ToHex(ModelSha256(std::to_string(index))); }

class HotKeys : public testing::TestWithParam<std::uint64_t> {
 protected:
  void Run(const KeyValues& genesis, const Layout& layout, const std::function<void()>& body) {
    runtime_->Run([&] {
      ASSERT_OK(CreateDirectories(*disk_, "/state"));
      driver_.emplace(layout, *disk_, *runtime_, "/state");
      ASSERT_OK(driver_->Load(genesis));
      body();
      driver_.reset();
    });
  }

  void CutPower() {
    disk_->CutPower();
    driver_->Close();
    disk_->Restart();
    ASSERT_OK(driver_->Recover());
  }

  const std::unique_ptr<SimRuntime> runtime_ = SimRuntime::Create({.seed = 1});
  const std::unique_ptr<Disk> files_ = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk_ = NewFaultDisk(*files_, *runtime_, {.seed = 1});
  std::optional<StateDriver> driver_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HotKeys, testing::Range<std::uint64_t>(0, 4));

// Skewed changes, inserts and deletes. Versions are read while later ones are uncommitted, which
// finds cold keys behind thin buckets whose pages have been replaced since.
TEST_P(HotKeys, EveryReadMatchesTheModelThroughPowerCutsAndPruning) {
  constexpr std::size_t kKeys = 3000;
  KeyValues genesis;
  for (std::size_t i = 0; i < kKeys; i += 1 + i % 3 / 2) genesis[Address(i)] = "00000000";
  Model model(genesis);
  const Layout layout{
      .open = OpenPagedState,
      .tuning = {.segment_bytes = 8192, .bucket_keys = 16, .replay_bytes = 96 << 10},
      .memory_bytes = (260 + 20 * GetParam()) << 10};
  std::mt19937_64 random(GetParam());
  const auto pick = [&] {
    return Address(std::pow(kKeys, std::uniform_real_distribution<>()(random)));
  };

  Run(genesis, layout, [&] {
    for (int round = 1; round <= 40 && !HasFailure(); ++round) {
      for (int version = 0; version < 3; ++version) {
        std::map<std::string, Value> changes;
        for (int i = 0; i < 40; ++i) {
          const std::size_t kind = random() % 16;
          changes[pick()] =
              kind == 0 ? Value() : std::string(kind == 1 ? 90 : 8, 'a' + random() % 26);
        }
        std::vector<Write> writes;
        writes.reserve(changes.size());
        for (const auto& [key, value] : changes) writes.push_back({key, value});
        const TestBlock block = BlockOf(writes);
        ASSERT_EQ(*driver_->Apply(block), model.Apply(block).state_root);
      }
      const Version behind{Number(model.tip()) - 2};
      ASSERT_OK(driver_->Commit(behind));
      runtime_->Sleep(std::chrono::milliseconds(100));
      for (int i = 0; i < 60; ++i) {
        const std::string key = i % 2 == 0 ? pick() : Address(random() % kKeys);
        const auto proofs = driver_->state().Prove(behind, HashesOf({key}));
        ASSERT_OK(proofs);
        const auto proved = VerifyStateProof(model.header(behind).state_root, key, proofs->front());
        ASSERT_OK(proved);
        ASSERT_EQ(*proved, model.Get(behind, key));
        ASSERT_EQ(driver_->state().Get(behind, HashesOf({key}))->front(), *proved);
      }
      ASSERT_OK(driver_->Commit(model.tip()));
      if (round % 7 == 0) CutPower();
      ASSERT_OK(round == 25 ? driver_->Prune(Version{50}) : Status());
    }
    ExpectTip(driver_->state(), model);
    ExpectValues(driver_->state(), model, Version{80});
    ExpectChanges(driver_->state(), model, model.tip(), driver_->floor());
    ExpectChunk(driver_->state(), model, Version{100}, Prefix::Nth(5, 4));
    EXPECT_EQ(*driver_->state().Verify(model.tip()), model.header(model.tip()).state_root);
  });
}

TEST_F(HotKeys, NeedNoReadsAndFewPagesEvenAfterARestart) {
  constexpr std::size_t kKeys = 170'000;
  constexpr std::size_t kHotKeys = 1500;
  constexpr std::size_t kHotKeysPerBlock = 150;
  KeyValues genesis;
  for (std::size_t i = 0; i < kKeys; ++i) genesis[Address(i)] = "00000000";
  std::size_t next_cold = kHotKeys;
  // Changes every hot key once, over several blocks. Returns the reads that it took.
  const auto round = [&](std::size_t cold_keys_per_block) {
    std::uint64_t reads = 0;
    for (std::size_t first = 0; first < kHotKeys; first += kHotKeysPerBlock) {
      std::vector<std::string> keys;
      keys.reserve(kHotKeysPerBlock + cold_keys_per_block);
      for (std::size_t i = 0; i < kHotKeysPerBlock + cold_keys_per_block; ++i) {
        keys.push_back(Address(i < kHotKeysPerBlock ? first + i : next_cold++));
      }
      const std::string value = fmt::format("{:08}", Number(driver_->tip()));
      std::vector<Write> writes;
      writes.reserve(keys.size());
      for (const std::string& key : keys) writes.push_back({key, value});
      const std::uint64_t before = disk_->counters().reads;
      EXPECT_OK(driver_->Apply(BlockOf(writes)));
      reads += disk_->counters().reads - before;
      EXPECT_OK(driver_->Commit(driver_->tip()));
      runtime_->Sleep(std::chrono::seconds(1));
    }
    return reads;
  };
  const auto page_bytes = [&] {
    std::uint64_t total = 0;
    const auto paths = ListFiles(*disk_, "/state");
    for (const std::string& path : *paths) {
      if (path.find("/pages_") == path.npos) continue;
      total += *(*disk_->Open(path, OpenMode::kRead))->Size();
    }
    return total;
  };

  // The hot keys' buckets would take 3.3 MB whole, and all the buckets 8 MB.
  const Layout layout{
      .open = OpenPagedState, .tuning = {.replay_bytes = 512 << 10}, .memory_bytes = 3'500'000};
  Run(genesis, layout, [&] {
    for (int i = 0; i < 10; ++i) round(40);
    const std::uint64_t page_bytes_before = page_bytes();
    EXPECT_LT(round(0), kHotKeys / 10);
    // A page for each would be 2,000 bytes.
    EXPECT_LT(page_bytes(), page_bytes_before + 200 * kHotKeys);

    ASSERT_NO_FATAL_FAILURE(CutPower());
    runtime_->Sleep(std::chrono::seconds(10));
    EXPECT_LT(round(0), kHotKeys / 10);
  });
}

TEST_F(HotKeys, ALoanHoldsMoreOfThemUntilItIsRecalled) {
  constexpr std::size_t kKeys = 20'000;
  constexpr std::size_t kKeysPerBlock = 500;
  KeyValues genesis;
  for (std::size_t i = 0; i < kKeys; ++i) genesis[Address(i)] = "00000000";
  Model model(genesis);
  // Changes every fifth key once. Returns the reads that it took.
  const auto round = [&] {
    std::uint64_t reads = 0;
    for (std::size_t first = 0; first < kKeys / 5; first += kKeysPerBlock) {
      std::vector<std::string> keys(kKeysPerBlock);
      for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = Address(first + i);
      const std::string value = fmt::format("{:08}", Number(driver_->tip()));
      std::vector<Write> writes;
      writes.reserve(keys.size());
      for (const std::string& key : keys) writes.push_back({key, value});
      const TestBlock block = BlockOf(writes);
      const std::uint64_t before = disk_->counters().reads;
      EXPECT_EQ(*driver_->Apply(block), model.Apply(block).state_root);
      reads += disk_->counters().reads - before;
      EXPECT_OK(driver_->Commit(driver_->tip()));
      runtime_->Sleep(std::chrono::seconds(1));
    }
    return reads;
  };

  runtime_->Run([&] {
    CacheLender lender(1 << 30, *runtime_, [] { return 800 << 20; });
    ASSERT_OK(CreateDirectories(*disk_, "/state"));
    const Layout layout{.open = lender.Serving(OpenPagedState), .memory_bytes = 400'000};
    driver_.emplace(layout, *disk_, *runtime_, "/state");
    EXPECT_OK(driver_->Load(genesis));
    round();
    round();
    EXPECT_EQ(round(), 0);

    lender.Recall();
    EXPECT_GT(round(), kKeysPerBlock);
    CutPower();
    ExpectTip(driver_->state(), model);
    driver_.reset();
  });
}

// All the keys are in one shard, so the cache as a whole is never full.
TEST_F(HotKeys, AStartBorrowsTheRoomForThoseThatWereSaved) {
  constexpr std::size_t kKeys = 60'000;
  constexpr std::size_t kHotKeys = 400;
  constexpr std::size_t kKeysPerBlock = 20;
  std::vector<std::string> keys;
  KeyValues genesis;
  for (std::size_t i = 0; keys.size() < kKeys; ++i) {
    std::string key = fmt::format("{:040}", i);
    if (ShardOf(ModelSha256(key)) == 0) genesis[keys.emplace_back(std::move(key))] = "00000000";
  }
  const auto change = [&](std::size_t first) {
    const std::string value = fmt::format("{:08}", Number(driver_->tip()));
    std::vector<Write> writes(kKeysPerBlock);
    for (std::size_t i = 0; i < writes.size(); ++i) writes[i] = {keys[first + i], value};
    EXPECT_OK(driver_->Apply(BlockOf(writes)));
    EXPECT_OK(driver_->Commit(driver_->tip()));
    runtime_->Sleep(std::chrono::milliseconds(100));
  };
  const auto reads_of_hot_keys = [&] {
    const std::uint64_t before = disk_->counters().reads;
    for (std::size_t i = 0; i < kHotKeys; ++i) {
      EXPECT_OK(driver_->state().ReadTip(HashesOf({keys[i]})));
    }
    return disk_->counters().reads - before;
  };

  runtime_->Run([&] {
    CacheLender lender(1 << 30, *runtime_, [] { return 700 << 20; });
    ASSERT_OK(CreateDirectories(*disk_, "/state"));
    // The first cache has room for the hot keys, and the second needs a loan for most of them.
    bool has_restarted = false;
    const auto open = [&](StateOptions options) {
      if (!has_restarted) return OpenPagedState(options);
      options.memory_bytes /= 2;
      return lender.Serving(OpenPagedState)(options);
    };
    const Layout layout{
        .open = open, .tuning = {.replay_bytes = 256 << 10}, .memory_bytes = 6'000'000};
    driver_.emplace(layout, *disk_, *runtime_, "/state");
    EXPECT_OK(driver_->Load(genesis));
    for (std::size_t block = 0; block < 100; ++block) change(block * kKeysPerBlock % kHotKeys);
    // A replay will bring back only these.
    for (int block = 0; block < 30; ++block) change(0);
    EXPECT_LT(reads_of_hot_keys(), kHotKeys / 10);

    has_restarted = true;
    CutPower();
    runtime_->Sleep(std::chrono::seconds(10));
    EXPECT_LT(reads_of_hot_keys(), kHotKeys / 10);
    driver_.reset();
  });
}

TEST_F(HotKeys, MakingRoomGivesUpTheBucketsThatHaveDeltas) {
  constexpr std::size_t kKeys = 100'000;
  KeyValues genesis;
  for (std::size_t i = 0; i < kKeys; ++i) genesis[Address(i)] = "00000000";
  std::vector<std::string> keys;
  keys.reserve(500);
  for (std::size_t i = 0; i < 500; ++i) keys.push_back(Address(i));
  Run(genesis, {.open = OpenPagedState}, [&] {
    std::vector<Write> writes;
    writes.reserve(keys.size());
    for (const std::string& key : keys) writes.push_back({key, "changed!"});
    ASSERT_OK(driver_->Apply(BlockOf(writes)));
    ASSERT_OK(driver_->Commit(driver_->tip()));
    ASSERT_OK(driver_->state().MakeRoom(1 << 30));

    const std::uint64_t before = disk_->counters().reads;
    for (const std::string& key : keys) {
      EXPECT_EQ(driver_->state().Get(driver_->tip(), HashesOf({key}))->front(), "changed!");
    }
    EXPECT_GT(disk_->counters().reads - before, keys.size() * 3 / 4);
  });
}

// A repair makes frames again, and takes a log that ends as the marker says for the right one.
TEST(Heat, LeavesNoTraceInTheLog) {
  std::vector<std::optional<Progress>> ends;
  for (const std::uint64_t memory_bytes : {1 << 18, 1 << 30}) {
    StateDriver driver(
        {.open = OpenPagedState, .tuning = {.bucket_keys = 8}, .memory_bytes = memory_bytes});
    ASSERT_OK(driver.Load({{Address(0), "opening"}}));
    // Each block changes the keys of the one before, and adds some that split their buckets.
    for (std::size_t version = 1; version <= 40; ++version) {
      std::vector<std::string> keys;
      keys.reserve(50 * version);
      for (std::size_t i = 0; i < 50 * version; ++i) keys.push_back(Address(i));
      std::vector<Write> writes;
      writes.reserve(keys.size());
      for (const std::string& key : keys) writes.push_back({key, "changed!"});
      ASSERT_OK(driver.Apply(BlockOf(writes)));
      ASSERT_OK(driver.Commit(driver.tip()));
    }
    ends.emplace_back(driver.state().stores().back()->ProgressAt(driver.tip()));
  }
  EXPECT_EQ(ends[0], ends[1]);
}

TEST_F(HotKeys, AnExportFindsChangedKeysInTheBase) {
  constexpr std::size_t kKeys = 32'000;
  KeyValues genesis;
  for (std::size_t i = 0; i < kKeys; ++i) genesis[Address(i)] = "00000000";
  Run(genesis, {.open = OpenPagedState}, [&] {
    Hash root;
    for (std::size_t first = 0; first < 100; ++first) {
      std::vector<std::string> keys{Address(kKeys + first)};
      for (std::size_t i = first; i < kKeys; i += 100) keys.push_back(Address(i));
      std::vector<Write> writes;
      writes.reserve(keys.size());
      for (const std::string& key : keys) writes.push_back({key, "changed!"});
      root = *driver_->Apply(BlockOf(writes));
      ASSERT_OK(driver_->Commit(driver_->tip()));
    }
    ASSERT_NO_FATAL_FAILURE(CutPower());
    const std::uint64_t before = disk_->counters().reads;
    const auto chunk = driver_->state().Export(driver_->tip(), Prefix::Nth(3, 4), kNoLimit);
    EXPECT_OK(VerifyChunk(root, chunk->value()));
    EXPECT_LT(disk_->counters().reads - before, chunk->value().entries.size() / 20);
  });
}

}  // namespace
}  // namespace tallyfold
