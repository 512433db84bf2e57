// Seeded random histories against the model, with pipelining, restarts and cuts.

#include "support/history.h"

#include <gmock/gmock.h>

#include <atomic>
#include <random>
#include <thread>
#include <tuple>

#include "base/check.h"
#include "state/model_checks.h"

namespace tallyfold {
namespace {

class RandomHistoryTest : public testing::TestWithParam<std::tuple<Layout, int>> {
 protected:
  void SetUp() override {
    const Result<Hash> root = driver_.Load(history_.genesis());
    ASSERT_OK(root);
    ASSERT_EQ(*root, model_.header(Version{0}).state_root);
  }

  void CommitBlocks(std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) {
      ASSERT_NO_FATAL_FAILURE(CommitToBoth(driver_, model_, history_.NextBlock()));
    }
  }

  // Stages blocks that the model never sees, and flushes a random share of them in each store.
  void AbandonBlocks() {
    RandomHistory other({.seed = random_(), .key_count = 2 * key_count_});
    const std::uint64_t count = 1 + random_() % 3;
    for (std::uint64_t i = 0; i < count; ++i) ASSERT_OK(driver_.Apply(other.NextBlock()));
    for (Store* store : driver_.state().stores()) {
      const std::uint64_t flushed = random_() % (count + 1);
      if (flushed == 0) continue;
      ASSERT_OK(store->Flush(Version{Number(model_.tip()) + flushed}));
    }
  }

  const std::uint64_t seed_ = std::get<int>(GetParam());
  // From a state in which most shards are empty to one with several levels in each.
  const std::size_t key_count_ = std::size_t{4} << (2 * (seed_ % 4));
  std::mt19937_64 random_{seed_};
  RandomHistory history_{
      {.seed = seed_, .key_count = key_count_, .genesis_keys = seed_ % 3 * key_count_ / 2}};
  Model model_{history_.genesis()};
  StateDriver driver_{std::get<Layout>(GetParam())};
};

TEST_P(RandomHistoryTest, EveryVersionMatchesTheModel) {
  for (int i = 0; i < 30; ++i) {
    ASSERT_NO_FATAL_FAILURE(CommitBlocks(1));
    ASSERT_NO_FATAL_FAILURE(ExpectProofs(driver_.state(), model_, model_.tip()));
  }
  ExpectHistory(driver_, model_);
}

TEST_P(RandomHistoryTest, UncommittedVersionsShowOnlyAtTheTip) {
  Version committed{0};
  for (int i = 0; i < 30; ++i) {
    const TestBlock block = history_.NextBlock();
    std::vector<Hash> touched;
    for (const Update& update : block.Executed().updates) touched.push_back(update.key_hash);
    const auto pin = driver_.state().Prefetch(touched);
    ASSERT_OK(pin);
    const Result<Hash> root = driver_.Apply(block);
    ASSERT_OK(root);
    ASSERT_EQ(*root, model_.Apply(block).state_root);
    ASSERT_NO_FATAL_FAILURE(ExpectTip(driver_.state(), model_));
    if (random_() % 3 == 0) {
      const std::uint64_t backlog = Number(model_.tip()) - Number(committed);
      committed = Version{Number(committed) + 1 + random_() % backlog};
      ASSERT_OK(driver_.Commit(committed));
    }
    ASSERT_NO_FATAL_FAILURE(ExpectVersion(driver_.state(), model_, committed));
  }
}

TEST_P(RandomHistoryTest, ACutLeavesNoTraceOfAbandonedBlocks) {
  for (int round = 0; round < 6; ++round) {
    ASSERT_NO_FATAL_FAILURE(CommitBlocks(random_() % 6));
    ASSERT_NO_FATAL_FAILURE(AbandonBlocks());
    const Result<Hash> root = driver_.Recover();
    ASSERT_OK(root);
    ASSERT_EQ(*root, model_.header(model_.tip()).state_root);
    ASSERT_NO_FATAL_FAILURE(ExpectTip(driver_.state(), model_));
  }
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(4));
  ASSERT_OK(driver_.Open());
  EXPECT_THAT(*driver_.Examine(), testing::Each(Store::Standing::kAtMarker));
  ASSERT_OK(driver_.Recover());
  ExpectHistory(driver_, model_);
}

TEST_P(RandomHistoryTest, ReadOnlyOpenStopsAtTheMarkerAndCutsNothing) {
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(10));
  ASSERT_OK(driver_.Apply(BlockOf({{"abandoned", "value"}})));
  for (Store* store : driver_.state().stores()) ASSERT_OK(store->Flush(driver_.tip()));

  const Result<Hash> root = driver_.Recover(/*read_only=*/true);
  ASSERT_OK(root);
  EXPECT_EQ(*root, model_.header(model_.tip()).state_root);
  ExpectVersion(driver_.state(), model_, model_.tip());
  const Result<Hash> verified = driver_.state().Verify(model_.tip());
  ASSERT_OK(verified);
  EXPECT_EQ(*verified, *root);

  ASSERT_OK(driver_.Open());
  EXPECT_THAT(*driver_.Examine(), testing::Each(Store::Standing::kAhead));
}

TEST_P(RandomHistoryTest, ReadsAndPrefetchesRunBesideCommits) {
  constexpr int kBlocks = 60;
  for (int i = 0; i < kBlocks; ++i) model_.Apply(history_.NextBlock());
  std::vector<Hash> all_hashes = HashesOf(model_.Keys());
  std::ranges::sort(all_hashes);

  std::atomic<Version> committed = Version{0};
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && !HasFailure()) {
      const Version version{random_() % 2 == 0 ? Number(committed)
                                               : random_() % (Number(committed) + 1)};
      ExpectValues(driver_.state(), model_, version);
      ExpectProofs(driver_.state(), model_, version);
    }
  });
  const std::jthread prefetcher([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_OK(driver_.state().Prefetch(all_hashes));
  });
  for (Version version{1}; version <= model_.tip(); version = Next(version)) {
    const Result<Hash> root = driver_.Apply(model_.block(version));
    ASSERT_OK(root);
    ASSERT_EQ(*root, model_.header(version).state_root);
    ASSERT_OK(driver_.Commit(version));
    committed = version;
  }
}

TEST_P(RandomHistoryTest, TheTipIsReadBesideTheNextApply) {
  for (int i = 0; i < 40; ++i) model_.Apply(history_.NextBlock());
  std::vector<std::string> keys = KeysToProbe(model_);
  std::ranges::sort(keys, {}, ModelSha256);
  const std::vector<Hash> hashes = HashesOf(keys);

  for (Version version{1}; version <= model_.tip(); version = Next(version)) {
    const std::jthread reader([&, version](const std::stop_token& stop) {
      do {
        const auto values = driver_.state().ReadTip(hashes);
        ASSERT_OK(values);
        for (std::size_t i = 0; i < keys.size(); ++i) {
          ASSERT_TRUE((*values)[i] == model_.Get(Previous(version), keys[i]) ||
                      (*values)[i] == model_.Get(version, keys[i]))
              << Quote(keys[i]) << " beside version " << Number(version);
        }
      } while (!stop.stop_requested());
    });
    const Result<Hash> root = driver_.Apply(model_.block(version));
    ASSERT_OK(root);
    ASSERT_EQ(*root, model_.header(version).state_root);
    if (Number(version) % 3 != 0) continue;
    ASSERT_OK(driver_.Commit(version));
  }
}

INSTANTIATE_TEST_SUITE_P(, RandomHistoryTest,
                         testing::Combine(testing::ValuesIn(AllLayouts()), testing::Range(1, 9)),
                         [](const auto& info) {
                           return fmt::format("{}_{}", std::get<Layout>(info.param).name,
                                              std::get<int>(info.param));
                         });

}  // namespace
}  // namespace tallyfold
