// What a retention window frees of a full disk, where the old versions lie in an archive.

#include <gtest/gtest-spi.h>

#include "support/test_ledger.h"

namespace tallyfold {
namespace {

constexpr Version kLastArchived{60};
constexpr Version kTip{64};

// Fills the disk of a node with an archive, and opens it with a window that starts at `first`.
CommitPoint FloorOnAFullDiskWithAWindowFrom(Version first) {
  TestLedger ledger;
  ledger.Start();
  ledger.CommitBlocks(Number(kTip));
  const auto open = [&](const EngineOptions& options) {
    return *Engine::Open(options, *ledger.disk, *ledger.runtime);
  };
  EngineOptions options = ledger.OptionsFor("restored");
  {
    const std::unique_ptr<Engine> node = open(options);
    ledger.RestoreInto(*node, kLastArchived);
    ledger.CatchUp(*node, kTip);
    ledger.CatchUp(*open(ArchiveOptions(options)), kLastArchived);
    EXPECT_OK(node->AttachArchive());
    EXPECT_EQ(node->floor(), Version{0});
  }
  EXPECT_OK(ledger.disk->Remove(options.directory + "/reserve"));
  EXPECT_OK(ledger.disk->SetQuota(*ledger.disk->Usage()));
  options.retained_versions = Number(kTip) - Number(first) + 1;
  const std::unique_ptr<Engine> node = open(options);
  const Time until = ledger.runtime->Now() + std::chrono::seconds(first > kLastArchived ? 60 : 3);
  ledger.Eventually([&] { return node->floor() == first || ledger.runtime->Now() > until; });
  return node->floor();
}

TEST(ArchivePruning, AWindowThatHasPassedTheArchiveFreesAFullDisk) {
  EXPECT_EQ(FloorOnAFullDiskWithAWindowFrom(Version{62}), Version{62});
}

// Known issue: A window frees none of an archive until it has passed all of it
TEST(ArchivePruning, SoDoesOneThatStartsWithinIt) {
  const CommitPoint floor = FloorOnAFullDiskWithAWindowFrom(Version{50});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(floor, Version{50}), "floor");
}

}  // namespace
}  // namespace tallyfold
