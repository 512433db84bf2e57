// Loading a shard that is large enough to be read back while the others are still to come.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "state/model_checks.h"
#include "stores/paged/history/base_load.h"
#include "stores/paged/paged_state.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kLargeBytes = paged::BaseLoad::kLargeShardBytes;
constexpr std::size_t kChunksPerShard = 4;
constexpr std::size_t kChunks = kChunksPerShard * kShardCount;

KeyValues WithLargeFirstShard() {
  KeyValues entries;
  for (std::size_t large = 0; large < 40;) {
    const std::string key = fmt::format("key{}", entries.size());
    const bool is_large = ShardOf(ModelSha256(key)) == 0;
    entries.emplace(key, is_large ? std::string(kLargeBytes / 32, 'v') + key : key);
    large += is_large ? 1 : 0;
  }
  return entries;
}

class LargeLoad : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(driver_.OpenEmpty()); }

  // Gives how many chunks the load has kept.
  std::size_t Restart() {
    EXPECT_OK(driver_.Open());
    return driver_.state().BeginLoad(Version{0})->size();
  }

  void Load(std::size_t first, std::size_t end) {
    for (std::size_t index = first; index < end; ++index) {
      const Prefix prefix = Prefix::Nth(index, kShardBits + 2);
      EXPECT_OK(driver_.state().LoadChunk(prefix, ModelEntries(entries_, prefix)));
    }
  }

  void ExpectRightRoot() {
    const Result<Hash> root = driver_.FinishLoad(Version{0});
    ASSERT_OK(root);
    EXPECT_EQ(*root, Model(entries_).header(Version{0}).state_root);
  }

  std::uint64_t read_bytes() { return driver_.disk().counters().read_bytes; }

  const KeyValues entries_ = WithLargeFirstShard();
  StateDriver driver_{Layout{.name = "paged", .open = OpenPagedState}};
};

TEST_F(LargeLoad, AShardIsReadBackOnceAndAsSoonAsItIsWhole) {
  Restart();
  Load(0, kChunksPerShard - 1);
  EXPECT_LT(read_bytes(), kLargeBytes / 8);
  Load(kChunksPerShard - 1, kChunksPerShard);
  EXPECT_GT(read_bytes(), kLargeBytes);
  // The first chunks come again.
  Load(0, kChunks);
  ExpectRightRoot();
  EXPECT_LT(read_bytes(), 2 * kLargeBytes);
  ASSERT_OK(driver_.Recover());
  EXPECT_OK(driver_.state().Verify(Version{0}));
}

TEST_F(LargeLoad, ARestartKeepsTheChunksAndReadsThemBackAgain) {
  Restart();
  Load(0, kChunksPerShard);
  ASSERT_EQ(Restart(), kChunksPerShard);
  const std::uint64_t before = read_bytes();
  Load(kChunksPerShard, kChunks);
  ExpectRightRoot();
  EXPECT_GT(read_bytes() - before, kLargeBytes);
}

TEST_F(LargeLoad, DamageThatWasFoundEarlyFailsTheEndOfTheLoad) {
  Restart();
  Load(0, kChunksPerShard - 1);
  const auto files = ListOwnFiles(driver_.disk(), JoinPath(driver_.directory(), "state_00"),
                                  [](std::string_view name) { return name.starts_with("base"); });
  ASSERT_THAT(*files, testing::SizeIs(1));
  std::string bytes = *ReadRawFile(driver_.disk(), files->front());
  bytes[bytes.find("vvvv")] ^= 1;
  ASSERT_OK(WriteRawFile(driver_.disk(), files->front(), bytes));
  Load(kChunksPerShard - 1, kChunks);
  EXPECT_EQ(driver_.state().FinishLoad().status().code(), Code::kCorrupt);

  ASSERT_EQ(Restart(), kChunks - kChunksPerShard);
  Load(0, kChunksPerShard);
  ExpectRightRoot();
}

}  // namespace
}  // namespace tallyfold
