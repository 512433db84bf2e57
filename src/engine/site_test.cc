#include "engine/site.h"

#include <gtest/gtest.h>

#include "disk/memory_disk.h"

namespace tallyfold {
namespace {

std::size_t Writers(std::size_t threads, std::uint64_t memory_bytes) {
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const Site site({.memory_bytes = memory_bytes, .threads = threads}, *disk, *runtime);
  return site.writers->width();
}

TEST(Site, OnlyANodeWithFewThreadsAndLittleMemorySyncsItsStoresInTurns) {
  EXPECT_EQ(Writers(2, 1 << 30), kStoreCount);
  EXPECT_EQ(Writers(3, 64 << 20), kStoreCount);
  EXPECT_LT(Writers(2, 512 << 20), kStoreCount);
}

}  // namespace
}  // namespace tallyfold
