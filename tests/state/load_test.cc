// Exporting a state in chunks, and loading one.

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "merkle/verify.h"
#include "state/model_checks.h"
#include "support/history.h"

namespace tallyfold {
namespace {

class LoadTest : public testing::TestWithParam<Layout> {
 protected:
  void CommitBlocks(StateDriver& driver, int count) {
    for (int i = 0; i < count; ++i) {
      ASSERT_NO_FATAL_FAILURE(CommitToBoth(driver, model_, history_.NextBlock()));
    }
  }

  Status LoadGenesisChunk(const Prefix& prefix) {
    return driver_.state().LoadChunk(prefix, ModelEntries(history_.genesis(), prefix));
  }

  RandomHistory history_{{.seed = 11, .key_count = 400, .genesis_keys = 300}};
  Model model_{history_.genesis()};
  StateDriver driver_{GetParam()};
};

// Halves the prefix until each part fits the limit, as a sync does.
Status ExportAll(State& state, Version version, const Prefix& prefix, std::size_t limit_bytes,
                 std::vector<Chunk>& chunks) {
  TF_ASSIGN(std::optional<Chunk> chunk, state.Export(version, prefix, limit_bytes));
  if (chunk) {
    chunks.push_back(*std::move(chunk));
    return {};
  }
  TF_TRY(ExportAll(state, version, prefix.Child(false), limit_bytes, chunks));
  return ExportAll(state, version, prefix.Child(true), limit_bytes, chunks);
}

TEST_P(LoadTest, StoresAreNamedInOrderAndOpeningWritesNothing) {
  const Disk::Counters before = driver_.disk().counters();
  ASSERT_OK(driver_.Open());
  const std::vector<Store*> stores = driver_.state().stores();
  ASSERT_EQ(stores.size(), 1 + kShardCount);
  EXPECT_EQ(stores[0]->name(), "merkle");
  EXPECT_EQ(stores[1]->name(), "state_00");
  EXPECT_EQ(stores[16]->name(), "state_15");
  for (Store* store : stores) {
    EXPECT_EQ(store->Examine(std::nullopt)->standing, Store::Standing::kAtMarker);
    EXPECT_EQ(store->Examine(Progress{Version{3}, 4096, 1})->standing, Store::Standing::kBehind);
  }
  EXPECT_EQ(driver_.disk().counters().writes, before.writes);
}

TEST_P(LoadTest, TheRootDoesNotDependOnTheChunks) {
  for (const std::size_t prefix_length : {4, 5, 9}) {
    const Result<Hash> root = driver_.Load(history_.genesis(), Version{0}, prefix_length);
    ASSERT_OK(root);
    EXPECT_EQ(*root, model_.header(Version{0}).state_root);
    ExpectHistory(driver_, model_);
  }
}

TEST_P(LoadTest, ACutToNothingLeavesNothingOfAnEarlierHistory) {
  ASSERT_OK(driver_.Load(history_.genesis()));
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(driver_, 10));
  const KeyValues other{{"m/ledger", "other"}};
  model_ = Model(other);
  ASSERT_OK(driver_.Load(other));
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(driver_, 12));
  ExpectHistory(driver_, model_);
}

TEST_P(LoadTest, AnInterruptedLoadKeepsItsChunks) {
  std::vector<Prefix> prefixes(64);
  for (std::size_t i = 0; i < prefixes.size(); ++i) prefixes[i] = Prefix::Nth(i, 6);
  std::ranges::shuffle(prefixes, std::mt19937_64(5));

  ASSERT_OK(driver_.OpenEmpty());
  std::vector<Prefix> loaded;
  for (const Prefix& prefix : prefixes) {
    if (loaded.size() % 20 == 0) {
      ASSERT_OK(driver_.Open());
      ASSERT_THAT(*driver_.state().BeginLoad(Version{0}),
                  testing::UnorderedElementsAreArray(loaded));
    }
    ASSERT_OK(LoadGenesisChunk(prefix));
    loaded.push_back(prefix);
  }

  // The load ends and some stores flush, but no marker follows.
  ASSERT_OK(driver_.state().FinishLoad());
  for (const std::size_t store : {0, 3, 9}) {
    ASSERT_OK(driver_.state().stores()[store]->Flush(Version{0}));
  }
  ASSERT_OK(driver_.Open());
  ASSERT_THAT(*driver_.state().BeginLoad(Version{0}), testing::UnorderedElementsAreArray(loaded));

  const Result<Hash> root = driver_.FinishLoad(Version{0});
  ASSERT_OK(root);
  EXPECT_EQ(*root, model_.header(Version{0}).state_root);
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(driver_, 3));
  ExpectHistory(driver_, model_);
}

TEST_P(LoadTest, AnExportOfAnOldVersionLoadsElsewhereAndGoesOn) {
  ASSERT_OK(driver_.Load(history_.genesis()));
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(driver_, 10));
  const Version target = model_.tip();
  const Hash root = model_.header(target).state_root;
  const auto lease = driver_.state().Lease(target);
  ASSERT_OK(lease);
  ASSERT_NO_FATAL_FAILURE(CommitBlocks(driver_, 10));

  constexpr std::size_t kLimitBytes = 600;
  std::vector<Chunk> chunks;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    ASSERT_OK(ExportAll(driver_.state(), target, Prefix::Nth(shard, 4), kLimitBytes, chunks));
  }
  std::ranges::shuffle(chunks, std::mt19937_64(7));

  StateDriver copy(GetParam());
  ASSERT_OK(copy.OpenEmpty());
  ASSERT_OK(copy.state().BeginLoad(target));
  for (const Chunk& chunk : chunks) {
    const EntryList& entries = chunk.entries;
    EXPECT_TRUE(entries.size() < 2 ||
                entries.keys.bytes().size() + entries.values.bytes().size() <= kLimitBytes);
    ASSERT_OK(VerifyChunk(root, chunk));
    ASSERT_OK(copy.state().LoadChunk(chunk.prefix, entries));
  }
  ASSERT_EQ(*copy.FinishLoad(target), root);
  while (copy.tip() < model_.tip()) {
    ASSERT_OK(copy.Apply(model_.block(Next(copy.tip()))));
    ASSERT_OK(copy.Commit(copy.tip()));
  }
  ExpectHistory(copy, model_, target);
}

TEST_P(LoadTest, EveryPrefixOfASparseStateExports) {
  const KeyValues genesis{{"m/ledger", "tallyfold-dev"}};
  model_ = Model(genesis);
  ASSERT_OK(driver_.Load(genesis));
  CommitToBoth(driver_, model_, BlockOf({{"a", "1"}}));
  CommitToBoth(driver_, model_, BlockOf({{"b", "2"}, {"c", ""}, {"d", "4"}, {"e", "5"}}));
  for (const Version version : {Version{0}, Version{1}, Version{2}}) {
    for (std::size_t length = kShardBits; length <= 6; ++length) {
      for (std::size_t index = 0; index < std::size_t{1} << length; ++index) {
        ExpectChunk(driver_.state(), model_, version, Prefix::Nth(index, length));
      }
    }
    ExpectChunk(driver_.state(), model_, version, Prefix::Of(ModelSha256("a"), 256));
  }
}

INSTANTIATE_FOR_ALL_LAYOUTS(LoadTest);

}  // namespace
}  // namespace tallyfold
