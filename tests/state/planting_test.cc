// A load plants its chunks as they come, and reads only the others again at its end.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/check.h"
#include "state/paged_rig.h"

namespace tallyfold {
namespace {

using Kind = Fault::Kind;

constexpr std::size_t kChunkBits = 8;
constexpr std::size_t kChunkCount = 1 << (kChunkBits - kShardBits);

// All the keys lie in shard 0, and each of its chunks has about 25.
class Loading {
 public:
  explicit Loading(PagedRig& rig) : rig_(rig) {
    static const std::vector<std::string> keys = CrowdedKeys(400, kShardBits);
    for (const std::string& key : keys) genesis_[key] = key + std::string(300, 'v');
    rig.model = Model(genesis_);
    TF_CHECK(rig.driver.OpenEmpty().ok());
    TF_CHECK(state().BeginLoad(Version{0}).ok());
  }

  State& state() { return rig_.driver.state(); }
  EntryList Entries(const Prefix& prefix) const { return ModelEntries(genesis_, prefix); }
  Status Load(const Prefix& prefix) { return state().LoadChunk(prefix, Entries(prefix)); }
  Status LoadChunks(std::size_t begin, std::size_t end) {
    for (; begin < end; ++begin) TF_TRY(Load(Prefix::Nth(begin, kChunkBits)));
    return {};
  }

  Status Finish() {
    TF_ASSIGN(const Hash root, rig_.driver.FinishLoad(Version{0}));
    EXPECT_EQ(root, rig_.model.header(Version{0}).state_root);
    return {};
  }

  void ExpectWhole() {
    ASSERT_NO_FATAL_FAILURE(rig_.Restart());
    ASSERT_NO_FATAL_FAILURE(rig_.CommitBlocks(2));
    EXPECT_EQ(state().key_count(), rig_.model.StateAt(rig_.model.tip()).size());
    std::vector<std::string> keys;
    for (const auto& [key, value] : genesis_) keys.push_back(key);
    const auto values = state().GetChecked(Version{0}, HashesOf(keys));
    ASSERT_OK(values);
    for (std::size_t i = 0; i < keys.size(); ++i) ASSERT_EQ((*values)[i], genesis_[keys[i]]);
  }

 private:
  PagedRig& rig_;
  KeyValues genesis_;
};

TEST(Planting, TheEndOfALoadReadsNoChunkThatWasPlanted) {
  PagedRig::Run(1, [](PagedRig& rig) {
    Loading loading(rig);
    for (std::size_t i = 0; i < kChunkCount; ++i) {
      ASSERT_OK(loading.Load(Prefix::Nth(i * 7 % kChunkCount, kChunkBits)));
    }
    rig.disk->Inject({.operations = Operations::kRead, .path = "state_00/base_0"});
    ASSERT_OK(loading.Finish());
    EXPECT_EQ(rig.disk->tally().struck, 0);
    rig.disk->ClearFaults();
    EXPECT_OK(loading.state().Verify(Version{0}));
    loading.ExpectWhole();
  });
}

TEST(Planting, SmallChunksAndThoseOfAnEarlierTryFillTheGaps) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    PagedRig::Run(seed, [&](PagedRig& rig) {
      Loading loading(rig);
      rig.random.seed(seed);
      std::vector<Prefix> chunks{Prefix::Nth(0, kShardBits)};
      for (int i = 0; i < 60; ++i) {
        Prefix& halved = chunks[rig.random() % chunks.size()];
        chunks.push_back(std::exchange(halved, halved.Child(false)).Child(true));
      }
      std::ranges::shuffle(chunks, rig.random);
      for (std::size_t i = 0; i < chunks.size(); ++i) {
        if (i == 4 * seed) {
          if (seed % 2 == 0) {
            rig.disk->CutPower();
            rig.driver.Close();
            rig.disk->Restart();
            ASSERT_OK(rig.driver.Open());
          }
          ASSERT_EQ(loading.state().BeginLoad(Version{0})->size(), i);
        }
        ASSERT_OK(loading.Load(chunks[i]));
      }
      ASSERT_OK(loading.Finish());
      EXPECT_OK(loading.state().Verify(Version{0}));
      loading.ExpectWhole();
    });
  }
}

TEST(Planting, AChunkOfManyLotsGivesTheRoot) {
  PagedRig::Run(1, [](PagedRig& rig) {
    KeyValues genesis;
    for (const std::string& key : CrowdedKeys(9000, kShardBits)) genesis[key] = "v";
    const Result<Hash> root = rig.driver.Load(genesis);
    ASSERT_OK(root);
    EXPECT_EQ(*root, Model(genesis).header(Version{0}).state_root);
    EXPECT_OK(rig.driver.state().Verify(Version{0}));
  });
}

TEST(Planting, AWriteToTheBaseThatGoesSilentlyWrongIsFound) {
  for (const Kind kind : {Kind::kLoseWrite, Kind::kMisdirectWrite, Kind::kFlipBit}) {
    std::size_t caught = 0;
    for (std::uint64_t after = 0; after < 2 * kChunkCount; ++after) {
      PagedRig::Run(after, [&](PagedRig& rig) {
        Loading loading(rig);
        rig.disk->Inject(
            {.kind = kind, .operations = Operations::kWrite, .path = "/base_0", .after = after});
        ASSERT_OK(loading.LoadChunks(0, kChunkCount));
        ASSERT_EQ(rig.disk->tally().struck, 1);
        if (const Status finished = loading.Finish(); !finished.ok()) {
          EXPECT_EQ(finished.code(), Code::kCorrupt);
          ++caught;
          return;
        }
        loading.ExpectWhole();
      });
    }
    // Parity mends a bit.
    EXPECT_EQ(caught > 0, kind != Kind::kFlipBit);
  }
}

TEST(Planting, ALoadWhosePagesFailedDoesNotFinishUntilItIsTakenUpAgain) {
  PagedRig::Run(1, [](PagedRig& rig) {
    Loading loading(rig);
    ASSERT_OK(loading.LoadChunks(0, 3));
    rig.disk->Inject({.operations = Operations::kWrite, .path = "state_00/pages"});
    ASSERT_FALSE(loading.LoadChunks(3, 4).ok());
    ASSERT_OK(loading.LoadChunks(3, kChunkCount));
    ASSERT_FALSE(loading.Finish().ok());

    ASSERT_EQ(loading.state().BeginLoad(Version{0})->size(), kChunkCount);
    ASSERT_OK(loading.Finish());
    loading.ExpectWhole();
  });
}

TEST(Planting, AKeyThatLacksItsHashDoesNotGiveTheRoot) {
  PagedRig::Run(1, [](PagedRig& rig) {
    Loading loading(rig);
    const Prefix first = Prefix::Nth(0, kChunkBits);
    const EntryList right = loading.Entries(first);
    EntryList wrong;
    for (std::size_t i = 0; i < right.size(); ++i) {
      wrong.Add(right.key_hashes[i], std::string(40, static_cast<char>(i)), right.values[i]);
    }
    ASSERT_OK(loading.state().LoadChunk(first, wrong));
    ASSERT_OK(loading.LoadChunks(1, kChunkCount));
    const Result<Hash> root = loading.state().FinishLoad();
    EXPECT_TRUE(!root.ok() || *root != rig.model.header(Version{0}).state_root);
  });
}

}  // namespace
}  // namespace tallyfold
