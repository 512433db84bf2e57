// Sealing frees a disk that logs have filled, starting from very little room.

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

void ExpectSealingFrees(const std::function<void(CrashRig&)>& fill_and_open) {
  const HistoryOptions history{
      .key_count = 600, .genesis_keys = 600, .max_transactions = 1, .large_value_bytes = 10};
  CrashRig::Run({.history = history}, [&](CrashRig& rig) {
    rig.engine_options().memory_bytes = 112 << 20;
    rig.engine_options().tuning.segment_bytes = 4 << 20;
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    ASSERT_OK(rig.Boot());
    ASSERT_OK(rig.CommitBlocks(1500));
    const std::uint64_t log_bytes = rig.engine().statistics().sealed.log_bytes;
    rig.Stop();
    rig.engine_options().tuning.seal_interval_ms = 10'000;
    ASSERT_NO_FATAL_FAILURE(fill_and_open(rig));
    rig.runtime().Sleep(std::chrono::seconds(60));
    EXPECT_LT(rig.engine().statistics().sealed.log_bytes, log_bytes / 2);
    EXPECT_OK(rig.CommitBlocks(1));
  });
}

TEST(FullDisk, TheReserveOfASmallNodeIsEnoughToSeal) {
  ExpectSealingFrees([](CrashRig& rig) {
    ASSERT_OK(rig.Open());
    ASSERT_OK(rig.disk().SetQuota({.bytes = rig.disk().Usage()->bytes}));
    ASSERT_TRUE(HasCode(rig.CommitBlocks(100), Code::kDiskFull));
    ASSERT_OK(rig.Recover());
  });
}

TEST(FullDisk, LogsOfSmallVersionsAreSealedWithUnderAMebibyteFree) {
  for (const std::uint64_t free_bytes : {700 << 10, 560 << 10, 492 << 10, 416 << 10}) {
    SCOPED_TRACE(free_bytes);
    ExpectSealingFrees([&](CrashRig& rig) {
      // Earlier releases kept one of only 448 KiB.
      ASSERT_OK(rig.disk().Remove(std::string(CrashRig::kDirectory) + "/reserve"));
      ASSERT_OK(rig.disk().SetQuota({.bytes = *rig.disk().Usage()->bytes + free_bytes}));
      ASSERT_OK(rig.Open());
    });
  }
}

TEST(FullDisk, CommitsThatOutrunSealingWaitForItInsteadOfFillingTheDisk) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().memory_bytes = 1 << 30;
    rig.engine_options().tuning = {.segment_bytes = 1 << 20, .seal_interval_ms = UINT32_MAX};
    rig.engine_options().tuning.logged_versions = 2;
    ASSERT_OK(rig.Boot());
    ASSERT_OK(rig.disk().SetQuota({.bytes = *rig.disk().Usage()->bytes + (28 << 20)}));
    // Sealed files pack what the logs cannot, so the disk holds all of it only once it is sealed.
    for (int number = 0; number < 200; ++number) {
      TestBlock block;
      block.AddTransaction({{"key", std::string(250'000, static_cast<char>(number))}});
      ASSERT_OK(rig.Commit(block)) << number;
    }
    EXPECT_GT(rig.engine().statistics().sealed.horizon, Version{100});
  });
}

}  // namespace
}  // namespace tallyfold
