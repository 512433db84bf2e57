// What every Disk promises, checked on all of them.

#include "tallyfold/disk.h"

#include <gmock/gmock.h>

#include "base/aligned_buffer.h"
#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

class DiskTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override { ASSERT_OK(CreateDirectories(disk_, root_)); }

  const TemporaryDirectory directory_;
  const std::string root_ = directory_.path() + "/node";
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> base_ =
      GetParam().ends_with("Real") ? NewRealDisk() : NewMemoryDisk();
  const std::unique_ptr<Disk> faulty_ = NewFaultDisk(*base_, *runtime_, {.root = root_});
  Disk& disk_ = GetParam().starts_with("Fault") ? *faulty_ : *base_;
};

INSTANTIATE_TEST_SUITE_P(All, DiskTest,
                         testing::Values("Real", "Memory", "FaultOverReal", "FaultOverMemory"),
                         [](const auto& named) { return named.param; });

TEST_P(DiskTest, NamesAreMadeListedMovedAndRemoved) {
  EXPECT_TRUE(HasCode(disk_.Open(root_ + "/b", OpenMode::kWrite), Code::kNotFound));
  EXPECT_TRUE(HasCode(disk_.Open(root_ + "/none/b", OpenMode::kCreate), Code::kNotFound));
  ASSERT_OK(CreateDirectories(disk_, root_ + "/d/e"));
  ASSERT_OK(WriteRawFile(disk_, root_ + "/d/e/f", "inner"));
  ASSERT_OK(WriteRawFile(disk_, root_ + "/b", "outer"));
  EXPECT_THAT(*disk_.List(root_), testing::ElementsAre("b", "d"));
  EXPECT_TRUE(HasCode(disk_.List(root_ + "/b"), Code::kInvalid));
  EXPECT_FALSE(disk_.Remove(root_ + "/d").ok());

  ASSERT_OK(disk_.Rename(root_ + "/d", root_ + "/a"));
  EXPECT_EQ(*ReadRawFile(disk_, root_ + "/a/e/f"), "inner");
  ASSERT_OK(RemoveAll(disk_, root_ + "/a"));
  EXPECT_THAT(*ListFiles(disk_, root_), testing::ElementsAre(root_ + "/b"));
}

TEST_P(DiskTest, ALockIsHeldUntilItIsDestroyed) {
  {
    const auto held = disk_.Lock(root_);
    ASSERT_OK(held);
    EXPECT_TRUE(HasCode(disk_.Lock(root_), Code::kLocked));
  }
  EXPECT_OK(disk_.Lock(root_));
}

TEST_P(DiskTest, BatchesLargerThanTheQueueArriveWhole) {
  constexpr std::size_t kPages = 700;
  const auto file = *disk_.Open(root_ + "/pages", OpenMode::kCreate);
  const AlignedBuffer written(kPages * kPageBytes);
  const AlignedBuffer read((kPages + 1) * kPageBytes);
  for (std::size_t i = 0; i < written.size(); ++i) written.data()[i] = static_cast<char>(i % 251);
  std::vector<ReadRequest> reads;
  for (std::size_t offset = 0; offset < read.size(); offset += kPageBytes) {
    reads.push_back({file.get(), offset, read.span().subspan(offset, kPageBytes)});
  }
  ASSERT_OK(file->Write(0, written.span()));
  ASSERT_OK(file->Sync());

  EXPECT_TRUE(HasCode(disk_.ReadMany(reads), Code::kCorrupt));
  for (std::size_t i = 0; i <= kPages; ++i) EXPECT_EQ(reads[i].status.ok(), i < kPages);
  EXPECT_TRUE(read.view().starts_with(written.view()));
  EXPECT_EQ(disk_.counters().written_bytes, written.size());
}

TEST_P(DiskTest, TruncatedBytesComeBackAsZeros) {
  ASSERT_OK(WriteRawFile(disk_, root_ + "/f", "abcdef"));
  const auto file = *disk_.Open(root_ + "/f", OpenMode::kWrite);
  ASSERT_OK(file->Truncate(2));
  ASSERT_OK(file->Truncate(4));
  EXPECT_EQ(*ReadRawFile(disk_, root_ + "/f"), std::string("ab\0\0", 4));
}

TEST_P(DiskTest, ACheckedFileRefusesEveryFlipAndCut) {
  const std::string path = root_ + "/small";
  ASSERT_OK(WriteCheckedFile(disk_, path, "an older, longer text"));
  ASSERT_OK(WriteCheckedFile(disk_, path, "text"));
  EXPECT_EQ(*ReadCheckedFile(disk_, path), "text");
  const std::string bytes = *ReadRawFile(disk_, path);
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    std::string flipped = bytes;
    flipped[i] ^= 1;
    for (const std::string& damaged : {flipped, bytes.substr(0, i)}) {
      ASSERT_OK(WriteRawFile(disk_, path, damaged));
      EXPECT_TRUE(HasCode(ReadCheckedFile(disk_, path), Code::kCorrupt));
    }
  }
}

}  // namespace
}  // namespace tallyfold
