#include "stores/paged/checkpoint/hot_files.h"

#include <gmock/gmock.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "stores/paged/cache/saved_bucket.h"
#include "stores/paged/format/record.h"
#include "support/expect.h"

namespace tallyfold::paged {
namespace {

using testing::ElementsAre;
using testing::Pair;

class HotFilesTest : public testing::Test {
 protected:
  // Checkpoint N has the checksum 100 + N, and starts file N of pages.
  void Write(std::uint64_t number) {
    ASSERT_OK(
        written_.Write({number, 100 + number}, FileSet().set(number), std::to_string(number)));
  }

  // What each file holds, and the files of pages that are newer than it.
  std::vector<std::pair<std::string, std::uint64_t>> Scan(const HotFiles::Checkpoint& restored) {
    HotFiles files(checkpoints_);
    files.Restored(restored);
    std::vector<std::pair<std::string, std::uint64_t>> found;
    files.Scan([&](std::string_view buckets, const FileSet& renewed) {
      found.emplace_back(buckets, renewed.to_ullong());
      return true;
    });
    return found;
  }

  const std::unique_ptr<Disk> disk_ = NewMemoryDisk();
  const FileFamily checkpoints_{*disk_, "/", CheckpointStem(0), "ledger"};
  HotFiles written_{checkpoints_};
};

TEST_F(HotFilesTest, AScanSaysWhichNumbersOfPageFilesHaveBeenUsedAgain) {
  for (std::uint64_t number = 0; number < 4; ++number) Write(number);
  EXPECT_THAT(Scan({2, 102}), ElementsAre(Pair("2", 0), Pair("1", 0b100), Pair("0", 0b110)));
}

TEST_F(HotFilesTest, AScanEndsAtAFileOfAnotherCheckpoint) {
  for (std::uint64_t number = 0; number < 3; ++number) Write(number);
  EXPECT_THAT(Scan({2, 7}), ElementsAre());
  ASSERT_OK(HotFiles(checkpoints_).Write({1, 7}, {}, "another"));
  EXPECT_THAT(Scan({2, 102}), ElementsAre(Pair("2", 0)));
}

TEST_F(HotFilesTest, ALongFileComesInPiecesOfWholeBucketsUpToAnyThatIsDamaged) {
  Write(0);
  std::string buckets;
  for (std::uint64_t node = 0; buckets.size() < 3'500'000; ++node) {
    PutVarint(buckets, node);
    PutPlace(buckets, Place::OfShard(0));
    PutBytes(buckets, "");
  }
  ASSERT_OK(written_.Write({1, 101}, {}, buckets));
  const auto joined = [&] {
    std::string all;
    for (const auto& [piece, renewed] : Scan({1, 101})) {
      EXPECT_LT(piece.size(), 1'100'000);
      Reader reader(piece);
      while (piece != "0" && !reader.done()) ReadSavedBucket(reader);
      EXPECT_TRUE(reader.ok());
      all += piece;
    }
    return all;
  };
  EXPECT_TRUE(joined() == buckets + "0");

  const std::string path = HotFamilyOf(checkpoints_).PathOf(1);
  std::string bytes = *ReadRawFile(*disk_, path);
  bytes[2'500'000] ^= 1;
  ASSERT_OK(WriteRawFile(*disk_, path, bytes));
  const std::string sound = joined();
  EXPECT_NEAR(sound.size(), 2 << 20, 100);
  EXPECT_TRUE(buckets.starts_with(sound));
}

}  // namespace
}  // namespace tallyfold::paged
