#include "disk/freeing.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/io_purpose.h"
#include "disk/files.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

// Several steps.
constexpr std::size_t kBytes = 10 << 20;

// Each test frees space as pruning would, just after a commit.
class FreeingTest : public testing::Test {
 protected:
  FreeingTest() {
    EXPECT_OK(WriteRawFile(*disk_, path_, bytes_));
    const IoPurposeScope commit(IoPurpose::kLog);
    EXPECT_OK(WriteRawFile(*disk_, JoinPath(folder_.path(), "log"), "a commit"));
  }

  const TemporaryDirectory folder_;
  const std::unique_ptr<Disk> disk_ = NewRealDisk();
  const std::string path_ = JoinPath(folder_.path(), "old");
  std::string bytes_ = std::string(kBytes, 'x');
  const IoPurposeScope pruning_{IoPurpose::kPruning};
};

TEST_F(FreeingTest, AHoleIsExactlyWhatWasAskedForThoughPartOfItIsOneAlready) {
  const auto file = *disk_->Open(path_, OpenMode::kWrite);
  for (const std::size_t end : {kBytes / 10, kBytes - 3 * kPageBytes, kBytes / 2}) {
    ASSERT_OK(file->Punch(kPageBytes, end - kPageBytes));
    std::fill(&bytes_[kPageBytes], &bytes_[end], 0);
    EXPECT_TRUE(*ReadRawFile(*disk_, path_) == bytes_) << end;
  }
}

TEST_F(FreeingTest, ARemovedFileStaysWholeForWhoeverHasItOpen) {
  const int reader = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  ASSERT_OK(disk_->Remove(path_));
  EXPECT_TRUE(HasCode(disk_->Stat(path_), Code::kNotFound));
  std::string read(kBytes, 0);
  EXPECT_EQ(pread(reader, read.data(), kBytes, 0), kBytes);
  EXPECT_TRUE(read == bytes_);
  close(reader);
}

TEST_F(FreeingTest, RemovingALinkLeavesItsFileWhole) {
  const std::string other = JoinPath(folder_.path(), "other");
  for (const auto make : {link, symlink}) {
    ASSERT_EQ(make(path_.c_str(), other.c_str()), 0);
    ASSERT_OK(disk_->Remove(other));
    EXPECT_TRUE(*ReadRawFile(*disk_, path_) == bytes_);
  }
}

TEST_F(FreeingTest, AFileWithNoOtherNameOrOpenerIsEmptied) {
  const int descriptor = open(path_.c_str(), O_RDWR | O_CLOEXEC);
  ASSERT_EQ(unlink(path_.c_str()), 0);
  IoScheduler scheduler;
  EmptyInSteps(scheduler, descriptor);
  EXPECT_EQ(lseek(descriptor, 0, SEEK_DATA), -1);
  close(descriptor);
}

}  // namespace
}  // namespace tallyfold
