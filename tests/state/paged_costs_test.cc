// What the paged layout promises about reads and space, counted and not timed.

#include "base/check.h"
#include "disk/files.h"
#include "merkle/verify.h"
#include "state/paged_rig.h"
#include "stores/paged/paged_state.h"

namespace tallyfold {
namespace {

std::string Account(std::size_t index) { return fmt::format("a/account-{}", index); }

class PagedCosts : public testing::Test {
 protected:
  static constexpr std::size_t kAccounts = 20'000;

  void SetUp() override {
    KeyValues genesis;
    for (std::size_t i = 0; i < kAccounts; ++i) genesis[Account(i)] = "00000000";
    ASSERT_OK(driver_.Load(genesis));
  }

  void Commit(const std::vector<std::string>& keys, std::optional<std::string_view> value) {
    std::vector<Write> writes;
    writes.reserve(keys.size());
    for (const std::string& key : keys) writes.push_back({key, value});
    const Result<Hash> root = driver_.Apply(BlockOf(writes));
    ASSERT_OK(root);
    root_ = *root;
    ASSERT_OK(driver_.Commit(driver_.tip()));
  }

  std::vector<std::string> RandomAccounts(std::size_t count) {
    std::vector<std::string> keys(count);
    for (std::string& key : keys) key = Account(random_() % kAccounts);
    return keys;
  }

  std::uint64_t BytesIn(std::string_view part) {
    std::uint64_t total = 0;
    const auto paths = ListFiles(driver_.disk(), driver_.directory());
    for (const std::string& path : *paths) {
      if (path.find(part) == path.npos) continue;
      // A checkpoint may remove it meanwhile.
      if (const auto file = driver_.disk().Open(path, OpenMode::kRead); file.ok()) {
        total += *(*file)->Size();
      }
    }
    return total;
  }

  std::uint64_t reads() { return driver_.disk().counters().reads; }

  std::mt19937_64 random_{1};
  Hash root_;
  StateDriver driver_{{.open = OpenPagedState,
                       .tuning = {.segment_bytes = 16 << 10, .replay_bytes = 1 << 20},
                       .memory_bytes = 4 << 20}};
};

TEST_F(PagedCosts, AColdProofOrUpdateReadsOnePage) {
  for (const std::string& key : RandomAccounts(50)) {
    ASSERT_OK(driver_.Recover());
    const std::uint64_t before = reads();
    ASSERT_OK(driver_.state().Prove(Version{0}, HashesOf({key})));
    EXPECT_EQ(reads() - before, 1);
    ASSERT_OK(driver_.Recover());
    const std::uint64_t restarted = reads();
    ASSERT_OK(driver_.Apply(BlockOf({{key, "00000001"}})));
    EXPECT_EQ(reads() - restarted, 1);
  }
}

TEST_F(PagedCosts, ASizeCostsNoReadOfItsValueAndIsNeverALaterVersions) {
  const std::string large(1 << 20, 'x');
  Commit({"kept", "shrunk"}, large);
  Commit({"shrunk"}, "small");
  ASSERT_OK(driver_.Recover());
  const std::vector<Hash> keys = HashesOf({"kept", "shrunk", "absent"});
  using Sizes = std::vector<Snapshot::EntrySize>;

  const std::uint64_t before = driver_.disk().counters().read_bytes;
  EXPECT_EQ(*driver_.state().Sizes(Version{2}, keys), Sizes({4 + large.size(), 11, {}}));
  EXPECT_EQ(*driver_.state().Sizes(Version{1}, keys), Sizes({4 + large.size(), {}, {}}));
  EXPECT_LT(driver_.disk().counters().read_bytes - before, large.size() / 8);
}

TEST_F(PagedCosts, ALongBacklogGivesUpItsRecentVersionsAndReadsStayRight) {
  const Result<std::vector<StateProof>> before =
      driver_.state().Prove(Version{0}, HashesOf({Account(1)}));
  for (int version = 0; version < 400; ++version) {
    ASSERT_OK(driver_.Apply(BlockOf({{Account(1), std::to_string(version)}})));
  }
  // The old value now comes from the base, where a recent version would have had it in memory.
  const std::uint64_t reads_before = reads();
  EXPECT_EQ(driver_.state().Get(Version{0}, HashesOf({Account(1)}))->front(), "00000000");
  EXPECT_GT(reads(), reads_before);
  EXPECT_EQ(driver_.state().Prove(Version{0}, HashesOf({Account(1)}))->front().leaf->siblings,
            before->front().leaf->siblings);
}

TEST_F(PagedCosts, UpdatesToAFixedSetOfKeysGrowOnlyTheHistory) {
  const std::uint64_t loaded_bytes = BytesIn("/pages_") + BytesIn("/tree_");
  const std::uint64_t written_before = driver_.disk().counters().written_bytes;
  for (int i = 0; i < 400; ++i) {
    ASSERT_NO_FATAL_FAILURE(Commit(RandomAccounts(500), fmt::format("{:08}", i)));
  }
  EXPECT_GT(driver_.disk().counters().written_bytes - written_before, 30 * loaded_bytes);
  EXPECT_LT(BytesIn("/pages_") + BytesIn("/tree_"), 6 * loaded_bytes);
  EXPECT_LT(BytesIn(".log") / (400 * 500), 100);
  ASSERT_EQ(*driver_.Recover(), root_);
  EXPECT_EQ(*driver_.state().Verify(driver_.tip()), root_);
}

TEST_F(PagedCosts, PruningFreesDeletedKeysAndTheirHistory) {
  const std::uint64_t loaded_bytes = BytesIn("/base_0");
  const std::uint64_t index_bytes = BytesIn("/base_index_");
  std::vector<std::string> most(kAccounts - 100);
  for (std::size_t i = 0; i < most.size(); ++i) most[i] = Account(i);
  ASSERT_NO_FATAL_FAILURE(Commit(most, std::nullopt));
  ASSERT_NO_FATAL_FAILURE(Commit({Account(0)}, "again"));
  // A checkpoint that is slow to come only puts the work off.
  while (BytesIn("/base_000000") > 0) ASSERT_OK(driver_.Prune(driver_.tip()));
  EXPECT_EQ(driver_.state().key_count(), 101);
  EXPECT_LT(BytesIn("/base_0") + BytesIn(".log"), loaded_bytes / 2);
  // Indexes so small are mostly parity and padding, which no pruning frees.
  EXPECT_LE(BytesIn("/base_index_"), index_bytes);
  EXPECT_EQ(*driver_.state().Verify(driver_.tip()), root_);
}

TEST_F(PagedCosts, AnOldValueOfAHotKeyTakesLogarithmicReads) {
  constexpr std::uint64_t kChanges = 4096;
  for (std::uint64_t i = 1; i <= kChanges; ++i) {
    ASSERT_NO_FATAL_FAILURE(Commit({Account(0)}, std::to_string(i)));
  }
  ASSERT_OK(driver_.Recover(/*read_only=*/true));
  for (std::uint64_t version = 1; version <= kChanges; version += 97) {
    const std::uint64_t before = reads();
    const auto values = driver_.state().Get(Version{version}, HashesOf({Account(0)}));
    ASSERT_OK(values);
    EXPECT_EQ(values->front(), std::to_string(version));
    EXPECT_LT(reads() - before, 60);
  }
}

TEST_F(PagedCosts, AStatementReadsLittleMoreThanItLists) {
  constexpr std::uint64_t kChanges = 1000;
  for (std::uint64_t i = 1; i <= kChanges; ++i) {
    ASSERT_NO_FATAL_FAILURE(Commit({Account(0)}, std::to_string(i)));
  }
  for (const std::size_t limit : {1, 10, 100, 700}) {
    const std::uint64_t before = reads();
    const auto changes =
        driver_.state().Changes(Version{800}, HashesOf({Account(0)})[0], limit, Version{0});
    ASSERT_OK(changes);
    ASSERT_EQ(changes->size(), limit);
    for (std::size_t i = 0; i < limit; ++i) EXPECT_EQ((*changes)[i].value, std::to_string(800 - i));
    EXPECT_LT(reads() - before, 50 + 3 * limit);
  }
}

TEST_F(PagedCosts, AnOldProofFindsTheFirstTierInTheNextFrames) {
  // With so few keys in a bucket, the first tier is made of inner nodes, as in a large state.
  StateDriver driver({.open = OpenPagedState, .tuning = {.bucket_keys = 4}});
  KeyValues genesis;
  for (std::size_t i = 0; i < kAccounts; ++i) genesis[Account(i)] = "00000000";
  ASSERT_OK(driver.Load(genesis));
  std::vector<Hash> roots(1);
  while (roots.size() <= 300) {
    const std::vector<std::string> keys = RandomAccounts(400);
    const std::string value = std::to_string(roots.size());
    std::vector<Write> writes;
    writes.reserve(keys.size());
    for (const std::string& key : keys) writes.push_back({key, value});
    roots.push_back(*driver.Apply(BlockOf(writes)));
    ASSERT_OK(driver.Commit(driver.tip()));
  }
  ASSERT_OK(driver.Recover(/*read_only=*/true));

  constexpr std::size_t kProofs = 20;
  const std::uint64_t before = driver.disk().counters().reads;
  for (const std::string& key : RandomAccounts(kProofs)) {
    const std::size_t version = 1 + random_() % 100;
    const auto proofs = driver.state().Prove(Version{version}, HashesOf({key}));
    ASSERT_OK(proofs);
    EXPECT_OK(VerifyStateProof(roots[version], key, proofs->front()));
  }
  // Following each chain takes twice this.
  EXPECT_LT((driver.disk().counters().reads - before) / kProofs, 150);
}

}  // namespace
}  // namespace tallyfold
