// A state that drops versions and keeps its cache, beside a twin that never had those versions.

#include <chrono>
#include <tuple>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "state/paged_rig.h"
#include "stores/paged/paged_state.h"
#include "support/sim_runtime.h"
#include "support/sweep.h"

namespace tallyfold {
namespace {

// The parameters are the keys of a bucket and the memory.
class RollbackTest : public testing::TestWithParam<std::tuple<std::size_t, std::uint64_t>> {
 protected:
  void Run(const std::function<void(StateDriver& subject, StateDriver& twin)>& body) {
    Layout layout{.open = OpenPagedState, .tuning = Tuning::Tiny()};
    std::tie(layout.tuning.bucket_keys, layout.memory_bytes) = GetParam();
    layout.tuning.replay_bytes = 256 << 10;
    KeyValues genesis;
    for (std::size_t i = 0; i < Keys().size(); i += 2) genesis[Keys()[i]] = "opening";
    runtime_->Run([&] {
      StateDriver subject(layout, *disk_, *runtime_, "/subject");
      StateDriver twin(layout, *disk_, *runtime_, "/twin");
      for (StateDriver* driver : {&subject, &twin}) {
        ASSERT_OK(CreateDirectories(*disk_, driver->directory()));
        ASSERT_OK(driver->Load(genesis));
      }
      body(subject, twin);
    });
  }

  // Each round drops up to three versions, at some point of the checkpoints that they set off.
  void DropAndCommit(StateDriver& subject, StateDriver& twin, const std::function<void()>& check) {
    constexpr int kRounds = 50;
    int kept_rounds = 0;
    for (int round = 0; round < kRounds; ++round) {
      for (std::size_t left = random_() % 4; left > 0; --left) {
        ASSERT_OK(subject.Apply(RandomBlock()));
        runtime_->Sleep(std::chrono::microseconds(random_() % 400));
        ASSERT_OK(subject.state().Get(twin.tip(), RandomHashes()));
      }
      const Result<bool> kept = subject.RollBack();
      ASSERT_OK(kept);
      kept_rounds += *kept ? 1 : 0;

      const TestBlock block = RandomBlock();
      ASSERT_EQ(*subject.Apply(block), *twin.Apply(block));
      for (StateDriver* driver : {&twin, &subject}) ASSERT_OK(driver->Commit(twin.tip()));
      ASSERT_NO_FATAL_FAILURE(check());
      const Version asked = std::max(subject.floor(), Version{random_() % (round + 2)});
      const std::vector<Hash> hashes = RandomHashes();
      ASSERT_TRUE(*subject.state().Prove(asked, hashes) == *twin.state().Prove(asked, hashes));
      if (round % 10 == 9) {
        ASSERT_OK(subject.Recover());
      }
    }
    EXPECT_OK(subject.state().Verify(subject.tip()));
    EXPECT_GT(kept_rounds, kRounds / 4);
  }

  // They fill a quarter of one shard, so its tree has tier nodes.
  static const std::vector<std::string>& Keys() {
    static const std::vector<std::string> keys = CrowdedKeys(1500, 6);
    return keys;
  }

  TestBlock RandomBlock() {
    TestBlock block;
    for (std::size_t left = 1 + random_() % 50; left > 0; --left) {
      const std::string& key = Keys()[random_() % (1 + random_() % Keys().size())];
      const std::string value(random_() % 8 == 0 ? 200 : random_() % 12, 'a' + random_() % 26);
      block.AddTransaction({random_() % 4 == 0 ? Write{key} : Write{key, value}});
    }
    return block;
  }

  std::vector<Hash> RandomHashes() {
    std::vector<std::string> keys(10);
    for (std::string& key : keys) key = Keys()[random_() % Keys().size()];
    return HashesOf(keys);
  }

  std::mt19937_64 random_{ExtraSeed()};
  const std::unique_ptr<SimRuntime> runtime_ = SimRuntime::Create({.seed = ExtraSeed()});
  const std::unique_ptr<Disk> memory_disk_ = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk_ =
      NewFaultDisk(*memory_disk_, *runtime_, {.max_latency = std::chrono::microseconds(100)});
};

TEST_P(RollbackTest, LaterFramesAreThoseOfATwin) {
  Run([&](StateDriver& subject, StateDriver& twin) {
    DropAndCommit(subject, twin, [&] {
      // A log's tip has a checksum of all its frames.
      for (std::size_t i = 0; i <= kShardCount; ++i) {
        ASSERT_TRUE(subject.state().stores()[i]->commit_log()->tip() ==
                    twin.state().stores()[i]->commit_log()->tip());
      }
    });
  });
}

TEST_P(RollbackTest, DroppedVersionsMayHaveForgottenDeletedKeys) {
  Run([&](StateDriver& subject, StateDriver& twin) {
    DropAndCommit(subject, twin, [&] {
      if (Number(twin.tip()) % 8 == 0) {
        ASSERT_OK(subject.Prune(Previous(twin.tip())));
      }
    });
  });
}

INSTANTIATE_TEST_SUITE_P(, RollbackTest,
                         testing::Combine(testing::Values(4, 32),
                                          testing::Values(400 << 10, 1200 << 10, 64 << 20)));

using RoomyRollbackTest = RollbackTest;

TEST_P(RoomyRollbackTest, NoPageIsReadAgain) {
  Run([&](StateDriver& subject, StateDriver& /*twin*/) {
    const std::vector<Value> values = *subject.state().Get(Version{0}, HashesOf(Keys()));
    for (int i = 0; i < 3; ++i) ASSERT_OK(subject.Apply(RandomBlock()));
    disk_->Inject({.operations = Operations::kRead, .path = "pages_", .times = Fault::kForever});
    ASSERT_TRUE(*subject.RollBack());
    EXPECT_EQ(*subject.state().Get(Version{0}, HashesOf(Keys())), values);
    ASSERT_OK(subject.Recover());
    EXPECT_FALSE(subject.state().Get(Version{0}, HashesOf(Keys())).ok());
  });
}

INSTANTIATE_TEST_SUITE_P(, RoomyRollbackTest, testing::Values(std::tuple(4, 64 << 20)));

}  // namespace
}  // namespace tallyfold
