#include <gmock/gmock.h>

#include <atomic>

#include "disk/files.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

class Directory : public testing::Test {
 protected:
  Result<Inspection> Inspect() { return InspectDirectory(bare, *ledger.disk, *ledger.runtime); }
  Result<Verification> Verify() { return VerifyDirectory(bare, *ledger.disk, *ledger.runtime); }

  TestLedger ledger;
  const EngineOptions bare{.directory = ledger.options.directory};
};

TEST_F(Directory, MissingOrNew) {
  EXPECT_TRUE(HasCode(Inspect(), Code::kNotFound));
  ASSERT_OK(ledger.disk->CreateDirectory(bare.directory));
  EXPECT_EQ(*ReadIdentity(bare.directory, *ledger.disk), std::nullopt);
  const Result<Inspection> inspection = Inspect();
  ASSERT_OK(inspection);
  EXPECT_FALSE(inspection->committed);
  EXPECT_EQ(inspection->recovery.stores.size(), kStoreCount);
  EXPECT_OK(Verify());
  EXPECT_TRUE(ledger.disk->List(bare.directory)->empty());
}

TEST_F(Directory, ToolsSeePastAnUncommittedTailAndWriteNothing) {
  ledger.Start();
  ledger.CommitBlocks(6);
  ASSERT_OK(ledger.PrepareNext());
  ASSERT_OK(ledger.engine->WaitSynced(Version{7}));
  ledger.Close();
  const auto before = ledger.Files();

  const Result<Inspection> inspection = Inspect();
  ASSERT_OK(inspection);
  EXPECT_EQ(inspection->identity, (Identity{ledger.options.ledger, ledger.options.validators}));
  EXPECT_EQ(inspection->committed->header, ledger.model.header(Version{6}));
  for (const StoreRecovery& store : inspection->recovery.stores) {
    EXPECT_EQ(store.version, Version{6}) << store.name;
  }
  EXPECT_GT(inspection->recovery.stores.front().cut_bytes, 0);

  const Result<Verification> verification = Verify();
  ASSERT_OK(verification);
  EXPECT_EQ(verification->versions, 7);
  EXPECT_EQ(verification->transactions, ledger.model.header(Version{6}).accumulator_size - 6);

  const auto reader = Engine::OpenReadOnly(bare, *ledger.disk, *ledger.runtime);
  ASSERT_OK(reader);
  ledger.ExpectMatchesModel(**reader);
  EXPECT_TRUE(HasCode((*reader)->Abort(), Code::kDenied));
  EXPECT_TRUE(HasCode((*reader)->Prepare({}), Code::kDenied));
  EXPECT_TRUE(ledger.Files() == before);
}

TEST_F(Directory, InspectsANodeThatIsCommitting) {
  ledger.Start();
  std::atomic<bool> done = false;
  const auto committer = ledger.runtime->Spawn("committer", [&] {
    ledger.CommitBlocks(60);
    done = true;
  });
  Version seen{};
  while (!done) {
    const Result<Inspection> inspection = Inspect();
    ASSERT_OK(inspection);
    EXPECT_EQ(inspection->recovery.phase, Phase::kLive);
    EXPECT_GE(inspection->committed->header.version, seen);
    seen = inspection->committed->header.version;
  }
}

TEST_F(Directory, VerifyReadsALongHistoryInBatches) {
  constexpr std::size_t kVersions = 1200;
  ledger.options.tuning = {.seal_interval_ms = UINT32_MAX};
  ledger.options.memory_bytes = 1 << 30;  // So that no sealing races the close.
  ledger.Start();
  ledger.CommitBlocks(kVersions);
  ledger.Close();

  const std::uint64_t reads_before = ledger.disk->counters().reads;
  const Result<Verification> verification = Verify();
  ASSERT_OK(verification);
  EXPECT_EQ(verification->versions, kVersions + 1);
  EXPECT_EQ(verification->transactions,
            ledger.model.header(Version{kVersions}).accumulator_size - kVersions);
  EXPECT_LT(ledger.disk->counters().reads - reads_before, kVersions);
}

TEST_F(Directory, VerifyNamesTheStoreOfAnyFlippedByte) {
  ledger.Start();
  ledger.CommitBlocks(20);
  ledger.Close();
  for (const char* store : {"transactions", "events", "write_sets", "accumulator", "metadata"}) {
    const std::vector<std::string> paths = *ListFiles(*ledger.disk, ledger.PathOf(store));
    for (const std::string& path : {paths.front(), paths.back()}) {
      const std::size_t size = ReadRawFile(*ledger.disk, path)->size();
      for (const std::size_t offset : {std::size_t{20}, size / 2, size - 1}) {
        ledger.FlipByte(path, offset);
        EXPECT_THAT(Verify().status().message(), testing::HasSubstr(store)) << path << offset;
        ledger.FlipByte(path, offset);
      }
    }
  }
  EXPECT_FALSE(Verify()->marker_copy_lost);
  ledger.FlipByte(ledger.PathOf("marker.0"), 4000);
  EXPECT_TRUE(Verify()->marker_copy_lost);
}

}  // namespace
}  // namespace tallyfold
