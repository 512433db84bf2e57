#include <atomic>

#include "disk/files.h"
#include "engine/marker.h"
#include "support/crash_rig.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

class Pruning : public testing::Test {
 protected:
  // Commits until the floor reaches `floor`, since the state's checkpoints may hold it back.
  void CommitUntilFloor(Engine& engine, Version floor) {
    ASSERT_TRUE(ledger.Eventually([&] {
      ledger.model.Apply(ledger.history.NextBlock());
      ledger.CatchUp(engine, ledger.model.tip());
      return engine.floor() >= floor;
    }));
  }

  // With the floor at rest, so that no version goes while it is being checked.
  void ExpectWholeAfterRestart() {
    ledger.options.retained_versions.reset();
    ledger.Reopen();
    ledger.ExpectMatchesModel();
    ledger.Close();
    EXPECT_OK(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime));
  }

  TestLedger ledger{{.large_value_bytes = 500}};
};

TEST_F(Pruning, KeepsTheWindowAndFreesTheRest) {
  ledger.options.retained_versions = 8;
  ledger.Start();
  const std::shared_ptr<const Snapshot> genesis = *ledger.engine->ReadAt(Version{0});
  CommitUntilFloor(*ledger.engine, Version{80});
  EXPECT_LE(Number(*ledger.engine->floor()) + 7, Number(ledger.model.tip()));
  EXPECT_TRUE(HasCode(genesis->Records(), Code::kPruned));
  EXPECT_TRUE(ledger.Eventually([&] {
    const std::uint64_t kept = Number(ledger.model.tip()) - 80 + 1;
    const auto segments = ListFiles(*ledger.disk, ledger.PathOf("metadata"));
    return segments.ok() && segments->size() <= kept / 2 + 2;
  }));
  EXPECT_TRUE(ledger.engine->statistics().damage.empty());
  ExpectWholeAfterRestart();
}

TEST_F(Pruning, AStatementBesideAPruneFindsNoFalseDamage) {
  ledger.Start();
  ledger.CommitBlocks(80);
  ledger.Close();
  // The ledger stores have dropped their old versions, and the state has not begun.
  ledger.disk->Inject(
      {.kind = Fault::Kind::kHold, .operations = Operations::kRemove, .path = "/metadata/"});
  ledger.options.retained_versions = 8;
  ASSERT_OK(ledger.Open());
  EXPECT_TRUE(ledger.Eventually([&] { return ledger.disk->tally().held > 0; }));
  const std::shared_ptr<const Snapshot> newest = *ledger.engine->ReadAt(ledger.model.tip());
  for (const std::string& key : ledger.model.Keys()) EXPECT_OK(newest->Changes(key, 1000));
  for (const std::string& key : ledger.model.Keys()) EXPECT_OK(newest->Writes(key, {}));
  EXPECT_TRUE(ledger.engine->statistics().damage.empty());
  ledger.disk->Release();
}

TEST_F(Pruning, ALeaseHoldsTheFloorThroughARollback) {
  ledger.options.retained_versions = 4;
  ledger.Start();
  ledger.CommitBlocks(3);
  const std::shared_ptr<const Snapshot> leased = *ledger.engine->ReadAt(Version{3});
  std::unique_ptr<Pin> lease = *leased->Lease();
  ledger.CommitBlocks(20);
  ASSERT_OK(ledger.engine->Abort());
  ledger.CommitBlocks(20);
  EXPECT_LE(ledger.engine->floor(), Version{3});
  const Prefix prefix = Prefix::Nth(3, kShardBits);
  EXPECT_EQ(*leased->Export(prefix, 1 << 20), ledger.model.Export(Version{3}, prefix));

  lease.reset();
  CommitUntilFloor(*ledger.engine, Version{4});
  EXPECT_TRUE(HasCode(leased->Lease(), Code::kPruned));
}

TEST_F(Pruning, ReadersAtTheFloorGetTheirVersionOrPruned) {
  for (int count = 0; count < 120; ++count) ledger.model.Apply(ledger.history.NextBlock());
  ledger.options.retained_versions = 1;
  ledger.options.memory_bytes = 4 << 20;
  ledger.Start();
  std::atomic<bool> stop = false;
  {
    const auto reader = ledger.runtime->Spawn("reader", [&] {
      const std::string key = RandomHistory::Key(1);
      const std::string_view view = key;
      while (!stop) {
        const Version version = *ledger.engine->floor();
        const auto snapshot = ledger.engine->ReadAt(version);
        if (snapshot.status().code() == Code::kPruned) continue;
        ASSERT_OK(snapshot);
        const auto proofs = (*snapshot)->Prove({&view, 1});
        const auto records = (*snapshot)->Records();
        EXPECT_TRUE(proofs.ok() ? proofs->front() == ledger.model.Prove(version, key)
                                : proofs.status().code() == Code::kPruned);
        EXPECT_TRUE(records.ok() ? *records == ledger.model.block(version).records
                                 : records.status().code() == Code::kPruned);
      }
    });
    ledger.CatchUp(*ledger.engine, ledger.model.tip());
    stop = true;
  }
  EXPECT_TRUE(ledger.Eventually([&] { return ledger.engine->floor() > Version{0}; }));
  EXPECT_TRUE(ledger.engine->statistics().damage.empty());
  ExpectWholeAfterRestart();
}

TEST_F(Pruning, GetsAFullDiskCommittingAgain) {
  ledger.Start();
  ledger.CommitBlocks(60);
  ledger.Close();
  ASSERT_OK(ledger.disk->SetQuota(*ledger.disk->Usage()));
  ledger.options.retained_versions = 4;
  ledger.Reopen();
  const TestBlock block = ledger.history.NextBlock();
  const Header header = ledger.model.Apply(block);
  ASSERT_TRUE(ledger.Eventually([&] {
    if (ledger.engine->Prepare(block.Executed()).ok()) {
      static_cast<void>(ledger.engine->Commit(header, {}));
    }
    EXPECT_OK(ledger.engine->Abort());
    return ledger.engine->committed()->header == header;
  }));
  EXPECT_GT(ledger.engine->floor(), Version{0});
  ASSERT_OK(ledger.disk->SetQuota({}));
  ExpectWholeAfterRestart();
}

TEST_F(Pruning, ADiskThatIsFullBreaksLeasesThoughItReportsRoom) {
  ledger.options.retained_versions = 4;
  ledger.Start();
  const std::shared_ptr<const Snapshot> leased = *ledger.engine->ReadAt(Version{0});
  const std::unique_ptr<Pin> lease = *leased->Lease();
  ledger.CommitBlocks(60);
  ASSERT_EQ(ledger.engine->floor(), Version{0});
  ASSERT_OK(ledger.disk->SetQuota({.inodes = ledger.disk->Usage()->inodes}));
  for (int count = 0; count < 40; ++count) {
    const TestBlock block = ledger.history.NextBlock();
    const Header header = ledger.model.Apply(block);
    ASSERT_TRUE(ledger.Eventually([&] {
      if (ledger.engine->Prepare(block.Executed()).ok() && ledger.engine->Commit(header, {}).ok()) {
        return true;
      }
      static_cast<void>(ledger.engine->Abort());
      return ledger.engine->committed()->header == header;
    }));
  }
  EXPECT_TRUE(HasCode(leased->Export({}, 1 << 20), Code::kPruned));
  ASSERT_OK(ledger.disk->SetQuota({}));
  ExpectWholeAfterRestart();
}

TEST_F(Pruning, BeginsOnADiskWithNoByteFreeAndStillKeepsTheProofOfVersionZero) {
  ledger.Start();
  ledger.CommitBlocks(60);
  ledger.Close();
  ASSERT_OK(ledger.disk->Remove(ledger.PathOf("reserve")));
  ASSERT_OK(ledger.disk->SetQuota(*ledger.disk->Usage()));
  ledger.options.retained_versions = 4;
  ledger.Reopen();
  ASSERT_TRUE(
      ledger.Eventually([&] { return ledger.disk->Stat(ledger.PathOf("opening-proof")).ok(); }));
  ledger.Reopen();
  EXPECT_GT(ledger.engine->floor(), Version{0});
  EXPECT_OK(ledger.engine->ProveOpening(Version{60}));
}

class ScrubInShortLives : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(LastStores, ScrubInShortLives, testing::Values("metadata", "state_15"));

TEST_P(ScrubInShortLives, ReachesTheStoreThoughItNeverHasTimeForAPass) {
  const auto runtime = SimRuntime::Create({.seed = 1, .time_limit = std::chrono::years(1)});
  runtime->Run([&] {
    CrashRig rig(*runtime, {.damages_files = true});
    ASSERT_OK(rig.Boot(20));
    rig.Stop();
    // The label of a store's first segment is read by nothing but the scrub.
    DiskImage files = rig.Image(JoinPath(CrashRig::kDirectory, GetParam()));
    auto& [path, bytes] = *files.begin();
    bytes[3000] ^= 1;
    ASSERT_OK(WriteRawFile(rig.files(), path, bytes));

    // Each life has time for the wait before the scrub, and then for 64 KiB of it.
    rig.engine_options().scrub_bytes_per_second = 1024;
    for (int lives = 0; !rig.is_open() || rig.engine().statistics().damage.empty(); ++lives) {
      ASSERT_LT(lives, 1000);
      if (rig.is_open()) rig.Stop();
      ASSERT_OK(rig.Open());
      rig.runtime().Sleep(std::chrono::seconds(60));
      rig.runtime().Skip(std::chrono::seconds(16 * 1024 - 120));
      rig.runtime().Sleep(std::chrono::seconds(60 + 65));
    }
  });
}

TEST(Scrub, ReadsEveryStoreAndFindsNothingInAWholeLedger) {
  TestLedger ledger;
  ledger.options.scrub_bytes_per_second = std::uint64_t{16} << 30;
  ledger.Start();
  ledger.CommitBlocks(40);
  const ScrubProgress before = ledger.engine->statistics().scrub;
  ASSERT_TRUE(ledger.Eventually(
      [&] { return ledger.engine->statistics().scrub.passes >= before.passes + 2; }));
  const EngineStatistics statistics = ledger.engine->statistics();
  EXPECT_GT(statistics.scrub.checked_bytes - before.checked_bytes, statistics.disk_bytes / 2);
  EXPECT_TRUE(statistics.damage.empty());
}

}  // namespace
}  // namespace tallyfold
