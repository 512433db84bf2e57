#include "disk/drive.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>

#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

class Drives : public testing::Test {
 protected:
  // Describes the drive 259:0 and its partition 259:1, as the kernel does.
  void Describe(int logical_bytes, int physical_bytes, int minimum_bytes) {
    const std::filesystem::path drive = devices_.path() + "/259:0";
    std::filesystem::create_directories(drive / "queue");
    if (std::filesystem::create_directory(drive / "part")) {
      std::filesystem::create_directory_symlink(drive / "part", devices_.path() + "/259:1");
    }
    std::ofstream(drive / "queue/logical_block_size") << logical_bytes << '\n';
    std::ofstream(drive / "queue/physical_block_size") << physical_bytes << '\n';
    std::ofstream(drive / "queue/minimum_io_size") << minimum_bytes << '\n';
  }
  DriveSectors Read(unsigned number = 0) const {
    return ReadDriveSectors(makedev(259, number), devices_.path());
  }

 private:
  const TemporaryDirectory devices_;
};

TEST_F(Drives, TheWriteUnitIsTheLargerOfThePhysicalAndTheMinimumSize) {
  struct Case {
    int physical_bytes, minimum_bytes;
    std::size_t unit_bytes;
  };
  for (const Case one : {Case{512, 512, 512}, Case{512, 4096, 4096}, Case{4096, 512, 4096},
                         Case{512, 1536, 2048}, Case{512, 512 << 10, 4096}, Case{512, 0, 512}}) {
    Describe(512, one.physical_bytes, one.minimum_bytes);
    EXPECT_EQ(Read().write_unit_bytes, one.unit_bytes) << one.minimum_bytes;
    EXPECT_EQ(Read(1).write_unit_bytes, one.unit_bytes) << one.minimum_bytes;
  }
}

TEST_F(Drives, OneThatDoesNotSayGetsWholePages) {
  EXPECT_EQ(Read().write_unit_bytes, kPageBytes);
  EXPECT_LE(Read().least_bytes, kPageBytes);
}

TEST_F(Drives, SectorsAboveAPageAreNotHidden) {
  Describe(16384, 16384, 16384);
  EXPECT_EQ(Read().least_bytes, 16384);
}

}  // namespace
}  // namespace tallyfold
