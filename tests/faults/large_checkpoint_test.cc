// A checkpoint starts a second file of pages only past a size that no sweep could afford.

#include <gtest/gtest.h>

#include "disk/fault_disk.h"
#include "disk/memory_disk.h"
#include "stores/paged/checkpoint/page_files.h"
#include "support/expect.h"

namespace tallyfold::paged {
namespace {

TEST(LargeCheckpoint, EveryFileThatItFillsIsDurable) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> files = NewMemoryDisk();
  const auto disk = NewFaultDisk(*files, *runtime, {.survival = Survival::kNothing});
  const std::string body(100'000, 'p');
  const std::vector<PageFiles::Page> pages(400, {.node = 1, .body = body});

  PageFiles written(FileFamily(*disk, "/", "pages-", "owner"), Tuning::Tiny());
  const Result<std::vector<PageAddress>> addresses = written.Write(pages);
  ASSERT_OK(addresses);
  ASSERT_NE(addresses->front().file(), addresses->back().file());
  ASSERT_OK(written.Sync());
  disk->CutPower();

  PageFiles found(FileFamily(*files, "/", "pages-", "owner"), Tuning::Tiny());
  ASSERT_OK(found.Open());
  for (const PageAddress address : *addresses) ASSERT_OK(found.Count(address));
}

}  // namespace
}  // namespace tallyfold::paged
