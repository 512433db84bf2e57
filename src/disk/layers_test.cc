// The layers that an engine puts over its disk.

#include <gmock/gmock.h>

#include "base/aligned_buffer.h"
#include "disk/fault_disk.h"
#include "disk/memory_disk.h"
#include "disk/salvaging_disk.h"
#include "disk/watched_disk.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

class Salvage : public testing::Test {
 protected:
  Salvage() {
    EXPECT_OK(WriteRawFile(*files, "/long", std::string(2000, 'l')));
    EXPECT_OK(WriteRawFile(*files, "/short", "s"));
  }

  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> files = NewMemoryDisk(512);
  const std::unique_ptr<FaultDisk> faulty = NewFaultDisk(*files, *runtime, {});
  std::vector<Location> heard;
  SalvagingDisk disk{*faulty, [this](const Location& bad) { heard.push_back(bad); }};
};

TEST_F(Salvage, ABadSectorSpoilsOnlyItselfAndOnlyUntilItIsWritten) {
  faulty->Inject(BadSector("/long", 600));
  EXPECT_TRUE(HasCode(ReadRawFile(*faulty, "/long"), Code::kIo));
  const std::string bytes = *ReadRawFile(disk, "/long");
  EXPECT_EQ(bytes.find_first_not_of('l'), 512);
  EXPECT_EQ(bytes.find_last_not_of('l'), 1023);
  EXPECT_THAT(heard, testing::ElementsAre(Location{.file = "/long", .offset = 512, .length = 512}));

  const std::unique_ptr<File> file = *disk.Open("/long", OpenMode::kRead);
  const AlignedBuffer buffer(1024);
  ReadRequest request{file.get(), 0, buffer.span()};
  ASSERT_OK(disk.ReadMany({&request, 1}));
  EXPECT_EQ(buffer.view(), bytes.substr(0, 1024));

  ASSERT_OK(WriteRawFile(disk, "/long", std::string(2000, 'm')));
  EXPECT_EQ(*ReadRawFile(*faulty, "/long"), std::string(2000, 'm'));
}

TEST_F(Salvage, AFileOfOneSectorIsJudgedByItsNeighbour) {
  faulty->Inject(BadSector("/short", 0));
  EXPECT_NE(*ReadRawFile(disk, "/short"), "s");
}

TEST_F(Salvage, APassingErrorAShortageAndALostDeviceAreNoDamage) {
  faulty->Inject({.operations = Operations::kRead});
  EXPECT_TRUE(HasCode(ReadRawFile(disk, "/long"), Code::kIo));
  faulty->Inject({.operations = Operations::kRead, .error = Code::kOverloaded});
  EXPECT_TRUE(HasCode(ReadRawFile(disk, "/long"), Code::kOverloaded));
  faulty->Inject({.operations = Operations::kRead, .times = Fault::kForever});
  EXPECT_TRUE(HasCode(ReadRawFile(disk, "/long"), Code::kIo));
  EXPECT_TRUE(heard.empty());
}

class Watch : public testing::Test {
 protected:
  const std::unique_ptr<Disk> files = NewMemoryDisk();
  WatchedDisk disk{*files, [](std::string_view name) { return name.starts_with("own"); }};
};

TEST_F(Watch, ItsUsersOwnChangesAndOtherPeoplesFilesRaiseNoAlarm) {
  for (const char* path : {"/own1", "/own2", "/own3", "/other"}) {
    ASSERT_OK(WriteRawFile(disk, path, "x"));
  }
  ASSERT_OK(disk.Remove("/own1"));
  ASSERT_OK(disk.Rename("/own2", "/own3"));
  ASSERT_OK(files->Remove("/other"));
  EXPECT_FALSE(disk.Open("/own4", OpenMode::kRead).ok());
  EXPECT_OK(disk.Check(10));
  ASSERT_OK(files->Remove("/own3"));
  EXPECT_EQ(disk.Check(10).location().file, "/own3");
}

TEST_F(Watch, EachFileHasItsTurnAndASecondOpenHidesNothing) {
  for (const char* path : {"/own1", "/own2", "/own3"}) ASSERT_OK(WriteRawFile(*files, path, "x"));
  ASSERT_OK(disk.WatchAllIn("/"));
  ASSERT_OK(files->Remove("/own3"));
  ASSERT_OK(WriteRawFile(*files, "/own3", "x"));
  ASSERT_OK(ReadRawFile(disk, "/own3"));
  EXPECT_OK(disk.Check(2));
  EXPECT_TRUE(HasCode(disk.Check(1), Code::kIo));
}

}  // namespace
}  // namespace tallyfold
