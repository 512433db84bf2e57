// The zeros that a log writes ahead of small frames.

#include <gtest/gtest.h>

#include "base/check.h"
#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "log/log.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using Standing = Log::Standing;

// A small frame takes one page, as does the label.
class LogZerosTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(log_.Cut(std::nullopt)); }

  Status Append(std::size_t count, std::size_t payload_bytes = 3000) {
    for (; count > 0; --count) {
      const Version version = log_.tip() ? Next(log_.tip()->version) : Version{0};
      log_.Stage(version, std::string(payload_bytes, 'p'));
      TF_TRY(log_.Flush(version));
      synced_ = log_.tip();
    }
    return {};
  }

  std::string Path() { return ListFiles(*files_, "/node")->back(); }
  std::string Bytes() { return *ReadRawFile(*files_, Path()); }
  std::uint64_t ZeroBytes() { return Bytes().size() - log_.disk_bytes(); }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> files_ = NewMemoryDisk(kPageBytes);
  const std::unique_ptr<FaultDisk> disk_ = NewFaultDisk(*files_, *runtime_, {.root = "/node"});
  Log log_{*disk_, {.directory = "/node/events", .store = "events"}};
  std::optional<Progress> synced_;
};

TEST_F(LogZerosTest, FewSmallAppendsGrowTheFileAndTheZerosStayFew) {
  std::size_t growths = 0;
  for (std::size_t appends = 0, size = 0; appends < 200; ++appends) {
    ASSERT_OK(Append(1));
    EXPECT_LE(ZeroBytes(), std::min<std::size_t>(appends, 16) * kPageBytes);
    growths += std::exchange(size, Bytes().size()) != Bytes().size();
  }
  EXPECT_LE(growths, 16);
}

TEST_F(LogZerosTest, LargeAppendsWriteEachByteOnce) {
  ASSERT_OK(Append(20, 40'000));
  EXPECT_EQ(disk_->counters().written_bytes, log_.disk_bytes());
}

TEST_F(LogZerosTest, ATrimLeavesOnlyFrames) {
  ASSERT_OK(Append(20));
  ASSERT_GT(ZeroBytes(), 0);
  ASSERT_OK(log_.Trim());
  EXPECT_EQ(ZeroBytes(), 0);
  ASSERT_OK(Append(1));
  EXPECT_EQ(*log_.FindEnd(std::nullopt), synced_);
}

TEST_F(LogZerosTest, ZerosAreNeitherFramesNorUncommittedBytes) {
  ASSERT_OK(Append(20));
  const std::optional<Progress> marked = synced_;
  ASSERT_OK(Append(2));
  ASSERT_GT(ZeroBytes(), 0);
  EXPECT_EQ(*log_.FindEnd(std::nullopt), synced_);
  EXPECT_FALSE(*log_.HasFramePastEnd());
  EXPECT_EQ(log_.Examine(synced_)->standing, Standing::kAtMarker);
  EXPECT_EQ(log_.Examine(marked)->standing, Standing::kAhead);
  EXPECT_EQ(log_.Examine(marked)->excess_bytes, 2 * kPageBytes);
  ASSERT_OK(log_.Cut(synced_));
  EXPECT_EQ(ZeroBytes(), 0);
}

TEST_F(LogZerosTest, AnUnreadableTailDoesNotStopRecovery) {
  ASSERT_OK(Append(20));
  disk_->Inject(
      {.operations = Operations::kRead, .times = Fault::kForever, .bad_byte = Bytes().size() - 1});
  EXPECT_EQ(log_.Examine(synced_)->standing, Standing::kAhead);
  EXPECT_OK(log_.Cut(synced_));
}

TEST_F(LogZerosTest, AnOlderCopyThatIsLongEnoughIsStillFoundAndRepaired) {
  ASSERT_OK(Append(20));
  const std::optional<Progress> before = synced_;
  const std::string older = Bytes();
  ASSERT_OK(Append(1));
  const std::string newer = Bytes();
  ASSERT_EQ(older.size(), newer.size());
  ASSERT_OK(WriteRawFile(*files_, Path(), older));
  EXPECT_EQ(log_.Examine(synced_)->standing, Standing::kDamaged);
  EXPECT_EQ(log_.Examine(synced_)->whole, before);
  ASSERT_OK(log_.Rewrite(before, synced_->version, std::string(3000, 'p')));
  EXPECT_EQ(Bytes(), newer);
}

// Zeros that do not fit fail the flush. The frames go on after the cut, up to the last page.
TEST_F(LogZerosTest, ZerosNeverKeepAFrameFromTheLastOfTheSpace) {
  constexpr std::uint64_t kPages = 45;
  ASSERT_OK(disk_->SetQuota({.bytes = kPages * kPageBytes}));
  for (int cuts = 0; cuts < 6; ++cuts) {
    EXPECT_TRUE(HasCode(Append(kPages), Code::kDiskFull));
    ASSERT_OK(log_.Cut(synced_));
  }
  EXPECT_EQ(log_.disk_bytes(), kPages * kPageBytes);
}

TEST_F(LogZerosTest, APowerCutAtAnyOperationKeepsEverySyncedFrame) {
  for (std::uint64_t point = 0; point < 100; ++point) {
    SCOPED_TRACE(point);
    disk_->Inject({.kind = Fault::Kind::kPowerCut, .after = point});
    ASSERT_FALSE(Append(100).ok());
    disk_->Restart();
    EXPECT_LE(log_.Examine(synced_)->standing, Standing::kAhead);
    ASSERT_OK(log_.Cut(synced_));
    EXPECT_EQ(*log_.FindEnd(std::nullopt), synced_);
    ASSERT_OK(log_.Cut(synced_));
  }
}

}  // namespace
}  // namespace tallyfold
