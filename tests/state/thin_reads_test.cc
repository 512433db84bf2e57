// Reads of thin buckets while later versions change them, on real threads.

#include <atomic>
#include <cmath>
#include <random>
#include <thread>

#include "merkle/verify.h"
#include "state/model_checks.h"
#include "stores/paged/paged_state.h"

namespace tallyfold {
namespace {

// A bucket that a reader loaded just before its delta grew must not reach the
// cache.
TEST(HotKeysBesideCommits, PrefetchesAndProofsRunBesideCommits) {
  constexpr std::size_t kKeys = 4000;
  constexpr std::uint64_t kVersions = 300;
  std::vector<std::string> keys;
  KeyValues genesis;
  while (keys.size() < kKeys)
    genesis[keys.emplace_back(fmt::format("a/{:064}", keys.size()))] = "00000000";
  const auto pick = [&](std::mt19937_64& random) -> const std::string& {
    return keys.at(std::pow(kKeys, std::uniform_real_distribution<>()(random)) - 1);
  };
  StateDriver driver({.open = OpenPagedState,
                      .tuning = {.segment_bytes = 64 << 10, .replay_bytes = 256 << 10},
                      .memory_bytes = 300 << 10});
  std::vector<Hash> roots(kVersions + 1);
  roots[0] = *driver.Load(genesis);
  std::atomic<std::uint64_t> committed = 0;

  const auto read = [&](const std::stop_token& stop, std::uint64_t seed) {
    for (std::mt19937_64 random(seed); !stop.stop_requested();) {
      std::vector<Hash> hashes = HashesOf({pick(random), keys[random() % kKeys]});
      const std::uint64_t version = committed;
      const auto proofs = driver.state().Prove(Version{version}, hashes);
      ASSERT_OK(proofs);
      for (const StateProof& proof : *proofs) {
        ASSERT_OK(VerifyStateProof(roots[version], proof.leaf.value().key, proof));
      }
      hashes = HashesOf({keys[random() % kKeys]});
      ASSERT_OK(driver.state().Prefetch(hashes));
    }
  };
  {
    const std::jthread readers[] = {std::jthread(read, 1), std::jthread(read, 2),
                                    std::jthread(read, 3)};
    std::mt19937_64 random(0);
    for (std::uint64_t version = 1; version <= kVersions; ++version) {
      const std::string value = fmt::format("{:08}", version);
      std::vector<Write> writes;
      while (writes.size() < 100) {
        const std::string& key = pick(random);
        writes.push_back({key, value});
        genesis[key] = value;
      }
      const Result<Hash> root = driver.Apply(BlockOf(writes));
      ASSERT_OK(root);
      roots[version] = *root;
      ASSERT_OK(driver.Commit(Version{version}));
      committed = version;
    }
  }
  EXPECT_EQ(roots.back(), ModelStateRoot(genesis));
  ASSERT_OK(driver.Recover());
  EXPECT_EQ(*driver.state().Verify(Version{kVersions}), roots.back());
}

TEST(HotKeysBesideCommits, ARecentVersionOfAThinBucketOutlivesItsPage) {
  constexpr int kBucketBits = 11;
  KeyValues genesis;
  std::vector<std::string> together;
  std::vector<std::string> elsewhere;
  for (std::size_t i = 0; i < 60'000; ++i) {
    const std::string key = fmt::format("a/{:064}", i);
    genesis[key] = "00000000";
    const Hash hash = ModelSha256(key);
    if (ShardOf(hash) > 0) continue;
    (hash.top() >> (64 - kBucketBits) == 0 ? together : elsewhere).push_back(key);
  }
  StateDriver driver({.open = OpenPagedState, .memory_bytes = 2 << 20});
  ASSERT_OK(driver.Load(genesis));
  // It must be hotter than the buckets that are read below, each of which is read about 30 times.
  for (int i = 0; i < 100; ++i) ASSERT_OK(driver.Apply(BlockOf({{together[0], "01010101"}})));
  const Result<Hash> root = driver.Apply(BlockOf({{together[0], "11111111"}}));
  const Version committed = driver.tip();
  ASSERT_OK(driver.Commit(committed));
  // These push the bucket out, all but its one hot key.
  for (const std::string& key : elsewhere)
    ASSERT_OK(driver.state().Get(committed, HashesOf({key})));

  const std::uint64_t reads_before = driver.disk().counters().reads;
  ASSERT_OK(driver.Apply(BlockOf({{together[0], "22222222"}})));
  ASSERT_EQ(driver.disk().counters().reads, reads_before);
  std::vector<Write> writes;
  writes.reserve(together.size());
  for (const std::string& key : together) writes.push_back({key, "33333333"});
  ASSERT_OK(driver.Apply(BlockOf(writes)));
  ASSERT_GT(driver.disk().counters().reads, reads_before);

  const auto proofs = driver.state().Prove(committed, HashesOf({together[1]}));
  ASSERT_OK(proofs);
  EXPECT_EQ(*VerifyStateProof(*root, together[1], proofs->front()), "00000000");
}

}  // namespace
}  // namespace tallyfold
