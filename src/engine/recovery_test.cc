#include "engine/recovery.h"

#include <gmock/gmock.h>

#include "disk/files.h"
#include "support/marker_formats.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

using Action = StorePlan::Action;
using Standing = Store::Standing;
using testing::HasSubstr;

TEST(PlanRecovery, FollowsItsTable) {
  struct Row {
    Phase phase;
    std::size_t store;
    Standing standing;
    Action action;
    bool keeps;
    bool needs_peers;
  };
  constexpr std::size_t kEvents = 1;
  constexpr std::size_t kMetadata = 4;
  constexpr std::size_t kShard = 9;
  const Progress marked{Version{7}, 700, 1};
  for (const Row& row : std::initializer_list<Row>{
           {Phase::kEmpty, kEvents, Standing::kAhead, Action::kCut, false, false},
           {Phase::kEmpty, kShard, Standing::kAhead, Action::kCut, false, false},
           {Phase::kRestoring, kEvents, Standing::kAhead, Action::kCut, false, false},
           {Phase::kRestoring, kShard, Standing::kAhead, Action::kLeave, false, false},
           {Phase::kLive, kEvents, Standing::kAtMarker, Action::kCut, true, false},
           {Phase::kLive, kShard, Standing::kAhead, Action::kCut, true, false},
           {Phase::kLive, kEvents, Standing::kBehind, Action::kRepair, true, true},
           {Phase::kLive, kMetadata, Standing::kDamaged, Action::kRepair, true, false},
           {Phase::kLive, kShard, Standing::kBehind, Action::kRepair, true, false}}) {
    const OverallMarker marker{.phase = row.phase,
                               .committed = {.header = {.version = marked.version}},
                               .progress = std::vector(kStoreCount, marked)};
    std::vector<Store::Found> found(kStoreCount);
    found[row.store].standing = row.standing;
    const Result<RecoveryPlan> plan = PlanRecovery(marker, found);
    ASSERT_OK(plan);
    EXPECT_EQ(plan->stores[row.store].action, row.action);
    EXPECT_EQ(plan->stores[row.store].keep, row.keeps ? std::optional(marked) : std::nullopt);
    EXPECT_EQ(plan->needs_peers, row.needs_peers);
    EXPECT_EQ(plan->damage.ok(), row.action != Action::kRepair);
    EXPECT_EQ(plan->report.commit_point, marker.commit_point());

    found[row.store].standing = Standing::kForeign;
    EXPECT_TRUE(HasCode(PlanRecovery(marker, found), Code::kMismatch));
  }
}

class Opening : public testing::Test {
 protected:
  void StartAndClose() {
    ledger.Start();
    ledger.CommitBlocks(3);
    ledger.Close();
  }

  void ExpectRefused(Code code, const std::string& cause) {
    const auto before = ledger.Files();
    const Status opened = ledger.Open();
    EXPECT_TRUE(HasCode(opened, code));
    EXPECT_THAT(opened.message(), HasSubstr(cause));
    EXPECT_TRUE(ledger.Files() == before);
  }

  TestLedger ledger;
};

TEST_F(Opening, RefusesADirectoryThatIsInUse) {
  ledger.Start();
  EXPECT_TRUE(HasCode(Engine::Open(ledger.options, *ledger.disk, *ledger.runtime), Code::kLocked));
}

TEST_F(Opening, RefusesAnotherLedgerOrValidatorSet) {
  StartAndClose();
  ledger.options.validators = {};
  ExpectRefused(Code::kMismatch, "another validator set");
  ledger.options.ledger = {};
  ExpectRefused(Code::kMismatch, "another ledger");
}

TEST_F(Opening, GivesAnUnfinishedGenesisToAnotherLedger) {
  const Hash ledger_hash = std::exchange(ledger.options.ledger, Hash{});
  ledger.Reopen();
  EXPECT_FALSE(ledger.engine
                   ->Initialize({.read = [&](const Prefix& prefix) -> Result<EntryList> {
                     if (prefix == Prefix::Nth(15, 4)) return Status(Code::kIo, "unreadable");
                     return ModelEntries({{"a", "1"}, {"b", "2"}, {"c", "3"}}, prefix);
                   }})
                   .ok());
  ledger.options.ledger = ledger_hash;
  ledger.Start();
  ledger.CommitBlocks(2);
  ledger.Reopen();
  ledger.ExpectMatchesModel();
}

TEST_F(Opening, RefusesANewerFormatInEitherCopy) {
  StartAndClose();
  ASSERT_OK(WriteRawFile(*ledger.base_disk, ledger.PathOf("marker.1"),
                         InFormat(EncodeMarkerCopy({}, 1), kDataFormat, ~kKnownFeatures)));
  ExpectRefused(Code::kNewerFormat, "needs features");
  EXPECT_TRUE(
      HasCode(DiscardDirectory(ledger.options, *ledger.disk, *ledger.runtime), Code::kNewerFormat));
}

TEST_F(Opening, OutlivesOneBadMarkerCopyAndHaltsAtTwo) {
  StartAndClose();
  for (const char* copy : {"marker.0", "marker.1"}) {
    ledger.FlipByte(ledger.PathOf(copy), 100);
    ledger.Reopen();
    EXPECT_TRUE(ledger.engine->recovery_report().marker_copy_lost);
    EXPECT_EQ(ledger.engine->committed()->header.version, Version{3});
    ledger.Close();
  }
  for (const char* copy : {"marker.0", "marker.1"}) ledger.FlipByte(ledger.PathOf(copy), 100);
  ExpectRefused(Code::kCorrupt, "no valid overall marker");

  ASSERT_OK(WriteRawFile(*ledger.base_disk, ledger.PathOf("votes"), "not the engine's"));
  ASSERT_OK(DiscardDirectory(ledger.options, *ledger.disk, *ledger.runtime));
  EXPECT_OK(ReadRawFile(*ledger.base_disk, ledger.PathOf("votes")));
  ledger.Start();
  ledger.ExpectMatchesModel();
}

TEST_F(Opening, NeverTakesAMissingVolumeForANewNode) {
  ledger.options.create_directory = false;
  ExpectRefused(Code::kNotFound, "mounted");
  ledger.options.create_directory = true;

  const std::string volume = "/volume";
  ledger.options.store_directories = {{"events", volume}, {"state_03", volume}};
  ExpectRefused(Code::kNotFound, "mounted");
  ASSERT_OK(ledger.disk->CreateDirectory(volume));
  StartAndClose();
  EXPECT_FALSE(ListFiles(*ledger.disk, volume + "/events")->empty());

  // Unmounting leaves an empty mount point.
  ASSERT_OK(ledger.base_disk->Rename(volume, volume + ".away"));
  ASSERT_OK(ledger.base_disk->CreateDirectory(volume));
  ledger.options.await_repair = true;
  ExpectRefused(Code::kNotFound, "events store mounted");
  ledger.options.store_directories.clear();
  ExpectRefused(Code::kNotFound, "events store mounted");

  ledger.options.store_directories = {{"events", volume + ".away"}, {"state_03", volume + ".away"}};
  ledger.Reopen();
  ledger.ExpectMatchesModel();
  ledger.Close();
  EXPECT_OK(
      VerifyDirectory({.directory = ledger.options.directory}, *ledger.disk, *ledger.runtime));
}

TEST_F(Opening, RefusesBadOptions) {
  ledger.options.store_directories = {{"state_16", "/"}};
  ExpectRefused(Code::kInvalid, "state_16");
  ledger.options.store_directories.clear();
  ledger.options.retained_versions = 0;
  ExpectRefused(Code::kInvalid, "retained");
  ledger.options.retained_versions.reset();
  ledger.options.tuning.segment_bytes = 1000;
  ExpectRefused(Code::kInvalid, "segment");
}

TEST(FullDisk, StopsCommitsAndNotRecoveryOrReads) {
  TestLedger ledger;
  ledger.options.tuning = {};  // So that a commit meets the full disk before a checkpoint does.
  ledger.Start();
  ledger.CommitBlocks(3);
  ASSERT_OK(ledger.disk->SetQuota(*ledger.disk->Usage()));
  ASSERT_OK(ledger.PrepareNext());
  EXPECT_TRUE(HasCode(ledger.engine->Commit(ledger.model.header(Version{4}), {}), Code::kDiskFull));
  const TestBlock& block = ledger.model.block(Version{4});

  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK(ledger.engine->Abort());
    ledger.ExpectMatchesModel();
    EXPECT_TRUE(HasCode(ledger.engine->Prepare(block.Executed()), Code::kDiskFull));
    EXPECT_TRUE(HasCode(ledger.engine->statistics().error, Code::kDiskFull));
  }
  EXPECT_EQ(ledger.engine->statistics().recoveries, 2);
  ledger.Reopen();

  ASSERT_OK(ledger.disk->SetQuota({}));
  ledger.CommitBlocks(2);
  EXPECT_OK(ledger.engine->statistics().error);
  ledger.ExpectMatchesModel();
}

}  // namespace
}  // namespace tallyfold
