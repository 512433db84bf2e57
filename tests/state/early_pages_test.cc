// A state whose buckets do not all fit in memory, so dirty ones are written between checkpoints.

#include <chrono>

#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "state/model_checks.h"
#include "state/state_driver.h"
#include "stores/paged/paged_state.h"
#include "support/expect.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

constexpr std::size_t kAccounts = 100'000;
// The buckets take 3.2 MB whole.
constexpr std::uint64_t kMemoryBytes = 2'500'000;

std::string Account(std::size_t index) { return fmt::format("a/{:09}", index); }

std::vector<std::string> Every(std::size_t stride) {
  std::vector<std::string> keys;
  for (std::size_t i = 0; i < kAccounts; i += stride) keys.push_back(Account(i));
  return keys;
}

// All the accounts of a few buckets in each shard, which is too much for their deltas.
std::vector<std::string> Neighbours() {
  std::vector<std::string> keys = Every(1);
  std::erase_if(
      keys, [](const std::string& key) { return ModelSha256(key).top() << kShardBits >> 60 != 0; });
  return keys;
}

class SmallCache : public testing::Test {
 protected:
  void Run(const std::function<void(StateDriver&)>& body) {
    KeyValues genesis;
    for (std::size_t i = 0; i < kAccounts; ++i) genesis[Account(i)] = "00000000";
    runtime_->Run([&] {
      ASSERT_OK(CreateDirectories(*disk_, "/state"));
      StateDriver driver({.open = OpenPagedState,
                          .tuning = {.segment_bytes = 16 << 10},
                          .memory_bytes = kMemoryBytes},
                         *disk_, *runtime_, "/state");
      ASSERT_OK(driver.Load(genesis));
      body(driver);
    });
  }

  // Sets these accounts, and lets the background work finish.
  Result<Hash> Commit(StateDriver& driver, const std::vector<std::string>& keys,
                      std::string_view value) {
    std::vector<Write> writes;
    writes.reserve(keys.size());
    for (const std::string& key : keys) writes.push_back({key, value});
    Result<Hash> root = driver.Apply(BlockOf(writes));
    EXPECT_OK(driver.Commit(driver.tip()));
    runtime_->Sleep(std::chrono::seconds(1));
    return root;
  }

  std::uint64_t PageBytes() {
    std::uint64_t total = 0;
    const auto paths = ListFiles(*disk_, "/state");
    for (const std::string& path : *paths) {
      if (path.find("/pages_") != path.npos)
        total += *(*disk_->Open(path, OpenMode::kRead))->Size();
    }
    return total;
  }

  static void ExpectValues(StateDriver& driver, const std::vector<std::string>& keys,
                           std::string_view value) {
    for (const std::string& key : keys) {
      const auto values = driver.state().Get(driver.tip(), HashesOf({key}));
      ASSERT_OK(values);
      ASSERT_EQ(values->front(), value) << key;
    }
  }

  const std::unique_ptr<SimRuntime> runtime_ = SimRuntime::Create({});
  const std::unique_ptr<Disk> memory_disk_ = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk_ = NewFaultDisk(*memory_disk_, *runtime_, {});
};

TEST_F(SmallCache, ACachedCopyNeverOutlivesAChange) {
  Run([&](StateDriver& driver) {
    for (const char* value : {"00000001", "00000002", "00000001"}) {
      ASSERT_OK(Commit(driver, Every(50), value));
      ExpectValues(driver, Every(50), value);
    }
    const auto changes =
        driver.state().Changes(driver.tip(), HashesOf({Account(0)})[0], 10, Version{0});
    ASSERT_OK(changes);
    EXPECT_EQ(changes->size(), 4);  // With the value at genesis.
  });
}

TEST_F(SmallCache, PagesWrittenBetweenCheckpointsAreNotNeededAfterAPowerCut) {
  Run([&](StateDriver& driver) {
    ExpectValues(driver, Every(10), "00000000");
    const std::vector<std::string> checkpoints = *disk_->List("/state/merkle");
    const std::uint64_t loaded_bytes = PageBytes();
    const Result<Hash> root = Commit(driver, Neighbours(), "00000001");
    ASSERT_OK(root);
    EXPECT_GT(PageBytes(), loaded_bytes);
    EXPECT_EQ(*disk_->List("/state/merkle"), checkpoints);

    disk_->CutPower();
    driver.Close();
    disk_->Restart();
    EXPECT_EQ(*driver.Recover(), *root);
    ExpectValues(driver, Neighbours(), "00000001");
    EXPECT_EQ(*driver.state().Verify(driver.tip()), *root);
  });
}

}  // namespace
}  // namespace tallyfold
