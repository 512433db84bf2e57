// What only a real file system has: links, holes and limits.

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>

#include "disk/files.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

class RealFiles : public testing::Test {
 protected:
  std::string PathOf(std::string_view name) const { return JoinPath(directory.path(), name); }

  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = NewRealDisk();
};

TEST_F(RealFiles, NoRemovalFollowsALink) {
  for (const char* name : {"elsewhere", "empty", "doomed"}) {
    ASSERT_OK(disk->CreateDirectory(PathOf(name)));
  }
  ASSERT_OK(WriteRawFile(*disk, PathOf("elsewhere/kept"), "x"));
  std::filesystem::create_directory_symlink(PathOf("elsewhere"), PathOf("doomed/link"));
  std::filesystem::create_directory_symlink(PathOf("empty"), PathOf("link"));
  ASSERT_OK(RemoveAll(*disk, PathOf("doomed")));
  ASSERT_OK(RemoveIfEmpty(*disk, PathOf("link")));
  ASSERT_OK(RemoveIfEmpty(*disk, PathOf("elsewhere")));
  EXPECT_EQ(*disk->List(directory.path()),
            (std::vector<std::string>{"elsewhere", "empty", "link"}));
  EXPECT_OK(ReadRawFile(*disk, PathOf("elsewhere/kept")));
}

TEST_F(RealFiles, AFileIsToldFromALaterOneOfItsName) {
  const std::unique_ptr<File> file = *disk->Open(PathOf("file"), OpenMode::kCreate);
  EXPECT_OK(CheckStillAtPath(*disk, file->path(), file->id()));
  ASSERT_OK(disk->Remove(file->path()));
  EXPECT_TRUE(HasCode(CheckStillAtPath(*disk, file->path(), file->id()), Code::kIo));
  ASSERT_OK(WriteRawFile(*disk, file->path(), "x"));
  EXPECT_TRUE(HasCode(CheckStillAtPath(*disk, file->path(), file->id()), Code::kIo));
}

TEST_F(RealFiles, HolesAreNotOwned) {
  constexpr std::uint64_t kBytes = 1 << 20;
  const std::unique_ptr<File> sparse = *disk->Open(PathOf("sparse"), OpenMode::kCreate);
  ASSERT_OK(sparse->Truncate(kBytes));
  EXPECT_LT(*sparse->OwnedBytes(), kBytes);
  const std::unique_ptr<File> whole = *disk->Open(PathOf("whole"), OpenMode::kCreate);
  ASSERT_OK(whole->Allocate(kBytes));
  EXPECT_EQ(*whole->Size(), kBytes);
  EXPECT_GE(*whole->OwnedBytes(), kBytes);
}

// What an embedder prints there would land in the file.
TEST_F(RealFiles, NoFileTakesTheNumberOfAClosedStandardStream) {
  const int saved = dup(STDOUT_FILENO);
  ASSERT_GE(saved, 0);
  close(STDOUT_FILENO);
  Result<std::unique_ptr<File>> file = disk->Open(PathOf("file"), OpenMode::kCreate);
  const bool taken = fcntl(STDOUT_FILENO, F_GETFD) >= 0;
  const Status sized = file.ok() ? (*file)->Truncate(kPageBytes) : file.status();
  if (file.ok()) file->reset();
  dup2(saved, STDOUT_FILENO);
  close(saved);
  EXPECT_OK(sized);
  EXPECT_FALSE(taken);
}

// An embedder that reopens the stream would close the directory, and so unlock it.
TEST_F(RealFiles, NoLockTakesTheNumberOfAClosedStandardStream) {
  const std::string path = PathOf("locked");
  ASSERT_OK(disk->CreateDirectory(path));
  const int saved = dup(STDOUT_FILENO);
  ASSERT_GE(saved, 0);
  close(STDOUT_FILENO);
  Result<std::unique_ptr<DirectoryLock>> lock = disk->Lock(path);
  const bool taken = fcntl(STDOUT_FILENO, F_GETFD) >= 0;
  const Status locked = lock.status();
  if (lock.ok()) lock->reset();
  dup2(saved, STDOUT_FILENO);
  close(saved);
  EXPECT_OK(locked);
  EXPECT_FALSE(taken);
}

TEST_F(RealFiles, ALackOfDescriptorsIsAShortage) {
  const std::string path = PathOf("file");
  ASSERT_OK(WriteRawFile(*disk, path, "x"));
  // The undefined-behaviour sanitizer needs a pipe the first time that it checks an object of each
  // class, so an open fails once while there are descriptors to be had.
  ASSERT_TRUE(HasCode(disk->Open(PathOf("absent"), OpenMode::kRead).status(), Code::kNotFound));
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const Status opened = disk->Open(path, OpenMode::kRead).status();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_TRUE(HasCode(opened, Code::kOverloaded));
}

}  // namespace
}  // namespace tallyfold
