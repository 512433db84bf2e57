// A base's long index, which a start leaves on the disk.

#include <gmock/gmock.h>

#include <algorithm>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "state/paged_rig.h"
#include "stores/paged/paged_state.h"
#include "stores/paged/shard.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// They make one file of 3,000 blocks, and each value is too long for a page.
constexpr std::size_t kKeyCount = 96'000;
constexpr std::size_t kValueBytes = 120;

TEST(LongBaseIndex, IsReadWhenNeededAndMendedLikeAnyOther) {
  const std::vector<std::string> keys = CrowdedKeys(kKeyCount, kShardBits);
  KeyValues genesis;
  for (const std::string& key : keys) genesis[key] = key + std::string(kValueBytes, 'v');
  const Model model(genesis);
  const auto runtime = SimRuntime::Create({.seed = 1});
  runtime->Run([&] {
    const std::unique_ptr<Disk> disk = NewMemoryDisk();
    StateDriver driver({.open = OpenPagedState, .memory_bytes = 8 << 20}, *disk, *runtime,
                       "/state");
    ASSERT_OK(CreateDirectories(*disk, "/state"));
    ASSERT_OK(driver.Load(genesis));
    const auto base = [&] {
      return static_cast<paged::Shard&>(*driver.state().stores()[1]).base();
    };
    const auto get = [&]() -> Status {
      const auto values = driver.state().Get(Version{0}, HashesOf({keys[7]}));
      EXPECT_TRUE(!values.ok() || values->front() == genesis[keys[7]]);
      return values.status();
    };
    ASSERT_EQ(base()->shares().size(), 1);
    const std::string path = base()->shares()[0].file->index_path();
    const std::string whole = *ReadRawFile(*disk, path);
    const auto start_with = [&](std::initializer_list<std::size_t> bad_sectors) {
      driver.Close();
      std::string bytes = whole;
      for (const std::size_t sector : bad_sectors) bytes.at(sector * kPageBytes) ^= 1;
      ASSERT_OK(WriteRawFile(*disk, path, bytes));
      ASSERT_OK(driver.Recover());
      ASSERT_TRUE(base()->has_unread_indexes());
    };

    ASSERT_NO_FATAL_FAILURE(start_with({}));
    runtime->Sleep(1s);
    EXPECT_FALSE(base()->has_unread_indexes());

    // Pruning may remove it from under a reader.
    ASSERT_NO_FATAL_FAILURE(start_with({5}));
    ASSERT_OK(disk->Remove(path));
    EXPECT_OK(get());

    ASSERT_NO_FATAL_FAILURE(start_with({5}));
    ASSERT_OK(driver.state().Scrub(UINT64_MAX));
    EXPECT_TRUE(*ReadRawFile(*disk, path) == whole);

    ASSERT_NO_FATAL_FAILURE(start_with({5, 7}));
    const Status met = get();
    ASSERT_TRUE(HasCode(met, Code::kCorrupt));
    EXPECT_EQ(met.location().file, path);
    ASSERT_OK(driver.Repair(model, /*with_peers=*/true, met.location()));
    ASSERT_OK(driver.Recover());
    EXPECT_OK(get());
    EXPECT_OK(driver.state().Verify(Version{0}));
  });
}

}  // namespace
}  // namespace tallyfold
