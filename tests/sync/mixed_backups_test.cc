// Backup directories that were copied in part, copied into each other, or left unfinished.

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "sync/backup/layout.h"
#include "sync/backup_rig.h"

namespace tallyfold {
namespace {

std::string FolderOf(std::uint64_t version) {
  return JoinPath(kBackups, backup::FolderName(Version{version}));
}

TEST(MixedBackups, FilesThatOverlapVerifyAndRestore) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 300, .versions = 0});
    TestNode often(runtime, 1);
    TestNode seldom(runtime, 2);
    BackupContext other = ContextOf(seldom);
    other.sync = {};
    for (const bool both : {true, false, true}) {
      ledger.Grow(3);
      ASSERT_OK(Create(often, ledger, {.since = Version{0}}));
      if (both) {
        ASSERT_OK(CreateBackup(other, ledger.Peers(1), {.since = Version{0}}));
      }
    }
    const std::array contents{Contents(seldom.disk(), kBackups), Contents(often.disk(), kBackups)};
    for (TestNode* const node : {&often, &seldom}) {
      for (const auto& [path, bytes] : contents[node == &seldom]) {
        ASSERT_OK(CreateDirectories(node->disk(), ParentOf(path)));
        if (!node->disk().Stat(path).ok()) {
          ASSERT_OK(WriteRawFile(node->disk(), path, bytes));
        }
      }
      ASSERT_OK(VerifyBackups(ContextOf(*node)));
      EXPECT_TRUE(Restores(*node, ledger.model(), Version{9}));
    }
  });
}

TEST(MixedBackups, TheNextDoesNotRestOnAFileFromAnother) {
  Simulate(1, [](Runtime& runtime) {
    for (const std::string_view name : {"/records", "/chunk-5"}) {
      SCOPED_TRACE(name);
      ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
      TestNode node(runtime, 1);
      ASSERT_OK(Create(node, ledger));
      ledger.Grow(2);
      ASSERT_OK(Create(node, ledger, {.full = true}));
      const auto file_in = [&](std::uint64_t version) {
        return *Contents(node.disk(), kBackups).lower_bound(FolderOf(version).append(name));
      };
      const std::string replaced = file_in(4).first;
      ASSERT_OK(RemoveAll(node.disk(), replaced));
      ASSERT_OK(WriteRawFile(node.disk(), replaced, file_in(2).second));
      ASSERT_OK(RemoveAll(node.disk(), FolderOf(2)));
      ledger.Grow(1);
      ASSERT_OK(Create(node, ledger));
      EXPECT_TRUE(Restores(node, ledger.model(), Version{5}));
    }
  });
}

TEST(MixedBackups, ARestoreDiscardsNothingForBlocksOfAnotherHistory) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger fork(runtime, {.seed = 2, .accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    TestNode other(runtime, 2);
    ASSERT_OK(Create(node, ledger));
    ASSERT_TRUE(Restores(node, ledger.model(), Version{2}));
    ASSERT_OK(Create(other, fork));
    fork.Grow(2);
    ASSERT_OK(Create(other, fork));
    ASSERT_OK(CopyAll(other.disk(), FolderOf(4), node.disk(), FolderOf(4)));

    EXPECT_TRUE(HasCode(Restore(node, {}, /*overwrite=*/true), Code::kMismatch));
    ASSERT_OK(node.PowerCycle());
    EXPECT_TRUE(MatchesAt(node.engine(), ledger.model(), Version{2}));
  });
}

TEST(MixedBackups, AnEmptyFolderIsDamageUntilABackupFollowsIt) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(2);
    ASSERT_OK(CreateDirectories(node.disk(), FolderOf(4)));
    EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kCorrupt));
    EXPECT_TRUE(HasCode(Restore(node), Code::kCorrupt));
    ASSERT_OK(WriteRawFile(node.disk(), FolderOf(4) + "/.manifest.part", "half"));
    ASSERT_TRUE(HasCode(Restore(node), Code::kCorrupt));
    EXPECT_EQ(RestoreBackup(ContextOf(node), RestoreOptionsOf(node, Version{2}))->reached,
              Version{4});
    ASSERT_OK(Create(node, ledger));
    EXPECT_OK(VerifyBackups(ContextOf(node)));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{4}));
  });
}

// An unfinished backup has the only copy of version 5.
void WithAnUnfinishedBackup(const std::function<void(TestNode&, ServingLedger&)>& body) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 40, .versions = 2};
    shape.engine.retained_versions = 40;
    ServingLedger ledger(runtime, shape);
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(36);
    ASSERT_OK(Create(node, ledger));
    ASSERT_OK(node.disk().Rename(FolderOf(38) + "/manifest", FolderOf(38) + "/plan"));
    ledger.Grow(12);
    ASSERT_TRUE(Eventually(runtime, [&] { return ledger.node().engine().floor() > Version{5}; }));
    body(node, ledger);
  });
}

TEST(MixedBackups, ABadFileCostsAnUnfinishedOneNoOtherBlocks) {
  WithAnUnfinishedBackup([](TestNode& node, ServingLedger& ledger) {
    const auto contents = Contents(node.disk(), FolderOf(38));
    ASSERT_OK(node.disk().FlipStoredBit(std::prev(contents.end(), 2)->first));
    ASSERT_OK(Create(node, ledger));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{5}));
  });
}

TEST(MixedBackups, NorDoesItsSnapshotHideTheBlocksThatItLacks) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    ASSERT_OK(Create(node, ledger, {.full = true}));
    ASSERT_OK(node.disk().Rename(FolderOf(8) + "/manifest", FolderOf(8) + "/plan"));
    ASSERT_OK(node.disk().FlipStoredBit("/history-"));
    ASSERT_OK(Create(node, ledger, {.full = true}));
    EXPECT_OK(VerifyBackups(ContextOf(node)));
  });
}

TEST(MixedBackups, AFileThatNeverReadsStopsNoLaterBackup) {
  for (const bool is_plan : {false, true}) {
    WithAnUnfinishedBackup([&](TestNode& node, ServingLedger& ledger) {
      const auto contents = Contents(node.disk(), FolderOf(38));
      const std::string path = std::prev(contents.end(), is_plan ? 1 : 2)->first;
      node.disk().Inject({.operations = Operations::kRead, .path = path, .times = Fault::kForever});
      EXPECT_TRUE(HasCode(Create(node, ledger), is_plan ? Code::kPruned : Code::kOk));
      EXPECT_TRUE(Restores(node, ledger.model(), Version{50}));
      EXPECT_TRUE(is_plan || node.disk().Stat(path).ok());
    });
  }
}

TEST(MixedBackups, NorDoesAPlanThatCannotBeRead) {
  WithAnUnfinishedBackup([](TestNode& node, ServingLedger& ledger) {
    node.disk().Inject(
        {.kind = Fault::Kind::kFail, .operations = Operations::kRead, .path = "/plan"});
    EXPECT_TRUE(HasCode(Create(node, ledger), Code::kIo));
    ASSERT_OK(Create(node, ledger));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{5}));
  });
  WithAnUnfinishedBackup([](TestNode& node, ServingLedger& ledger) {
    ASSERT_OK(node.disk().FlipStoredBit("/plan"));
    const std::size_t files = ListFiles(node.disk(), FolderOf(38))->size();
    EXPECT_TRUE(HasCode(Create(node, ledger), Code::kPruned));
    const std::string aside = JoinPath(kBackups, "given-up-" + backup::FolderName(Version{38}));
    EXPECT_EQ(ListFiles(node.disk(), aside)->size(), files);
  });
}

}  // namespace
}  // namespace tallyfold
