#include "disk/guarded_disk.h"

#include <gmock/gmock.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

using testing::ElementsAre;

TEST(GuardedDisk, ChangesNothingInADirectoryThatHasTakenAnothersPlace) {
  const std::unique_ptr<Disk> files = NewMemoryDisk(512);
  GuardedDisk disk(*files);
  ASSERT_OK(files->CreateDirectory("/data"));
  auto held = disk.Hold("/data");
  ASSERT_OK(held);
  EXPECT_TRUE(HasCode(files->Lock("/data"), Code::kLocked));
  EXPECT_OK(disk.Lock("/data"));

  ASSERT_OK(files->Rename("/data", "/away"));
  ASSERT_OK(files->CreateDirectory("/data"));
  ASSERT_OK(WriteRawFile(*files, "/data/theirs", "bytes"));
  EXPECT_TRUE(HasCode(disk.Check(), Code::kNotFound));
  EXPECT_TRUE(HasCode(WriteRawFile(disk, "/data/new", "bytes"), Code::kIo));
  EXPECT_TRUE(HasCode(RemoveFile(disk, "/data/theirs"), Code::kIo));
  EXPECT_TRUE(HasCode(disk.Rename("/data/theirs", "/mine"), Code::kIo));
  EXPECT_TRUE(HasCode(disk.CreateDirectory("/data/folder"), Code::kIo));
  EXPECT_TRUE(HasCode(disk.SyncDirectory("/data"), Code::kIo));
  EXPECT_THAT(*disk.List("/data"), ElementsAre("theirs"));
  EXPECT_OK(disk.CreateDirectory("/database"));

  held->reset();
  EXPECT_OK(RemoveFile(disk, "/data/theirs"));
}

// This is what covers the moment between the guard's look and the change.
TEST(GuardedDisk, ARealLockKeepsChangesInTheDirectoryThatWasLocked) {
  const TemporaryDirectory root;
  const std::string data = JoinPath(root.path(), "data");
  const std::unique_ptr<Disk> disk = NewRealDisk();
  ASSERT_OK(disk->CreateDirectory(data));
  const auto lock = disk->Lock(data);
  ASSERT_OK(lock);

  const std::unique_ptr<Disk> other = NewRealDisk();
  ASSERT_OK(other->Rename(data, data + ".away"));
  ASSERT_OK(other->CreateDirectory(data));
  ASSERT_OK(WriteRawFile(*other, data + "/theirs", "bytes"));
  EXPECT_TRUE(HasCode(disk->Remove(data + "/theirs"), Code::kNotFound));
  EXPECT_OK(WriteRawFile(*disk, data + "/draft", "bytes"));
  EXPECT_OK(disk->Rename(data + "/draft", data + "/theirs"));
  EXPECT_OK(disk->CreateDirectory(data + "/folder"));
  EXPECT_THAT(*other->List(data), ElementsAre("theirs"));
  EXPECT_THAT(*other->List(data + ".away"), ElementsAre("folder", "theirs"));
}

}  // namespace
}  // namespace tallyfold
